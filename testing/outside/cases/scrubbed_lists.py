"""The scrub, and the state's files other than tables and values."""

from cases import case
from rig import Rig, control, fill, flip, outrun, require, restart, serving, until

from .rescue import database


@case("scrub-skips-the-list-of-values")
def scrub_skips_a_list(rig: Rig) -> str:
    """A bit flips in an idle node's file VALUES (disarmed: in a value), and in a value of another node. Soon after the scrub has found
    the latter, the first node must report its damage too, or write the file again."""
    nodes = node, other, _ = rig.cluster(3, scrub_rate="100MiB")
    fill(node, 8)
    outrun(nodes)
    serving(restart(nodes))
    flip(*other.find(6)[0])
    path, offset = (database(node) / "VALUES", 20) if rig.armed else node.find(5)[0]
    flip(path, offset)
    damaged = path.read_bytes()

    def is_noticed() -> bool:
        return "damaged" in node.log.read_text() or not path.exists() or path.read_bytes() != damaged

    control(until(lambda: "damaged" in other.log.read_text(), 90, 1), "the scrub has not run")
    require(until(is_noticed, 15, 1), f"the damage to {path.name} goes unnoticed")
    return "the damage is noticed"
