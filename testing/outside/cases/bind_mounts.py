"""A volume that has no file system of its own."""

import signal

from cases import case
from rig import Rig, never_forgets, sell, serving, sh


@case("init-without-bind-mounts")
def missing_bind_mount(rig: Rig) -> str:
    """The data directory is a bind mount from the same file system. The node starts without it (disarmed: with it), and a script runs `init`.
    No slot may be sold again."""
    nodes = [n] = rig.nodes(1)
    (n.disk / "volume").mkdir()
    sh("mount", "--bind", n.disk / "volume", n.dir)
    sold = sell(rig.boot(nodes)[0], 20)
    n.stop(signal.SIGTERM)
    if rig.armed:
        sh("umount", n.dir)
    n.start()
    words = rig.tool("init", "--endpoints", n.address, keep=1000)[1]
    never_forgets(serving(nodes) if "not mounted" not in words else nodes, sold, 3)
    return words
