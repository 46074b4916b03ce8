"""Members under raft-rs that were not all founded alike."""

import shutil

from cases import case
from cases.library_embedding import Network, RaftRs
from rig import MB, Rig, control, require


@case("raft-rs-emptied-member-meets-a-new-founder")
def emptied_and_new(rig: Rig) -> str:
    """A and B sell a slot before C has ever started. A stops, and B loses its disk and starts as new (disarmed: it only reboots).
    B and C must not sell that slot again."""
    network = Network(rig)
    a, b = (RaftRs(network, id, founders=3).start("new") for id in (1, 2))
    if not a.lead():
        return "two of three founders elect nobody"
    a.do("propose", "slot-7=alice")
    network.tick(5)
    control("slot-7=alice" in a.state().values(), "nothing was sold")
    a.stop()
    b.reboot()
    if rig.armed:
        shutil.rmtree(b.dir)
    b.start("new" if rig.armed else "restart")
    if (c := RaftRs(network, 3, founders=3).start("new")).lead():
        c.do("propose", "slot-7=bob")
        network.tick(5)
    require("slot-7=bob" not in c.state().values(), f"A applied {a.state()}, and C then applied {c.state()}")
    return "the slot was not sold again"


@case("raft-rs-follower-with-smaller-segments")
def smaller_segments(rig: Rig) -> str:
    """C's segments are smaller than an entry that the others commit (disarmed: as large as theirs). It must not stop at every start."""
    network = Network(rig)
    a, _, c = (RaftRs(network, id, founders=3, segment=64 << 10 if id == 3 and rig.armed else MB).start("new") for id in (1, 2, 3))
    control(a.lead(), "no leader")
    a.do("propose", "long", 200_000)
    network.tick(5)
    c.stop()
    c.start()
    network.tick(10)
    require(c.proc, lambda: f"C has stopped again: {c.said['error']}")
    return "C goes on"
