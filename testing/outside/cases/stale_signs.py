"""Forced promotions of standbys whose last sign of a live cluster has grown old, although no source has failed."""
import time

from rig import Distance, Node, Rig, background, capped_classes, each, fill, require, sell, sh, start, still_shows

from cases import case

from .promotions import FORCED, promote, regions, sell_to_all
from .record_promotions import follow


def must_be_refused(rig: Rig, old: list[Node], new: list[Node], sold: dict[str, bytes]) -> str:
    status, words = promote(rig, new, FORCED)
    time.sleep(2)
    require(status, lambda: f"it is forced, with {len(new[0].etcd.get('slot/').rows())} of {len(sold)} sales. {old[0].says()}")
    still_shows(old, sold)
    return words[-200:]


def suspended(rig: Rig, delay: float, count: int = 3) -> str:
    """The standbys are suspended for 22 s, while their cluster sells. A forced run is waiting when they wake, and must be refused.
    Disarmed, they are suspended for 12 s."""
    distance = Distance(old := rig.nodes(3))
    rig.boot(old)
    sell_to_all(old, new := start(follow([Node(rig, f"s{i + 1}") for i in range(count)], old)))
    distance.delay = delay
    each(Node.pause, new)
    time.sleep(21 if rig.armed else 11)
    sold = sell(old[0], 60)
    background(lambda: (time.sleep(1), each(Node.resume, new)))
    return must_be_refused(rig, old, new, sold)


for millis in (30, 150):
    case(f"promotion-of-suspended-standbys-{millis}ms", delay=millis / 1000)(suspended)


@case("promotion-behind-a-narrow-link", count=1, mbit=0.25)
def narrow(rig: Rig, count: int, mbit: float) -> str:
    """The link to a standby narrows, and the cluster takes 12 MB. The standby keeps getting entries from it. A forced run must be refused.
    Disarmed, the link stays wide."""
    old, new = regions(rig, count)
    fill(old[0], 12)
    sell_to_all(old, new)
    if rig.armed:
        capped_classes(1, mbit)
        for n in old:
            sh(*f"tc filter add dev lo parent 1: protocol ip u32 match ip src {n.ip} match ip sport 2380 0xffff match ip dst 127.0.0.1 flowid 1:1".split())
    fill(old[0], 12)
    return must_be_refused(rig, old, new, sell(old[0], 60))
