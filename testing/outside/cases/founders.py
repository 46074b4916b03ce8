"""A member that has founded its cluster alone, and keeps its first settings."""

import os
import signal
from pathlib import Path

from cases import case
from rig import Rig, control, grow, never_forgets, remove, sell, serving, start, still_shows, stop, until


@case("founder-is-alone-again-on-its-first-snapshot", shrinks=True)
@case("founder-boots-first-on-its-first-snapshot", shrinks=False)
def founder_boots_first(rig: Rig, shrinks: bool) -> str:
    """A founds a cluster alone, which grows to five. After a power cut, A boots first, on a snapshot of its volume from when it was alone
    (disarmed: on its own disk). It must show no sold slot as free, and must rejoin once the others are back, unless they have been removed."""
    [a] = nodes = rig.cluster(1)
    a.stop(signal.SIGTERM)
    old = {path: path.read_bytes() for path in a.dir.rglob("*") if path.is_file()}
    (keep := a.disk / "inodes").mkdir()
    for number, path in enumerate(old):
        os.link(path, keep / str(number))
    serving(start([a]))
    grow(rig, nodes, 5)
    sold = sell(a, 20)
    if shrinks:
        for n in nodes[1:]:
            remove(n, a)
        records = Path(os.environ["XDG_STATE_HOME"], "tidemark")
        control(until(lambda: any(b'"others":{}' in it.read_bytes() for it in records.glob("volume-*")), 20), "no record")
    stop(nodes)
    for n in nodes:
        n.power_off()
    if rig.armed:
        for path in [it for it in a.dir.rglob("*") if it.is_file()]:
            path.unlink()
        for number, (path, data) in enumerate(old.items()):
            path.parent.mkdir(parents=True, exist_ok=True)
            os.link(keep / str(number), path)
            path.write_bytes(data)
    never_forgets(start([a]), sold, 10)
    words = a.says()
    if not shrinks:
        start(nodes[1:])
        still_shows(nodes, sold)
    return words
