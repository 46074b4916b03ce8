"""Revocations of large leases that the audit log must have."""
import time

from etcd import COUNT_ONLY, bundle, encode
from rig import Distance, Rig, by_role, insist, premise, require

from cases import case

KEYS = 10000


@case("timed-out-revoke-is-not-audited")
def timed_out_revoke(rig: Rig) -> str:
    """The members are 40 ms apart. A client revokes leases of 10,000 keys at a follower, with deadlines of 0.06 to 0.3 s (disarmed: 30 s).
    Whenever the keys go, some node's audit log must have a line about that lease."""
    nodes = rig.nodes(3)
    Distance(nodes).delay = 0.04
    leader, follower, _ = by_role(rig.boot(nodes))
    gone, unlogged = [], []
    for lease, deadline in enumerate((0.06, 0.1, 0.14, 0.18, 0.24, 0.3), 0xABC0):
        insist(leader.etcd.call, "Lease/LeaseGrant", encode((1, 600), (2, lease)))
        for first in range(0, KEYS, 2500):
            puts = [encode((2, encode((1, f"{lease}/{i:0200}"), (3, lease)))) for i in range(first, first + 2500)]
            insist(leader.etcd.call, "KV/Txn", bundle(puts))
        time.sleep(0.5)
        reply = follower.etcd.call("Lease/LeaseRevoke", encode((1, lease)), deadline if rig.armed else 30)
        time.sleep(2.5)
        if not insist(leader.etcd.get, f"{lease}/", COUNT_ONLY).one(4):
            gone.append(lease)
            if not any(" audit " in line and f"LeaseRevoke {lease:x}" in line for n in nodes for line in n.log.read_text().splitlines()):
                unlogged.append((deadline, "OK" if reply else reply.code))
    premise(gone, "no lease was revoked")
    require(not unlogged, f"{len(unlogged)} of {len(gone)} revocations deleted {KEYS} keys each without a line in any audit log: {unlogged}")
    return f"all {len(gone)} are logged"
