"""`recover` on a node that has emptied its log to follow a leader, and has kept the entries in two parts."""
import json
import re
import shutil
import signal
import time

from rig import ROWS_PER_MB, Rig, by_role, control, fill, flip, insist, outrun, premise, require, restart, row, sell, serving, sh, stop, until

from cases import case


def two_emptied_logs(rig: Rig, late: str) -> str:
    """C, whose log has a volume of its own and every entry, is killed after some sales. Its `.slots` files are zeroed. It returns
    behind the others' logs (disarmed: it stays off), and their disks are lost before it has fetched their state. Its state then gets the
    `late` damage. Every entry is still on its disk, so a cluster that is recovered from it must have every sale and every row."""
    nodes = rig.nodes(3, segment_size="2MiB", log_retain="4MiB")
    c = nodes[2]
    c.flags["log_retain"] = "1GiB"
    (c.dir / "log").mkdir()
    sh("mount", "-ttmpfs", "tmpfs", c.dir / "log")
    rig.boot(nodes)
    others = [n for n in by_role(nodes) if n is not c]
    fill(others[0], 8)
    serving(restart(serving([c])))
    insist(others[0].etcd.put, *row(999))
    sold = sell(others[0])
    last = insist(others[0].etcd.put, "last", "x").revision()
    serving([c])[0].stop()
    def spoil(part: str) -> None:
        tables = sorted(c.dir.glob("state/db-*/*.sst"), key=lambda it: it.stat().st_size)
        if part == "table":
            flip(tables[-1], tables[-1].stat().st_size // 3)
        if part == "state":
            shutil.rmtree(c.dir / "state")
        for it in c.dir.glob({"slots": "state/db-*/*.slots", "manifest": "state/db-*/MANIFEST*"}.get(part, "nothing")):
            it.write_bytes(bytes(it.stat().st_size))
    spoil("slots")
    outrun(others)
    if rig.armed:
        c.shimmed = True
        c.fault(f"hang:{c.dir}/state/incoming")
        c.start()
        control(until(lambda: (s := c.http("/status"))[0] == 200 and json.loads(s[1])["first_index"] > last, 30), c.says)
        time.sleep(1)
    stop(nodes, signal.SIGKILL)
    c.shimmed = False
    emptied = sorted(it.name for it in c.dir.glob("log/emptied/*"))
    premise(len(emptied) == 2 * rig.armed, f"it has emptied {emptied}")
    spoil(late)
    command = ["recover", c.dir, "--runtime-dir", c.runtime]
    preview = rig.tool(*command, keep=1 << 20)[1]
    flags = require(re.search(r"again with (--accept-loss.*)\.", preview), f"{emptied}: {preview[-400:]}")[1].split()
    require(rig.attempt(*command, *flags), "no recovery")
    rig.boot([c.among([c])])
    read = c.etcd.get("slot/")
    missing = [i for i in range(8 * ROWS_PER_MB) if not (it := c.etcd.get(row(i)[0])) or it.rows() != dict([row(i)])]
    require(read and read.rows() == sold and not missing and "--missing-spans" not in flags,
            f"with the emptied logs {emptied} and {flags}, it has {read and len(read.rows())} of {len(sold)} sales up to revision {last}, and lacks {len(missing)} rows")
    return f"with the emptied logs {emptied}, all is kept"


case("recover-beside-two-emptied-logs-without-a-state", late="state")(two_emptied_logs)
case("recover-beside-two-emptied-logs-and-a-bad-table", late="table")(two_emptied_logs)
case("recover-beside-two-emptied-logs-without-a-manifest", late="manifest")(two_emptied_logs)
