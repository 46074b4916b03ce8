"""Compares every answer and every event with a replay of the acknowledged writes, while bursts make the nodes work in batches."""
import bisect, random
import grpc
from cases import case
from etcd import *
from rig import *

KEYS = sorted([f"{voyage}{separator}{slot}".encode() for voyage in ("a", "a/b", "b", "c/d/e") for separator in "/.0" for slot in range(12)])
PUT, DELETE, GET = 2, 3, 1


def some_span(rng):
    """A key, a prefix, any range, or all keys from one on."""
    key, other = sorted(rng.sample(KEYS, 2))
    prefix = key[:rng.randint(1, len(key))]
    return rng.choice([(key, b""), (key, b""), (prefix, prefix[:-1] + bytes([prefix[-1] + 1])), (key, other), (key, b"\0")])


def within(key, start, end):
    return key == start if not end else start <= key and (end == b"\0" or key < end)


def row_of(kv):
    """(key, created, modified, version, value)"""
    return kv.one(1, b""), kv.one(2), kv.one(3), kv.one(4), kv.one(5, b"")


class Write:
    """A transaction on a few keys. It may be a claim, and asks for the previous rows."""

    def __init__(self, rng, value_bytes):
        keys = rng.sample(KEYS[:rng.choice([4, len(KEYS)])], rng.randint(1, 3))
        self.claimed = keys[0] if rng.random() < 0.4 else None
        self.ops = [(rng.choice([PUT, PUT, DELETE]), key, rng.randbytes(rng.choice([1, 40, value_bytes]))) for key in keys]
        for _ in range(rng.randint(0, 2)):
            self.ops.insert(rng.randint(0, len(self.ops)), (GET, rng.choice(keys), b""))
        bodies = {PUT: lambda k, v: encode((1, k), (2, v), (4, 1)), DELETE: lambda k, v: encode((1, k), (3, 1)), GET: lambda k, v: encode((1, k))}
        self.request = txn(*(encode((kind, bodies[kind](key, value))) for kind, key, value in self.ops), if_absent=self.claimed)

    def replay(self, rows, revision):
        """Applies it to `rows`. Returns whether it succeeds, the rows that each operation shows, and its events."""
        if self.claimed in rows:
            return False, [], []
        shown, events = [], []
        for kind, key, value in self.ops:
            shown.append([previous] if (previous := rows.get(key)) else [])
            if kind == PUT:
                rows[key] = (key, previous[1], revision, previous[3] + 1, value) if previous else (key, revision, revision, 1, value)
                events.append((revision, key, rows[key], previous))
            elif kind == DELETE and rows.pop(key, None):
                events.append((revision, key, None, previous))
        return True, shown, events


def observed(write, reply):
    """Whether the reply says that it succeeded, the rows that it shows, and whether it says that anything changed."""
    answers = [(kind, op.sub(kind)) for (kind, _, _), op in zip(write.ops, reply.subs(3))]
    shown = [[row_of(kv) for kv in answer.subs(3 if kind == DELETE else 2)] for kind, answer in answers]
    return bool(reply.one(2)), shown, any(kind == PUT or (kind == DELETE and answer.one(2)) for kind, answer in answers)


def replay(answered):
    """Checks each reply. Returns all events in order."""
    rows, events, last = {}, [], 0
    seen = [(reply.revision(), observed(write, reply), write) for write, reply in answered]
    for revision, (succeeded, shown, changed), write in sorted(seen, key=lambda it: (it[0], not it[1][2])):
        require(not changed or revision > last, f"two writes have revision {revision}")
        *expected, new_events = write.replay(rows, revision)
        require([succeeded, shown] == expected and changed == bool(new_events), f"the reply at revision {revision} differs from the replay")
        events += new_events
        last = revision if changed else last
    return events


