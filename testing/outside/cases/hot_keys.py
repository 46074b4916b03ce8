"""Bursts of every kind of write on a few keys, so that they meet inside the leader's batches. Every answer is compared with one watch's events."""
import bisect
import collections
import contextlib
import multiprocessing
import os
import queue
import random
import signal
import subprocess
import threading
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import grpc
from etcd import COUNT_ONLY, LOCAL, Client, Message, bundle, encode, get_op, put_op, span, txn
from rig import Node, Rig, by_role, churn, control, endpoints, insist, now, outrun, premise, require, serving, sh, until

from cases import case

from .next_version import old_cluster, programs

KEYS = [f"hot/k/{i}" for i in range(6)]
SIZES = [0, 0, 0, 20, 100, 100, 250, 600, 3000, 20000]
WEIGHTS = dict(put=30, cold=4, swap=4, leased=5, claim=10, delete=5, get=20, scan=6, count=3, past=4, local=4)
COLD_KEYS = 3000
FILLERS = 700  # so many that a delete of them is too large for the leader's overlay


class Row(NamedTuple):
    created: int
    modified: int
    version: int
    value: tuple[bytes, int]
    lease: int


class Call(NamedTuple):
    kind: str
    key: str
    argument: Any
    node: int
    sent: float
    answered: float
    reply: bytes | None


def digest(value: bytes) -> tuple[bytes, int]:
    return value.partition(b" ")[0], zlib.crc32(value)


def row_of(kv: Message) -> Row | None:
    return Row(kv.one(2), kv.one(3), kv.one(4), digest(kv.one(5, b"")), kv.one(6)) if kv.one(4) else None


def request_for(kind: str, key: str, value: bytes, lease: int, revision: int) -> tuple[str, bytes, Any]:
    """The method, the request, and what the check must know of it."""
    put = encode((1, key), (2, value))
    return {
        "put": ("KV/Put", put, digest(value)),
        "cold": ("KV/Txn", txn(put_op(key, value), get_op(f"cold/{zlib.crc32(value) % COLD_KEYS}")), digest(value)),
        "swap": ("KV/Put", put + encode((4, 1)), digest(value)),
        "leased": ("KV/Put", put + encode((3, lease)), digest(value)),
        "claim": ("KV/Txn", txn(put_op(key, value), if_absent=key, otherwise=[get_op(key)]), digest(value)),
        "delete": ("KV/DeleteRange", span(key, (3, 1)), None),
        "get": ("KV/Range", span(key), None),
        "local": ("KV/Range", span(key, LOCAL), None),
        "past": ("KV/Range", span(key, (4, revision)), revision),
        "scan": ("KV/Range", span("hot/k/"), None),
        "count": ("KV/Range", span("hot/", COUNT_ONLY), None),
    }[kind]


def send_bursts(addresses: list[str], seed: int, stop: Path) -> list[Call]:
    calls: list[Call] = []
    latest = [1]

    def work(node: int) -> None:
        rng, client = random.Random(seed * 10 + node), Client(addresses[node])

        def send(kind: str, key: str, method: str, request: bytes, argument: Any) -> threading.Event:
            sent, done = now(), threading.Event()

            def note(call: Any) -> None:
                calls.append(Call(kind, key, argument, node, sent, now(), None if call.exception() else call.result()))
                done.set()
            client.channel.unary_unary("/etcdserverpb." + method).future(request, timeout=6).add_done_callback(note)
            return done

        while not stop.exists():
            if not (grant := client.call("Lease/LeaseGrant", encode((1, 3600)), 0.5)):
                time.sleep(0.05)
            lease, latest[0] = grant.one(2) if grant else 1, max(latest[0], grant.revision() if grant else 1)
            waits, keys = [], rng.sample(KEYS, rng.choice([1, 2, 6]))
            for kind in rng.choices(list(WEIGHTS), list(WEIGHTS.values()), k=rng.choice([4, 20, 60])):
                key, value = rng.choice(keys), b"%x " % rng.getrandbits(64) + rng.randbytes(rng.choice(SIZES))
                waits.append(send(kind, key, *request_for(kind, key, value, lease, max(1, latest[0] - rng.randrange(100)))))
            waits.append(send("revoke", "", "Lease/LeaseRevoke", encode((1, lease)), lease))
            if rng.random() < 0.01:
                waits.append(send("fill", "", "KV/Txn", bundle([put_op(f"hot/f/{i}", "") for i in range(FILLERS)]), None))
            if rng.random() < 0.01:
                waits.append(send("clear", "hot/", "KV/DeleteRange", span("hot/"), None))
            for it in waits:
                it.wait()

    threads = [threading.Thread(target=work, args=[node]) for node in range(len(addresses))]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return calls


