"""Processes that delete from an archive, or take it over, without the right to."""

import json
import signal
import time

from cases import case
from cases.archive_surroundings import alarms, back_up
from cases.archives import Sales, archived, export, rows_of, run, status, writer_among
from rig import Rig, control, insist, outrun, require, serving, sh, start, until


@case("archive-is-swept-after-a-remount")
def sweep_after_remount(rig: Rig) -> str:
    """The archive keeps 20 s. The uploader's mount is away for 25 s (disarmed: not), which is time for a base and a pruning, and
    comes back. Every object that the archive then names must be there, and what it had just before must still be restorable."""
    share, nodes = rig.root / "share", rig.nodes(3, log_retain="256MiB", archive_keep="20s")
    share.mkdir()
    for node in nodes:
        (mount := rig.root / f"mnt-{node}").mkdir()
        sh("mount", "--bind", share, mount)
        node.flags["archive"] = mount
    sales = Sales(rig.boot(nodes))
    archived(rig, share, 600)
    hit = [writer_among(nodes)] * rig.armed
    for node in hit:
        sh("umount", "--lazy", node.flags["archive"])
    time.sleep(25)
    before, bases = status(rig, share)["last_revision"], set(share.glob("bases/*/*"))
    for node in hit:
        sh("mount", "--bind", share, node.flags["archive"])
    time.sleep(12)
    sales.end()
    last = insist(nodes[0].etcd.get, "sale/")
    archived(rig, share, last.revision())
    for node in nodes:
        node.stop()
    verified = run(rig, "archive", "verify", share)
    require(verified.returncode == 0, f"{sum(it.exists() for it in bases)} of the bases' {len(bases)} objects are left: {verified.stdout[:300]}")
    require(export(rig, share, "sale/", before) == {name: it for name, it in rows_of(last).items() if it[0] <= before}, "it differs")
    return "nothing is lost"


@case("clone-takes-the-archive-over", by_backup=False)
@case("clone-adds-a-backup-to-the-archive", by_backup=True)
def clone(rig: Rig, by_backup: bool) -> str:
    """A disk is cloned. The original sells a slot to Ada, and stops. The clone has its URL (disarmed: another), sells that slot to Eve,
    writes until its log has dropped all that, and restarts. The archive must still restore Ada's sale as its present."""
    url = rig.root / "archive"
    nodes = [node] = rig.cluster(1, archive=url)
    insist(node.etcd.put, "sale/0", "ben")
    node.stop(signal.SIGTERM)
    sh("cp", "-a", node.dir, copy := rig.root / "copy")
    serving(start(nodes))
    for number in range(1, 6):
        revision = insist(node.etcd.put, f"sale/{number}", "ada").revision()
    archived(rig, url, revision + 1)
    node.stop(signal.SIGTERM)
    url.rename(away := rig.root / "away")
    url.touch()  # The clone cannot reach the store at first.
    node.power_off()
    sh("rm", "-rf", node.dir, rig.root / "state")  # It is another machine.
    sh("cp", "-a", copy, node.dir)
    control(rig.recover(node, "--adopt"), "the clone is not adopted")
    serving(start(nodes))
    for number in range(1, 6):
        insist(node.etcd.put, f"sale/{number}", "eve")
    outrun(nodes)
    node.stop(signal.SIGTERM)
    url.unlink()
    away.rename(url)
    node.flags["archive"] = url if rig.armed and not by_backup else away
    if node.flags["archive"] != url:
        away.touch()
    serving(start(nodes))
    if by_backup and rig.armed:
        back_up(rig, url, nodes)
    before = status(rig, url)
    until(lambda: status(rig, url)["last_revision"] != before["last_revision"], 5 if by_backup else 30, 1)
    present = export(rig, url, "sale/", status(rig, url)["last_revision"])
    require(present["sale/1"][1] == b"ada", lambda: f"the archive now restores the clone: {json.dumps(status(rig, url))}")
    return f"the archive is the original's: {alarms(nodes)}"


@case("backup-prunes-the-members-archive")
def backup_prunes(rig: Rig) -> str:
    """The member keeps 100 years. Backups with `--archive-keep 2s` (disarmed: without) go to its archive. The first sale must stay restorable."""
    url = rig.root / "archive"
    [node] = rig.cluster(1, archive=url, archive_keep="100y")
    first = insist(node.etcd.put, "sale/0", "ada").revision()
    for number in range(1, 4):
        archived(rig, url, insist(node.etcd.put, f"sale/{number}", "ben").revision() + 1)
        control(back_up(rig, url, [node], *["--archive-keep", "2s"] * rig.armed).returncode == 0, "no backup")
        time.sleep(3)
    require(export(rig, url, "sale/", first).keys() == {"sale/0"}, "it differs")
    return "all is kept"