class Stream:
    """A watch stream that keeps creating and cancelling watchers, asks for progress, and now and then stops reading."""

    def __init__(self, n, rng, latest):
        self.rng, self.latest, self.watchers, self.replies, self.requests, self.ended = rng, latest, {}, [], queue.Queue(), None
        self.reported, self.may_stall = 0, rng.random() < 0.5
        self.call = Client(n.address).channel.stream_stream("/etcdserverpb.Watch/Watch")(iter(self.requests.get, None))
        background(self.listen)

    def act(self):
        rng, id = self.rng, len(self.watchers) + 1
        key, end = some_span(rng)
        start = rng.choice([0, rng.randint(1, self.latest()), max(1, self.latest() + rng.randint(-50, 50))])
        previous, hidden = rng.random() < 0.5, rng.choice([None, None, None, 0, 1])
        self.watchers[id] = key, end, start, previous, hidden
        self.requests.put(encode((1, encode((1, key), (2, end), (3, start), (4, id % 2), *[(5, hidden)] * (hidden is not None), (6, int(previous)), (7, id)))))
        self.requests.put(rng.choice([encode((3, b"")), encode((2, encode((1, rng.randint(1, id)))))]))

    def listen(self):
        try:
            for reply in map(Message, self.call):
                self.replies.append(reply)
                if reply.one(2) >> 63:
                    self.reported = reply.revision()
                if self.may_stall and random.random() < 0.01:
                    time.sleep(1)
        except grpc.RpcError as e:
            self.ended = repr(Refusal(e))

    def check(self, events):
        """Each header says that its watcher has had exactly the events up to there. Returns how many events there were."""
        through, count, revisions = {}, 0, [event[0] for event in events]
        def expect(id, revision, got):
            key, end, _, previous, hidden = self.watchers[id]
            due = events[bisect.bisect_right(revisions, through[id]):bisect.bisect_right(revisions, revision)]
            due = [(at, k, row, old if previous else None) for at, k, row, old in due if within(k, key, end) and hidden != int(row is None)]
            require(sorted(due) == sorted(got) and [it[0] for it in due] == [it[0] for it in got],
                    f"watcher {self.watchers[id]} got {len(got)} events after revision {through[id]} and up to {revision}, and {len(due)} were due")
            through[id] = max(through[id], revision)
        for reply in self.replies:
            id, revision = reply.one(2), reply.revision()
            if id >> 63:
                for id in through:
                    expect(id, revision, [])
            elif reply.one(3):
                through[id] = self.watchers[id][2] - 1 if self.watchers[id][2] else revision
                expect(id, revision, [])
            else:
                rows = [(e.one(1), row_of(e.sub(2)), row_of(e.sub(3)) if e.one(3) else None) for e in reply.subs(11)]
                expect(id, revision, [(row[2], row[0], None if is_delete else row, old) for is_delete, row, old in rows])
                require(not reply.one(5), f"watcher {self.watchers[id]} was told that revision {revision} is compacted")
                count += len(rows)
                if reply.one(4):
                    del through[id]
        return count


