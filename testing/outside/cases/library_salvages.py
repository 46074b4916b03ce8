"""Salvages that follow the program's own advice."""
from cases import case
from cases.library_embedding import found_openraft, salvage, write
from cases.library_soak import Host, host_program
from rig import *


@case("openraft-salvage-from-the-snapshots-end")
def from_the_snapshots_end(rig):
    """A sole voter's log is damaged in the last entry that its snapshot has (disarmed: the one before). The salvage starts behind that entry. Snapshot and
    log then hold every sale, so the member must lead, and apply them all."""
    a, = found_openraft(rig, 1)
    for i in range(10):
        write([a], f"sale-{i}".ljust(200))
        if i == 5:
            a.call("snapshot")
            control(until(a.dir.with_suffix(".snapshot").exists, 10), "no snapshot")
    sold, spoiled = a.state(), f"sale-{4 + rig.armed}"
    a.stop(), a.spoil(spoiled)
    salvage(rig, a.dir, "--base", f"0:{next(index for index, text in sold.items() if text == spoiled) + 1}")
    require(write([a.start(vouch=1)], "after", 8), lambda: f"the only voter takes no write: {a.said} {a.status()}")
    require(sold.items() <= a.state().items(), lambda: f"it lacks {dict(sold.items() - a.state().items())}")
    return "it has every sale"


@case("library-salvage-is-silent-on-a-relaxed-end")
def relaxed_end(rig):
    """A relaxed log (disarmed: a strict one) has acknowledged 20 entries, and is killed. Its last one is damaged. The salvage must say that the end is, or
    may be, missing."""
    dir = rig.root / "log"
    host = Host(host_program(), dir, rig.root / "runtime", relaxed=int(rig.armed), segment=MB)
    host.do("append", 1, 19, 200, 1)
    notice, tag = "written" if rig.armed else "durable", 0x7A5B7A5B
    before = host.seen[notice]
    host.send("append", 1, 1, 200, tag)
    control(until(lambda: host.seen[notice] > before, 5, 0.001), "no acknowledgement"), host.stop()
    flip(*next((path, at) for path in dir.glob("*.seg") if (at := path.read_bytes().find(struct.pack("<Q", tag))) >= 0))
    flip(*next((path, at + 9) for path in dir.glob("*.seg") if (at := path.read_bytes().find(struct.pack("<Q", tag ^ 1))) >= 0))
    words = salvage(rig, dir)
    return require("missing" in words and words, f"entry 20 was acknowledged, and the salvage says only: {words}")
