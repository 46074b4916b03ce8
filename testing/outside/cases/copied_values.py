"""Full disks on which the state has to copy its values, since it cannot link the log's segments."""
import itertools
import os
import time

from etcd import put_op, txn
from rig import MB, Node, Rig, each, require, sell, sh, still_shows, until

from cases import case

from .ordinary_use import NO_HARD_LINKS, refusing
from .room import starts


def fill_until_refused(nodes: list[Node]) -> int:
    numbers, value = itertools.count(), os.urandom(900_000)

    def put(n: Node) -> None:
        failures = 0
        while failures < 3:
            reply = n.etcd.call("KV/Txn", txn(put_op(f"row/{next(numbers)}", value)), 6)
            failures = 0 if reply else failures + 1
            time.sleep(0 if reply else 0.3)
    each(put, (nodes * 6)[:6])
    return next(numbers) * len(value) // MB


@case("copied-values-overrun-the-reserve", count=1, has_mounts=False)
@case("copied-values-overrun-the-reserve-of-three", count=3, has_mounts=False)
@case("copied-values-overrun-the-reserve-of-two-mounts", count=1, has_mounts=True)
def overrun(rig: Rig, count: int, has_mounts: bool) -> str:
    """The volumes have no hard links, or DIR/log and DIR/state are two mounts of one volume (disarmed: neither). Six clients put
    large values until they are refused. Reads and deletes must go on, and puts must resume once all rows are deleted (F7)."""
    nodes = rig.nodes(count, segment_size="4MiB", log_retain=None)
    wrapper = [] if has_mounts else refusing(rig, NO_HARD_LINKS)
    for n in nodes:
        n.resize(400)
        n.wrapper = wrapper
        for part in ("log", "state") * (has_mounts and rig.armed):
            (n.dir / part).mkdir()
            sh("mount", "--bind", n.dir / part, n.dir / part)
    first = rig.boot(nodes)[0]
    sold, megabytes = sell(first), fill_until_refused(nodes)

    def words() -> str:
        return f"{megabytes} MiB were put, and the nodes started {list(map(starts, nodes))} times; {first.says()}"
    require(until(lambda: any(n.etcd.get("slot/") for n in nodes), 20), lambda: f"no read: {words()}")
    require(until(lambda: any(n.etcd.delete("row/") for n in nodes), 20), lambda: f"no delete: {words()}")
    require(until(lambda: any(n.etcd.put("a", "b") for n in nodes), 25), lambda: f"no put: {words()}")
    still_shows(nodes, sold)
    return words()
