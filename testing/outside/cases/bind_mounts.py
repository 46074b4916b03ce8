"""A volume that has no file system of its own."""

import signal

from cases import case
from rig import Rig, control, never_forgets, require, sell, serving, sh, until


@case("init-without-bind-mounts", binds_itself=False)
@case("init-on-a-folder-bound-onto-itself", binds_itself=True)
def missing_bind_mount(rig: Rig, binds_itself: bool) -> str:
    """The data directory is a bind mount from the same file system. The node starts without it (disarmed: with it), and a script runs `init`.
    No slot may be sold again, even if the folder is then bound onto itself, as systemd does."""
    nodes = [n] = rig.nodes(1)
    (n.disk / "volume").mkdir()
    sh("mount", "--bind", n.disk / "volume", n.dir)
    sold = sell(rig.boot(nodes)[0], 20)
    n.stop(signal.SIGTERM)
    if rig.armed:
        sh("umount", n.dir)
    if binds_itself:
        sh("mount", "--bind", n.dir, n.dir)
    n.start()
    words = rig.tool("init", "--endpoints", n.address, keep=1000)[1]
    never_forgets(serving(nodes) if "not mounted" not in words else nodes, sold, 3)
    return words


@case("init-after-a-folder-was-bound-onto-itself")
def former_self_bind(rig: Rig) -> str:
    """A new node starts once with its empty folder bound onto itself (disarmed: not bound), and then without that. `init` must succeed."""
    [n] = rig.nodes(1)
    if rig.armed:
        sh("mount", "--bind", n.dir, n.dir)
    n.start()
    control(until(n.has_started, 20), "no start")
    n.stop(signal.SIGTERM)
    if rig.armed:
        sh("umount", n.dir)
    n.start()
    words = rig.tool("init", "--endpoints", n.address, keep=1000)[1]
    require("Created cluster" in words, words)
    return words


@case("init-on-an-empty-folder-from-elsewhere")
def empty_stand_in(rig: Rig) -> str:
    """The data directory is a bind mount of a volume, as in a container. The host starts without that volume (disarmed: with it),
    so the empty mount point is bound instead, and a script runs `init`. No slot may be sold again."""
    nodes = [n] = rig.nodes(1)
    volume, mount_point = n.disk / "volume", n.disk / "host"
    volume.mkdir()
    mount_point.mkdir()
    sh("mount", "--bind", volume, n.dir)
    sold = sell(rig.boot(nodes)[0], 20)
    n.stop(signal.SIGTERM)
    sh("umount", n.dir)
    sh("mount", "--bind", mount_point if rig.armed else volume, n.dir)
    n.start()
    words = rig.tool("init", "--endpoints", n.address, keep=1000)[1]
    never_forgets(serving(nodes) if "not mounted" not in words else nodes, sold, 3)
    return words
