"""A log that has one bad record may still have the last copies of other values."""
from rig import *
from cases import case


def lacking(rig: Rig, n: Node) -> int:
    return len(re.findall('(?m)^- "', rig.tool("recover", n.dir, "--runtime-dir", n.runtime, keep=1 << 20)[1]))


@case("corrupt-log-is-trimmed-with-the-last-copy")
def corrupt_log_is_trimmed(rig: Rig) -> str:
    """A sole node is stopped. The first block of a late `.slots` file is zeroed, and one bit flips in the log's record of an early, short
    value (disarmed: it does not). The node then runs for a minute. That must cost no value that `recover` could give before."""
    [n] = rig.cluster(1, log_retain=None)
    insist(n.etcd.put, "early", "an early value")
    fill(n, 120)
    n.stop(signal.SIGTERM)
    with open(sorted(n.dir.glob("state/db-*/*.slots"))[-4], "r+b") as file:
        os.pwrite(file.fileno(), bytes(min(4096, os.fstat(file.fileno()).st_size)), 0)
    if rig.armed:
        first = min(n.dir.glob("log/*.seg"))
        flip(first, first.read_bytes().index(b"an early value"))
    control(lacking(rig, n) == 0, "the log lacks those values")
    serving(start([n]))
    control(until(lambda: "has been rewritten" in n.log.read_text(), 100), "nothing is repaired")
    refusals = [reply for i in range(120 * ROWS_PER_MB) if not (reply := n.etcd.get(row(i)[0]))]
    n.stop(signal.SIGTERM)
    require(not refusals, lambda: f"{len(refusals)} values are refused, and `recover` now lacks {lacking(rig, n)}: {refusals[0]}")
    return "no value is lost"


@case("recover-gives-up-values-behind-a-bad-record")
def values_behind_a_bad_record(rig: Rig) -> str:
    """A sole node is stopped. Its one `.slots` file is zeroed, and so is an earlier, short value in its log's last segment. The operator
    recovers it (disarmed: merely starts it). The long values lie intact in the log, behind that record, and must be served."""
    [n] = rig.cluster(1, log_retain=None, segment_size=None)
    insist(n.etcd.put, "early", "an early value")
    fill(n, 1)
    n.stop(signal.SIGTERM)
    for f in n.dir.glob("state/db-*/*.slots"):
        f.write_bytes(bytes(f.stat().st_size))
    with open(tail := min(n.dir.glob("log/*.seg")), "r+b") as file:
        os.pwrite(file.fileno(), bytes(14), tail.read_bytes().index(b"an early value"))
    if rig.armed:
        control(rig.recover(n), "no recovery")
        rig.boot([n])
    else:
        serving(start([n]))
    refusals = [reply for i in range(ROWS_PER_MB) if not (reply := n.etcd.get(row(i)[0]))]
    require(not refusals, lambda: f"{len(refusals)} values are refused: {refusals[0]}")
    return "no value is lost"


@case("tight-start-resets-the-last-copy")
def tight_start_resets_the_last_copy(rig: Rig) -> str:
    """A sole node is stopped. Its `.slots` files and a late record of its log are zeroed, and another program leaves 30 MB of its
    disk (disarmed: it takes nothing). A start must cost no value that `recover` could give before."""
    [n] = rig.cluster(1, log_retain="200MiB")
    fill(n, 40)
    for i in range(10):
        insist(n.etcd.put, f"late/{i}", f"value number {i}")
    n.stop(signal.SIGTERM)
    for f in n.dir.glob("state/db-*/*.slots"):
        f.write_bytes(bytes(f.stat().st_size))
    for f in n.dir.glob("log/*.seg"):
        if (at := f.read_bytes().find(b"value number 5")) > 0:
            with open(f, "r+b") as file:
                os.pwrite(file.fileno(), bytes(14), at)
    n.resize(400)
    if rig.armed:
        n.squeeze(30)
    control(lacking(rig, n) == 0, "the log lacks those values")
    serving(start([n]))
    time.sleep(25)
    n.stop(signal.SIGTERM)
    n.unsqueeze()
    require(lacking(rig, n) == 0, lambda: f"the start has cost {lacking(rig, n)} values")
    return "no value is lost"


@case("start-trims-the-last-copy-beyond-its-recheck")
def beyond_the_recheck(rig: Rig) -> str:
    """A sole node retains 1.5 GiB of log, and is stopped. The first block of one late `.slots` file is zeroed (disarmed: of an early one).
    It starts, and takes as many writes again. That must cost no value that `recover` could give before."""
    [n] = nodes = rig.nodes(1, log_retain="1500MiB", segment_size=None)
    n.resize(4000)
    rig.boot(nodes)
    fill(n, 1450)
    n.stop(signal.SIGTERM)
    files = sorted(n.dir.glob("state/db-*/*.slots"))
    with open(files[-3 if rig.armed else 2], "r+b") as file:
        os.pwrite(file.fileno(), bytes(4096), 0)
    control(lacking(rig, n) == 0, "the log lacks those values")
    serving(start([n]))
    end, began = insist(n.etcd.put, "x", "x").revision(), now()
    control(until(lambda: churn(n, 64) or n.has_trimmed(end), 200, 0), "the log was never trimmed")
    took = now() - began
    n.stop(signal.SIGTERM)
    require(not (count := lacking(rig, n)), f"{took:.0f} s after the start, `recover` lacks {count} values")
    return f"no value is lost after {took:.0f} s"


@case("recover-gives-up-values-in-a-log-without-lists")
def log_without_lists(rig: Rig) -> str:
    """A sole node is stopped. Its `.slots` files are zeroed, and it loses its `.values` files and its log's lists (disarmed: not those). It runs for a second.
    `recover` must lack none of the values that lie in that log's segments."""
    [n] = rig.cluster(1, log_retain="200MiB")
    fill(n, 40)
    n.stop(signal.SIGTERM)
    for f in n.dir.glob("state/db-*/*.slots"):
        f.write_bytes(bytes(f.stat().st_size))
    for f in [*n.dir.glob("log/list*"), *n.dir.glob("state/db-*/*.values")] if rig.armed else ():
        f.unlink()
    start([n])
    time.sleep(1)
    n.stop()
    count = lacking(rig, n)
    require(not count, f"`recover` lacks {count} values")
    return "no value is lost"
