"""A removed member remembers more of the sole voter than the copy for which the operator has vouched."""

import signal
import time

from cases import case
from rig import Rig, control, insist, remove, restart, sell, serving, sh, start, still_shows


@case("adopted-sole-voter-restarts-before-its-witness-returns")
def witness_returns_late(rig: Rig) -> str:
    """The sole voter's older copy is adopted while the removed member is off, and its process is restarted (disarmed: it is not).
    The removed member then runs beside it for 5 s. The voter reboots, and must serve."""
    a, b = rig.cluster(2, election_timeout=None)
    remove(b, a)
    time.sleep(3)
    a.stop(signal.SIGTERM)
    sh("cp", "-a", a.dir, rig.root / "copy")
    insist(serving(start([a]))[0].etcd.put, "later", "x")
    time.sleep(3)
    b.stop(signal.SIGTERM)
    a.wipe()
    sh("cp", "-aT", rig.root / "copy", a.dir)
    control(rig.recover(a, "--adopt"), "not adopted")
    sold = sell(serving(start([a]))[0], 9)
    serving(restart([a] * rig.armed))
    b.start()
    time.sleep(5)
    serving([a])[0].power_off()
    a.start()
    time.sleep(3)
    still_shows([a], sold)
    return "it keeps its id"
