"""A large delete among rows that version 0.1 has missed. RELEASED_BINARY is that version."""

from cases import case
from cases.known_differences import damaged_by_the_release
from cases.returns_and_full_disks import busy_slots, hand_over, slot
from etcd import encode
from rig import Rig, insist, require, restart, serving, until


@case("wrong-leader-ends-a-sweep")
def wrong_sweep(rig: Rig) -> str:
    """A node that lacks rows (disarmed: none) leads during a large delete, before any comparison. No deleted key may come back."""
    nodes = damaged_by_the_release(rig, 1)[0]
    for n in nodes:
        n.flags["scrub_rate"] = "0"
        restart([n])
        serving(nodes, 60)
    hand_over(nodes, nodes[2])
    insist(nodes[2].etcd.call, "KV/DeleteRange", encode((1, slot(20_000)), (2, slot(100_000))), 30)
    back = until(lambda: len(busy_slots(nodes[0])), 40, 1)
    require(not back, f"{back} deleted keys are back on a sound node")
    return "no key came back"
