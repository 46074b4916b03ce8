"""Past reads at a node that has fetched its state, and so must pass them to a member that has the history."""
import signal, time
from cases import case
from etcd import encode, tally
from rig import Distance, by_role, control, fill, insist, now, outrun, require, serving, start


def come_back(rig, n, nodes):
    """It returns from behind the log, and so has no history."""
    rig.armed and n.stop(signal.SIGTERM)
    outrun([it for it in nodes if it is not n])
    serving(start([n] * rig.armed))


def large_past_read(rig, megabytes, delay):
    """A node returns from behind the log, and becomes the leader. It must serve a large past read that both others serve."""
    nodes = rig.nodes(3, election_timeout=None)
    distance = Distance(nodes)
    leader, other, n = by_role(rig.boot(nodes))
    fill(leader, megabytes)
    revision = insist(leader.etcd.put, "x", "x").revision()
    come_back(rig, n, nodes)
    insist(leader.etcd.call, "Maintenance/MoveLeader", encode((1, insist(n.etcd.status).sub(1).one(2))))
    distance.delay = delay
    def read(it):
        t0, reply = now(), it.etcd.get("row/", (4, revision), timeout=20)
        print(it, f"{now() - t0:.1f} s", bool(reply) or reply)
        return reply
    replies = [read(n) for _ in range(2)]
    control(read(leader) and read(other), "the others cannot read that revision either")
    require(all(replies), f"{n} answers {dict(tally(replies))}, while both others serve that revision")
    return "the past reads were served"


for megabytes, delay in ((28, 0.008), (8, 0.024), (48, 0.024)):
    case(f"rebuilt-leader-fails-past-read-{megabytes}mb", megabytes=megabytes, delay=delay)(large_past_read)


@case("past-read-is-compacted-for-a-moment")
def compacted_for_a_moment(rig):
    """Two nodes have returned from behind the log, and the third restarts. A revision that is called compacted must stay so."""
    holder, *others = nodes = by_role(rig.cluster(3, election_timeout=None))
    revision = insist(holder.etcd.put, "slot", "alice").revision()
    insist(holder.etcd.put, "slot", "bob")
    for n in others:
        come_back(rig, n, nodes)
    insist(n.etcd.get, "slot", (4, revision))
    holder.stop(signal.SIGTERM)
    time.sleep(0.3)
    during = n.etcd.get("slot", (4, revision))
    serving(start([holder]))
    after = insist(n.etcd.get, "slot", (4, revision))
    require(during or "compacted" not in during.text, f"{n} said '{during}', and then showed {after.rows()} at that revision")
    return "no revision came back from being compacted"
