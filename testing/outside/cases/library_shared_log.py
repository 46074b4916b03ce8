"""The libraries as embedders use them. The host is built from the library_shared_log_*.rs beside this file, on public interfaces only.
SHARED=0 or 1 gives the openraft members logs of their own, or shared ones."""
import resource
from pathlib import Path
from typing import Any
from cases import case
from cases.library_embedding import OpenRaft, found_openraft, write
from rig import *


def host() -> Path:
    """Builds the host, with library_host's dependencies and clock. `run --prepare` builds most of it beforehand."""
    here = Path(__file__).parent
    repo = here.parents[2]
    crate, target = repo / "target/outside/library-shared-host", repo / "target/outside/library-host"
    manifest = (here / "library_host/Cargo.toml").read_text().replace("library-host", "library-shared-host").replace("../../../..", str(repo))
    files = {"Cargo.toml": manifest + f'tidemark-log-groups = {{ path = "{repo}/crates/groups" }}\n', "src/clock.rs": (here / "library_host/src/clock.rs").read_text()}
    files |= {f"src/{path.name.removeprefix('library_shared_log_')}": path.read_text() for path in here.glob("library_shared_log_*.rs")}
    (crate / "src").mkdir(parents=True, exist_ok=True)
    for name, text in files.items():
        if not (crate / name).exists() or (crate / name).read_text() != text:
            (crate / name).write_text(text)
    if not (crate / "Cargo.lock").exists():
        shutil.copy(repo / "Cargo.lock", crate)
    done = subprocess.run(["cargo", "build", "--release", "--offline", "-j6", "--target-dir", target], cwd=crate, capture_output=True, text=True)
    control(done.returncode == 0, f"the host does not build: {done.stderr[-1500:]}")
    return target / "release/library-shared-host"


def run(rig: Rig, what: str, **settings: int) -> dict[str, Any]:
    rig.program = getattr(rig, "program", None) or host()
    argv = [rig.program, what, rig.root / "log", rig.root / "runtime", *(f"{k}={v}" for k, v in settings.items())]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=280)
    print(what, settings, done.stdout, done.stderr)
    control(done.returncode == 0, f"the host failed: {done.stdout} {done.stderr[-400:]}")
    return json.loads(done.stdout)


def sales(member: OpenRaft) -> set[str]:
    return {text for text in member.state().values() if text.startswith("<<sale/")}


@case("shared-openraft-skips-entries-behind-a-bad-one")
@case("shared-openraft-spreads-a-state-with-holes", spreads=True)
def openraft_skips_entries(rig: Rig, spreads: bool = False) -> str:
    """Three openraft members, each on a shared log, commit 40 sales. One is stopped, a bit of its old sale 10 flips, and it starts again.
    It may stop, wait or repair itself, but must not apply a later entry to a state that lacks sales. In the second case it goes on to lead and to
    take a snapshot, which a member that was away installs, and that member must not lose sales either. Disarmed, no bit flips."""
    rig.program = host()
    a, b, c = members = found_openraft(rig, shared=int(os.environ.get("SHARED", 1)), kept=0)
    sold = {f"<<sale/{i}>>" for i in range(40)}
    for i in range(40):
        control(write(members, f"<<sale/{i}>>" + " " * 60_000), "a sale failed")
    control(until(lambda: all(sales(m) == sold for m in members), 20), "the members lack sales")
    b.stop()
    if rig.armed:
        path, at = next((f, at) for f in b.dir.rglob("*.seg") if (at := f.read_bytes().find(b"<<sale/10>>")) >= 0)
        flip(path, at + 1000)
    b.start()
    print("B started:", b.said)
    until(lambda: not b.proc or b.status().get("stopped") or sales(b), 10)
    control(write(members, "later"), "the others do not serve")
    if not until(lambda: "later" in b.state().values(), 5):
        return f"B applies nothing behind its bad entry: {b.status().get('stopped') or b.said}"
    status = {k: v for k, v in b.status().items() if k != "state"}
    if not spreads:
        require(sales(b) == sold, f"B has applied a later write, and lacks {len(sold - sales(b))} of 40 sales. It reports {status}")
        return "B has every sale"
    c.stop()
    control(write([a, b], "without C") and until(lambda: "without C" in b.state().values(), 10), "A and B do not serve")
    b.call("snapshot")
    control(until(lambda: b.status().get("purged"), 10), "B has not purged its log")
    a.stop(), c.start()
    control(write([b, c], "without A", 30) and until(lambda: "without A" in c.state().values(), 10), "B and C do not serve")
    require(sales(c) == sold, f"C's disk is sound, and it had all 40 sales. B and C now serve, and lack {len(sold - sales(b))} and {len(sold - sales(c))}")
    return "C has every sale"