@case("replayed-small", writes=30000, value_bytes=60)
@case("replayed-large", writes=6000, value_bytes=20000)
def replayed(rig, writes, value_bytes):
    """Bursts of transactions on few keys go to all nodes, half of them twice, past revisions 128 and 16,384, while the lead moves. Watchers of any range
    come and go, from any revision, on nodes with little memory. Every reply, event and report must agree with a replay. Disarmed, the lead stays."""
    nodes = rig.cluster(5, log_retain="1GiB", buffer_memory="256MiB")
    rng, answered, latest = random.Random(seed := random.getrandbits(32)), [], [1]
    print("seed", seed)
    ids = [id for id, _ in insist(nodes[0].etcd.members).values()]
    streams = [Stream(n, rng, lambda: latest[0]) for n in nodes[:3] * 2]
    stubs = [n.etcd.channel.unary_unary("/etcdserverpb.KV/Txn") for n in nodes]
    for burst in range(60):
        sent = [write for _ in range(writes // 90) for write in [Write(rng, value_bytes)] * rng.randint(1, 2)]
        rng.choice(streams).act()
        leader = by_role(nodes)[0]
        calls = [(write, rng.choice(stubs).future(write.request, timeout=60)) for write in sent]
        if rig.armed and burst % 6 == 5:
            leader.etcd.call("Maintenance/MoveLeader", encode((1, rng.choice(ids))))
        for write, call in calls:
            if call.exception() is None:
                answered.append((write, Message(call.result())))
                latest[0] = max(latest[0], answered[-1][1].revision())
            else:
                control("not applied" in call.details(), f"a write has an unknown outcome: {call.details()}")
    for _ in range(60):
        last = insist(nodes[0].etcd.put, "0", "x").revision()
    for stream in streams:
        stream.may_stall = False  # The limit below is on the nodes, and not on their clients.
        stream.requests.put(encode((3, b"")))
    require(until(lambda: all(it.reported >= last for it in streams), 90), lambda: f"no report of progress: {[(it.reported, it.ended) for it in streams]}")
    events = replay(answered)
    return f"{len(answered)} replies up to revision {last}, and {sum(it.check(events) for it in streams)} events"


@case("long-range-under-writes")
def long_range_under_writes(rig):
    """Ranges of over 32 MiB are read with limits and filters, while their rows are rewritten in pairs and four other readers have stalled.
    Each must show one revision, and be whole. Disarmed, no reader stalls."""
    nodes = by_role(rig.cluster(3, log_retain="1GiB"))
    n, keys, rng = nodes[1], [f"row/{i:04}".ljust(1024 if i % 2 else 0, "k") for i in range(1400)], random.Random(1)
    def rewrite(i):
        value = rng.randbytes(rng.choice([10, ROW, ROW]))
        return nodes[0].etcd.call("KV/Txn", txn(put_op(keys[i], value), put_op(keys[-1 - i], value)))
    each(lambda i: insist(rewrite, i), range(len(keys) // 2))
    etcdctl = ["etcdctl", "--endpoints", n.address, "--command-timeout=200s", "get", "--prefix", "row/"]
    stalled = [subprocess.Popen(etcdctl, stdout=subprocess.DEVNULL) for _ in range(4 * rig.armed)]
    def has_begun(reader):
        return reader.poll() is not None or int(re.search(r"rchar: (\d+)", open(f"/proc/{reader.pid}/io").read())[1]) > 2 * MB
    each(lambda it: until(lambda: has_begun(it), 60, 0.002) and it.send_signal(signal.SIGSTOP), stalled)
    reading = True
    def write():
        while reading:
            rewrite(rng.randrange(len(keys) // 2))
    writer = background(write)
    past = insist(n.etcd.get, "nothing").revision()
    for options in [(), ((3, 1300),), ((3, 1400),), ((3, 1401),), ((4, past),), (LOCAL,), ((10, past // 20),), ((3, 1200), (10, past // 20))]:
        reply = require(n.etcd.get("row/", *options, timeout=60), f"a range with {options} failed")
        at = dict(options).get(4, reply.revision())
        halves = [insist(n.etcd.call, "KV/Range", encode((1, a), (2, b), (4, at))) for a, b in zip(keys[::200], [*keys[200::200], "row0"])]
        whole = [row for half in halves for row in map(row_of, half.subs(2)) if row[2] >= dict(options).get(10, 0)]
        due = whole[:dict(options).get(3)]
        control(sum(len(row[4]) for row in due) > 32 * MB, "the range is not long")
        require(list(map(row_of, reply.subs(2))) == due, f"a range with {options} does not show revision {at}")
        require((reply.one(3), reply.one(4)) == (len(due) < len(whole), len(keys)), f"a range with {options} has a wrong `more` or `count`")
    reading = False
    writer.join()
    waiting = sum(it.poll() is None for it in stalled)
    for reader in stalled:
        reader.send_signal(signal.SIGCONT)
    require(all(it.wait(60) == 0 for it in stalled), "a reader that had stalled did not get its range")
    return f"every range was whole beside {waiting} stalled readers; the node's peak was {n.peak_memory()} MiB"
