"""Standbys that fetch over a narrow link, beside one on a fast link."""
from rig import PEER, Rig, by_role, capped_classes, control, now, require, sh, start, until

from cases import case

from .standby_limits import DEFAULTS, fill_long_keys, is_ready
from .standbys import MARKED, standby_of, status


@case("narrow-fetches-keep-a-near-standby-out")
def narrow_fetches(rig: Rig) -> str:
    """Four standbys (disarmed: three) fetch 60 MB of rows from the leader, over one link of 8 Mbit/s. A new one on a fast link lists all
    three members, of which two are idle once it has begun. It must serve within a minute, which is twenty times what it takes."""
    source, *others = nodes = by_role(rig.cluster(3, **DEFAULTS))
    fill_long_keys(source, 60_000)
    capped_classes(1, 8)
    sh("nft", f"table ip t {{ chain c {{ type filter hook output priority 0; meta skgid 4242 tcp dport {PEER} ct mark set 1; "
       f"ct mark 1 tcp sport {PEER} meta priority set 0x10001; }}; }}")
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
