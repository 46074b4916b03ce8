"""A log on a volume of its own, which is rolled back while the state's volume is not."""
import time

from rig import Node, Rig, insist, never_forgets, outrun, sell, sh, start, stop

from cases import case


def copy_log(rig: Rig, n: Node) -> None:
    n.pause()
    time.sleep(0.1)
    sh("cp", "-a", n.dir / "log", rig.root / f"old-{n}")
    n.resume()


def roll_log_back(rig: Rig, n: Node) -> None:
    """In place, so that the files keep their inodes, as they would in a snapshot of the blocks."""
    old = rig.root / f"old-{n}"
    for path in (n.dir / "log").iterdir():
        path.write_bytes((old / path.name).read_bytes()) if (old / path.name).is_file() else path.unlink()
    sh("cp", "-an", f"{old}/.", n.dir / "log")


@case("old-log-beside-a-later-state-of-one", count=1)
@case("old-log-beside-a-later-state-of-three", count=3)
def old_logs(rig: Rig, count: int) -> str:
    """Each node has its log on a volume of its own. The power fails, and those volumes come back from old snapshots (disarmed: as they
    were). Each state is then hundreds of entries beyond its log, which no power cut can cause. The cluster may refuse or report
    a loss, but must not show the last sales as free without a word (F12)."""
    nodes = rig.nodes(count, segment_size="2MiB", log_retain="2MiB", buffer_memory="32MiB")
    for n in nodes:
        (n.dir / "log").mkdir()
        sh("mount", "-ttmpfs", "-osize=600m", "tmpfs", n.dir / "log")
    insist(rig.boot(nodes)[0].etcd.put, "a", "b")
    for n in nodes:
        copy_log(rig, n)
    outrun(nodes)
    sold = sell(nodes[0])
    stop(nodes)
    for n in nodes:
        n.power_off()
        if rig.armed:
            roll_log_back(rig, n)
    start(nodes)
    time.sleep(5)
    if any(n.has_started() and n.reported_loss() for n in nodes):
        return "the loss is reported"
    never_forgets(nodes, sold, 5)
    return "no sold slot was shown as free"
