"""A backup whose archive's mount goes away under it."""

import os
import subprocess
import time

from cases import case
from cases.archive_surroundings import back_up
from cases.archives import run, status
from rig import Rig, control, fill, insist, premise, require, sh, until


@case("backup-outlasts-its-mount", waits=70)
def outlasts(rig: Rig) -> str:
    """A backup is killed. The next finds the archive, and waits for that base to fall silent. Meanwhile the mount goes away (disarmed: not).
    If it then succeeds, its base must be in the archive."""
    share, mount = rig.root / "share", rig.root / "mnt"
    share.mkdir()
    mount.mkdir()
    sh("mount", "--bind", share, mount)
    nodes = [node] = rig.cluster(1)
    (key := rig.root / "key").write_text(run(rig, "archive", "new-key").stdout)
    os.environ["TIDEMARK_ARCHIVE_KEY_FILE"] = str(key)
    control(back_up(rig, mount, nodes).returncode == 0, "no backup")
    fill(node, 40)
    revision, manifests = insist(node.etcd.put, "sale", "ada").revision(), set(share.glob("manifests/*[0-9]"))
    argv = [rig.binary, "backup", mount, "--endpoints", node.address, "--work-dir", rig.root]
    with subprocess.Popen(argv) as killed:
        until(lambda: {it for it in share.glob("manifests/*") if it.name.isdigit()} - manifests, 20, 0.002)
        killed.kill()
    premise(status(rig, share)["is_taking_base"], "the backup was not killed in time")
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as backup:
        time.sleep(5)
        if rig.armed:
            sh("umount", "--lazy", mount)
        words = backup.communicate(timeout=150)[0].strip()
    last = status(rig, share)["last_revision"]
    require(backup.returncode == 1 or last >= revision, f"the archive ends at {last}, and the backup exits with {backup.returncode}: {words}")
    return words[-200:]
