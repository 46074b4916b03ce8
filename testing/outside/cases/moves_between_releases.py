"""A planned promotion during an upgrade from the last release. LAST_BINARY is a build of 5ba7ec97."""
import os

from rig import Node, Rig, control, endpoints, insist, now, require, restart, sell, serving, start, still_shows, stop

from cases import case

from .promotions import FORCED, interrupt, must_promote
from .record_promotions import follow


def mixed_move(rig: Rig, is_new: str) -> str:
    """A planned promotion runs while the members (m), the standbys (s) and the command (c) have different releases. Disarmed, all have this
    one. It must finish."""
    old, new = control(os.environ.get("LAST_BINARY"), "LAST_BINARY is not set"), rig.binary
    members, standbys, command = (new if it in is_new or not rig.armed else old for it in "msc")
    rig.binary = old if rig.armed else new  # the upgrade is not finished
    nodes = rig.cluster(3)
    others = follow([Node(rig, f"s{i}") for i in range(3)], nodes)
    for n in nodes + others:
        n.binary = members if n in nodes else standbys
    sold = sell(serving(restart(nodes))[0])
    serving(start(others))
    rig.binary, began = command, now()
    status, words = rig.tool("promote", "--endpoints", endpoints(others), "--timeout", 20, keep=600)
    took = now() - began
    still_shows(others if status == 0 else nodes + others, sold)
    insist((others if status == 0 else nodes)[0].etcd.put, "after", "x")
    stop(nodes + others)
    require(status == 0, f"after {took:.0f} s: {words}")
    return words


for newer in ("m", "s", "c", "sc", "mc", "ms"):
    case(f"move-between-releases-{newer}", is_new=newer)(mixed_move)


def take_turns(rig: Rig, order: str, is_upgrade: bool) -> str:
    """A cluster and its standbys of the last release are given this one, node by node, and perhaps that one again. A forced promotion is then
    killed once an order has reached one standby, and all get the other release. That must finish the promotion with every sale."""
    last, this = control(os.environ.get("LAST_BINARY"), "LAST_BINARY is not set"), rig.binary
    rig.binary = last
    old = rig.cluster(3)
    new = serving(start(follow([Node(rig, f"s{i}") for i in range(3)], old)))
    for binary in [this, last][: 1 + is_upgrade]:
        for n in new + old:
            n.binary = rig.binary = binary
            serving(restart([n]))
            insist(new[0].etcd.put, "rolling", n.name)
    sold = sell(old[0])
    still_shows(new, sold)
    stop(old)
    interrupt(rig, new, order, new[:1], FORCED)
    for n in new:
        n.binary = rig.binary = this if is_upgrade else last
    must_promote(rig, restart(new), FORCED)
    still_shows(new, sold)
    return "it is finished"


for order in ("Follow", "Claim", "Begin"):
    for is_upgrade in (True, False):
        case(f"forced-between-releases-{order.lower()}-{'up' if is_upgrade else 'down'}", order=order, is_upgrade=is_upgrade)(take_turns)