def watch_all(addresses: list[str], first: int) -> list[tuple[int, str, Row | None, Row | None]]:
    """The events up to the put of hot/end. It moves on from a node that is silent."""
    events: list[tuple[int, str, Row | None, Row | None]] = []
    clients, turn = [Client(it) for it in addresses], 0
    while not events or events[-1][1] != "hot/end":
        requests: queue.Queue[bytes | None] = queue.Queue()
        requests.put(encode((1, span("hot/", (3, events[-1][0] + 1 if events else first), (6, 1)))))
        turn += 1
        try:
            for reply in map(Message, clients[turn % len(clients)].channel.stream_stream("/etcdserverpb.Watch/Watch")(iter(requests.get, None), timeout=2)):
                events += [(e.sub(2).one(3), e.sub(2).one(1).decode(), row_of(e.sub(2)), row_of(e.sub(3))) for e in reply.subs(11)]
                premise(not reply.one(5), "the watcher has fallen behind the log")
        except grpc.RpcError:
            pass
        requests.put(None)
        time.sleep(0.05)
    return events


class Replay:
    def __init__(self, events: list[tuple[int, str, Row | None, Row | None]]) -> None:
        self.rows: dict[str, list[tuple[int, Row | None]]] = collections.defaultdict(lambda: [(0, None)])
        self.counts, self.written, self.deleted = [(0, 0)], {}, collections.defaultdict(list)
        for revision, key, row, previous in events:
            before, old = self.rows[key][-1]
            require(revision > before and revision >= self.counts[-1][0], f"an event of {key} at {revision} is out of order")
            require(previous == old, f"the event of {key} at {revision} has the prev_kv {previous}, and not {old}")
            if row:
                expected = (old.created, old.version + 1) if old else (revision, 1)
                require((row.created, row.version) == expected, f"{key}: {row} follows {old}")
                require(key not in KEYS or self.written.setdefault(row.value, revision) == revision, f"{row} was written twice")
            else:
                self.deleted[revision].append(require(old, f"{key} is deleted at {revision}, and was not there"))
            self.rows[key].append((revision, row))
            self.counts.append((revision, self.counts[-1][1] + bool(row) - bool(old)))

    def at(self, key: str, revision: int) -> Row | None:
        return self.rows[key][bisect.bisect(self.rows[key], revision, key=lambda it: it[0]) - 1][1]

    def count(self, revision: int) -> int:
        return self.counts[bisect.bisect(self.counts, revision, key=lambda it: it[0]) - 1][1]

    def explains(self, call: Call, reply: Message) -> bool:
        revision = reply.revision()
        is_written, old = self.written.get(call.argument) == revision, self.at(call.key, revision - 1)
        match call.kind:
            case "put" | "cold" | "leased":
                row = self.at(call.key, revision)
                return is_written and row is not None and bool(row.lease) == (call.kind == "leased")
            case "swap":
                return is_written and row_of(reply.sub(2)) == old
            case "claim" if reply.one(2):
                return is_written and old is None
            case "claim":
                holder = row_of(reply.sub(3).sub(1).sub(2))
                return call.argument not in self.written and holder is not None and holder == self.at(call.key, revision)
            case "delete":
                return self.at(call.key, revision) is None and (not reply.one(2) or row_of(reply.sub(3)) == old)
            case "clear":
                return self.count(revision) == 0 and reply.one(2) in (0, self.count(revision - 1))
            case "revoke":
                return all(row is None or row.lease != call.argument for row in (self.at(key, revision) for key in KEYS))
            case "get" | "local" | "past":
                return row_of(reply.sub(2)) == self.at(call.key, call.argument or revision)
            case "scan":
                rows = [row for key in KEYS if (row := self.at(key, revision))]
                return list(map(row_of, reply.subs(2))) == rows and reply.one(4) == len(rows)
            case "count":
                return reply.one(4) == self.count(revision)
        return True

    def check(self, calls: list[Call]) -> collections.Counter[str]:
        answered = sorted(((call, Message(call.reply)) for call in calls if call.reply), key=lambda it: it[0].answered)
        times, shown = [0.0], [0]
        for call, reply in answered:
            require(self.explains(call, reply), lambda: f"a wrong answer at {reply.revision()}: {call}")
            known = shown[bisect.bisect_left(times, call.sent) - 1]
            require(call.kind in ("local", "past") or reply.revision() >= known, lambda: f"an answer at {reply.revision()} after one at {known}: {call}")
            times.append(call.answered)
            shown.append(max(shown[-1], reply.revision()))
        for call, reply in answered:
            if call.kind == "revoke":
                wrong = [row for row in self.deleted.get(reply.revision(), []) if row.lease != call.argument]
                require(not wrong, f"the end of the lease {call.argument} deleted {wrong}")
        return collections.Counter(call.kind if call.reply else "failed" for call in calls)


