"""A standby that a move's last entry names, and that returns when the successor has no leader."""
import contextlib
import time

import grpc
from rig import Node, Rig, control, each, outrun, require, serving, sh, start, still_shows, stop, until

from cases import case

from .promotions import interrupt, promote, sell_to_all
from .record_promotions import follow


def role_is_standby(n: Node) -> bool:
    return '"role":"standby"' in n.http("/status")[1].replace(" ", "")


def late_voter(rig: Rig, fault: str) -> str:
    """One standby of three is cut off just before a move's last entry. The other two serve, and the old region is switched off. They trim
    their logs, unless disarmed. Then one of them crashes, or both lose power and start again. When the third is back, they must serve."""
    old = rig.cluster(3)
    *early, late = new = follow([Node(rig, f"s{i + 1}") for i in range(3)], old)
    late.wrapper = ["setpriv", "--regid=4242", "--clear-groups"]
    sold = sell_to_all(old, start(new))
    [order] = interrupt(rig, new, "HandOver", []).values()
    sh("nft", "add table inet cut; add chain inet cut out { type filter hook output priority 0; }")
    for rule in ("meta skgid 4242 tcp dport 2380 ct mark set 7", "ct mark 7 drop", f"ip daddr {late.ip} tcp dport 2380 drop"):
        sh("nft", f"add rule inet cut out {rule}")
    time.sleep(4)
    with contextlib.suppress(grpc.RpcError):
        early[0].etcd.channel.unary_unary("/tidemark.Promotion/Order")(order, timeout=5)
    control(until(lambda: all(n.has_started() and not role_is_standby(n) for n in early), 20), "no move")
    serving(early)
    stop(old)
    if rig.armed:
        outrun(early)
    if fault == "crash":
        early.pop().stop()
    else:
        each(Node.power_off, early)
        start(early)
    time.sleep(4)
    control(role_is_standby(late), "it has its seat")
    sh("nft", "flush ruleset")
    if not until(early[0].serves, 25):
        words = promote(rig, [*early, late])[1]
        require(early[0].serves(), lambda: f"nobody serves. {words}. {late.http('/readyz')[1]}")
    still_shows([*early, late], sold)
    return "they serve"


case("promotion-late-voter-after-a-crash", fault="crash")(late_voter)
case("promotion-late-voter-after-a-power-cut", fault="power")(late_voter)
