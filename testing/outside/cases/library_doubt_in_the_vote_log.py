"""The end of an openraft member's doubt reaches a shared log's votes before the entries that ended it reach its stream."""
import os
import signal
import time

from rig import Rig, control, each, require, until

from cases import case
from cases.library_embedding import found_openraft, write
from cases.library_shared_log import host


@case("shared-openraft-doubt-ends-in-the-vote-log-first", waits=200)
def doubt_ends_too_soon(rig: Rig) -> str:
    """A and B commit a sale while C is down. B loses it to a damaged end, and starts in doubt. Each write of its stream takes 0.1 s. It is sent
    the sale again, and its host shuts it down. It is killed before the sale is written, and its last block is damaged. A stops. B and C must not serve without the sale.
    Disarmed, B is only killed."""
    rig.program, fault = host(), rig.root / "fault"
    os.environ.update(LD_PRELOAD=os.environ["SHIM"], FAULT=str(fault), FAULT_MET=str(rig.root / "fault-met"))
    a, b, c = found_openraft(rig, shared=int(os.environ.get("SHARED", 1)), patient=1)
    control(until(lambda: b.state() and c.state(), 10), "the followers lack the first write")
    stream = b.dir / "stream" if b.settings["shared"] else b.dir
    c.stop()
    each(lambda i: write([a], f"filler {i}"), range(37), 40)
    control(write([a], "slot-7=alice"), "no sale")
    time.sleep(0.3)
    b.stop()
    each(lambda i: a.call("write", f"pending {i}", 0.2), range(16), 16)
    path, at = next((f, at) for f in stream.glob("*.seg") if (at := f.read_bytes().find(b"slot-7=alice")) >= 0)
    os.truncate(path, at)

    a.proc.send_signal(signal.SIGSTOP)
    control(b.start().said.get("doubt"), f"B is not in doubt: {b.said}")
    time.sleep(0.5)
    fault.symlink_to(f"slow:{stream}")
    a.proc.send_signal(signal.SIGCONT)
    until(lambda: (status := b.status()) and not status["doubt"], 10, 0.002)
    if rig.armed:
        b.call("shut-down", timeout=0.03)
    time.sleep(0.04)
    b.stop(), a.stop()
    fault.unlink()
    path, end = [(f, end) for f in sorted(stream.glob("*.seg")) if (end := len(f.read_bytes().rstrip(b"\0"))) > 12288][-1]
    os.truncate(path, (end - 1) // 4096 * 4096)

    b.start(), c.start()
    print("B opens again:", b.said)
    if not write([b, c], "slot-7=bob", 10):
        return f"B and C do not serve: {b.said}"
    until(lambda: all("slot-7=bob" in it.state().values() for it in (b, c)), 5)
    sales = [text for text in b.state().values() if text.startswith("slot")]
    require("slot-7=alice" in sales, f"slot-7=alice was acknowledged. B has forgotten its first loss, and B and C serve {sales}")
    return "the sale is kept"
