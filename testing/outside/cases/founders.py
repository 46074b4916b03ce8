"""A member that has founded its cluster alone, and keeps its first settings."""

import os
import signal

from cases import case
from rig import Rig, grow, never_forgets, sell, serving, start, still_shows, stop


@case("founder-boots-first-on-its-first-snapshot")
def founder_boots_first(rig: Rig) -> str:
    """A founds a cluster alone, which grows to five. After a power cut, A boots first, on a snapshot of its volume from when it was alone
    (disarmed: on its own disk). It must show no sold slot as free, and must rejoin once the others are back."""
    [a] = nodes = rig.cluster(1)
    a.stop(signal.SIGTERM)
    old = {path: path.read_bytes() for path in a.dir.rglob("*") if path.is_file()}
    (keep := a.disk / "inodes").mkdir()
    for number, path in enumerate(old):
        os.link(path, keep / str(number))
    serving(start([a]))
    grow(rig, nodes, 5)
    sold = sell(a, 20)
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
    start(nodes[1:])
    still_shows(nodes, sold)
    return words
