"""A member that still runs version 0.1, beside upgraded ones that have found its rows wrong. RELEASED_BINARY is that version."""

from cases import case
from rig import Rig, control, require

from .differing_rows import list_of
from .known_differences import damaged_by_the_release, upgrade
from .returns_and_full_disks import hand_over


@case("released-leader-sells-rows-known-to-differ")
def released_leader_sells(rig: Rig) -> str:
    """The two sound members are upgraded, and list the sales that the third lacks. That one leads, and a client calls it directly.
    No listed slot may be sold again. Disarmed, version 0.1 does no damage."""
    nodes, _, _, lost = damaged_by_the_release(rig, 1)
    hand_over(nodes, nodes[2])
    upgrade(nodes, nodes[:2])
    control(not rig.armed or all(it in list_of(nodes[0]).read_text() for it in lost[:10]), "the keys are not listed")
    resold = [it for it in lost[:10] if (reply := nodes[2].etcd.claim(it, "bob")) and reply.one(2)]
    require(not resold, f"{nodes[2]} sold {len(resold)} of 10 listed slots again")
    return "no listed slot was sold again"
