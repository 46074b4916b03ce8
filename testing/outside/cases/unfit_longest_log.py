"""After a power cut, the node with the longest log has a fault."""

import re
import time

from cases import case
from rig import Failed, by_role, each, flip, now, premise, sell, sh, start, still_shows, stop, until


@case("longest-log-hangs", harm="hang")
@case("longest-log-has-no-room", harm="room")
@case("longest-log-is-on-a-filled-disk", harm="full")
@case("longest-log-has-a-bad-tail", harm="tail")
@case("longest-log-has-no-state", harm="state")
def longest_log_is_unfit(rig, harm, count=5, mode="strict"):
    """The power fails while the leader has unacknowledged entries. It comes back with one fault (disarmed: none). The others are sound, and must serve (C12, C13, C16)."""
    nodes = rig.nodes(count, election_timeout=None, durability=mode)
    for n in nodes:
        n.shimmed = True
    sold = sell(rig.boot(nodes)[0], 10)
    x, *rest = by_role(nodes)
    time.sleep(1)
    for n in rest:
        n.pause()
    def put(i):
        time.sleep(i * 0.03)
        x.etcd.put(f"late/{i}", f"unacknowledged-{i}-" * 20, 0.4)
    each(put, range(4))
    stop(nodes)
    for n in nodes:
        n.power_off()
    places = [(data.rfind(b"unacknowledged-"), f) for f, data in x.log_files().items() if len(set(re.findall(rb"unacknowledged-\d", data))) > 1]
    premise(places, "the leader has no longer log")
    if rig.armed and harm == "tail":
        flip(places[0][1], places[0][0])
    if rig.armed and harm == "state":
        sh("rm", "-rf", x.dir / "state")
    if rig.armed and harm == "full":
        x.squeeze(0)
    x.start()
    until(x.has_started, 20)
    time.sleep(1)
    if rig.armed and harm == "full":
        x.squeeze(0)
    if rig.armed and harm in ("hang", "room"):
        x.fault(f"{harm}:{x.dir}")
    start(rest)
    t0 = now()
    if not until(lambda: rest[0].etcd.put("k", "v", 2), 45):
        words = f"{rest[0].says()}; {x.says()}"
        x.stop()
        raise Failed(f"no write in 45 s (once {x} is stopped: {bool(until(lambda: rest[0].etcd.put('k', 'v', 2), 10))}): {words}")
    took = now() - t0
    still_shows(rest, sold)
    return f"served after {took:.1f} s"
