"""Originals whose lease begins afresh at a restart, although they have heard no majority."""
import signal
import time
from collections.abc import Callable
from cases import case
from cases.running_copies import Host, attach_snapshot, buys, name_servers_say, network, partition
from rig import Rig, by_role, control, now, require, sell, start, stop, until


def restart_frozen(n: Host) -> None:
    """What a supervisor does to a frozen process. The new one runs on."""
    n.proc.send_signal(signal.SIGTERM)
    n.resume()
    n.proc.wait(60)
    n.start()


def kill_while_starting(n: Host) -> None:
    """It is killed once it has opened its log, and is started again."""
    opens = n.log.read_text().count(f"opened {n.dir}")
    n.start()
    control(until(lambda: n.log.read_text().count(f"opened {n.dir}") > opens, 30, 0.0005), n.says)
    n.stop()
    n.start()


def fail_to_start(n: Host) -> None:
    """One flush fails late in a start, so the node exits. It is started again."""
    n.fault(f"fail:{n.dir}/log/mark")
    n.start()
    control(until(n.exited, 30), n.says)
    n.fault_link.unlink()
    n.start()


@case("restart-of-a-frozen-original-renews-its-lease", waits=330, how=restart_frozen)
@case("killed-start-renews-an-originals-lease", waits=330, how=kill_while_starting)
@case("failed-start-renews-an-originals-lease", waits=330, how=fail_to_start)
def renewed_lease(rig: Rig, how: Callable[[Host], None]) -> str:
    """B and C freeze or crash, and are cut off from A and from each other. C's volume is attached to a machine beside A, and adopted. It sits out
    its five minutes, and sells a slot with A. Meanwhile B and C are restarted, and hear nobody. They meet only after that sale, and must not
    sell the slot again. Disarmed, they are killed without waking, and their first start goes through."""
    network(rig)
    hosts = [Host(rig, f"n{i}", i, election_timeout=None) for i in range(1, 4)]
    name_servers_say(rig, hosts)
    for n in hosts:
        n.shimmed = how is fail_to_start
    sell(rig.boot([n.among(hosts) for n in hosts])[0], 20)
    time.sleep(5)
    a, b, c = by_role(hosts)
    for n in (b, c):
        n.pause()
    if how is not restart_frozen:
        stop([b, c])
    moved = Host(rig, c.name, 6, is_formatted=False, election_timeout=None).among(hosts)
    partition([a, moved], [b], [c])
    attach_snapshot(c, moved)
    control(rig.tool("recover", moved.dir, "--runtime-dir", moved.runtime, "--adopt", wrapper=moved.wrapper)[0] == 0, "not adopted")
    name_servers_say(rig, [a, b, moved])
    moved.start()
    started = now()
    time.sleep(120)
    if rig.armed:
        for n in (b, c):
            how(n)
    else:
        stop([b, c])
        start([b, c])
    time.sleep(170)
    alice = buys(a, "alice", 60)
    control(alice, "A and the copy do not sell")
    waited = now() - started
    name_servers_say(rig, hosts)
    partition([a, moved], [b, c])
    bob = buys(b, "bob", 25)
    shown = [(read := n.etcd.get("slot/last", timeout=2)) and read.rows() for n in (a, b)]
    lapsed = [n for n in (b, c) if "for five minutes" in n.log.read_text()]
    require(not bob, f"the copy served after {waited:.0f} s, and both sides have sold the slot: {shown}")
    return f"only alice has bought, after {waited:.0f} s. The leases of {lapsed} have lapsed"
