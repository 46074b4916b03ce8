"""A backup whose terminal goes away."""

import signal
import subprocess
from pathlib import Path

from cases import case
from rig import Rig, fill, premise, require, until


def signalled_backup(rig: Rig, launcher: list[str], number: int) -> tuple[int, Path]:
    """Sends a signal to a backup that is under way. Returns its exit code, and the folder that was to hold it."""
    [node] = rig.cluster(1, background_rate="8MiB")
    fill(node, 64)
    folder = rig.root / "backups"
    backup = subprocess.Popen([*launcher, rig.binary, "backup", "--endpoints", node.address, folder / "monday"])
    until(lambda: list(folder.glob("*/incoming")), 20, 0.01)
    premise(backup.poll() is None, "the backup had ended")
    backup.send_signal(number)
    return backup.wait(30), folder


@case("hung-up-backup-leaves-its-files")
def hung_up_backup(rig: Rig) -> str:
    """A backup without `--resume` gets SIGHUP (disarmed: SIGTERM), as when its SSH connection drops. It must leave no files."""
    code, folder = signalled_backup(rig, ["env", "--default-signal=HUP"], signal.SIGHUP if rig.armed else signal.SIGTERM)
    premise(code != 0, "the backup had ended")
    left = [it.name for it in folder.iterdir()]
    require(not left, f"it has left {left}")
    return "nothing is left"


@case("hung-up-backup-goes-on-under-nohup")
def backup_under_nohup(rig: Rig) -> str:
    """A backup under `nohup` gets SIGHUP (disarmed: no signal). It must succeed."""
    code, folder = signalled_backup(rig, ["nohup"], signal.SIGHUP if rig.armed else 0)
    require(code == 0 and (folder / "monday").exists(), f"it ended with {code}")
    return "the backup is whole"
