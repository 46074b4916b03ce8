"""A move under openraft counts the word of a voter in doubt, which then heals without learning the move's term."""

import shutil
import time

from cases import case
from cases.library_embedding import write
from cases.library_leaving_leader import Links
from rig import Rig, premise, require, until


@case("openraft-original-beside-a-healed-log")
def original_beside_a_healed_log(rig: Rig) -> str:
    """C's last entry is damaged (disarmed: it is not). B is moved, and its gate hears C just before C catches up with A. C stops, with a sound log.
    A and the copy sell a slot, and stop. C and B's original start. They must not forget the sale."""
    links = Links(rig, 3)
    a, b, c = links.members
    a.call("init", [m.id for m in links.members])
    premise(write([a], "damaged".ljust(200), 5) and until(lambda: b.state() and c.state(), 5), "the founder does not lead")
    links.passes = lambda to, name, body: name == "testify"
    b.stop()
    c.stop()
    if rig.armed:
        c.spoil("damaged")
    original = b.dir, b.runtime
    b.dir, b.runtime = shutil.copytree(b.dir, rig.root / "elsewhere/log"), rig.root / "runtime-elsewhere"
    c.start()
    b.start("moved")
    time.sleep(0.3)
    links.passes = lambda to, name, body: name == "testify" or (to, name) == (c, "append")
    premise(not rig.armed or until(lambda: c.state() and not c.status()["doubt"], 5), "C does not heal")
    time.sleep(0.2)
    c.stop()
    links.passes = lambda to, name, body: True
    if not write([a, b], "slot-7=alice", 10):
        return "the copy waits for C"
    sold = max(a.state(), b.state(), key=len)
    a.stop()
    b.stop()
    b.dir, b.runtime = original
    premise(c.start().said["doubt"] is None, "C is still in doubt")
    if write([b.start(), c], "slot-7=bob", 8):
        shown = max(b.state(), c.state(), key=len)
        require(sold.items() <= shown.items(), f"A acknowledged {sold}, and B and C then applied {shown}")
    return "the sale stands"
