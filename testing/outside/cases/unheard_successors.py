"""A successor with which the old nodes cannot shake hands."""

import time

from cases import case
from rig import Rig, control, never_forgets, sell, serving, start, stop, until


@case("successor-with-a-new-authority", is_late=False)
@case("successor-replaces-its-authority-later", is_late=True)
def new_authority(rig: Rig, is_late: bool) -> str:
    """Three of five are down, and a backup is restored on the other two, under a new members' authority (disarmed: the old one).
    Or the successor is made under the old one, and gets the new one afterwards.
    The three return, and can reach them. They must not sell the successor's slots."""
    nodes = *old, d, e = rig.cluster(5, tls=True)
    sell(d, 20)
    backup = rig.backup(nodes)
    stop(nodes)
    for n in d, e:
        n.wipe()
        n.among([d, e]).flags |= rig.certificate(n, "new" if rig.armed and not is_late else "members")
    control(rig.restore(d, backup), d.says)
    sold = sell(rig.boot([d, e])[0], 40)
    if rig.armed and is_late:
        stop([d, e])
        for n in d, e:
            n.flags |= rig.certificate(n, "new")
        serving(start([d, e]))
    start(old)
    control(until(lambda: all(n.serves() or "been replaced" in n.says() for n in old), 60), old[0].says)
    time.sleep(5)
    never_forgets(old, sold, 10)
    return old[0].says()
