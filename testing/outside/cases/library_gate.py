"""The gate that keeps a rebooted openraft member out of quorums."""

import shutil
import time

from cases import case
from cases.library_finds import OpenRaft, found_openraft, write
from rig import Rig, control, require, until


@case("openraft-damaged-log-is-the-longest")
def damaged_log_is_the_longest(rig: Rig) -> str:
    """Three members lose power, the leader last, so that it has a few entries more. Its last one is damaged (disarmed: it is not).
    All three start again. Two of them are sound, and every voter answers, so the cluster must take writes."""
    members = a, b, c = found_openraft(rig)
    b.reboot()
    c.reboot()
    for i in range(3):
        a.call("write", f"unanswered-{i}".ljust(200), 0.05)
    a.reboot()
    if rig.armed:
        a.spoil("unanswered-2")
    for m in members:
        m.start()
    require(write(members, "after", 20), lambda: f"no write in 20 s, with all three up: {[m.status() for m in members]}")
    return "the cluster takes writes"


@case("openraft-back-on-the-old-host")
def back_on_the_old_host(rig: Rig) -> str:
    """B's directory is copied to another machine, where it starts as moved, and sells a slot with A. The move is undone: B starts on its first
    machine, on the original directory. That has not rebooted (disarmed: it has). While A is away, B and C must not forget the sale."""
    a, b, c = found_openraft(rig)
    time.sleep(0.3)
    b.stop()
    moved = OpenRaft(rig, b.id)
    moved.dir, moved.runtime = rig.root / "elsewhere/log", rig.root / "runtime-elsewhere"
    shutil.copytree(b.dir, moved.dir)
    moved.start("moved")
    control(write([a], "moved") and until(lambda: "moved" in moved.state().values(), 10), "the moved member does not follow")
    c.stop()
    control(write([a], "slot-7=alice"), "no sale")
    sold = a.state()
    a.stop()
    moved.stop()
    if not rig.armed:
        b.reboot()
    if write([b.start(), c.start()], "slot-7=bob", 8):
        shown = max(b.state(), c.state(), key=len)
        require(sold.items() <= shown.items(), f"A acknowledged {sold}, and B and C then applied {shown}")
    return "the sale stands"
