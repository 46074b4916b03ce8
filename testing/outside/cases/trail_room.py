"""The trail on a file system that holds neither the log nor the state."""
import shutil
import subprocess

from rig import Rig, by_role, endpoints, require, serving, sh

from cases import case


@case("trail-fills-a-third-file-system")
def third(rig: Rig) -> str:
    """DIR/log and DIR/state are volumes of their own, and DIR has 128 KiB to spare. A member is away (disarmed: it is not) during 150,000 writes.
    A disk that is short of space must drop the trail."""
    nodes = rig.nodes(3)
    for n in nodes:
        for part in ("log", "state"):
            (n.dir / part).mkdir()
            sh("mount", "-ttmpfs", "-osize=600m", "tmpfs", n.dir / part)
    leader, other, away = by_role(rig.boot(nodes))
    sh("mount", f"-oremount,size={shutil.disk_usage(leader.disk).used + (128 << 10)}", leader.disk)
    if rig.armed:
        away.stop()
    subprocess.run([rig.binary, "bench", "--endpoints", endpoints([leader]), "--rate", "10000", "--seconds", "20", "--stream"], timeout=100)
    free, files = shutil.disk_usage(leader.disk).free, {it.name: it.stat().st_size for it in leader.dir.iterdir() if it.is_file()}
    if rig.armed:
        away.start()
    serving(nodes, 60, require)
    require(free > 0, f"DIR's file system is full: {files}")
    return f"{free} bytes are free: {files}"
