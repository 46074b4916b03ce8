"""Times long after a leader with a fast clock has gone."""
import time

from cases import case
from cases.archives import Sales, archived, run, stamp
from etcd import encode
from rig import Node, Rig, by_role, control, insist, require, restart, serving, until


@case("archive-time-after-a-brief-fast-leader")
def brief_fast_leader(rig: Rig) -> str:
    """A member whose clock is an hour fast (disarmed: right) leads for a second. Then its clock is set right, and another leads.
    An export as of a time some seconds later, which the wrong clock has never shown while it ran, must work."""
    url = rig.root / "archive-fast"
    nodes = right, fast, _ = rig.boot(rig.nodes(3, archive=url))
    def lead(n: Node) -> None:
        def leads() -> bool:
            leader = by_role(nodes)[0]
            leader.etcd.call("Maintenance/MoveLeader", encode((1, insist(leader.etcd.members)[n.name][0])))
            return by_role(nodes)[0] is n
        control(until(leads, 20), "it does not lead")
    lead(right)
    archived(rig, url, insist(right.etcd.put, "first", "x").revision() + 1)
    sales = Sales([right])
    fast.wrapper = ["env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME=+3600", "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1"] * rig.armed
    lead(serving(restart([fast]))[0])
    time.sleep(1)
    lead(right)
    fast.wrapper = []
    serving(restart([fast]))
    time.sleep(5)
    wanted = time.time()
    time.sleep(5)
    sales.end()
    archived(rig, url, insist(right.etcd.put, "last", "x").revision() + 1)
    done = run(rig, "export", url, "--prefix", "sale/", "--until", stamp(wanted), "--work-dir", rig.root)
    require(done.returncode == 0, done.stderr.strip())
    return done.stderr.splitlines()[-1]
