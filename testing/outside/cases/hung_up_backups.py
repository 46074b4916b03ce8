"""A backup whose terminal goes away."""

import signal
import subprocess

from cases import case
from rig import Rig, fill, premise, require, until


@case("hung-up-backup-leaves-its-files")
def hung_up_backup(rig: Rig) -> str:
    """A backup without `--resume` gets SIGHUP (disarmed: SIGTERM), as when its SSH connection drops. It must leave no files."""
    [node] = rig.cluster(1, background_rate="8MiB")
    fill(node, 64)
    folder = rig.root / "backups"
    backup = subprocess.Popen([rig.binary, "backup", "--endpoints", node.address, folder / "monday"])
    until(lambda: list(folder.glob("*/incoming")), 20, 0.01)
    backup.send_signal(signal.SIGHUP if rig.armed else signal.SIGTERM)
    premise(backup.wait(30) != 0, "the backup had ended")
    left = [it.name for it in folder.iterdir()]
    require(not left, f"it has left {left}")
    return "nothing is left"
