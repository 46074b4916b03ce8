"""A time of day that is set ahead."""
import time
from cases import case
from etcd import encode
from rig import by_role, control, insist, now, require, term, until
from .leases_on_hung_disks import time_left
from .record import Run
from .record_sizes import DAY, OddMachine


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
