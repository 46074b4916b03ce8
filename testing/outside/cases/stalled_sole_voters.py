"""The only voter of a cluster that has shrunk stands still for longer than its lease."""
import time
from cases import case
from rig import Rig, control, remove, require, sell, still_shows, until


@case("paused-sole-voter-needs-an-operator", waits=330, hangs=False)
@case("hung-sole-voter-needs-an-operator", waits=330, hangs=True)
def stalled_sole_voter(rig: Rig, hangs: bool) -> str:
    """Two of three members are removed and switched off. The last is paused, or its disk hangs, for just over five minutes (disarmed: four).
    Its machine does not reboot, and nobody stops it. It must then serve again by itself."""
    nodes = rig.nodes(3)
    last = nodes[0]
    last.shimmed = hangs
    sold = sell(rig.boot(nodes)[0], 20)
    for n in nodes[1:]:
        remove(n, last)
        time.sleep(2)
        n.stop()
    control(until(last.serves, 20), last.says)
    if hangs:
        last.fault(f"hang:{last.dir}")
        last.etcd.put("probe", "x", 1)
    else:
        last.pause()
    time.sleep(304 if rig.armed else 240)
    if hangs:
        last.fault_link.unlink()
    else:
        last.resume()
    time.sleep(3)
    require(until(last.serves, 40), lambda: f"it does not serve 40 s after it woke: {last.http('/readyz')[1]}")
    still_shows([last], sold)
    return "it serves by itself"
