"""A crash just after the removal of a member has been acknowledged."""
import time
from cases import case
from etcd import encode
from rig import by_role, control, insist, require, start, stop, until


@case("power-cut-after-a-removal", count=4)
@case("crash-after-a-removal", count=2)
def unsaved_removal(rig, count):
    """On slow disks, a dead member of four is removed, or a live one of two. As soon as that is acknowledged (disarmed: 2 s later),
    the other three lose power, or the other one is killed. The removed node stays off. All that are left return, and must serve unaided."""
    nodes = rig.nodes(count, election_timeout=None)
    for n in nodes:
        n.shimmed = True
    *left, removed = by_role(rig.boot(nodes))
    id = insist(left[0].etcd.members)[removed.name][0]
    if count == 4:
        removed.stop()
    time.sleep(3)
    for n in left:
        n.fault(f"slow:{n.dir / 'log'}")
    control(left[0].etcd.call("Cluster/MemberRemove", encode((1, id))), "the removal was refused")
    time.sleep(0 if rig.armed else 2)
    stop(nodes)
    for n in left:
        n.fault_link.unlink()
        n.among(left)
        count == 4 and n.power_off()
    start(left)
    require(until(lambda: left[0].etcd.put("probe", "x", 1), 20), left[0].says)
    return "the remaining members serve"


@case("a-leader-is-removed-beside-slow-disks")
def slow_removal(rig):
    """A follower is asked to remove the leader of five, while the followers' writes and flushes take 0.1 s (disarmed: no time).
    No node fails, so the call must succeed."""
    nodes = rig.nodes(5, election_timeout=None)
    for n in nodes:
        n.shimmed = True
    leader, *left = by_role(rig.boot(nodes))
    id = insist(leader.etcd.members)[leader.name][0]
    time.sleep(2.5)
    for n in left * rig.armed:
        n.fault(f"slow:{n.dir / 'log'}")
    reply = left[0].etcd.call("Cluster/MemberRemove", encode((1, id)), 10)
    require(reply, lambda: f"the removal is answered with {reply}")
    return "the removal is acknowledged"


@case("power-cut-after-a-repeated-removal")
def repeated_removal(rig):
    """As power-cut-after-a-removal, but the call times out, and is repeated until the answer is "member not found".
    The power fails then (disarmed: 2 s later). The three that are left must serve unaided."""
    nodes = rig.nodes(4, election_timeout=None)
    for n in nodes:
        n.shimmed = True
    *left, removed = by_role(rig.boot(nodes))
    id = insist(left[0].etcd.members)[removed.name][0]
    removed.stop()
    time.sleep(3)
    for n in left:
        n.fault(f"slow:{n.dir / 'log'}")
    control(until(lambda: "not found" in repr(left[0].etcd.call("Cluster/MemberRemove", encode((1, id)), 0.3)), 10, 0.02), "not removed")
    time.sleep(0 if rig.armed else 2)
    stop(nodes)
    for n in left:
        n.fault_link.unlink()
        n.among(left).power_off()
    start(left)
    require(until(lambda: left[0].etcd.put("probe", "x", 1), 20), left[0].says)
    return "the remaining members serve"
