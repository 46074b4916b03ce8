"""A successor with which the old nodes cannot shake hands."""

import time

from cases import case
from rig import Rig, control, never_forgets, sell, start, stop, until


@case("successor-with-a-new-authority")
def new_authority(rig: Rig) -> str:
    """Three of five are down, and a backup is restored on the other two, under a new members' authority (disarmed: the old one).
    The three return, and can reach them. They must not sell the successor's slots."""
    nodes = *old, d, e = rig.cluster(5, tls=True)
    sell(d, 20)
    backup = rig.backup(nodes)
    stop(nodes)
    for n in d, e:
        n.wipe()
        n.among([d, e]).flags |= rig.certificate(n, "new" if rig.armed else "members")
    control(rig.restore(d, backup), d.says)
    sold = sell(rig.boot([d, e])[0], 40)
    start(old)
    control(until(lambda: all(n.serves() or "been replaced" in n.says() for n in old), 60), old[0].says)
    time.sleep(5)
    never_forgets(old, sold, 10)
    return old[0].says()
