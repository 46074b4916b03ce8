"""Simultaneous revocations at upgraded nodes."""

import os
import signal

from cases import case
from cases.large_lease_ends import LEASE, hold
from etcd import encode
from rig import Rig, by_role, each, require, serving, start


@case("revocations-all-succeed-under-a-released-leader")
def old_leader(rig: Rig) -> str:
    """The followers are upgraded, and the leader runs version 0.1 (disarmed: it is upgraded too). Six clients of the followers revoke a
    lease with 30,000 keys at once. Only one may succeed."""
    nodes = rig.nodes(3, log_retain=None)
    for n in nodes:
        n.binary = os.environ["RELEASED_BINARY"]
    _, *followers = by_role(rig.boot(nodes))
    for n in followers if rig.armed else nodes:
        n.stop(signal.SIGTERM)
        n.binary = None
        serving(start([n]))
    successes = []
    for _ in range(5):
        hold(followers[0], [f"h/{i:07}" for i in range(30000)], 600)
        successes.append(sum(each(lambda n: bool(n.etcd.call("Lease/LeaseRevoke", encode((1, LEASE)), 20)), followers * 3)))
    require(set(successes) == {1}, f"successes in each round: {successes}")
    return "one success in each round"
