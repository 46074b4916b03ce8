"""The machine's folder stops taking writes after the record has been written once."""
import os
import signal
import time

from rig import Failed, Rig, require, sell, serving, sh, start

from cases import case

from .archive_evidence import sells_nothing_twice
from .consensus import Volumes


@case("machine-folder-turns-read-only", is_full=False)
@case("machine-folder-is-full-at-the-upgrade", is_full=True)
def unwritable(rig: Rig, is_full: bool) -> str:
    """The folder turns read-only, or is full when a node first wants a file for its commit (disarmed: neither). The node restarts and sells,
    and later boots on a snapshot. It must wait, or have warned that it lacks this protection."""
    rig.keeps_commits = True
    os.makedirs(folder := os.environ["XDG_STATE_HOME"], exist_ok=True)
    sh("mount", "-ttmpfs", "-osize=1m", "tmpfs", folder)
    volumes = Volumes(rig, nodes := rig.nodes(1))
    [n] = rig.boot(nodes)
    time.sleep(2)
    n.stop(signal.SIGTERM)
    if rig.armed and is_full:
        sh("sh", "-c", f"rm {folder}/tidemark/*.commit; cat /dev/zero >{folder}/other; true")  # as the last release leaves it
    elif rig.armed:
        sh("mount", "-oremount,ro", folder)
    volumes.snapshot(serving(start(nodes)))
    sell(n)
    time.sleep(7)
    rig.armed = True
    volumes.roll_back(nodes)
    try:
        return sells_nothing_twice(start(nodes))
    except Failed as failure:
        require(folder in n.log.read_text(), f"the log never names the folder, and {failure}")
        return "it has warned"
