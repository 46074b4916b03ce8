"""The first member of a cluster that has grown from one, whose log has released its lease."""
import time

from cases import case
from cases.running_copies import Host, attach_snapshot, buys, name_servers_say, network, partition
from rig import Rig, add, control, now, require, restart, sell, serving


@case("first-member-of-a-grown-cluster-outlasts-its-lease", waits=330)
def grown_cluster(rig: Rig) -> str:
    """C begins alone, and A and B are added (disarmed: C is then restarted). C freezes and is cut off. Its volume is attached to another machine and
    adopted, sits out its five minutes, and sells a slot with A. Then C wakes with a hung disk, and is killed and started again, beside B.
    It has stood still for over five minutes, so those two must not sell the slot again."""
    network(rig)
    hosts = c, a, b = [Host(rig, f"n{i}", i, election_timeout=None) for i in range(1, 4)]
    name_servers_say(rig, hosts)
    c.shimmed = True
    rig.boot([c.among([c])])
    add(a.among([c, a]), c)
    add(b.among(hosts), c)
    c.among(hosts)
    if not rig.armed:
        serving(restart([c]))
    sell(a, 20)
    time.sleep(5)
    c.pause()
    moved = Host(rig, c.name, 6, is_formatted=False, election_timeout=None).among(hosts)
    partition([a, b], [moved], [c])
    attach_snapshot(c, moved)
    control(rig.tool("recover", moved.dir, "--runtime-dir", moved.runtime, "--adopt", wrapper=moved.wrapper)[0] == 0, "not adopted")
    name_servers_say(rig, [a, b, moved])
    moved.start()
    started = now()
    time.sleep(285)
    partition([a, moved], [b], [c])
    control(buys(a, "alice", 60), "A and the copy do not sell")
    waited = now() - started
    c.fault(f"hang:{c.dir}")
    c.resume()
    time.sleep(3)
    c.stop()
    c.fault_link.unlink()
    name_servers_say(rig, hosts)
    partition([a, moved], [b, c])
    c.start()
    bob = buys(b, "bob", 20)
    shown = [(read := n.etcd.get("slot/last", timeout=2)) and read.rows() for n in (a, b)]
    require(not bob, f"the copy served after {waited:.0f} s, and both sides have sold the slot: {shown}")
    return f"only alice has bought, after {waited:.0f} s: {c.says()}"
