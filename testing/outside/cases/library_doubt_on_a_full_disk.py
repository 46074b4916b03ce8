"""An openraft member that is in doubt, on a shared log that refuses appends for lack of its ballast."""
import contextlib
import os
import shutil
import time

from rig import Rig, control, each, require, sh, until

from cases import case
from cases.library_embedding import OpenRaft, write
from cases.library_shared_log import host


@case("shared-openraft-forgets-its-doubt-on-a-full-disk", waits=200)
def forgets_doubt(rig: Rig) -> str:
    """Three openraft members have shared logs. A and B commit a sale while C is down. B is killed, the end of its log is damaged, and its disk
    is full. It starts in doubt, and stops when its log refuses A's entries. A stops. B gets room, and starts again beside C. The two must not
    serve without the sale. Disarmed, B's disk is not full. With SHARED=0, each has a log of its own."""
    rig.program = host()
    members = [OpenRaft(rig, number, shared=int(os.environ.get("SHARED", 1)), patient=1) for number in (1, 2, 3)]
    for it in members:
        it.dir.parent.mkdir(exist_ok=True)
        sh("mount", "-ttmpfs", "-osize=400m", "tmpfs", it.dir.parent)
        it.start("new")
    members[0].call("init", [1, 2, 3])
    control(write(members, "first") and until(lambda: all(it.state() for it in members), 10), "no leader")
    a, b, c = sorted(members, key=lambda it: not it.status()["leads"])
    c.stop()
    # The leader probes in steps of eight. One probe must end at B's last entry, and tell it of a commit that it had not recorded.
    each(lambda i: a.call("write", f"filler {i}"), range(37), 40)
    control(write([a], "slot-7=alice"), "no sale")
    b.stop()
    each(lambda i: a.call("write", f"pending {i}", 0.2), range(16), 16)
    # The damage begins with the block behind the last filler.
    path, at = next((f, at) for f in b.dir.rglob("*.seg") if (at := f.read_bytes().rfind(b"filler")) >= 0)
    os.truncate(path, (at + 200) // 4096 * 4096 + 4096)
    other = b.dir.parent / "other"
    with contextlib.suppress(OSError), open(other, "wb") as f:
        os.posix_fallocate(f.fileno(), 0, shutil.disk_usage(b.dir).free * rig.armed)
    b.start()
    print("B opens:", b.said, "A has:", a.status())
    control(b.said.get("doubt"), f"B is not in doubt: {b.said}")
    until(lambda: b.status().get("stopped") or "slot-7=alice" in b.state().values(), 10)
    time.sleep(1)
    print("B then:", b.status())
    a.stop(), b.stop()
    other.unlink()
    b.start(), c.start()
    print("B opens again:", b.said)
    if not write([b, c], "slot-7=bob", 10):
        return f"B and C do not serve: {b.said}"
    until(lambda: all("slot-7=bob" in it.state().values() for it in (b, c)), 5)
    sales = [text for text in b.state().values() if text.startswith("slot")]
    require("slot-7=alice" in sales, f"slot-7=alice was acknowledged. B has forgotten its doubt, and B and C serve {sales}")
    return "the sale is kept"


@case("shared-openraft-cannot-trim-a-full-disk", waits=200)
def cannot_trim(rig: Rig) -> str:
    """B's shared log fills its disk of 48 MiB, and B stops. It is started again five times, and asked for a snapshot and a purge a second later,
    as the manual's "open it again, and truncate" needs. It must come back. Disarmed, it takes its snapshots before the disk is full."""
    rig.program = host()
    members = [OpenRaft(rig, number, shared=int(os.environ.get("SHARED", 1)), patient=1, kept=0) for number in (1, 2, 3)]
    a, b, c = members
    b.dir.mkdir()
    sh("mount", "-ttmpfs", "-osize=48m", "tmpfs", b.dir)  # Its snapshots have another disk.
    for it in members:
        it.start("new")
    a.call("init", [1, 2, 3])
    control(write([a], "first"), "A does not lead")
    for i in range(900):
        control(write([a], f"sale {i}" + " " * 60_000), "a sale has failed")
        if not rig.armed and i % 50 == 0:
            b.call("snapshot")
    control(not rig.armed or until(lambda: b.status().get("stopped"), 20), "B's disk is not full")
    for attempt in range(5):
        b.stop()
        control(b.start().proc, lambda: f"B does not open: {b.said}")
        time.sleep(1)
        def is_back() -> bool:
            b.call("snapshot")
            return write([a], f"later {attempt}") and f"later {attempt}" in b.state().values()
        if until(is_back, 4, 0.001):
            return f"B is back at start {attempt + 1}"
        print(status := {k: v for k, v in b.status().items() if k != "state"})
    return require(False, f"B stops at each of five starts before it has purged anything: {status}")
