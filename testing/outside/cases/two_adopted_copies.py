"""Two volumes of five are adopted elsewhere, and their originals wake after their leases have ended."""
import time
from cases import case
from cases.running_copies import Host, attach_snapshot, buys, name_servers_say, network, partition
from rig import Rig, by_role, control, now, require, sell


@case("two-lapsed-originals-wake-beside-their-copies", waits=330)
def two_originals(rig: Rig) -> str:
    """Four of five members freeze, and are cut off from A. The volumes of two are attached to machines beside A, and adopted, which is the fewest that
    give a majority. They sit out their five minutes, and sell a slot with A. The four then wake by themselves, and must not sell it again.
    Disarmed, B stays with A, so one copy is enough."""
    network(rig)
    hosts = [Host(rig, f"n{i}", i, election_timeout=None) for i in range(1, 6)]
    name_servers_say(rig, hosts)
    sell(rig.boot([n.among(hosts) for n in hosts])[0], 20)
    time.sleep(5)
    a, b, c, d, e = by_role(hosts)
    left, lost, copied = ([a], [b, c, d, e], [c, d]) if rig.armed else ([a, b], [c, d, e], [c])
    for n in lost:
        n.pause()
    copies = [Host(rig, n.name, i, is_formatted=False, election_timeout=None).among(hosts) for i, n in enumerate(copied, 6)]
    partition([*left, *copies], lost)
    name_servers_say(rig, [*(n for n in hosts if n not in copied), *copies])
    for original, copy in zip(copied, copies, strict=True):
        attach_snapshot(original, copy)
        control(rig.tool("recover", copy.dir, "--runtime-dir", copy.runtime, "--adopt", wrapper=copy.wrapper)[0] == 0, "not adopted")
        copy.start()
    started = now()
    time.sleep(295)
    control(buys(a, "alice", 60), lambda: f"the copies do not sell: {a.says()}")
    waited = now() - started
    time.sleep(5)
    name_servers_say(rig, hosts)
    for n in lost:
        n.resume()
    bob = buys(e, "bob", 30)
    shown = [(read := n.etcd.get("slot/last", timeout=2)) and read.rows() for n in (a, e)]
    lapsed = [n for n in lost if "as after a reboot" in n.log.read_text()]
    require(not bob, f"the copies served after {waited:.0f} s, the leases of {lapsed} lapsed, and both sides have sold the slot: {shown}")
    return f"only alice has bought. {e.says()}"