def under_bursts(rig: Rig, nodes: list[Node], act: Callable[[], None], load: str) -> str:
    """`load` has the options of a `tidemark bench` that runs beside the bursts."""
    addresses, stop = [n.address for n in nodes], rig.root / "stop"
    first = insist(nodes[0].etcd.put, "probe", "").revision()
    reports: list[subprocess.CompletedProcess[str]] = []

    def bench() -> None:
        while not stop.exists():
            argv = [rig.binary, "bench", f"--endpoints={endpoints(nodes)}", "--seconds=10", "--read-back=2000", *load.split()]
            reports.append(subprocess.run(argv, capture_output=True, text=True))
            print(reports[-1].stdout, reports[-1].stderr)

    with ProcessPoolExecutor(4, multiprocessing.get_context("spawn")) as pool:
        watcher, senders = pool.submit(watch_all, addresses, first), [pool.submit(send_bursts, addresses, seed, stop) for seed in range(3)]
        (loader := threading.Thread(target=bench)).start()
        try:
            time.sleep(5)
            act()
            serving(nodes, check=require)
        finally:
            stop.touch()
            calls = [call for it in senders for call in it.result()]
            loader.join()
            last = insist(nodes[0].etcd.put, "hot/end", "").revision()
        counts = Replay(watcher.result()).check(calls)
    require(not any("answers were wrong" in it.stderr for it in reports), "bench got a wrong answer")
    hashes = {insist(n.etcd.call, "Maintenance/HashKV", encode((1, last)), 30).one(2) for n in nodes}
    require(len(hashes) == 1, "the members' hashes differ")
    control(all(counts[kind] > 20 for kind in WEIGHTS), f"too few answers: {counts}")
    return f"{dict(counts)}; peak MB {[n.peak_memory() for n in nodes]}"


def hand_over(nodes: list[Node], rng: random.Random) -> None:
    leader, *others = by_role(nodes)
    if status := rng.choice(others).etcd.status():
        leader.etcd.call("Maintenance/MoveLeader", encode((1, status.sub(1).one(2))), 2)


def pause_leader(nodes: list[Node], rng: random.Random) -> None:
    (leader := by_role(nodes)[0]).pause()
    time.sleep(rng.uniform(0.2, 3))
    leader.resume()


