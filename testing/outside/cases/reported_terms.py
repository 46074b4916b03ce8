"""The term and the leader that `Status` names."""

import time

from cases import case
from cases.old_disks import lead
from rig import Rig, by_role, insist, require


@case("status-names-two-leaders-of-one-term")
def two_leaders(rig: Rig) -> str:
    """A follower's log hangs (disarmed: it does not), and the leader hands over. No two replies to `Status` may name different leaders of one term."""
    nodes = rig.nodes(3)
    for n in nodes:
        n.shimmed = True
    a, b, c = by_role(rig.boot(nodes))
    before = insist(a.etcd.status)
    if rig.armed:
        c.fault(f"hang:{c.dir}/log")
    lead(b, [a, b])
    insist(lambda: (it := c.etcd.status()) and it.one(4) != before.one(4))
    time.sleep(1)
    after = insist(c.etcd.status)
    require(after.one(4) == 0 or after.one(6) > before.one(6), f"term {before.one(6)} has the leaders {before.one(4):x} and {after.one(4):x}")
    return "each term has one leader"
