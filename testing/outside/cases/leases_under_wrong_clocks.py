"""The time of day has no effect on leases."""

import time

from cases import case
from cases.surroundings import WallClock
from etcd import encode
from rig import Rig, by_role, insist, now, require, serving

TTL = 25


@case("leases-ignore-the-time-of-day", wrong=3)
@case("leases-ignore-clocks-that-differ", wrong=2)
def wrong_clocks(rig: Rig, wrong: int) -> str:
    """The clocks of some nodes jump by days (disarmed: they do not), and after each jump the leader is killed and restarted. A lease's key must last
    for its TTL. It must then go, although the last jump was backwards."""
    nodes = rig.nodes(3)
    clock = WallClock(rig, nodes[:wrong])
    rig.boot(nodes)
    sent = now()
    lease = insist(nodes[0].etcd.call, "Lease/LeaseGrant", encode((1, TTL))).one(2)
    insist(nodes[0].etcd.call, "KV/Put", encode((1, "hold"), (2, "alice"), (3, lease)))

    def is_held_for(seconds: float) -> bool:
        end = now() + seconds
        while insist(nodes[0].etcd.get, "hold").rows():
            if now() > end:
                return True
            time.sleep(0.05)
        require(now() - sent >= TTL, f"a lease of {TTL} s has ended after {now() - sent:.1f} s")
        return False

    for offset in ("+3d", "-3d", "+30d", "-30d"):
        (new := clock.file.with_suffix(".new")).write_text(offset if rig.armed else "+0")
        new.rename(clock.file)
        is_held_for(1.5)
        (leader := by_role(nodes)[0]).stop()
        leader.start()
        serving(nodes, check=require)
    require(not is_held_for(TTL + 5), f"a lease of {TTL} s is alive after {now() - sent:.1f} s")
    return f"a lease of {TTL} s ended after {now() - sent:.1f} s"
