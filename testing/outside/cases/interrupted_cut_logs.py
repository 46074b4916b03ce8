"""A command is killed after it has ended a log at a bad record, and before it has put the rest into `cut-off`."""
import os
import re
import signal

from cases import case
from cases.killed_recovery import killed_at
from rig import ROWS_PER_MB, Node, Rig, control, fill, flip, insist, require, restart, row, sell, serving, still_shows, until


def killer_at_cut_off(n: Node) -> list:
    return killed_at(n.dir / "log/cut-off", "mkdir,mkdirat")


@case("interrupted-recover-gives-up-values-behind-a-bad-record", is_start=False)
@case("interrupted-start-hides-values-behind-a-bad-record", is_start=True)
def interrupted_cut(rig: Rig, is_start: bool) -> str:
    """A sole node's `.slots` file and an earlier record in its last segment are zeroed. `recover`, or a start, is killed as it makes `cut-off`
    (disarmed: it is not run). `recover` must then keep the long values, which it had promised before."""
    [n] = rig.cluster(1, log_retain=None, segment_size=None)
    insist(n.etcd.put, "early", "an early value")
    fill(n, 1)
    n.stop(signal.SIGTERM)
    for f in n.dir.glob("state/db-*/*.slots"):
        f.write_bytes(bytes(f.stat().st_size))
    with open(tail := min(n.dir.glob("log/*.seg")), "r+b") as file:
        os.pwrite(file.fileno(), bytes(14), tail.read_bytes().index(b"an early value"))
    command = ["recover", n.dir, "--runtime-dir", n.runtime]
    control("DAMAGED" not in rig.tool(*command, keep=1 << 20)[1], "the first preview gives up values")
    killer = killer_at_cut_off(n)
    if rig.armed and is_start:
        n.wrapper = killer
        n.start()
        control(n.proc.wait(30) == -signal.SIGKILL, "it was not killed")
        n.wrapper, n.proc = [], None
    elif rig.armed:
        control(rig.tool(*command, "--accept-loss", wrapper=killer)[0] == -signal.SIGKILL, "it was not killed")
    control(rig.recover(n), "no recovery")
    rig.boot([n])
    refusals = [reply for i in range(ROWS_PER_MB) if not (reply := n.etcd.get(row(i)[0]))]
    require(not refusals, lambda: f"{len(refusals)} values are refused: {refusals[0]}")
    return "no value is lost"


@case("interrupted-recover-gives-up-entries-behind-a-bad-record")
def interrupted_salvage(rig: Rig) -> str:
    """A sole node is killed, and a bit flips in a long value in its last segment. `recover` would correct it, and keep the later sales.
    It is killed as it makes `cut-off` (disarmed: it is not), and is run again with the same flags. The sales must stand."""
    [n] = rig.cluster(1, log_retain=None, segment_size=None)
    insist(n.etcd.put, *row(0))
    sold = sell(n)
    n.stop()
    flip(tail := min(n.dir.glob("log/*.seg")), tail.read_bytes().index(row(0)[1][1000:1020]))
    command = ["recover", n.dir, "--runtime-dir", n.runtime]
    control("--after" not in rig.tool(*command, keep=1 << 20)[1], "the first preview gives up entries")
    if rig.armed:
        control(rig.tool(*command, "--accept-loss", wrapper=killer_at_cut_off(n))[0] == -signal.SIGKILL, "it was not killed")
    status, words = rig.tool(*command, "--accept-loss", keep=400)
    require(status == 0, f"the second run is refused: {words}")
    still_shows(rig.boot([n]), sold)
    return "every sale stands"


@case("interrupted-recover-forgets-the-log-that-was-set-aside")
def interrupted_beside_an_aside(rig: Rig) -> str:
    """A sole node is killed, and loses both copies of its identity and a late segment. It starts, and sets its log aside. `recover` would keep
    the sales from there. It is killed as it sets the new, empty log aside too (disarmed: it is not), and is run again. The sales must stand."""
    [n] = rig.cluster(1, log_retain=None, segment_size="2MiB")
    serving(restart([n]))
    sold = sell(n)
    fill(n, 7)
    n.stop()
    written = [it for it in sorted(n.dir.glob("log/*.seg")) if b"row/" in it.read_bytes()]
    written[-2].unlink()
    for meta in n.dir.glob("log/meta.?"):
        meta.write_bytes(bytes(meta.stat().st_size))
    n.start()
    control(until(lambda: n.has_started() and (n.dir / "log/aside").exists(), 20), n.says)
    n.stop(signal.SIGTERM)
    command = ["recover", n.dir, "--runtime-dir", n.runtime]
    preview = rig.tool(*command, keep=1 << 20)[1]
    command += re.search(r"again with (--accept-loss.*)\.", preview)[1].split()
    if rig.armed:
        killer = ["strace", "-f", "-P", n.dir / "log/aside.2", "-etrace=fsync", "-einject=fsync:signal=KILL"]
        control(rig.tool(*command, wrapper=killer)[0] == -signal.SIGKILL, "it was not killed")
    status, words = rig.tool(*command, keep=400)
    require(status == 0, f"the second run is refused: {words}")
    still_shows(rig.boot([n]), sold)
    return "every sale stands"
