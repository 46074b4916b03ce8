"""A time that two leaders' clocks have both shown."""

import time

from cases import case
from cases.archives import Sales, archived, run, stamp
from etcd import encode
from rig import Rig, by_role, control, insist, require, until


@case("archive-time-beside-a-later-slow-leader")
def slow_leader(rig: Rig) -> str:
    """Under a leader whose clock is right, a key is deleted by mistake. Then a member leads whose clock is 15 s slow (disarmed: right).
    An export as of 2 s before the delete must have the key, or be refused."""
    url = rig.root / "archive"
    nodes = right, slow, _ = rig.nodes(3, archive=url)
    slow.wrapper = ["env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME=-15", "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1"] * rig.armed
    def leads(name: str) -> bool:
        leader = by_role(nodes)[0]
        leader.etcd.call("Maintenance/MoveLeader", encode((1, insist(leader.etcd.members)[name][0])))
        return by_role(nodes)[0].name == name
    rig.boot(nodes)
    control(until(lambda: leads(right.name), 20), "it does not lead")
    time.sleep(1)
    insist(right.etcd.put, "booking/1", "ada")
    time.sleep(5)
    deleted_at, revision = time.time(), insist(right.etcd.delete, "booking/1").revision()
    time.sleep(1)
    control(until(lambda: leads(slow.name), 20), "it does not lead")
    sales = Sales(nodes)
    time.sleep(17)
    sales.end()
    archived(rig, url, insist(right.etcd.put, "last", "x").revision() + 1)
    done = run(rig, "export", url, "--prefix", "booking/", "--until", stamp(deleted_at - 2), "--work-dir", rig.root)
    words = done.stderr.splitlines()[-1]
    require(done.returncode == 1 or done.stdout, f"a time 2 s before the delete of revision {revision} gives {words}")
    return words