def kill_leader(nodes: list[Node], _: random.Random) -> None:
    (leader := by_role(nodes)[0]).stop()
    leader.start()
    serving([leader], check=require)


def hang_state(nodes: list[Node], rng: random.Random) -> None:
    """The writes that read a cold key then leave their batches, and hang."""
    n = by_role(nodes)[rng.random() < 0.25]
    for path in (n.dir / "state").rglob("*"):
        with contextlib.suppress(OSError), open(path) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    n.fault(f"hang:{n.dir / 'state'}")
    time.sleep(rng.uniform(0.15, 2))
    n.fault_link.unlink()


def replace_state(nodes: list[Node], _: random.Random) -> None:
    leader, behind, *_others = by_role(nodes)
    behind.pause()
    revision = insist(leader.etcd.put, "churn/0", "").revision()

    def is_trimmed() -> bool:
        churn(leader, 3)  # slowly, so that the watcher stays within the log
        return leader.has_trimmed(revision)
    control(until(is_trimmed, 60), "the log was never trimmed")
    behind.resume()
    serving(nodes, check=require)


Fault = Callable[[list[Node], random.Random], None]


@case("hot-keys-changing-leaders", faults=[hand_over, hand_over, pause_leader, kill_leader])
@case("hot-keys-hung-state", faults=[hang_state], buffer_memory="64MiB")
@case("hot-keys-replaced-state", faults=[replace_state, hand_over])
def hot_keys(rig: Rig, faults: list[Fault], **flags: str) -> str:
    """Bursts of puts, leased puts, claims, deletes, ends of leases, large deletes and reads go to six keys through three nodes, under
    one kind of fault. Each answer must agree with a watch's events at its revision, and show all that was answered before it was sent."""
    nodes = rig.nodes(3, log_retain="96MiB", **flags)
    for n in nodes:
        n.shimmed = True
        if hang_state in faults:  # a tmpfs has no cold files
            sh("truncate", "-s1500M", image := rig.root / f"{n}.img")
            sh("mkfs.ext4", "-q", image)
            sh("mount", "-oloop", image, n.disk)
            n.dir.mkdir()
    rig.boot(nodes)
    for first in range(0, COLD_KEYS, 100):
        insist(nodes[0].etcd.call, "KV/Txn", txn(*(put_op(f"cold/{first + i}", os.urandom(5000)) for i in range(100))))
    outrun(nodes)
    return under_bursts(rig, nodes, lambda: under_faults(rig, nodes, faults), "--rate=2000 --workload=small --hot-keys=20 --reads=1 --scans=0.2 --connections=12")


def roll_back_and_forth(rig: Rig, nodes: list[Node], old: str, new: str) -> None:
    rng = random.Random()
    for program in [new, old, new]:
        for n in rng.sample(nodes, len(nodes)):
            n.stop(rng.choice([signal.SIGTERM, signal.SIGKILL]))
            n.binary = program
            n.start()
            serving(nodes, check=require)
            hand_over(nodes, rng)
            time.sleep(1)
    require(until(lambda: rig.attempt("upgrade", "finish", "--endpoints", endpoints(nodes)), 30), "the upgrade cannot be finished")
    for _ in range(3):
        hand_over(nodes, rng)
        time.sleep(1)


def under_faults(rig: Rig, nodes: list[Node], faults: list[Fault]) -> None:
    rng, end = random.Random(), now() + 35
    while now() < end:
        if rig.armed:
            rng.choice(faults)(nodes, rng)
        time.sleep(rng.uniform(0.2, 1.5))


@case("hot-keys-rolling")
def hot_keys_rolling(rig: Rig) -> str:
    """The same bursts, while five nodes roll to the new program, back, on again and to `upgrade finish`, and the lead moves at each step."""
    old, new = programs(rig)
    nodes = old_cluster(rig, old, 5, log_retain="256MiB")
    return under_bursts(rig, nodes, lambda: roll_back_and_forth(rig, nodes, old, new), "--rate=2000 --hot-keys=20 --reads=1 --scans=0.2 --connections=15")
