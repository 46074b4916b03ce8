"""Garbage collection that never rests, beside faults, backups and tight limits, with every value checked."""
import collections, contextlib, json, os, random, subprocess, time
from collections.abc import Callable, Iterator

from cases import case
from cases.store_soak import cut_power, use_ext4
from etcd import COUNT_ONLY, LOCAL, encode, get_op, put_op, span, txn
from rig import (MB, Node, Rig, background, churn, control, each, endpoints, fill, flip, insist, now, outrun, require, restart, serving, sh, start,
                 stop, until)

KEYS, PAGE, WRITERS, SOLD = 6000, 1000, 3, 60_000
SIZES = (129, 300, 1900, 1900, 4096, 4097, 9000)
NOISE = random.Random(0).randbytes(2 * MB)


class Writer:
    """Overwrites its own keys in numbered turns, each of which takes effect once. So a turn's number tells every value."""

    def __init__(self, name: str, seed: str, nodes: list[Node]) -> None:
        self.name, self.draw, self.nodes = name, random.Random(seed + name), nodes
        self.turns: list[dict[str, slice]] = []

    def write(self) -> None:
        draw, turn, changes = self.draw, f"turn/{self.name}", {}
        for number in draw.sample(range(draw.choice((KEYS // 20, KEYS, KEYS))), 100):
            at, size = draw.randrange(MB), draw.choice(SIZES) if draw.random() > 0.0005 else 300_000
            changes[f"{self.name}/{number // PAGE}/{number}"] = slice(at, at + size)
        is_turn = encode((1, encode((2, 0), (3, turn), (4, len(self.turns)))))
        request = is_turn + txn(put_op(turn, ""), *(put_op(key, NOISE[it]) for key, it in changes.items()), otherwise=[get_op(turn)])
        self.turns.append(changes)
        reply = until(lambda: draw.choice(self.nodes).etcd.call("KV/Txn", request, 4), 100, 0.02)
        require(reply, lambda: f"no write for 100 s: {reply}; {[n.says() for n in self.nodes]}")
        found = len(self.turns) if reply.one(2) else reply.sub(3).sub(1).sub(2).one(4)
        require(found == len(self.turns), f"{self.name} finds turn {found} after turn {len(self.turns) - 1}")

    def check(self, n: Node, pages: range | list[int]) -> int:
        """Returns how many of these pages n has shown."""
        shown = 0
        for prefix in (f"{self.name}/{page}/" for page in pages):
            reply = n.etcd.call("KV/Txn", txn(get_op(f"turn/{self.name}", LOCAL), get_op(prefix, LOCAL)), 20)
            require(reply or reply.code != "DATA_LOSS", lambda: f"{n}: {reply}")
            if reply:
                turn, rows = (it.sub(1) for it in reply.subs(3))
                wanted = {key: it for changes in self.turns[:turn.sub(2).one(4)] for key, it in changes.items() if key.startswith(prefix)}
                require(rows.rows() == {key: NOISE[it] for key, it in wanted.items()}, f"{n} has wrong rows in {prefix} at {reply.revision()}")
                shown += 1
        return shown


def check_all(writers: list[Writer], n: Node) -> None:
    for writer in writers:
        pages = range(KEYS // PAGE)
        require(all(until(lambda: writer.check(n, [page]), 60) for page in pages), lambda: f"{n} does not show its rows: {n.says()}")


def files(n: Node, pattern: str) -> list:
    with contextlib.suppress(OSError):
        return sorted(n.dir.glob(f"state/db-*/{pattern}"))
    return []


def evict(n: Node) -> None:
    for path in files(n, "*"):
        with contextlib.suppress(OSError), open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def buyer(slot: int) -> bytes:
    return NOISE[slot:slot + (140 if slot % 4 == 0 else 20)]


def try_sold_slots(n: Node, draw: random.Random) -> Iterator[str]:
    """Only even slots are sold. Their rows are cold, so a read that must not wait gives up on them."""
    slot, end = sorted(2 * it for it in draw.sample(range(SOLD), 2))
    key = f"slot/{slot:06}"
    if claim := n.etcd.claim(key, "bob", 2):
        require(not claim.one(2), f"{n} sold {key} twice")
        yield "claims"
    slot = 2 * draw.randrange(SOLD)
    if read := n.etcd.get(key := f"slot/{slot:06}", *[LOCAL] * draw.randrange(2), timeout=2):
        require(read.rows() == {key: buyer(slot)}, f"{n} shows {read.rows()} for {key}")
        yield "reads"
    end = min(end, slot + draw.choice((6, 400, 2 * SOLD)))
    if count := n.etcd.call("KV/Range", span(key, (2, f"slot/{end:06}"), draw.choice((COUNT_ONLY, (3, 2)))), 2):
        require(count.one(4) == max(0, end - slot) // 2, f"{n} counts {count.one(4)} from {slot} to {end}")
        yield "counts"


class Faults:
    def __init__(self, rig: Rig, nodes: list[Node], writers: list[Writer], draw: random.Random, has_ext4: bool) -> None:
        self.rig, self.nodes, self.writers, self.draw, self.has_ext4 = rig, nodes, writers, draw, has_ext4
        self.backups, self.base = 0, None

    def crash(self, nodes: list[Node]) -> None:
        cut_power(nodes) if self.has_ext4 and self.draw.random() < 0.7 else stop(nodes)

    def kill(self, n: Node) -> None:
        """While a rewrite is under way, if one comes: only that has values with no slots yet."""
        def is_rewriting() -> bool:
            with contextlib.suppress(OSError):
                return any(it.stat().st_size == 0 for it in files(n, "*.slots")[-4:])
            return False
        until(is_rewriting, 3, 0.002)
        self.crash(some := self.draw.choice(([n], [n], self.nodes)))
        start(some)

    def damage(self, n: Node) -> None:
        for path in self.draw.choices(found := files(n, self.draw.choice(("*.values", "*.values", "*.slots"))), k=6 * bool(found)):
            with contextlib.suppress(OSError, ValueError):
                # One that is still a segment of the log is another case's subject.
                if path.stat().st_nlink == 1:
                    flip(path, self.draw.randrange(path.stat().st_size))
        time.sleep(3)
        check_all(self.writers, n)

    def squeeze(self, n: Node) -> None:
        n.squeeze(self.draw.choice((1, 10, 30, 60)))
        time.sleep(4)
        n.unsqueeze()

    def rest(self, _: Node) -> None:
        time.sleep(4)

    def backup(self, _: Node) -> None:
        self.backups += 1
        path, base = self.rig.root / f"backup{self.backups}", ["--base", self.base] * bool(self.base)
        argv = ["backup", "--resume", *base, "--endpoints", endpoints(self.nodes), path]
        if self.draw.random() < 0.3:
            tool = subprocess.Popen([self.rig.binary, *map(str, argv)])
            time.sleep(self.draw.random())
            tool.kill()
            tool.wait()
        if not path.exists():
            status, words = self.rig.tool(*argv, keep=400)
            require(status == 0, f"no backup: {words}")
        sh("rm", "-rf", *base[1:])
        self.base = path
        self.check_restored(path)

    def archive(self, _: Node) -> None:
        status, words = self.rig.tool("backup", "--archive-key-file", self.rig.root / "key", "--work-dir", self.rig.root,
                                      "--endpoints", endpoints(self.nodes), self.rig.root / "archive", keep=400)
        require(status == 0, f"no base: {words}")
        self.check_restored(self.rig.root / "archive", "--archive-key-file", self.rig.root / "key")

    def check_restored(self, *source: object) -> None:
        n = Node(self.rig, "restored")
        require(self.rig.restore(n.among([n]), *source), n.says)
        check_all(self.writers, self.rig.boot([n])[0])
        n.stop()
        sh("umount", n.disk)


@case("collection-through-crashes", faults="kill kill kill damage squeeze", disk="ext4")
@case("collection-through-backups", faults="backup backup archive archive damage kill", disk="tmpfs")
@case("collection-within-limits", faults="rest rest archive kill", disk="ramfs", is_tight=True)
def collection(rig: Rig, faults: str, disk: str, is_tight: bool = False) -> str:
    """Clients overwrite values as fast as they can, with 1 s of history and small segments, so that several files are always being rewritten.
    Every value must be right on each node and in each backup, and no cold slot may be sold again. Tight nodes have 256 MiB, 256 descriptors,
    an archive and no direct I/O, and must keep to that memory. COLLECTION_SEED repeats a seed."""
    seed = os.environ.get("COLLECTION_SEED") or str(random.randrange(1 << 30))
    print("seed", seed)
    (rig.root / "key").write_text(subprocess.check_output([rig.binary, "archive", "new-key"], text=True))
    limits = dict(memory_limit="256MiB", archive=rig.root / "archive", archive_key_file=rig.root / "key") if is_tight else dict(memory_limit="1GiB")
    draw, nodes = random.Random(seed), rig.nodes(3, history_retention="1s", segment_size="2MiB", log_retain="64MiB" if is_tight else "8MiB", **limits)
    for n in nodes:
        n.wrapper = ["prlimit", "--nofile=256"] * is_tight
        if disk == "ext4":
            use_ext4(rig, n)
        elif disk == "ramfs":
            (n.dir / "state").mkdir()
            sh("mount", "-tramfs", "ramfs", n.dir / "state")
    rig.boot(nodes)
    def sell(first: int) -> None:
        request = txn(*(put_op(f"slot/{it:06}", buyer(it)) for it in range(first, first + 250, 2)))
        require(until(lambda: nodes[0].etcd.call("KV/Txn", request), 30), "no sale")
    each(sell, range(0, 2 * SOLD, 250), 2)
    writers = [Writer(f"w{it}", seed, nodes) for it in range(WRITERS)]
    done, failures, peaks = collections.Counter(), [], [0]
    end = now() + int(os.environ.get("COLLECTION_SECONDS", 120))

    def repeat(step: Callable[[], object], pause: float) -> None:
        try:
            while now() < end and not failures:
                step()
                time.sleep(pause)
        except Exception as failure:
            failures.append(failure)

    def read_page() -> None:
        done["pages"] += random.choice(writers).check(random.choice(nodes), [random.randrange(KEYS // PAGE)])
        if disk == "ext4":
            evict(random.choice(nodes))

    def harm() -> None:
        fault, n = draw.choice(faults.split()) if rig.armed else "rest", draw.choice(nodes)
        peaks.extend(it.peak_memory() for it in nodes)
        print(time.strftime("%X"), fault, n, "after turns", [len(it.turns) for it in writers], "blob files", [len(files(it, "*.values")) for it in nodes], "MiB", peaks[-3:])
        getattr(by_name, fault)(n)
        done[fault] += 1
        serving(nodes, 90, require)

    by_name, own = Faults(rig, nodes, writers, draw, disk == "ext4"), random.Random(f"{seed}/slots")
    steps = [*((it.write, 0.01) for it in writers), (read_page, 0.5), (harm, 1), (lambda: done.update(try_sold_slots(own.choice(nodes), own)), 0.005)]
    for thread in [background(repeat, *it) for it in steps]:
        thread.join()
    for failure in failures:
        raise failure
    for n in nodes:
        check_all(writers, n)
        peaks.append(n.peak_memory())
    require(not is_tight or max(peaks) <= 256, f"a node took {max(peaks)} MiB")
    written = sum(it.stop - it.start for writer in writers for changes in writer.turns for it in changes.values())
    return f"seed {seed}: {written // MB} MiB written, a peak of {max(peaks)} MiB, {dict(done)}"


@case("restore-within-its-memory")
def restore_within_memory(rig: Rig) -> str:
    """A backup, and a base with 200 MiB of later writes, are restored where the node has 256 MiB, as in its container. Neither may take more."""
    (key := rig.root / "key").write_text(subprocess.check_output([rig.binary, "archive", "new-key"], text=True))
    archive = dict(archive=rig.root / "archive", archive_key_file=key)
    [source], peaks = rig.cluster(1, log_retain="512MiB", **archive), []
    fill(source, 512)
    control(rig.attempt("backup", "--archive-key-file", key, "--work-dir", rig.root, "--endpoints", source.address, archive["archive"]), "no base")
    churn(source, 200)
    backup, revision = rig.backup([source]), insist(source.etcd.get, "nothing").revision()
    def has_all() -> bool:
        return json.loads(rig.tool("archive", "status", "--json", "--archive-key-file", key, archive["archive"], keep=MB)[1])["last_revision"] >= revision
    control(until(has_all, 60, 1), "the archive lags")
    source.stop()
    for origin in ([backup], [archive["archive"], "--archive-key-file", key]):
        n = Node(rig, "restored", memory_limit="256MiB")
        n.among([n]).start("restore", *origin)
        with contextlib.suppress(StopIteration, OSError):
            peaks.append(0)
            while not n.exited():
                peaks[-1] = n.peak_memory()
                time.sleep(0.005)
        require(n.proc.wait() == 0, n.says)
        require(rig.boot([n])[0].holds(512), n.says)
        n.wipe()
    require(max(peaks) <= 256 or not rig.armed, f"the restores took {peaks} MiB")
    return f"the restores took {peaks} MiB"


@case("base-on-a-disk-without-a-size")
def base_without_a_size(rig: Rig) -> str:
    """The state is on a file system that reports no size, and has no direct I/O. The node must still give its archive a base."""
    [n] = rig.nodes(1)
    (n.dir / "state").mkdir()
    sh("mount", "-tramfs" if rig.armed else "-ttmpfs", "none", n.dir / "state")
    fill(rig.boot([n])[0], 8)
    outrun([n])
    n.flags["archive"] = rig.root / "archive"
    serving(restart([n]))
    def bases() -> list:
        status, words = rig.tool("archive", "status", "--json", n.flags["archive"], keep=MB)
        return json.loads(words)["bases"] if status == 0 else []
    require(until(bases, 30, 1), lambda: f"no base: {n.log.read_text()[-200:]}")
    return "it has a base"
