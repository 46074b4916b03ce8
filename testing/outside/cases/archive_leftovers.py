"""A mount that goes away, and uncovers what its member once wrote under the mount point."""

import signal
import time

from cases import case
from cases.archive_surroundings import alarms
from cases.archives import Sales, archived, status
from rig import Rig, control, insist, require, serving, sh, start, until


@case("archive-mount-uncovers-a-leftover", count=1)
@case("archive-mounts-uncover-leftovers", count=3)
def leftover(rig: Rig, count: int) -> str:
    """The archive keeps 8 s. Each member once starts just before its mount comes (disarmed: after). When that day has been pruned,
    the mounts go away. For as long as they are away, and the archive gets no sale, some member must raise an alarm."""
    share, nodes = rig.root / "share", rig.nodes(count, log_retain="256MiB", archive_keep="8s")
    share.mkdir()
    for node in nodes:
        (mount := rig.root / f"mnt-{node}").mkdir()
        sh("mount", "--bind", share, mount)
        node.flags["archive"] = mount
    sales = Sales(rig.boot(nodes))
    archived(rig, share, 100)
    for node in nodes:
        node.stop(signal.SIGTERM)
        if rig.armed:
            sh("umount", "--lazy", node.flags["archive"])
        serving(start([node]))
        time.sleep(3)
        if rig.armed:
            sh("mount", "--bind", share, node.flags["archive"])
    booted = insist(nodes[0].etcd.put, "booted", "x").revision()
    control(until(lambda: (status(rig, share).get("first_revision") or 0) > booted, 90, 1), "it is never pruned")
    control(until(lambda: not alarms(nodes), 30), lambda: alarms(nodes))
    for node in nodes:
        sh("umount", "--lazy", node.flags["archive"])
    said = []
    for _ in range(25):
        time.sleep(1)
        said.append(alarms(nodes))
    sales.end()
    last = status(rig, share)["last_revision"]
    lacking = sum(revision > last for _, revision in sales.acknowledged.values())
    require(said[-1], f"the mounts have been away for 25 s, the archive lacks {lacking} sales, and {sum(map(bool, said))} of 25 looks saw an alarm")
    return said[-1][0]


@case("archive-alarm-ends-while-its-mount-is-away", waits=90)
def alarm_ends(rig: Rig) -> str:
    """The archive keeps 8 s (disarmed: 30 days). Its mount goes away for good. The member must keep its alarm beside the archive that it then begins."""
    share, mount = rig.root / "share", rig.root / "mnt"
    share.mkdir()
    mount.mkdir()
    sh("mount", "--bind", share, mount)
    sales = Sales(nodes := rig.cluster(1, archive=mount, archive_keep="8s" if rig.armed else "30d"))
    archived(rig, share, 100)
    sh("umount", "--lazy", mount)
    require(until(lambda: alarms(nodes), 15), "there is no alarm")
    began = time.time()
    require(not until(lambda: not alarms(nodes), 90, 1), lambda: f"the alarm has ended after {time.time() - began:.0f} s, and the mount is still away")
    sales.end()
    return alarms(nodes)[0]
