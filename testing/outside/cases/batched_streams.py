"""The batched stream and `Add`, through gRPC's own library."""

import collections
import itertools
import queue
import random
import signal
import threading
import time
from collections.abc import Iterable
from typing import Any

import grpc  # type: ignore[import-untyped, unused-ignore]

from cases import case
from cases.rights_and_audit import add_user, call, log_in, turn_users_on
from cases.surroundings import WallClock
from etcd import Client, Message, encode, put_op, span, txn
from rig import MB, Node, Rig, background, by_role, control, insist, require, serving, until

RANGE, PUT, TXN, NUMBER, ERROR, ADD = 1, 2, 4, 12, 13, 14
UNKNOWN = 2
CAPACITY = 10**9


class Stream:
    """It keeps each reply by its number. Nothing is read before `listen`."""

    def __init__(self, client: Client, token: str = "", listens: bool = True) -> None:
        self.outgoing: queue.Queue[bytes | None] = queue.Queue()
        method = client.channel.stream_stream("/tidemark.KV/Batch")
        self.call = method(iter(self.outgoing.get, None), metadata=[("token", token)] * bool(token))
        self.sent: list[bytes] = []
        self.replies: dict[int, Message] = {}
        self.refused_from: int | None = None
        self.faults: list[str] = []
        self.status, self.ended = "", threading.Event()
        if listens:
            background(self.listen)

    def send(self, requests: Iterable[bytes]) -> range:
        first = len(self.sent)
        self.sent += requests
        self.outgoing.put(encode(*((1, it) for it in self.sent[first:])))
        return range(first, len(self.sent))

    def listen(self) -> None:
        try:
            for response in map(Message, self.call):
                self.refused_from = response.one(4, self.refused_from)
                for reply in response.subs(1):
                    if self.replies.setdefault(reply.one(NUMBER), reply) is not reply:
                        self.faults.append(f"request {reply.one(NUMBER)} has two replies")
            self.status = "OK"
        except grpc.RpcError as error:
            self.status = f"{error.code().name}: {error.details()}"
        self.outgoing.put(None)
        self.ended.set()

    def ask(self, request: bytes) -> Message:
        [number] = self.send([request])
        require(until(lambda: number in self.replies, 30, 0.005), f"there is no reply: {self.status}")
        return self.replies[number]

    def finish(self) -> None:
        """Each request must have one reply, or else lie beyond `refused_from`."""
        self.outgoing.put(None)
        require(self.ended.wait(90), "the stream does not end")
        taken = len(self.sent) if self.refused_from is None else self.refused_from
        require(not self.faults, self.faults)
        require(sorted(self.replies) == list(range(taken)), f"{len(self.replies)} replies to {taken}: {self.status}")

    def outcomes(self) -> collections.Counter[str]:
        return collections.Counter(words(it)[:50] for it in self.replies.values())


def words(reply: Message) -> str:
    return str(reply.sub(ERROR).one(2, b"OK").decode())


def put(key: str, value: str | bytes, *more: Any) -> bytes:
    return encode((PUT, encode((1, key), (2, value), *more)))


def get(key: str) -> bytes:
    return encode((RANGE, span(key)))


def add(key: str, delta: int, *more: tuple[int, int]) -> bytes:
    """It is both a request and an operation of a transaction."""
    return encode((ADD, encode((1, key), *((field, it % 2**64) for field, it in [(2, delta), *more]))))


def sale(order: str) -> bytes:
    return encode((TXN, txn(add("hold", -1), put_op(order, "1"))))


def check_puts(stream: Stream, n: Node, prefix: str) -> None:
    """Request N has put the key `prefix` + N."""
    stored = insist(n.etcd.get, prefix, (8, 1)).rows()
    said = {number: reply.sub(ERROR).one(1) for number, reply in stream.replies.items()}
    for number in range(len(stream.sent)):
        code = said.get(number, -1)
        require(code == UNKNOWN or (f"{prefix}{number}" in stored) == (code == 0), f"request {number} was told {code}")


