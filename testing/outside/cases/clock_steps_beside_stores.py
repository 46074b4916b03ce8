"""The time of day steps forward while the archive's store hangs."""
import os
import socket
import time

from rig import Rig, now, require, restart, serving

from cases import case

from .surroundings import WallClock


@case("clock-step-beside-a-hung-store-of-one", count=1)
@case("clock-step-beside-a-hung-store-of-three", count=3)
def step(rig: Rig, count: int) -> str:
    """The store accepts connections and says nothing. The nodes' time of day steps 3 s forward (disarmed: it does not), and nothing is paused.
    No write may wait for the store (A1)."""
    store = socket.create_server(("127.0.0.1", 9000), backlog=1000)
    os.environ |= dict(AWS_ENDPOINT_URL="http://127.0.0.1:9000", AWS_ACCESS_KEY_ID="made-up", AWS_SECRET_ACCESS_KEY="made-up", AWS_REGION="us-east-1")
    clock = WallClock(rig, nodes := rig.nodes(count, election_timeout=None))
    for n in rig.boot(nodes):
        n.flags["archive"] = "s3://bucket/ledger"
    serving(restart(nodes))
    time.sleep(2)
    waits = []
    for i in range(1, 4):
        (new := clock.file.with_suffix(".new")).write_text(f"+{3 * i * rig.armed}")
        new.rename(clock.file)
        end, longest = now() + 4, 0
        while (sent := now()) < end:
            nodes[0].etcd.put("a", "b")
            longest = max(longest, now() - sent)
        waits.append(round(longest, 2))
    store.close()
    require(min(waits) < 1.5, f"each step holds writes up: {waits} s")
    return f"the longest waits: {waits} s"
