"""Nodes whose log or state has a volume of its own, which is mounted late."""
import contextlib
import re
import signal

from rig import Control, Node, Rig, control, fill, insist, outrun, require, sell, serving, sh, start, stop, until

from cases import case

PARTS = "log", "state"


def mount(n: Node, *parts: str) -> None:
    """The volumes are made at their first use."""
    for part in parts:
        if not (volume := n.rig.root / f"{n}-{part}").exists():
            volume.mkdir()
            (n.dir / part).mkdir()
            sh("mount", "-ttmpfs", "tmpfs", volume)
        sh("mount", "--bind", volume, n.dir / part)


def files_with(n: Node, value: bytes) -> list[str]:
    return [str(it.relative_to(n.dir)) for it in n.dir.rglob("*") if it.is_file() and value in it.read_bytes()]


@case("repeated-restore-erases-late-volumes", failure="interrupt")
@case("repeated-restore-erases-late-volumes-after-a-full-disk", failure="full")
def repeated_restore(rig: Rig, failure: str) -> str:
    """After a power cut, the volumes of a node's log and state are not mounted, so the operator restores a backup. That is interrupted, or fills
    the small disk under the mount points (disarmed: there is no such first run). The volumes are mounted, with a later sale, and the restore is
    run again, as the node says. It must refuse them or set them aside."""
    [n], buyer = rig.nodes(1), bytes(range(65, 105))
    mount(n, *PARTS)
    fill(rig.boot([n])[0], 48)
    backup = rig.backup([n])
    insist(n.etcd.put, "slot/1", buyer)
    n.power_off()
    before = control(files_with(n, buyer), "the volumes lack the sale")
    if rig.armed:
        sh("umount", *(n.dir / part for part in PARTS))
        n.resize(32 if failure == "full" else 2048)
        n.start("restore", backup)
        if failure == "interrupt":
            until(lambda: any((n.dir / "state").iterdir()), 20, 0.001)
            n.stop(signal.SIGINT)
        else:
            control(n.proc.wait(60) == 1, n.says)
        control((n.dir / "RESTORING").exists(), "the restore has ended")
        mount(n, *PARTS)
        n.start()
        until(lambda: n.exited() or n.has_started(), 20)
        print(n.says())
        n.stop(signal.SIGTERM)
    n.start("restore", backup)
    n.proc.wait(60)
    require(files_with(n, buyer), lambda: f"the sale was in {before}, and is now in no file. {n.says()}")
    return f"the sale is in {files_with(n, buyer)}"


@case("late-state-volume-hides-sales-of-one", count=1)
@case("late-state-volume-hides-sales-of-three", count=3)
def late_state(rig: Rig, count: int) -> str:
    """DIR/state is on a volume of its own, and the logs still begin with the first entry. After a reboot the nodes start without those volumes
    (disarmed: with them). If they serve, 30 slots are sold and enough is written to trim the logs. The volumes are then mounted, and the nodes must show every sale."""
    nodes = rig.nodes(count)
    for n in nodes:
        mount(n, "state")
    sold = sell(rig.boot(nodes)[0])
    stop(nodes, signal.SIGTERM)
    for n in nodes:
        n.power_off()
        if rig.armed:
            sh("umount", n.dir / "state")
    first = start(nodes)[0]
    if until(first.serves, 15):
        sold = sell(first, 80)
        serving(nodes)
        with contextlib.suppress(Control):  # a node may keep its log whole
            outrun(nodes)
    has_warned = "mount" in first.log.read_text() + first.http("/status")[1]
    for n in nodes * rig.armed:
        mount(n, "state")
    stop(nodes, signal.SIGTERM)
    if not until(start(nodes)[0].serves, 20):
        said = first.says()
        first.stop(signal.SIGTERM)
        offer = re.findall(r"again with (--accept-loss.*)\.", rig.tool("recover", first.dir, "--runtime-dir", first.runtime, keep=9999)[1])
        require(False, f"{has_warned=}, `recover` offers {offer}, files with the last sale: {files_with(first, b'slot/79')}. {said}")
    require(insist(first.etcd.get, "slot/").rows() == sold, "sales are lost")
    return "every sale stands"


@case("repeated-restore-keeps-a-late-volumes-rows")
def keeps_rows(rig: Rig) -> str:
    """As above, but the node was stopped in good order, so 50 sales after the backup are in its state. If the second restore goes through, the
    cluster must show exactly the backup."""
    [n] = rig.nodes(1)
    mount(n, *PARTS)
    fill(rig.boot([n])[0], 48)
    backup = rig.backup([n])
    sell(n)
    n.stop(signal.SIGTERM)
    if rig.armed:
        sh("umount", *(n.dir / part for part in PARTS))
        n.start("restore", backup)
        until(lambda: any((n.dir / "state").iterdir()), 20, 0.001)
        n.stop(signal.SIGINT)
        control((n.dir / "RESTORING").exists(), "the restore has ended")
        mount(n, *PARTS)
    n.start("restore", backup)
    if n.proc.wait(60):
        return "it refuses"
    said = n.says()
    rows = insist(rig.boot([n])[0].etcd.get, "slot/").rows()
    require(not rows, f"it shows {len(rows)} later sales. {said}")
    return "it shows the backup"
