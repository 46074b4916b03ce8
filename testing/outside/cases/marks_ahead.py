"""The ack mark that is synced by itself, with `msync`, on real file systems. The fault runner's disks sync whole files."""
import os
import random
import threading
import time
from pathlib import Path

from etcd import Client
from rig import Node, Rig, background, control, insist, require, serving, sh, start, stop, until

from cases import case

from .log import marks
from .record import FS_SHUTDOWN, NO_LOG_FLUSH, ioctl, retry

POWER_CUTS = 8


class Puts:
    """Eight clients write through one node. `told` has the revision of each key that was acknowledged."""

    def __init__(self, n: Node) -> None:
        self.told: dict[str, int] = {}
        self.done, self.prefix = threading.Event(), f"put/{random.getrandbits(32):08x}/"
        self.threads = [background(self.write, Client(n.address)) for _ in range(8)]

    def write(self, client: Client) -> None:
        while not self.done.wait(random.uniform(0, 0.05)):
            if reply := client.put(key := f"{self.prefix}{random.getrandbits(64):x}", os.urandom(random.choice([100, 5000])), 2):
                self.told[key] = reply.revision()

    def end(self) -> None:
        self.done.set()
        for thread in self.threads:
            thread.join()

    def require_kept_by(self, n: Node) -> None:
        stored = {kv.one(1).decode(): kv.one(3) for kv in insist(n.etcd.get, self.prefix).subs(2)}
        require(self.told.items() <= stored.items(), "an acknowledged put is lost")


def layers(n: Node) -> list[tuple[Path, Path]]:
    """Each image, and where it is mounted. The lower one plays the drive's cache."""
    drive = n.disk / "drive"
    return [(n.disk / "image", drive), (drive / "image", n.dir.parent)]


def nodes_with_free_flushes(rig: Rig, count: int) -> list[Node]:
    os.environ["WRITEBACK_MICROS"] = "100000"
    nodes = rig.nodes(count, election_timeout="3s")
    for n in nodes:
        n.shimmed = True
    return nodes


@case("marks-ahead-ext4", file_system="ext4")
@case("marks-ahead-xfs", file_system="xfs")
@case("marks-ahead-btrfs", file_system="btrfs")
@case("marks-ahead-can-fail", file_system="ext4", is_skipped=True)
def marks_ahead(rig: Rig, file_system: str, is_skipped: bool = False) -> str:
    """Three strict nodes send their ack marks ahead, to drives with a volatile cache, and all lose power again and again. Two disks must
    then have a mark at the last acknowledged put, and no put may be lost. As a control, `msync` does nothing, and the marks must be behind."""
    nodes = nodes_with_free_flushes(rig, 3)
    for n in nodes:
        n.dir = n.flags["data_dir"] = n.disk / "top" / "data"
        for (image, at), kind, size in zip(layers(n), ["ext4", file_system], ["1200M", "900M"]):
            at.mkdir()
            sh("truncate", f"-s{size}", image)
            sh(f"mkfs.{kind}", "-q", *["-Jsize=16", "-Elazy_journal_init=1,nodiscard"] * (kind == "ext4"), image)
            retry("mount", "-oloop", image, at)
        n.dir.mkdir()
        sh("sync", "-f", n.dir)
        if is_skipped:
            n.fault(f"lies:{n.dir}/log")
    rig.boot(nodes)
    for cut in range(POWER_CUTS):
        puts = Puts(random.choice(nodes))
        control(until(lambda told=puts.told: len(told) > 60, 60), "too few puts succeed")
        time.sleep(random.uniform(0, 0.3))
        stop(nodes)
        for n in nodes * rig.armed:
            ioctl(layers(n)[0][1], FS_SHUTDOWN, NO_LOG_FLUSH)
        puts.end()
        for n in nodes * rig.armed:
            n.power_off()
            for _, at in reversed(layers(n)):
                retry("umount", at)
            for layer in layers(n):
                retry("mount", "-oloop", *layer)
        found = sorted(max(mark for path in (n.dir / "log").glob("*.seg") for mark, _ in marks(path)) for n in nodes)
        last = max(puts.told.values())
        if is_skipped and found[1] < last:
            return f"power cut {cut + 1} left the marks at {found}, below {last}"
        require(found[1] >= last, f"{last} was acknowledged, and the marks are at {found}")
        serving(start(nodes), check=require)
        puts.require_kept_by(nodes[0])
    require(not (is_skipped and rig.armed), "the marks were kept without `msync`")
    return f"{POWER_CUTS} power cuts took no mark and no put"


@case("marks-ahead-fail")
def failed_mark(rig: Rig) -> str:
    """A lone node's `msync` fails with EIO, and every other flush succeeds. It must stop, say why, and have every acknowledged put at its next start."""
    [n] = rig.boot(nodes_with_free_flushes(rig, 1))
    puts = Puts(n)
    control(until(lambda: len(puts.told) > 20, 60), "too few puts succeed")
    if rig.armed:
        n.fault(f"mark:{n.dir}/log")
        control(until(n.fault_met.exists, 60), "no mark is sent ahead")
        require(until(n.exited, 30), "it goes on after a failed sync")
        require("Input/output error" in n.log.read_text(), n.says)
        n.fault_link.unlink()
    puts.end()
    stop([n])
    serving(start([n]), check=require)
    puts.require_kept_by(n)
    return f"it has all {len(puts.told)} puts"
