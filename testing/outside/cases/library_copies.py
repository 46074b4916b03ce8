"""Members of the adapters whose volumes are cloned, so that the files keep their inodes."""

import shutil
import signal

from cases import case
from cases.library_embedding import Network, RaftRs, contents, found_openraft, roll_back, write
from rig import Rig, control, require, until


@case("raft-rs-original-of-a-cloned-volume")
def raft_rs_original(rig: Rig) -> str:
    """B's volume is cloned to another machine, where it starts by `Restart`, and sits out by the real clock. It sells a slot with A as soon
    as it can. The original then starts on its first machine, which has not rebooted (disarmed: it has). B and C must not forget the sale."""
    network = Network(rig)
    a, b, c = network.found()
    a.do("propose", "first")
    network.tick(30)
    b.stop()
    original, first_runtime, b.runtime = contents(b.dir), b.runtime, rig.root / "runtime-elsewhere"
    b.start(patient=1)
    a.do("propose", "moved")
    control(until(lambda: network.tick() or "moved" in b.state().values(), 60, 0.1), "the clone does not catch up")
    c.stop()
    a.do("propose", "slot-7=alice")
    network.tick(3)
    control("slot-7=alice" in (sold := a.state()).values(), "no sale")
    a.stop()
    b.stop()
    roll_back(b.dir, original)
    b.runtime = first_runtime
    if not rig.armed:
        b.reboot()
    b.start()
    if c.start().lead():
        c.do("propose", "slot-7=bob")
        network.tick(3)
        require(sold.items() <= c.state().items(), f"A acknowledged {sold}, and B and C then applied {c.state()}")
    return "the sale stands"


@case("openraft-original-of-a-cloned-volume")
def openraft_original(rig: Rig) -> str:
    """The same under openraft."""
    a, b, c = found_openraft(rig)
    control(until(lambda: b.state() and c.state(), 10), "the followers lack the first write")
    b.stop()
    original, first_runtime, b.runtime = contents(b.dir), b.runtime, rig.root / "runtime-elsewhere"
    b.start(patient=1)
    control(write([a, c], "moved") and until(lambda: "moved" in b.state().values(), 60), "the clone does not catch up")
    c.stop()
    control(write([a, b], "slot-7=alice"), "no sale")
    sold = max(a.state(), b.state(), key=len)
    a.stop()
    b.stop()
    roll_back(b.dir, original)
    b.runtime = first_runtime
    if not rig.armed:
        b.reboot()
    if write([b.start(), c.start()], "slot-7=bob", 8):
        shown = max(b.state(), c.state(), key=len)
        require(sold.items() <= shown.items(), f"A acknowledged {sold}, and B and C then applied {shown}")
    return "the sale stands"


@case("raft-rs-frozen-original")
def frozen_original(rig: Rig) -> str:
    """B is frozen (disarmed: killed), and a copy of its disk sits out by the real clock and sells a slot with A. Both stop, and B
    wakes. It must notice the pause and stop, and B and C must not forget the sale."""
    network = Network(rig)
    a, b, c = network.found()
    a.do("propose", "first")
    network.tick(30)
    if rig.armed:
        b.proc.send_signal(signal.SIGSTOP)
    else:
        b.stop()
    copy = RaftRs(network, b.id, founders=3)
    copy.dir, copy.runtime = shutil.copytree(b.dir, rig.root / "copy"), rig.root / "runtime-elsewhere"
    copy.start("moved", patient=1)
    a.do("propose", "moved")
    control(until(lambda: network.tick() or "moved" in copy.state().values(), 60, 0.1), "the copy does not catch up")
    c.stop()
    a.do("propose", "slot-7=alice")
    network.tick(3)
    control("slot-7=alice" in (sold := a.state()).values(), "no sale")
    a.stop()
    copy.stop()
    network.members[b.id] = b
    if rig.armed:
        b.proc.send_signal(signal.SIGCONT)
        b.do("tick")
        require("was paused" in b.said.get("error", ""), f"B goes on after its pause: {b.said}")
    b.start()
    if c.start().lead():
        c.do("propose", "slot-7=bob")
        network.tick(3)
        require(sold.items() <= c.state().items(), f"A acknowledged {sold}, and B and C then applied {c.state()}")
    return "the sale stands"
