"""A removed founder that runs on an empty disk."""

import signal

from cases import case
from etcd import encode
from rig import Node, Rig, insist, require, sell, serving, start, still_shows, until


@case("sole-voter-asks-an-emptied-founder")
def emptied_founder(rig: Rig) -> str:
    """B replaces the founder A, whose settings name nobody else. A is started on an empty disk (disarmed: on its own). B reboots, and must serve."""
    [a] = rig.boot(rig.nodes(1))
    sold, b = sell(a, 5), Node(rig, "n2", join="true")
    insist(a.etcd.call, "Cluster/MemberAdd", encode((1, f"http://{b.peer}")))
    serving(start([b.among([a, b])]))
    insist(b.etcd.call, "Cluster/MemberRemove", encode((1, b.etcd.members()["n1"][0])))
    serving([b])
    a.stop(signal.SIGTERM)
    if rig.armed:
        a.wipe()
    b.power_off()
    start([a, b])
    require(until(b.serves, 20), b.says)
    still_shows([b], sold)
    return "it serves"
