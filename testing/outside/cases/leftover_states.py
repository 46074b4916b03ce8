"""Nodes that miss the volume of their state, and restores that an upgrade interrupts."""
import os
import re
import signal

from rig import Rig, churn, control, fill, insist, require, sell, serving, sh, start, until

from cases import case
from cases.restore_beside_late_volumes import files_with, mount


@case("leftover-state-hides-a-missing-volume", first="late")
@case("leftover-state-hides-a-missing-volume-after-a-move", first="move")
def leftover(rig: Rig, first: str) -> str:
    """A sole node was first started before its state's volume was mounted, or its state was later copied to a volume that was then mounted over
    it (disarmed: nothing is left under the mount point). After a reboot it misses the volume, sells, and writes on. With the volume back, it must show every sale."""
    [n] = rig.nodes(1)
    (volume := rig.root / "volume").mkdir()
    sh("mount", "-ttmpfs", "tmpfs", volume)
    if first == "late":
        n.start()
        control(until(n.has_started, 30), n.says)
        n.stop(signal.SIGTERM)
    else:
        sell(rig.boot([n])[0], 10)
        n.stop(signal.SIGTERM)
        sh("cp", "-a", f"{n.dir}/state/.", volume)
    if not rig.armed:
        sh("find", n.dir / "state", "-mindepth", 1, "-delete")
    sh("mount", "--bind", volume, n.dir / "state")
    rig.boot([n]) if first == "late" else serving(start([n]))
    sell(n)
    n.stop(signal.SIGTERM)
    n.power_off()
    sh("umount", n.dir / "state")
    serving(start([n]))
    sold = sell(n, 80)
    revision = insist(n.etcd.put, "x", "x").revision()
    until(lambda: churn(n, 8) or n.has_trimmed(revision + 8), 20)
    has_warned = "not mounted" in n.log.read_text()
    n.stop(signal.SIGTERM)
    sh("mount", "--bind", volume, n.dir / "state")
    if not until(start([n])[0].serves, 20):
        said = n.says()
        n.stop(signal.SIGTERM)
        offer = re.findall(r"again with (--accept-loss.*)\.", rig.tool("recover", n.dir, "--runtime-dir", n.runtime, keep=9999)[1])
        require(False, f"{has_warned=}, `recover` offers {offer}, files with the last sale: {files_with(n, b'slot/79')}. {said}")
    require(insist(n.etcd.get, "slot/").rows() == sold, "sales are lost")
    return f"every sale stands, {has_warned=}"


@case("kept-log-fills-its-own-volume")
def kept_log(rig: Rig) -> str:
    """The log has a volume of 200 MiB, and the state another. After a reboot the state's is missing (disarmed: it is not). The node must take 320 MB of overwrites."""
    [n] = rig.nodes(1)
    mount(n, "log", "state")
    sh("mount", "-oremount,size=200m", rig.root / "n1-log")
    sell(rig.boot([n])[0])
    n.stop(signal.SIGTERM)
    n.power_off()
    if rig.armed:
        sh("umount", n.dir / "state")
    serving(start([n]))
    value = os.urandom(64000)
    for i in range(320 * 16):
        require(until(lambda: n.etcd.put(f"churn/{i % 8}", value), 25), lambda: f"after {i // 16} MB: {n.etcd.put('a', value)}. {n.says()}")
    return "it took all"


@case("restore-of-the-last-release-is-not-resumed")
def old_restore(rig: Rig) -> str:
    """The last release (disarmed: this one) is killed during a restore, just as it writes the new log. This build must finish that restore."""
    [n] = rig.nodes(1)
    n.binary = os.environ["LAST_BINARY"]
    rig.binary, new = n.binary, rig.binary
    fill(rig.boot([n])[0], 24)
    sold = sell(n)
    backup = rig.backup([n])
    n.wipe()
    rig.binary, n.binary = new, n.binary if rig.armed else None
    n.start("restore", backup)
    until(lambda: any((n.dir / "log").glob("[0m]*")), 40, 0.0005)
    n.stop()
    control((n.dir / "RESTORING").exists(), "the restore has ended")
    n.binary = None
    n.start("restore", backup)
    require(n.proc.wait(60) == 0, n.says)
    require(insist(rig.boot([n])[0].etcd.get, "slot/").rows() == sold, "sales are lost")
    return "resumed"


@case("restore-killed-at-random")
def killed(rig: Rig) -> str:
    """A restore onto two volumes is killed ever later, and must end with every sale."""
    [n] = rig.nodes(1)
    fill(rig.boot([n])[0], 16)
    sold = sell(n)
    backup = rig.backup([n])
    n.wipe()
    mount(n, "log", "state")
    for i in range(200):
        n.start("restore", backup)
        if until(n.exited, 0.01 * i, 0.002):
            break
        n.stop()
    require(n.proc.poll() == 0 or "earlier restore" in n.log.read_text()[-400:], n.says)
    require(insist(rig.boot([n])[0].etcd.get, "slot/").rows() == sold, "sales are lost")
    return f"{i} kills, marks: {list(n.dir.rglob('.restoring'))}"
