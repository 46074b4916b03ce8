"""Each node's rows, counts and past revisions against a model, while its state is flushed, replaced, mended and copied."""
import bisect, collections, functools, os, random, shutil, signal, time
from collections.abc import Callable

from cases import case
from etcd import COUNT_ONLY, LOCAL, Message, encode, put_op, span, txn
from rig import Node, Rig, background, control, each, endpoints, flip, now, require, serving, start, stop, until

KEYS = 60000
SIZES = (0, 1, 8, 8, 8, 20, 20, 20, 40, 63, 64, 255, 256, 300, 1500)
FIRST, END = b"s/", b"s0"
LEASED = b"~leased"
Faults = dict[str, Callable[[Node], None]]


def name(number: int) -> bytes:
    return b"s/%06d" % number


def key_of(row: bytes) -> bytes:
    """Of an encoded KeyValue, whose key is short."""
    return row[2:2 + row[1]]


def between(first: bytes, end: bytes, *options: tuple[int, int]) -> bytes:
    return encode((1, first), (2, end), *options)


class Ledger:
    """The only writer, with every version that it has written. Leased keys end by themselves, so it leaves them out."""

    def __init__(self, nodes: list[Node], seed: str) -> None:
        self.nodes, self.draw, self.on, self.next_new = nodes, random.Random(seed), True, KEYS
        self.revisions: list[int] = []
        self.versions: dict[bytes, list[tuple[int, bytes]]] = {}
        self.live: dict[bytes, tuple[int, int]] = {}

    def call(self, method: str, request: bytes) -> Message:
        reply = until(lambda: self.draw.choice(self.nodes).etcd.call(method, request, 3), 90, 0.01)
        return require(reply, lambda: f"no write for 90 s: {reply}; {[n.says() for n in self.nodes]}")

    def changes(self) -> tuple[dict[bytes, bytes], list[int], list[bytes]]:
        """Some puts, the numbers of the keys to delete, and the operations that do both."""
        draw, kind = self.draw, self.draw.random()
        if kind < 0.04:
            first = draw.randrange(self.next_new)
            end = first + draw.choice((2, 50, 500, 3000))
            return {}, list(range(first, end)), [encode((3, between(name(first), name(end))))]
        if kind < 0.06:
            numbers, self.next_new = list(range(self.next_new, self.next_new + 100)), self.next_new + 100
        else:
            numbers = draw.sample(range(draw.choice((300, KEYS, KEYS))), draw.choice((1, 10, 120, 120)))
        deleted = numbers[:len(numbers) // 4]
        puts = {name(i): draw.randbytes(draw.choice(SIZES)) for i in numbers[len(deleted):]}
        return puts, deleted, [*(put_op(*put) for put in puts.items()), *(encode((3, encode((1, name(i))))) for i in deleted)]

    def write(self) -> None:
        """The transaction names its turn, so that it takes effect once however often it is sent."""
        puts, deleted, operations = self.changes()
        is_turn = encode((2, 0), (3, "turn"), (4, len(self.revisions)))
        reply = self.call("KV/Txn", encode((1, is_turn)) + txn(put_op("turn", ""), *operations, otherwise=[encode((1, span("turn")))]))
        revision = reply.revision()
        if not reply.one(2):
            turn = reply.sub(3).sub(1).sub(2)
            require(turn.one(4) == len(self.revisions) + 1, f"turn {turn.one(4)} follows turn {len(self.revisions)}")
            revision = turn.one(3)
        for key in map(name, deleted):
            if self.live.pop(key, None):
                self.versions[key].append((revision, b""))
        for key, value in puts.items():
            created, version = self.live.get(key, (revision, 0))
            self.live[key] = created, version + 1
            row = encode((1, key), (2, created), (3, revision), (4, version + 1), *[(5, value)] * bool(value))
            self.versions.setdefault(key, []).append((revision, row))
        self.revisions.append(revision)

    def lease_some(self) -> None:
        lease = self.call("Lease/LeaseGrant", encode((1, self.draw.choice((2, 5, 600))))).one(2)
        keys = [name(i) + LEASED for i in self.draw.sample(range(0, KEYS, 20), 60)]
        self.draw.choice(self.nodes).etcd.call("KV/Txn", txn(*(encode((2, encode((1, key), (2, "v"), (3, lease)))) for key in keys)), 1)

    def run(self) -> None:
        while self.on:
            self.write()
            if self.draw.random() < 0.02:
                self.lease_some()

    def rows_at(self, revision: int) -> list[bytes]:
        found = ((versions, bisect.bisect(versions, (revision + 1,))) for _, versions in sorted(self.versions.copy().items()))
        return [versions[place - 1][1] for versions, place in found if place and versions[place - 1][1]]


class Auditor:
    """Reads the nodes' own copies. A node may refuse, but what it says must be right."""

    def __init__(self, ledger: Ledger, seed: str) -> None:
        self.ledger, self.draw = ledger, random.Random(seed)
        self.done: collections.Counter[str] = collections.Counter()

    def audit(self, nodes: list[Node], revision: int) -> int:
        """Returns how many of the nodes have listed their rows."""
        model, first = self.ledger.rows_at(revision), None
        listings = [(n, reply) for n in nodes if (reply := n.etcd.call("KV/Range", between(FIRST, END, LOCAL, (4, revision)), 20))]
        for n, reply in listings:
            rows = reply.fields.get(2, [])
            first = first or rows
            unleased = [row for row in rows if not key_of(row).endswith(LEASED)]
            require(unleased == model, lambda: f"{n} at {revision} differs in {sorted(map(key_of, {*unleased} ^ {*model}))[:9]}")
            require(rows == first, f"{n} and {listings[0][0]} have other leased rows at {revision}")
            self.check_counts(n, revision, list(map(key_of, rows)))
            self.check_lookups(n, revision, unleased)
            self.done["listings"] += 1
        return len(listings)

    def check_lookups(self, n: Node, revision: int, rows: list[bytes]) -> None:
        """A state that has outgrown its cache finds single keys in another way than it lists them."""
        keys = [name(self.draw.randrange(self.ledger.next_new)) for _ in range(120)]
        if reply := n.etcd.call("KV/Txn", txn(*(encode((1, encode((1, key), LOCAL, (4, revision)))) for key in keys))):
            listed = {key_of(row): [row] for row in rows}
            for key, found in zip(keys, reply.subs(3), strict=True):
                require(found.sub(1).fields.get(2) == listed.get(key), f"{n} looks {key!r} up wrongly at {revision}")
            self.done["lookups"] += len(keys)

    def check_counts(self, n: Node, revision: int, keys: list[bytes]) -> None:
        for _ in range(8):
            ends = sorted(name(self.draw.randrange(self.ledger.next_new))[:self.draw.choice((5, 8, 8))] for _ in "ab")
            first, end = self.draw.choice((FIRST, ends[0], ends[0])), self.draw.choice((END, ends[1], ends[1]))
            option = self.draw.choice((COUNT_ONLY, (3, 3)))
            if reply := n.etcd.call("KV/Range", between(first, end, LOCAL, option, (4, revision))):
                wanted = bisect.bisect_left(keys, end) - bisect.bisect_left(keys, first)
                require(reply.one(4) == wanted, f"{n} counts {reply.one(4)} and not {wanted} from {first!r} to {end!r} at {revision}")
                self.done["counts"] += 1

    def check_present(self, n: Node) -> None:
        """A count of the present, alone or in a transaction, is that of a listing at its revision."""
        request = between(FIRST, END, COUNT_ONLY, *self.draw.choice(([], [LOCAL])))
        is_alone = self.draw.random() < 0.7
        reply = n.etcd.call("KV/Range", request) if is_alone else n.etcd.call("KV/Txn", txn(encode((1, request))))
        if reply and (listed := n.etcd.call("KV/Range", between(FIRST, END, (8, 1), (4, reply.revision())), 20)):
            count, keys = (reply if is_alone else reply.sub(3).sub(1)).one(4), len(listed.fields.get(2, []))
            require(count == keys, f"{n} counted {count} of {keys} keys at {reply.revision()}")
            self.done["present counts"] += 1

    def run(self) -> None:
        while self.ledger.on:
            revisions = self.ledger.revisions
            back = self.draw.randrange(min(len(revisions), self.draw.choice((3, 100, 1000, 100000))))
            self.audit(self.ledger.nodes, revisions[-1 - back] - self.draw.choice((0, 0, 1)))
            self.check_present(self.draw.choice(self.ledger.nodes))

    def require_all(self, nodes: list[Node]) -> None:
        serving(nodes, 60, require)
        require(until(lambda: self.audit(nodes, self.ledger.revisions[-1]) == len(nodes), 30), "a node does not list its rows")


def faults_of(rig: Rig, ledger: Ledger, draw: random.Random) -> Faults:
    nodes, backups = ledger.nodes, [rig.root / "none"]

    def others(n: Node) -> list[Node]:
        return [other for other in nodes if other is not n]

    def kill(n: Node) -> None:
        n.stop()
        n.start()

    def kill_all(_: Node) -> None:
        stop(nodes)
        start(nodes)

    def come_back(n: Node) -> None:
        n.stop(draw.choice((signal.SIGKILL, signal.SIGTERM)))
        time.sleep(0.5)
        revision = ledger.revisions[-1]
        def is_behind() -> bool:
            each(lambda i: others(n)[0].etcd.put(f"churn/{i % 4}", bytes(200000)), range(8), 2)
            return all(other.has_trimmed(revision) for other in others(n))
        require(until(is_behind, 60), "the log was not trimmed in 60 s")
        n.start()

    def come_back_and_crash(n: Node) -> None:
        come_back(n)
        for _ in range(3):
            time.sleep(draw.uniform(0.2, 1.2))
            kill(draw.choice([n, *nodes]))

    def come_back_to_little_room(n: Node) -> None:
        come_back(n)
        fill_disk(n)

    def fill_disk(n: Node) -> None:
        n.squeeze(draw.choice((0, 0, 1, 4, 12)))
        n.unsqueeze()
        if until(n.exited, 1):
            n.start()

    def rebuild(n: Node) -> None:
        n.wipe()
        n.start()

    def damage_table(n: Node) -> None:
        n.stop()
        table = draw.choice(sorted(n.dir.glob("state/*/*.sst")))
        flip(table, draw.randrange(table.stat().st_size))
        n.start()
        time.sleep(3)

    def back_up(_: Node) -> None:
        base = backups[-1]
        def one(path: str) -> None:
            options = draw.choice([[], ["--local"], *[["--base", base]] * base.exists()])
            if rig.attempt("backup", "--endpoints", endpoints(draw.sample(nodes, len(nodes))), *options, path):
                require(rig.attempt("verify", path), f"the backup with {options} does not verify")
        backups.append(rig.root / f"backup{len(backups)}")
        each(one, [backups[-1], f"{backups[-1]}-b"])
        for old in (base, f"{backups[-1]}-b"):
            shutil.rmtree(old, ignore_errors=True)

    def compact(n: Node) -> None:
        n.etcd.call("KV/Compact", encode((1, draw.choice(ledger.revisions[-500:]))))

    faults = (kill, kill_all, come_back, come_back_and_crash, come_back_to_little_room, fill_disk, rebuild, damage_table, back_up, compact)
    return {fault.__name__: fault for fault in faults}


RETURNS = "come_back come_back_and_crash come_back_to_little_room kill"
ALL = f"{RETURNS} kill_all fill_disk rebuild damage_table back_up compact"


@case("rows-through-crashes", faults="kill kill_all fill_disk compact back_up")
@case("rows-in-large-memtables", faults="kill come_back compact back_up", buffer_memory="2GiB", segment_size="16MiB")
@case("rows-through-returns", faults=RETURNS)
@case("rows-through-mends", faults="damage_table rebuild kill", scrub_rate="64MiB")
@case("rows-with-a-short-history", faults=ALL, history_retention="4s", scrub_rate="64MiB")
@case("rows-through-an-upgrade", faults=ALL, is_upgraded=True, scrub_rate="64MiB")
def rows_through(rig: Rig, faults: str, is_upgraded: bool = False, **flags: str) -> str:
    """One client puts, deletes and leases among 60,000 keys on nodes that fail in turn, most with tiny memtables. Every listing, lookup and count, at any
    revision, must be the model's. So must those of a restored backup and of a recovered disk. ROWS_SEED repeats a seed, and ROWS_SECONDS makes a soak."""
    seed, new = os.environ.get("ROWS_SEED") or str(random.randrange(1 << 30)), rig.binary
    print("seed", seed)
    rig.binary = control(os.environ.get("OLD_BINARY"), "no OLD_BINARY") if is_upgraded else new
    nodes = rig.cluster(3, **{"buffer_memory": "32MiB", "segment_size": "2MiB", "log_retain": "4MiB"} | flags)
    draw, ledger = random.Random(f"{seed}/faults"), Ledger(nodes, seed)
    auditor, failures = Auditor(ledger, f"{seed}/reads"), list[Exception]()
    for _ in range(600):
        ledger.write()
    if is_upgraded:
        stop(nodes, draw.choice((signal.SIGKILL, signal.SIGTERM)))
        rig.binary = new
        serving(start(nodes), 60, require)

    def noting_failure(task: Callable[[], None]) -> None:
        try:
            task()
        except Exception as failure:
            failures.append(failure)
    threads = [background(noting_failure, task) for task in (ledger.run, auditor.run)]
    by_name, end = faults_of(rig, ledger, draw), now() + int(os.environ.get("ROWS_SECONDS", 40))
    while now() < end and not failures:
        fault, n = draw.choice(faults.split()), draw.choice(nodes)
        print(time.strftime("%X"), fault, n, "after", len(ledger.revisions), "writes")
        if rig.armed:
            by_name[fault](n)
            auditor.done[fault] += 1
        auditor.require_all(nodes)
    ledger.on = False
    for thread in threads:
        thread.join()
    for failure in failures:
        raise failure

    backup = rig.backup(nodes)
    for renew in (functools.partial(rig.restore, backup=backup), rig.recover):
        stop(nodes, signal.SIGTERM)
        require(renew(nodes[0]), "no seed was made")
        for n in nodes[1:]:
            n.wipe()
        require(rig.complete(nodes[0], empty=nodes[1:]), "the new cluster does not serve")
        for _ in range(3):
            ledger.write()
            auditor.require_all(nodes)
    return f"seed {seed}: {len(ledger.revisions)} writes, {dict(auditor.done)}"


@case("deleting-short-values-frees-a-full-disk", megabytes=150, key_bytes=24)
@case("deleting-huge-keys-frees-a-full-disk", megabytes=400, key_bytes=1000)
@case("deleting-long-keys-frees-a-full-disk", megabytes=300, key_bytes=200)
def deletes_free_rows(rig: Rig, megabytes: int, key_bytes: int) -> str:
    """Random keys with values of 40 bytes fill the disk of a node with the default memory. All are then deleted, a hundredth at a time,
    as the alarm advises. The node must take every delete, and then puts again."""
    [n] = rig.nodes(1, log_retain=None)
    n.resize(megabytes)
    rig.boot([n])
    prefixes, count = [f"k/{number:02}/" for number in range(100)], 0
    while reply := n.etcd.call("KV/Txn", txn(*(put_op(it.encode() + os.urandom(key_bytes), os.urandom(40)) for it in prefixes)), 20):
        count += len(prefixes)
    control("space exceeded" in reply.text, f"the puts ended with {reply}")
    time.sleep(8)
    if not rig.armed:
        n.resize(2000)
    for prefix in prefixes:
        require(until(functools.partial(n.etcd.delete, prefix), 20), lambda: f"a delete is refused: {n.says()}")
    require(until(lambda: n.etcd.put("after", "x"), 40), lambda: f"puts are still refused, with no key left and {n.used()} of {megabytes} MiB used")
    return f"{count} keys fitted, and {n.used()} MiB are used after their deletion"
