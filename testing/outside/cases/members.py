"""Changes of membership, and of leader, that must not hang."""
import signal
from cases import case
from etcd import *
from rig import *


@case("remove-beside-full-disk")
def remove_beside_full(rig):
    """One disk of three is full, and the operator removes another member. That must be refused or go through (D45), and the two
    nodes with room must go on taking writes unless it has (D16). Disarmed, the removal is left out."""
    leader, other, full = by_role(rig.cluster(3))
    sell(leader)
    full.squeeze(3)
    control(until(lambda: full.http("/readyz")[0] == 503, 20), full.says)
    insist(leader.etcd.put, "probe", "x")
    reply = rig.armed and leader.etcd.call("Cluster/MemberRemove", encode((1, leader.etcd.members()[other.name][0])), 10)
    last = {}
    def writes():
        last.update(put=leader.etcd.put("probe", "x", 7), delete=other.etcd.delete("slot/1", 7), d2=leader.etcd.delete("slot/2", 7))
        return any(last.values())
    ok = until(writes, 45)
    rig.tool("status", "--endpoints", endpoints([leader, other, full]))
    require(ok, lambda: f"remove: {reply}; then {last}; members {[*leader.etcd.members()]}; {leader.says()}")
    return f"remove: {reply}; {last}"


def hung_leader(rig, count, mode="strict", lags=True, **flags):
    """A minority is down for a while, and misses 200 MB of writes. The leader's disk hangs, and that minority returns. All the
    other nodes are up and have sound disks, so they must take a write within 30 s (D16)."""
    nodes = rig.nodes(count, durability=mode, election_timeout=None, segment_size=None, log_retain=None, **flags)
    for n in nodes:
        n.shimmed = True
    leader, *others = by_role(rig.boot(nodes))
    away = others[:count // 2]
    stop(away, signal.SIGTERM)
    churn(leader, 200 if lags else 1)
    control(by_role([n for n in nodes if n.proc])[0] is leader, "the leader has changed")
    if rig.armed:
        leader.fault(f"hang:{leader.dir}")
    start(away)
    began, last = now(), {}
    def takes_write():
        last.update(zip(others, each(lambda n: n.etcd.put("probe", "x", 7), others)))
        return any(last.values())
    if not until(takes_write, 60):
        words = f"{leader}'s disk hangs, and no other node took a write in 60 s: {last} {[n.says() for n in nodes]}"
        rig.tool("status", "--endpoints", endpoints(nodes))
        leader.stop()
        began = now()
        require(False, f"(once {leader} was killed: served={bool(until(takes_write, 30))} after {now() - began:.1f} s) {words}")
    return f"served after {now() - began:.1f} s"


case("hung-leader-3", count=3)(hung_leader)
case("hung-leader-5", count=5)(hung_leader)
case("hung-leader-relaxed", count=3, mode="relaxed")(hung_leader)
case("hung-leader-control-no-lag", count=3, lags=False)(hung_leader)


@case("readd-at-new-address")
def readd(rig):
    """docs/etcd-api.md says that to change a member's address, one removes the member and adds it. That is done as
    docs/operating.md says, under the same name. It must become a voter (D44). Disarmed, it gets a new name."""
    nodes = rig.cluster(3)
    sold, (a, b, old) = sell(nodes[0]), nodes
    remove(old, a)
    old.stop()
    new = Node(rig, old.name if rig.armed else "n4", join="true")
    insist(a.etcd.call, "Cluster/MemberAdd", encode((1, f"http://{new.peer}")))
    new.among([a, b, new]).start()
    ok = until(new.serves, 60)
    rig.tool("status", "--endpoints", endpoints([a, b, new]))
    require(ok, lambda: f"not a member after 60 s: {new.says()}; members: {a.etcd.members()}")
    return "it joined"
