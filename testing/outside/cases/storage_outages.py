"""An outage of shared storage, through which the machines stay up."""
import time

from rig import Bystanders, Node, Rig, each, premise, require, sell, sh, start, still_shows, stop, until

from cases import case

from .record import FS_SHUTDOWN, NO_LOG_FLUSH, ioctl, retry


@case("relaxed-storage-outage-of-one", count=1)
@case("relaxed-storage-outage-of-three", count=3)
@case("relaxed-storage-outage-of-five", count=5)
def outage(rig: Rig, count: int) -> str:
    """Every volume of a relaxed cluster fails under load, and is mounted again with all that was synced. The nodes are started again,
    as the runbook says (disarmed: the machines reboot first). The disks are as after a power cut, so the cluster must serve by itself,
    with every sale that had been synced."""
    nodes = rig.nodes(count, durability="relaxed")

    def mount(n: Node) -> None:
        retry("mount", "-oloop", rig.root / f"image-{n}", n.disk)
    for n in nodes:
        sh("truncate", "-s", "400M", rig.root / f"image-{n}")
        sh("mkfs.ext4", "-qm0", "-b4096", rig.root / f"image-{n}")
        mount(n)
        n.dir.mkdir()
    sold = sell(rig.boot(nodes)[0])
    with Bystanders(nodes * 3, pause=0.002):
        time.sleep(3)
        for n in nodes:  # Only so that all volumes fail at one moment.
            n.pause()
        each(lambda n: ioctl(n.disk, FS_SHUTDOWN, NO_LOG_FLUSH), nodes)
        for n in nodes:
            n.resume()
        until(lambda: all(n.exited() for n in nodes), 5)
    stop(nodes)
    for n in nodes:
        if not rig.armed:
            n.power_off()
        retry("umount", n.disk)
        mount(n)
    start(nodes)
    if not until(lambda: all(n.serves() for n in nodes), 20):
        words = nodes[0].says()
        for n in nodes:
            n.power_off()
        start(nodes)
        helps = until(lambda: all(n.serves() for n in nodes), 10)
        require(False, f"nothing is served, and a later reboot {'helps' if helps else 'does not help'}: {words}")
    still_shows(nodes, sold)
    premise(not rig.armed or nodes[0].reported_loss(), "one node had synced every write")
    return f"it serves, and reports {nodes[0].reported_loss()}"
