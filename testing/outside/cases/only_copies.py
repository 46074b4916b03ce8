"""A leader that cuts a corrupt entry off its log."""
from cases import case
from cases.transfer import alone
from etcd import *
from rig import *


def salvageable(rig, n, rows):
    """The rows whose exact value tidemark-log-salvage recovers from the stopped node, and those whose bytes are in any file of it."""
    tool, to = os.path.join(os.path.dirname(rig.binary), "tidemark-log-salvage"), rig.root / f"salvage-{now()}"
    print(subprocess.run([tool, n.dir / "log", "--to", to, "--fill-gaps", "--correct-bits"], capture_output=True, text=True, env=dict(TMPDIR=str(rig.root))))
    def within(root):
        data = b"".join(f.read_bytes().strip(b"\0") for f in root.rglob("*") if f.is_file() and f.name != "ballast")
        found = {m[1] for m in re.finditer(rb"<<(sale/\d+)>>", data) if data[m.start():m.start() + ROW] == rows[m[1].decode()]}
        return len(found)
    counts = within(to), within(n.dir)
    sh("rm", "-rf", to)
    return counts


def shows_alone(rig, n, rows):
    """Whether the stopped node has all the rows, once it is recovered as a cluster of one."""
    require(rig.recover(n), f"{n} cannot be recovered")
    shown = insist(alone(rig, n).etcd.get, "sale/")
    n.stop(signal.SIGTERM)
    return shown.rows() == rows


