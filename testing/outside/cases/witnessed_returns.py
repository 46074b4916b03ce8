"""What it costs a sound return to ask the other members about the rows that were deleted meanwhile."""

import re
import signal

from cases import case
from rig import PEER, Rig, by_role, capped_classes, each, insist, now, outrun, premise, require, serving, sh, until

from .returns_and_full_disks import put_slots, slot

SLOTS = 1_000_000


@case("return-waits-for-a-slow-bystander")
def slow_bystander(rig: Rig) -> str:
    """One key in a thousand is deleted (disarmed: overwritten) while a node is away. One of the other four members sends its replies
    at 5 Mbit/s, and is not its donor. It must serve within two minutes."""
    nodes = by_role(rig.cluster(5))
    *others, away = nodes
    put_slots(nodes[0], SLOTS)
    outrun(nodes)
    serving(nodes)
    away.stop(signal.SIGTERM)
    change = nodes[0].etcd.delete if rig.armed else lambda key: nodes[0].etcd.put(key, "sold")
    each(lambda it: insist(change, slot(it)), range(0, SLOTS, 1000))
    outrun(others)
    slow = others[2]
    capped_classes(1, 5)
    sh(*f"tc filter add dev lo parent 1: protocol ip u32 match ip src {slow.ip} match ip sport {PEER} 0xffff flowid 1:1".split())
    began = now()
    away.start()
    donor = until(lambda: re.search(r"fetching the state from (\w+)", away.log.read_text()), 30)
    premise(donor and donor[1] != slow.name, "the slow member is the donor")
    require(until(away.serves, 120), lambda: f"with the fast donor {donor[1]}, it does not serve after 120 s: {away.says()}")
    return f"it serves after {now() - began:.1f} s"
