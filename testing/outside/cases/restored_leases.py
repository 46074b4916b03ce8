"""What a restored cluster says of its leases."""

import time

from cases import case
from etcd import encode
from rig import Rig, background, control, insist, require, start, stop, until

LEASE, TTL = 7, 20


@case("restored-lease-shows-its-old-time")
def restored_lease_shows_its_old_time(rig: Rig) -> str:
    """A backup has a lease of 20 s with about 3 s left. A restore gives it its whole TTL again. A client asks for its time as soon as
    the new cluster serves (disarmed: a second later). The answer may be a little short, but not by 15 s."""
    nodes = rig.cluster(3)

    def time_left():
        return nodes[0].etcd.call("Lease/LeaseTimeToLive", encode((1, LEASE)))

    insist(nodes[0].etcd.call, "Lease/LeaseGrant", encode((1, TTL), (2, LEASE)))
    time.sleep(TTL - 4)
    backup = rig.backup(nodes)
    stop(nodes)
    for node in nodes:
        node.wipe()
    control(rig.restore(nodes[0], backup), "no restore")
    background(rig.found, start(nodes))
    first = control(until(time_left, 40, 0.005), "the new cluster does not serve").one(3)
    time.sleep(1)
    later = insist(time_left).one(3)
    control(TTL - 6 <= later <= TTL, f"the lease has {later} s")
    first = first if rig.armed else later
    require(first >= later, f"it had {first} s left, and a second later {later} s, without a renewal")
    return f"{first} s, and then {later} s"