@case("batch-short-of-memory")
def short_of_memory(rig: Rig) -> str:
    """Streams send a small node messages of many megabytes, and some read nothing until the end. Each request must have a reply or be refused,
    and exactly those with an OK must be stored."""
    [n] = rig.cluster(1, memory_limit="256MiB", buffer_memory="256MiB")
    said = []
    for name, count, size, listens in [("a", 1, 3 * MB // 2 - 20, True), ("b", 30, MB, True), ("c", 100_000, 10, True), ("d", 20_000, 1000, True), ("e", 200_000, 10, False)]:
        stream = Stream(Client(n.address), listens=listens)
        stream.send(put(f"{name}/{i}", bytes(size)) for i in range(count))
        if not listens:
            time.sleep(3)
            background(stream.listen)
        stream.finish()
        check_puts(stream, n, f"{name}/")
        said.append(f"{name}: {dict(stream.outcomes())} from {stream.refused_from} {stream.status}")
    require(n.peak_memory() < 256, f"it took {n.peak_memory()} MiB")
    return str(said)


@case("batch-slow-reader-at-a-stop")
def slow_reader(rig: Rig) -> str:
    """A client has 20 MB of replies unread, and goes on sending, when its stream is ended by a malformed message or a stop. It must get them all."""
    nodes = rig.cluster(3)
    leader, follower, _ = by_role(nodes)
    insist(leader.etcd.put, "large", bytes(MB // 2))
    said = []
    for n in (follower, leader):
        stream = Stream(Client(n.address), listens=False)
        stream.send([get("large")] * 40)
        time.sleep(1)
        if n is leader:
            n.proc.send_signal(signal.SIGTERM)
        else:
            stream.outgoing.put(encode((2, 1)))
        for _ in range(10):
            stream.send([get("large")])
            time.sleep(0.05)
        background(stream.listen)
        stream.finish()
        said.append(f"{dict(stream.outcomes())} from {stream.refused_from} {stream.status}")
    return str(said)


@case("batch-rights-and-tokens")
def rights(rig: Rig) -> str:
    """Streams of two users share a connection. Each must have its own rights, and lose them with its role, its password, or its token's expiry."""
    nodes = rig.nodes(3)
    clock = WallClock(rig, nodes)
    leader, n, _ = by_role(rig.boot(nodes))
    client = Client(n.address)
    early = Stream(client)
    early.ask(put("ada", "100"))
    root = turn_users_on(leader.etcd)
    for user in ("ada", "bob", "eve"):
        add_user(leader.etcd, root, user, (2, user), (1, "written"), (0, "read"))
    ada, bob, eve = (Stream(client, insist(log_in, leader.etcd, user)) for user in ("ada", "bob", "eve"))

    def expect(stream: Stream, key: str, wanted: str) -> None:
        for request in (add(key, 1, (5, 0)), get(key), encode((TXN, txn(encode((4, txn(add(key, 1, (5, 0))))))))):
            require(wanted in (said := words(stream.ask(request))), f"{key}: {said}, not {wanted}")

    expect(early, "ada", "user name is empty")
    for stream, own, other in ((ada, "ada", "bob"), (bob, "bob", "eve"), (eve, "eve", "ada")):
        expect(stream, own, "OK")
        expect(stream, other, "permission denied")
    for key in ("written", "read"):
        require("permission denied" in words(ada.ask(add(key, 1, (5, 0)))), f"an Add to {key} is let in")
    insist(call, leader.etcd, root, "Auth/UserRevokeRole", encode((1, "ada"), (2, "ada")))
    expect(ada, "ada", "permission denied")
    insist(call, leader.etcd, root, "Auth/UserChangePassword", encode((1, "bob"), (2, "other")))
    expect(bob, "bob", "invalid auth token")
    expect(eve, "eve", "OK")
    (new := clock.file.with_suffix(".new")).write_text("+2d")
    new.rename(clock.file)
    time.sleep(1)
    expect(eve, "eve", "invalid auth token")
    return "each stream had its own user's present rights"


@case("batch-sales-through-faults")
def sales(rig: Rig) -> str:
    """Streams at all nodes sell, read and put with short deadlines, while leaders are killed, stopped and paused. Each reply must be its
    request's, no read may be stale, an order must be stored exactly if it may be, and the capacity must have lost one unit for each."""
    nodes = rig.cluster(3)
    insist(nodes[0].etcd.put, "hold", str(CAPACITY))
    done, numbers, streams, lowest = threading.Event(), itertools.count(), [], [CAPACITY]

    def buy(n: Node, client: Client) -> None:
        while not done.wait(0.1):
            stream, asked = Stream(client), {}
            streams.append((stream, asked))
            seen = 0
            while not done.wait(0.02) and not stream.ended.is_set():
                while seen in stream.replies:
                    if TXN in stream.replies[seen].fields:
                        lowest[0] = min(lowest[0], stream.replies[seen].sub(TXN).subs(3)[0].sub(ADD).one(2))
                    seen += 1
                bound, orders = lowest[0], [f"order/{next(numbers)}" if random.random() < 0.7 else None for _ in range(8)]
                deadline = encode((12, random.choice([0, 1, 3, 30, 1000])))
                for number, order in zip(stream.send((sale(it) if it else get("hold")) + deadline for it in orders), orders):
                    asked[number] = order, bound
            stream.outgoing.put(None)

    for n in nodes:
        client = Client(n.address)
        for _ in range(2):
            background(buy, n, client)
    for harm in [signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP] * 3:
        time.sleep(1.5)
        leader = by_role(nodes)[0]
        if harm == signal.SIGSTOP:
            leader.pause()
            time.sleep(3)
            leader.resume()
        else:
            leader.stop(harm)
            leader.start()
        serving(nodes)
    done.set()
    time.sleep(0.5)
    for stream, _ in streams:
        require(stream.ended.wait(70), "a stream does not end")
    stored = {kv.one(1).decode(): kv.one(3) for kv in insist(nodes[0].etcd.get, "order/").subs(2)}
    left = int(insist(nodes[0].etcd.get, "hold").rows()["hold"])
    require(CAPACITY - left == len(stored), f"{CAPACITY - left} units went to {len(stored)} orders")
    left_at = {revision: CAPACITY - sold for sold, revision in enumerate(sorted(stored.values()), 1)}
    told: collections.Counter[str] = collections.Counter()
    for stream, asked in streams:
        if stream.status == "OK" or "not applied" in stream.status or "refused_from" in stream.status:
            stream.finish()
        for number, (order, bound) in asked.items():
            if (reply := stream.replies.get(number)) is None:
                is_refused = stream.refused_from is not None and number >= stream.refused_from
                require(not (is_refused and order in stored), f"{order} was refused, and is stored")
                told["refused" if is_refused else "lost"] += 1
                continue
            told[words(reply)[:60]] += 1
            if ERROR in reply.fields:
                require(reply.sub(ERROR).one(1) == UNKNOWN or order not in stored, f"{order} is stored after {words(reply)}")
            elif order:
                revision, value = reply.sub(TXN).revision(), reply.sub(TXN).subs(3)[0].sub(ADD).one(2)
                require(stored.get(order) == revision and left_at[revision] == value, f"{order} was told {value} at {revision}")
            else:
                require(int(reply.sub(RANGE).rows()["hold"]) <= bound, "a read was stale")
    control(len(stored) > 1000, f"only {len(stored)} were sold")
    return f"{len(stored)} orders: {dict(told)}"
