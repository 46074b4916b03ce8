"""What an outage does to the time of a lease."""
import time
from cases import case
from etcd import encode
from rig import by_role, control, insist, now, require, serving, term, until
from .record import Run
from .record_sizes import DAY, OddMachine


def time_left(n, lease):
    """In seconds, or -1 if the lease has ended."""
    left = insist(n.etcd.call, "Lease/LeaseTimeToLive", encode((1, lease))).one(3)
    return left - (left >> 63 << 64)


@case("lease-runs-while-disks-hang", count=3)
@case("lease-runs-while-the-only-disk-hangs", count=1)
def hung_disks(rig, count):
    """The logs of a majority hang for 50 s, so nothing commits, and the leader keeps its seat (disarmed: those nodes are paused instead).
    The time of a lease must stop within 2 s. So one of 8 s must outlast the outage, and one of 100 s must lose little."""
    nodes = rig.nodes(count, election_timeout=None)
    for n in nodes:
        n.shimmed = True
    leader, *followers = by_role(rig.boot(nodes))
    victims = followers or [leader]
    for lease in (8, 100):
        insist(leader.etcd.call, "Lease/LeaseGrant", encode((1, lease), (2, lease)))
    insist(leader.etcd.call, "KV/Put", encode((1, "hold"), (2, "alice"), (3, 8)))
    before = time_left(leader, 100)
    for n in victims:
        n.fault(f"hang:{n.dir / 'log'}") if rig.armed else n.pause()
    control(not leader.etcd.put("probe", "x", 2), "a write has committed")
    time.sleep(48)
    for n in victims:
        n.fault_link.unlink() if rig.armed else n.resume()
    serving(nodes)
    time.sleep(0.5)
    lost, is_held = before - time_left(leader, 100), insist(leader.etcd.get, "hold").rows()
    words = f"the lease of 100 s has lost {lost} s, and the hold of 8 s is {'there' if is_held else 'gone'}"
    require(is_held and lost <= 6, words)
    return words


@case("lease-ends-before-its-time-to-live")
def overstated(rig):
    """The followers' logs hang for 65 s (disarmed: those nodes are paused instead). Just before they return, the holder of a lease of 10 s
    asks how long it has left. Its hold must last at least that long."""
    nodes = rig.nodes(3, election_timeout=None)
    for n in nodes:
        n.shimmed = True
    leader, *followers = by_role(rig.boot(nodes))
    insist(leader.etcd.call, "Lease/LeaseGrant", encode((1, 10), (2, 1)))
    insist(leader.etcd.call, "KV/Put", encode((1, "hold"), (2, "alice"), (3, 1)))
    for n in followers:
        n.fault(f"hang:{n.dir / 'log'}") if rig.armed else n.pause()
    time.sleep(65)
    for n in followers:
        n.resume()
    left, told_at = time_left(leader, 1), now()
    for n in followers:
        n.fault_link.unlink(missing_ok=True)
    control(until(lambda: (reply := leader.etcd.claim("hold", "bob")) and reply.one(2), 30), "the lease never ends")
    words = f"alice was told that she had {left} s left, and bob got her slot {now() - told_at:.1f} s later"
    require(now() - told_at > left - 0.5, words)
    return words


class Clocks(Run):
    machine = OddMachine


@case("setting-the-clock-prolongs-a-lease")
def stepped(rig):
    """One node of three is down. The time of day is set 2 s ahead on the others, four times (disarmed: it is set back).
    That must have no effect on a lease of 12 s, and so must stop no writes."""
    run = Clocks(rig, 3, "strict", megabytes=None, election_timeout=None)
    *nodes, down = by_role(rig.boot(run.nodes))
    down.stop()
    insist(nodes[0].etcd.call, "Lease/LeaseGrant", encode((1, 12), (2, 1)))
    began, first_term = now(), term(nodes)
    for _ in range(4):
        for n in nodes:
            n.knobs[DAY] += 2 * 10 ** 9 * (1 if rig.armed else -1)
        time.sleep(2.9)
    control(until(lambda: time_left(nodes[0], 1) < 0, 30), "the lease never ends")
    words = f"the lease of 12 s ended after {now() - began:.1f} s and {term(nodes) - first_term} elections"
    require(now() - began < 15, words)
    return words
