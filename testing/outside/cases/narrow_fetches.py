"""Standbys that fetch over a narrow link, beside one on a fast link."""
import os
import signal
import time

from rig import PEER, Rig, by_role, capped_classes, control, fill, flip, insist, now, require, serving, sh, start, until

from cases import case

from .standby_limits import DEFAULTS, fill_long_keys, is_ready
from .standbys import MARKED, standby_of, status


def narrow_link(mbit: int) -> None:
    """Caps what the nodes with the wrapper `MARKED` receive from their sources."""
    capped_classes(1, mbit)
    sh("nft", f"table ip t {{ chain c {{ type filter hook output priority 0; meta skgid 4242 tcp dport {PEER} ct mark set 1; "
       f"ct mark 1 tcp sport {PEER} meta priority set 0x10001; }}; }}")


@case("narrow-fetches-keep-a-near-standby-out")
def narrow_fetches(rig: Rig) -> str:
    """Four standbys (disarmed: three) fetch 60 MB of rows from the leader, over one link of 8 Mbit/s. A new one on a fast link lists all
    three members, of which two are idle once it has begun. It must serve within a minute, which is twenty times what it takes."""
    source, *others = nodes = by_role(rig.cluster(3, **DEFAULTS))
    fill_long_keys(source, 60_000)
    narrow_link(8)
    far = [standby_of(rig, [source], f"far{i}", **DEFAULTS) for i in range(3 + rig.armed)]
    for n in far:
        n.wrapper = MARKED
    start(far)
    control(until(lambda: len(list((source.dir / "state/outgoing").glob("*"))) == len(far), 90), "no checkpoints")
    near = standby_of(rig, nodes, "near", **DEFAULTS)
    near.wrapper = ["setpriv", "--regid=4243", "--clear-groups"]
    sh("nft", f"table ip u {{ chain c {{ type filter hook output priority 0; meta skgid 4243 ip daddr {{ {others[0].ip}, {others[1].ip} }} "
       f"tcp dport {PEER} reject with tcp reset; }}; }}")
    near.start()
    control(until(lambda: "fetching the state" in near.log.read_text(), 30), near.says)
    sh("nft", "delete table ip u")
    began = now()
    until(lambda: is_ready(near), 60)
    words = f"after {now() - began:.0f} s it has {status(near).get('fetched_bytes', 0) >> 20} MiB, and {near.says()}"
    require(is_ready(near), words)
    return words


@case("narrow-fetches-stop-a-standbys-repairs", memory="256MiB", count=5)
@case("narrow-fetches-stop-a-standbys-repairs-default-memory", memory=None, count=12)
def repairs(rig: Rig, memory: str | None, count: int) -> str:
    """New standbys fetch 150 MB from a member, over one link of 20 Mbit/s (disarmed: none do). A standby on a fast link has two flipped
    bits in its values. It must get those from that member, and serve them, within 10 s."""
    source, = rig.cluster(1, memory_limit=memory)
    fill(source, 8)
    for i in range(100):
        insist(source.etcd.put, f"scan/{i}", os.urandom(1_400_000))
    [near] = serving(start([standby_of(rig, [source], "near")]))
    near.stop(signal.SIGTERM)
    for i in 5, 70:
        flip(*near.find(i)[0])
    narrow_link(20)
    far = [standby_of(rig, [source], f"far{i}") for i in range(count * rig.armed)]
    for n in far:
        n.wrapper = MARKED
    start(far)
    time.sleep(8)
    serving(start([near]))
    began = now()
    held = until(lambda: near.holds(8), 10)
    require(held, f"after {now() - began:.0f} s a read gets {held}")
    return f"it served them after {now() - began:.0f} s"
