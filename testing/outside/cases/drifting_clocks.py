"""Crystals that run at different rates, which NTP does not correct on the clock that the members compare."""

import signal
import time
from pathlib import Path

from cases import case
from rig import Rig, by_role, control, require, restart, sell, serving, sh, stop, until


@case("restart-after-an-idle-night", waits=560, ppm=2750, idle=560)
def idle_night(rig: Rig, ppm: int, idle: int) -> str:
    """One node of three is down. Nobody writes while a follower's clock drifts 1.5 s behind (disarmed: it does not), which takes
    eight hours at 50 ppm. The two are connected all along. That follower's process is restarted, which must cost nothing."""
    library = rig.root / "slow_clock.so"
    sh("gcc", "-O1", "-shared", "-fPIC", "-o", library, Path(__file__).parent.parent / "slow_clock.c", "-ldl")
    nodes = *_, slow = rig.nodes(3, election_timeout=None)
    since = int(time.clock_gettime(time.CLOCK_MONOTONIC_RAW))
    slow.wrapper = ["env", f"LD_PRELOAD={library}", f"SLOW_PPM={ppm * rig.armed}", f"SLOW_SINCE={since}"]
    if by_role(rig.boot(nodes))[0] is slow:
        serving(restart([slow]))
    leader, *followers = by_role(nodes)
    control(leader is not slow, "the slow node leads")
    sell(leader, 5)
    stop([n for n in followers if n is not slow], signal.SIGTERM)
    time.sleep(idle)
    serving([leader, slow], 5)
    restart([slow])
    require(until(lambda: leader.etcd.put("probe", "x", 2), 30), lambda: f"no write for 30 s. {slow.says()}")
    return "the two serve"