def leader_cuts(rig, mode, count, is_passing=False, **flags):
    """C is down. A and B acknowledge sales, and crash. B's disk is lost, and one bit flips in A's copy of an early sale. A and C start.
    The cluster may wait, but A must keep the other sales, of which it has the only copies (B15, D9). Disarmed, no bit flips.
    Once a passing error has ended and the cluster serves, A may trim its log. A and C must then each show every sale when it is recovered alone."""
    a, b, c = by_role(rig.cluster(3, durability=mode, log_retain=None, election_timeout=None, **flags))
    c.stop(signal.SIGTERM)
    rows = {f"sale/{i}": (b"<<sale/%d>>" % i + row(i)[1])[:ROW] for i in range(count)}
    each(lambda item: insist(a.etcd.put, *item), rows.items())
    stop([a, b])
    b.wipe()
    if rig.armed:
        path, at = next((f, at) for f, data in a.log_files().items() if (at := data.find(b"<<sale/%d>>" % (count // 3))) >= 0)
        is_passing or flip(path, at + 1000)
    before = salvageable(rig, a, rows)
    control(before[0] == count, f"the salvage finds {before} at first")
    if is_passing and rig.armed:  # no bit flips: one sector gives EIO for three seconds
        a.shimmed = True
        a.fault(f"eio:{path.stat().st_ino}:{at // 4096 * 4096 + 8192}")
        threading.Timer(3, a.fault_link.unlink).start()
    start([a, b, c])
    has_healed = until(lambda: a.serves() and c.serves(), 30)
    says = a.says()
    rig.tool("status", "--endpoints", endpoints([a, b, c]))
    stop([a, b, c], signal.SIGTERM)
    rig.tool("recover", a.dir, "--runtime-dir", a.runtime)
    print(*sorted(str(f.relative_to(a.dir)) for f in a.dir.rglob("*")))
    after = salvageable(rig, a, rows)
    words = f"of {count} acknowledged sales, a salvage of {a} read {before[0]} before the start and {after[0]} after it; {after[1]} are left in any of its files. {says}"
    if is_passing and has_healed and after[0] < count:
        for n in (a, c):
            require(shows_alone(rig, n, rows), f"{n} alone does not show every sale; {words}")
        return f"{a} has trimmed its log, and it and {c} each show all {count} sales alone"
    require(after[0] >= count - 1, words)
    return words


case("leader-cuts-only-copies-strict", mode="strict", count=300)(leader_cuts)
case("leader-cuts-only-copies-relaxed", mode="relaxed", count=300)(leader_cuts)
case("leader-cuts-only-copies-relaxed-defaults", mode="relaxed", count=2500, segment_size=None)(leader_cuts)
case("leader-cuts-only-copies-passing-eio", mode="strict", count=300, is_passing=True)(leader_cuts)


@case("cut-on-damaged-word-strict", mode="strict", passing=True)
@case("cut-on-damaged-word-relaxed", mode="relaxed", passing=True)
@case("cut-on-damaged-word-lasting", mode="strict", passing=False)
def cut_on_damaged_word(rig, mode, passing):
    """D and E are down. A, B and C acknowledge 300 sales and are killed. C's disk is lost. One sector of B's copy of sale 200 is zeroed. A's
    copy of sale 70 gives EIO for three seconds, or is zeroed too (disarmed: A has no fault). Every sale has a good copy, and must keep one (B15)."""
    nodes = a, b, c, d, e = by_role(rig.cluster(5, durability=mode, log_retain=None, election_timeout=None))
    stop([d, e], signal.SIGTERM)
    rows = {f"sale/{i}": (b"<<sale/%d>>" % i + row(i)[1])[:ROW] for i in range(300)}
    for item in rows.items():
        insist(a.etcd.put, *item)
    stop([a, b, c])
    c.wipe()
    def sector(n, i):
        path, at = next((f, at) for f, data in n.log_files().items() if (at := data.find(b"<<sale/%d>>" % i)) >= 0)
        return path, at // 4096 * 4096 + 8192
    def zero(path, at):
        with open(path, "r+b") as f:
            os.pwrite(f.fileno(), bytes(512), at)
    def within(root):
        data = [f.read_bytes() for f in root.rglob("*") if f.is_file() and f.name != "ballast"]
        return {m[1].decode() for it in data for m in re.finditer(rb"<<(sale/\d+)>>", it) if it[m.start():m.start() + ROW] == rows[m[1].decode()]}
    def salvaged(n):
        tool, to = os.path.join(os.path.dirname(rig.binary), "tidemark-log-salvage"), rig.root / "salvage"
        print(n, subprocess.run([tool, n.dir / "log", "--to", to, "--fill-gaps", "--correct-bits"], capture_output=True, text=True, env=dict(TMPDIR=str(rig.root))))
        found = within(to)
        sh("rm", "-rf", to)
        return found
    zero(*sector(b, 200))
    path, at = sector(a, 70)
    if rig.armed and not passing:
        zero(path, at)
    before = {n: salvaged(n) for n in (a, b)}
    control(before[a] | before[b] == set(rows), f"{set(rows) - before[a] - before[b]} have no good copy at first")
    if rig.armed and passing:
        a.shimmed = True
        a.fault(f"eio:{path.stat().st_ino}:{at}")
    start([a, c, d, e])
    control(until(lambda: all(n.etcd.status() for n in (a, d, e)), 10), "not up")
    if rig.armed and passing:
        threading.Timer(3, a.fault_link.unlink).start()
    time.sleep(0.1)
    b.start()
    served = until(lambda: all(n.serves() for n in nodes), 30)
    says = b.says()
    restart(nodes)
    served = until(lambda: all(n.serves() for n in nodes), 20)
    if served and all((r := insist(a.etcd.get, k)).rows() == {k: v} for k, v in rows.items()):
        return "all 300 sales are served"
    stop(nodes, signal.SIGTERM)
    after = {n: salvaged(n) for n in (a, b, d, e)}
    lost = set(rows).difference(*after.values())
    raw = lost.difference(*(within(n.dir) for n in nodes))
    count = lambda it: {n: len(s) for n, s in it.items()}
    require(False, f"A={a} B={b}; served={served}; A cut its log: {'too few other members' in a.log.read_text()}; a salvage read {count(before)} before, and {count(after)} after; "
                   f"no salvage reads {lost}; in no file at all: {raw}; {says}")
