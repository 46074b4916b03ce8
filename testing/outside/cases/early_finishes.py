"""An upgrade that is finished before the members have compared their rows. RELEASED_BINARY is version 0.1."""

from cases import case
from rig import Rig, endpoints, require, restart, serving, until

from .known_differences import damaged_by_the_release


@case("finish-before-the-comparison")
def early_finish(rig: Rig) -> str:
    """A node lacks some sales since version 0.1 (disarmed: none does), in a cluster of version 11. The new program's scrub is off.
    `upgrade finish` must succeed only if the rows agree."""
    nodes, _, wrong, _ = damaged_by_the_release(rig, 1)
    for node in nodes:
        node.flags["scrub_rate"] = "0"
    serving(restart(nodes), 60)
    is_finished = bool(until(lambda: rig.attempt("upgrade", "finish", "--endpoints", endpoints(nodes)), 20))
    require(is_finished != bool(wrong), f"the upgrade was finished although {wrong} lacks sales" if wrong else "the finish was refused")
    return "the way back is open" if wrong else "the upgrade is finished"