@case("shared-openraft-skips-entries-without-descriptors")
def openraft_skips_without_descriptors(rig: Rig) -> str:
    """As the case above, but no disk is damaged. After each of up to 15 restarts, B is out of file descriptors for a millisecond now and then.
    It may stop, but must not apply a later entry to a state that lacks sales. Disarmed, it always has descriptors."""
    rig.program = host()
    a, b, c = members = found_openraft(rig, shared=int(os.environ.get("SHARED", 1)))
    sold = {f"<<sale/{i}>>" for i in range(400)}
    for i in range(400):
        control(write(members, f"<<sale/{i}>>" + " " * 60_000), "a sale failed")
    for start in range(1, 16):
        b.stop(), b.start()
        control(b.proc, f"B does not start: {b.said}")
        limits, end = resource.prlimit(b.proc.pid, resource.RLIMIT_NOFILE), time.monotonic() + 0.7
        while rig.armed and time.monotonic() < end:
            resource.prlimit(b.proc.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
            time.sleep(0.001)
            resource.prlimit(b.proc.pid, resource.RLIMIT_NOFILE, limits)
            time.sleep(0.01)
        later = f"later {start}"
        control(write(members, later), "the others do not serve")
        until(lambda: b.status().get("stopped") or later in b.state().values(), 5)
        if later in b.state().values():
            require(sales(b) == sold, f"at start {start}, B has applied a later write, and lacks {len(sold - sales(b))} of 400 sales. Its disk is sound")
    return "B never skipped a sale"


@case("shared-log-keeps-a-lease-after-a-failed-vote-log", waits=70)
def lease_outlasts_a_failed_vote_log(rig: Rig) -> str:
    """One fsync of B's `votes/` fails, so B stops with an error, and its process stays up without it. B is moved to another machine, sits out, and
    commits a sale with A while C is down. A and the copy stop, and B is started again on its first machine. B and C must not serve without the sale.
    Disarmed, B is shut down instead of failing."""
    rig.program = host()
    fault = rig.root / "fault"
    os.environ.update(LD_PRELOAD=os.environ["SHIM"], FAULT=str(fault), FAULT_MET=str(rig.root / "fault-met"))
    a, b, c = found_openraft(rig, shared=int(os.environ.get("SHARED", 1)), kept=0, patient=1, lingers=1)
    control(until(lambda: b.state() and c.state(), 10), "the followers lack the first write")
    if rig.armed:
        fault.symlink_to(f"fail:{b.dir}/votes" if b.settings["shared"] else f"fail:{b.dir}")
        b.call("snapshot")  # The purge that follows is a save.
        control(until(lambda: write([a, c], "more") and (rig.root / "fault-met").exists(), 10), "no fsync failed")
        fault.unlink()
    else:
        b.call("shut-down")
    control(until(lambda: write([a, c], "more") and not b.status(), 10), "B has not stopped")

    copy = OpenRaft(rig, b.id, **b.settings)
    copy.dir, copy.runtime = rig.root / "elsewhere/log", rig.root / "runtime-elsewhere"
    shutil.copytree(b.dir.parent, copy.dir.parent)
    control(copy.start("moved").proc, f"the copy does not start: {copy.said}")
    control(until(lambda: write([a, c], "more") and copy.status().get("awaited", "?") is None, 60, 0.5), "the copy is not confirmed")
    c.stop()
    control(write([a, copy], "slot-7=alice"), "no sale")
    a.stop(), copy.stop(), b.stop()
    b.start(), c.start()
    print("B waits for:", b.status().get("awaited"))
    if not write([b, c], "slot-7=bob", 8):
        return f"B and C do not serve: {b.status().get('awaited')}"
    sales = [text for text in (b.state() | c.state()).values() if text.startswith("slot")]
    require("slot-7=alice" in sales, f"B counted in full at once, after a stop of over 31 s. slot-7=alice was acknowledged, and B and C have {sales}")
    return "the sale is kept"


@case("library-hung-disk-keeps-its-lease", waits=70)
def hung_disk_keeps_its_lease(rig: Rig) -> str:
    """Each member has a log of its own. B's disk hangs, so its volume is copied and B is moved to another machine, which takes its address. The copy
    sits out, and commits a sale with A while C is down. A and the copy stop, and the first disk recovers after over 31 s. B and C must not serve
    without the sale. Disarmed, the whole process of B is frozen for that time instead."""
    rig.program = host()
    fault = rig.root / "fault"
    os.environ.update(LD_PRELOAD=os.environ["SHIM"], FAULT=str(fault), FAULT_MET=str(rig.root / "fault-met"))
    a, b, c = found_openraft(rig, shared=int(os.environ.get("SHARED", 0)), patient=1)
    control(until(lambda: b.state() and c.state(), 10), "the followers lack the first write")
    if rig.armed:
        fault.symlink_to(f"hang:{b.dir}")
        control(until(lambda: write([a, c], "more") and (rig.root / "fault-met").exists(), 10), "nothing hangs")
    else:
        b.proc.send_signal(signal.SIGSTOP)

    copy = OpenRaft(rig, b.id, **b.settings, port=10 + b.id)
    copy.dir, copy.runtime = rig.root / "elsewhere/log", rig.root / "runtime-elsewhere"
    shutil.copytree(b.dir.parent, copy.dir.parent)
    sh("nft", f"add table ip moved; add chain ip moved out {{ type nat hook output priority -100; }}; "
              f"add rule ip moved out tcp dport {7000 + b.id} redirect to :{7010 + b.id}")
    a.stop(), a.start()  # This host's calls have no timeout, so A would go on waiting for the first machine.
    control(copy.start("moved").proc, f"the copy does not start: {copy.said}")
    control(until(lambda: write([a, c], "more") and copy.status().get("awaited", "?") is None, 60, 0.5), "the copy is not confirmed")
    c.stop()
    control(write([a, copy], "slot-7=alice"), "no sale")
    a.stop(), copy.stop()
    sh("nft", "delete table ip moved")
    fault.unlink() if rig.armed else b.proc.send_signal(signal.SIGCONT)
    c.start()
    if not write([b, c], "slot-7=bob", 8):
        return f"B and C do not serve: {b.status().get('stopped')}"
    sales = [text for text in (b.state() | c.state()).values() if text.startswith("slot")]
    require("slot-7=alice" in sales, f"B went on after its disk had hung for over 31 s. slot-7=alice was acknowledged, and B and C have {sales}")
    return "the sale is kept"


@case("shared-log-carries-for-ever")
def carries_for_ever(rig: Rig) -> str:
    """Four groups have meta records of 1 MB, as raft-rs snapshots make them, and 120 entries of 256 KiB each. Another group makes those old, and
    the host then does nothing. The log must come to rest before it has carried each entry 20 times. Disarmed, the meta records have 100 bytes."""
    said = run(rig, "idle", groups=4, meta=1_000_000 if rig.armed else 100, appends=120, entry=256 << 10, times=20, segment=8 * MB)
    require(said["is_tidy"], f"the idle log has carried {said['carried'] / MB:.0f} MiB for {said['live'] / MB:.0f} MiB of entries, and written "
            f"{said['written'] / MB:.0f} MiB in {said['seconds']:.0f} s. It goes on, and tidy() has not returned")
    return f"it rests after carrying {said['carried'] / MB:.0f} MiB"


@case("shared-log-misses-a-wake")
def misses_a_wake(rig: Rig) -> str:
    """A host opens 100 groups with `accept`, appends to each, and reads a group's `durable_ticket` whenever that group is woken. It must learn of
    every append, at each of 60 starts. Disarmed, it flushes the log between the opens and the appends."""
    for start in range(1, 61):
        missed = run(rig, "woken", groups=100, flush=int(not rig.armed), segment=MB)["durable_but_not_woken"]
        require(not missed, f"at start {start}, the appends of {missed} groups became durable and no wake said so within 3 s")
    return "every append was followed by a wake"


@case("shared-log-counts-trimmed-entries-as-live")
def counts_trimmed_entries(rig: Rig) -> str:
    """Each of 1,000 groups appends an entry of 1 MB and one of 200 B in one call, and trims the first. The segments must shrink to twice the live
    entries plus 256 MiB, give or take two. Disarmed, each entry has a call of its own."""
    said = run(rig, "trimmed", groups=1000, together=int(rig.armed), segment=8 * MB)
    require(said["log"] <= 2 * said["live"] + (256 + 2 * 8) * MB, f"{said['live']} bytes are live, and the segments keep {said['log'] / MB:.0f} MiB "
            f"after tidy(). The log counts {said['said_live'] / MB:.0f} MiB as live, and names {said['holders']} holders")
    return f"the segments have {said['log'] / MB:.0f} MiB"


@case("shared-log-keeps-a-trimmed-large-entry")
def keeps_a_trimmed_large_entry(rig: Rig) -> str:
    """A group appends an entry of 700 MB and one of 200 B, trims the first, and rests. The same bound must hold. Disarmed, another group then
    appends and trims 48 MiB."""
    said = run(rig, "trimmed", groups=1, together=0, entry=700_000_000, churn=0 if rig.armed else 48, segment=8 * MB)
    require(said["log"] <= 2 * said["live"] + (256 + 2 * 8) * MB, f"{said['live']} bytes are live, and the segments keep {said['log'] / MB:.0f} MiB after tidy()")
    return f"the segments have {said['log'] / MB:.0f} MiB"


@case("shared-log-keeps-a-burst-in-memory")
def keeps_a_burst(rig: Rig) -> str:
    """Ten groups append 500 MiB together, that becomes durable, and the host then rests for 3 s. Nothing waits for the disk, so the log may keep only
    its cache of 32 MiB. Disarmed, one more byte is appended."""
    said = run(rig, "burst", more=int(not rig.armed), segment=8 * MB)
    require(said["grown"] <= 64 * MB, f"the process keeps {said['grown'] / MB:.0f} MiB more than before, with {said['queued']} bytes queued")
    return f"it keeps {said['grown'] / MB:.0f} MiB"


@case("shared-log-breaks-on-a-refused-batch")
def breaks_on_a_refused_batch(rig: Rig) -> str:
    """One batch saves a meta record of 1 MB for each of 1,100 groups. Whether or not it is refused, the next append must succeed.
    Disarmed, the records have 100 bytes."""
    said = run(rig, "refused", meta=1_000_000 if rig.armed else 100, segment=8 * MB)
    require(not said["later"], f"the batch was refused ({said['refusal']}), and so is every later operation: {said['later']}")
    return "the append is durable"
