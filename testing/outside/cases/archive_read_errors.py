"""An archive on a file system with checksums, where a rotten bit comes back as EIO."""

import subprocess
from pathlib import Path

from cases import case
from cases.archive_surroundings import alarms
from cases.archives import Sales, archived, status
from rig import MB, ROW, Node, Rig, control, fill, flip, insist, require, serving, sh, start, until


def tool(rig: Rig, *argv: object) -> tuple[int, str]:
    """The status 124 means that it has not ended in 400 s."""
    done = subprocess.run(["timeout", "400", rig.binary, *map(str, argv), "--work-dir", rig.root], capture_output=True, text=True)
    return done.returncode, done.stderr.strip()[-250:]


def rotten_archive(rig: Rig, **flags: object) -> tuple[Node, Path]:
    """A member's archive on btrfs has all its runs, and one backup. A bit of that backup flips on the disk (disarmed: not)."""
    image, share = rig.root / "image", rig.root / "share"
    share.mkdir()
    sh("truncate", "-s", 300 * MB, image)
    sh("mkfs.btrfs", "-q", image)
    sh("mount", "-oloop", image, share)
    [node] = rig.cluster(1, archive=(url := share / "archive"))
    fill(node, 4)
    control(tool(rig, "backup", url, "--endpoints", node.address)[0] == 0, "no backup")
    archived(rig, url, insist(node.etcd.put, "sale", "ada").revision() + 1)
    node.stop()
    largest = max(url.glob("bases/*/*"), key=lambda it: it.stat().st_size)
    name, block = largest, largest.read_bytes()[2 * ROW // 4096 * 4096:][:4096]
    control(len(block) == 4096, "the base is too small")
    sh("umount", share)
    if rig.armed:
        disk = image.read_bytes()
        flip(image, control([at for at in range(0, len(disk), 4096) if disk[at:at + 4096] == block], "the block is not found")[0])
    sh("mount", "-oloop", image, share)
    unreadable = [it for it in url.rglob("*") if it.is_file() and subprocess.run(["cat", it], capture_output=True).returncode]
    control(unreadable == [name] * rig.armed, f"these cannot be read: {unreadable}")
    node.flags |= flags
    serving(start([node]))
    return node, url


@case("archive-falls-back-after-a-read-error", waits=400)
def falls_back(rig: Rig) -> str:
    """An object of the last base gives EIO (disarmed: not). The first base and all runs are whole, so an export of the present must work."""
    _, url = rotten_archive(rig)
    code, words = tool(rig, "export", url, "--prefix", "sale")
    require(code == 0, f"the present cannot be had (status {code}): {words}")
    return words


@case("backup-follows-a-read-error", waits=400)
def backs_up(rig: Rig) -> str:
    """An object of the last base gives EIO (disarmed: not). The cluster is sound, so a new backup must succeed."""
    node, url = rotten_archive(rig)
    code, words = tool(rig, "backup", url, "--endpoints", node.address)
    require(code == 0, f"no backup can be added: {words}")
    return "it is added"


@case("members-base-follows-a-read-error", waits=150)
def takes_base(rig: Rig) -> str:
    """An object of the last base gives EIO (disarmed: not). A base is due every 10 s, and the member must add one within 150 s."""
    node, url = rotten_archive(rig, archive_keep="20s")
    last, sales = status(rig, url)["bases"][-1]["revision"], Sales([node])
    require(until(lambda: status(rig, url)["bases"][-1]["revision"] > last, 150, 2), lambda: f"no base is added: {alarms([node])}, {status(rig, url)}")
    sales.end()
    return "it is added"
