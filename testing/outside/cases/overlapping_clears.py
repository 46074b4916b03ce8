"""Large deletes and the ends of large leases overlap in one small range of long keys, while nodes fail. `CLEARS_SECONDS` makes a soak.

The history is what watchers of the whole range were sent. It must explain every answer, and each of its revisions must be explained by a request."""
import bisect
import collections
import itertools
import os
import pickle
import queue
import random
import time

import grpc
from etcd import Client, Message, Refusal, encode
from rig import background, control, each, now, until

from cases import case

from .record import CRASHES, Run

KEYS, LEASES = 600, [1, 2, 3, (1 << 64) - 1, (1 << 63) - 1, 1 << 63]
Row = collections.namedtuple("Row", "create mod version value lease")
Call = collections.namedtuple("Call", "op sent returned revision answer error node")


class Keys:
    """A key is known by its number. Values are known by their first bytes, which are unique."""

    def __init__(self, rng):
        self.prefix = b"k/" + b"p" * rng.choice((0, 0, 124, 300))
        self.names = [self.bound(i) + b"x" * (0 if i % 7 == 3 else 7000) for i in range(KEYS)]

    def bound(self, i):
        return self.prefix + b"%04d" % i

    def span(self, first, end):
        return [(1, self.names[first])] if end is None else [(1, self.bound(first)), (2, self.bound(end))]

    def row(self, kv):
        value = kv.one(5, b"")
        return int(kv.one(1)[len(self.prefix):][:4]), Row(kv.one(2), kv.one(3), kv.one(4), (value[:16], len(value)), kv.one(6))

    def request(self, op):
        """The field of a transaction's operation, and its bytes."""
        match op:
            case "put", key, value, lease, keeps:
                value = [(5, 1)] if keeps == "value" else [(2, value[0].ljust(value[1], b"."))]
                return 2, encode((1, self.names[key]), *value, (6, 1) if keeps == "lease" else (3, lease))
            case "delete", first, end:
                return 3, encode(*self.span(first, end))
            case "range", first, end, limit, revision, is_local:
                return 1, encode(*self.span(first, end), (3, limit) if limit else (9, 1), (4, revision), (7, is_local))
            case "txn", compares, then, otherwise:
                tests = [(1, encode((1, result), (2, target), (3, self.span(first, end)[0][1]), ({0: 4, 1: 5, 2: 6, 4: 8}[target], number),
                                    *[(64, self.bound(end or 0))] * (end is not None))) for first, end, target, result, number in compares]
                return 4, encode(*tests, *((2, encode(self.request(it))) for it in then), *((3, encode(self.request(it))) for it in otherwise))

    def answer(self, op, reply):
        if op[0] == "txn":
            branch = op[2] if reply.one(2) else op[3]
            fields = {"range": 1, "put": 2, "delete": 3, "txn": 4}
            return bool(reply.one(2)), [self.answer(it, part.sub(fields[it[0]])) for it, part in zip(branch, reply.subs(3), strict=True)]
        if op[0] == "range":
            return reply.one(4), [self.row(kv) for kv in reply.subs(2)]
        return reply.one(2) if op[0] == "delete" else None


def within(state, first, end):
    return [key for key in (range(first, end) if end is not None else [first]) if key in state]


def evaluate(op, before, state, revision, past):
    """Changes `state`, and returns the answer."""
    match op:
        case "put", key, value, lease, keeps:
            old = state.get(key)
            state[key] = Row(old.create if old else revision, revision, old.version + 1 if old else 1,
                             old and old.value if keeps == "value" else value, old and old.lease if keeps == "lease" else lease)
        case "delete", first, end:
            return len([state.pop(key) for key in within(state, first, end)])
        case "range", first, end, limit, at, _:
            shown = past(at) if at else state
            found = within(shown, first, end)
            return len(found), [(key, shown[key]) for key in found[:limit]]
        case "txn", compares, then, otherwise:
            def holds(first, end, target, result, number):
                rows = [before[key] for key in within(before, first, end)] or [Row(0, 0, 0, None, 0)]
                values = [{0: it.version, 1: it.create, 2: it.mod, 4: it.lease}[target] for it in rows]
                return all((it == number, it > number, it < number, it != number)[result] for it in values)
            succeeds = all(holds(*it) for it in compares)
            return succeeds, [evaluate(it, before, state, revision, past) for it in (then if succeeds else otherwise)]
        case "revoke", lease:
            for key in [key for key, row in state.items() if row.lease == lease]:
                del state[key]
        case "keys", lease:
            return sorted(key for key, row in state.items() if row.lease == lease)
    return None


def judge(calls, watchers):
    """Yields the violations. Each watcher is (first key, end, start, revision reached, [(revision, key, row or None, previous row)])."""
    revisions, states, changed = [0], [{}], {}
    for revision, events in itertools.groupby(watchers[0][4], lambda it: it[0]):
        state = dict(before := states[-1])
        if revision <= revisions[-1]:
            yield "watch-order", revision
        changed[revision] = [it[:3] for it in events]
        for _, key, row in changed[revision]:
            if not row and key not in state:
                yield "deleted-twice", revision, key
            state.__setitem__(key, row) if row else state.pop(key, None)
        revisions.append(revision)
        states.append(state)

    def at(revision):
        return states[bisect.bisect_right(revisions, revision) - 1]
    for first, end, start, reached, events in watchers:
        due = [it for r in revisions[1:] if start <= r <= min(reached, revisions[-1]) for it in changed[r] if first <= it[1] < end]
        got = [it[:3] for it in events if it[0] <= min(reached, revisions[-1])]
        if got != due:
            yield "watch-differs", first, end, start, reached, next(it for it in itertools.zip_longest(got, due) if it[0] != it[1])
        for revision, key, _, previous in events:
            if previous is not False and revision <= revisions[-1] and previous != at(revision - 1).get(key):
                yield "wrong-prev-kv", revision, key, previous
    answered = sorted((it for it in calls if not it.error), key=lambda it: it.returned)
    times, floors, explained = [it.returned for it in answered], [0, *itertools.accumulate((it.revision for it in answered), max)], set()

    def explains(op, revision):
        state = dict(before := at(revision - 1))
        answer = evaluate(op, before, state, revision, at)
        return state != before and state == at(revision), answer
    for call in answered:
        floor = floors[bisect.bisect_left(times, call.sent)]
        if call.revision < floor and not (call.op[0] == "range" and call.op[5]):
            yield "stale", call, floor
        if explains(call.op, call.revision) == (True, call.answer) and call.revision > floor and call.revision not in explained:
            explained.add(call.revision)
            continue
        state = dict(before := at(call.revision))
        if evaluate(call.op, before, state, call.revision + 1, at) != call.answer or state != before:
            if explains(call.op, call.revision) != (True, call.answer) or call.op[0] not in ("delete", "revoke", "txn"):
                yield "wrong-answer", call, evaluate(call.op, before, dict(before), call.revision + 1, at)
    unknown = [it for it in calls if it.error and "not applied" not in it.error and it.error.split(":")[0] in
               ("UNKNOWN", "UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED", "INTERNAL") and it.op[0] not in ("range", "keys")]
    for revision in sorted(changed.keys() - explained):
        before = at(revision - 1)
        ended = {before[key].lease for _, key, row in changed[revision] if not row and key in before} - {0}
        if {key: row for key, row in before.items() if row.lease not in ended} == at(revision):
            continue
        call = next((it for it in unknown if floors[bisect.bisect_left(times, it.sent)] < revision and explains(it.op, revision)[0]), None)
        if not call:
            yield "unexplained", revision, len(changed[revision]), changed[revision][:3]
        elif call.op[0] == "put":
            unknown.remove(call)


@case("overlapping-clears-strict", mode="strict")
@case("overlapping-clears-relaxed", mode="relaxed")
def overlapping_clears(rig, mode):
    """Clients fill a range with long keys and leases, and delete, revoke, compare, count and watch it, also in the past, while nodes
    fail. Every answer and event must fit one history."""
    run = Run(rig, 3 if mode == "relaxed" else 5, mode, megabytes=None, memory_limit="1024MiB", log_retain="300MiB", history_retention="40s")
    keys, calls, watchers, latest, numbers = Keys(run.rng), [], [], [1], itertools.count()
    rig.boot(run.nodes)
    run.heal()
    for n in run.nodes:
        background(run.observe, n)

    def draw(rng):
        def span():
            first = rng.choice((0, rng.randrange(KEYS // 2), rng.randrange(KEYS)))
            return first, min(KEYS, first + rng.choice((3, 30, 200, 300, KEYS)))

        def put(key, lease, keeps=None):
            return "put", key, (b"%016d" % next(numbers), rng.choice((16, 16, 128, 129, 900))), lease, keeps

        def read():
            past = rng.choice((0, 0, max(1, latest[0] - rng.randrange(rng.choice((5, 50, 1000))))))
            return "range", *rng.choice((span(), span(), (rng.randrange(KEYS), None))), rng.choice((0, 1, 3, 9)), past, 0

        def compare():
            target, number = rng.choice(((0, 0), (0, 3), (1, 0), (2, latest[0] - rng.randrange(20)), (4, 0), (4, 1)))
            return *rng.choice((span(), (rng.randrange(KEYS), None))), target, rng.choice((0, 3) if target == 4 else range(4)), max(0, number)

        def branch():
            first, end = span()
            middle = rng.randint(first, end)
            outside = [key for key in rng.sample(range(KEYS), 3) if not first <= key < end]
            ops = [*(put(key, rng.choice((0, lease)), rng.choice((None, None, None, "lease"))) for key in outside), read(), read()]
            ops += [("delete", first, end), ("delete", middle, end)][:rng.choice((0, 0, 0, 1, 2))]
            return rng.sample(ops, len(ops))
        lease, dice = rng.choice(LEASES[:rng.choice((2, 6))]), rng.random()
        if dice < 0.12:
            return "txn", [], [put(key, lease) for key in rng.sample(range(*rng.choice(((0, KEYS), (0, 300), (300, KEYS)))), 100)], []
        if dice < 0.13:
            return "delete", *span()
        if dice < 0.15:
            return "revoke", lease
        if dice < 0.20:
            return "txn", [compare() for _ in range(rng.randint(0, 2))], branch(), branch()
        if dice < 0.22:
            return "keys", lease
        if dice < 0.5:
            return put(rng.randrange(KEYS), rng.choice((0, lease)), rng.choice((None, None, "lease", "value")))
        if dice < 0.55:
            return "delete", rng.randrange(KEYS), None
        return *read()[:5], int(rng.random() < 0.2)

    def send(client, node, op):
        sent = now()
        if op[0] == "revoke":
            reply, answer = client.call("Lease/LeaseRevoke", encode((1, op[1]))), None
        elif op[0] == "keys":
            reply = client.call("Lease/LeaseTimeToLive", encode((1, op[1]), (2, 1)))
            answer = reply and sorted(int(it[len(keys.prefix):][:4]) for it in reply.fields.get(5, []))
        else:
            reply = client.call("KV/" + dict(put="Put", delete="DeleteRange", range="Range", txn="Txn")[op[0]], keys.request(op)[1])
            answer = reply and keys.answer(op, reply)
        calls.append(Call(op, sent, now(), reply and reply.revision(), answer if reply else None, None if reply else repr(reply), node))
        latest[0] = max(latest[0], reply.revision() if reply else 0)
        return reply

    def work(number):
        rng, clients = random.Random(f"{run.seed}.{number}"), [Client(n.address) for n in run.nodes]
        while run.is_loaded:
            node, op = rng.randrange(len(clients)), draw(rng)
            reply = send(clients[node], node, op)
            if op[0] == "revoke" or not reply and "lease not found" in reply.text:
                for lease in [op[1]] if op[0] == "revoke" else LEASES:
                    clients[node].call("Lease/LeaseGrant", encode((1, rng.choice((2, 5, 60))), (2, lease)))
            time.sleep(rng.choice((0, 0, 0.2)))
            until(lambda: latest[0] - watchers[0][3] < 400 or not run.is_loaded, 30)

    def watch(record, has_previous, is_over):
        """It resumes at any node, after the last whole revision."""
        while not is_over():
            requests, parts = queue.Queue(), []
            requests.put(encode((1, encode(*keys.span(*record[:2]), (3, record[3] + 1), (4, 1), (6, has_previous), (8, 1)))))
            client = Client(random.choice(run.nodes).address)
            stream = client.channel.stream_stream("/etcdserverpb.Watch/Watch")(iter(requests.get, None), timeout=random.uniform(1, 3))
            try:
                for reply in map(Message, stream):
                    if reply.one(4):
                        run.crossed["cancelled watches"] += 1
                        break
                    for event in reply.subs(11):
                        key, row = keys.row(event.sub(2))
                        previous = has_previous and (keys.row(event.sub(3))[1] if 3 in event.fields else None)
                        parts.append((row.mod, key, None if event.one(1) else row, previous))
                    if not reply.one(7):
                        record[4].extend(parts)
                        record[3] = max(record[3], parts[-1][0] if parts else reply.revision())
                        parts = []
                        if random.random() < 0.05 or reply.one(3):
                            requests.put(encode((3, b"")))
            except grpc.RpcError as e:
                run.crossed["watch " + Refusal(e).code] += 1
            requests.put(None)
            client.channel.close()
            time.sleep(0.02)

    def watch_parts():
        while run.is_loaded:
            first, start, end = random.randrange(KEYS), max(1, latest[0] - random.randrange(200)), now() + 5
            watchers.append([first, min(KEYS, first + random.choice((1, 10, 100))), start, start - 1, []])
            watch(watchers[-1], random.random() < 0.7, lambda end=end: now() > end)

    watchers.append([0, KEYS, 1, 0, []])
    threads = [background(work, number) for number in range(10)] + [background(watch_parts) for _ in range(3)]
    background(watch, watchers[0], False, lambda: not run.is_running)
    end = now() + int(os.environ.get("CLEARS_SECONDS", 60))
    faults = [it for it in CRASHES if it != "terminate"] + ["slow_state"] * 4  # a slow state may outlast the wait for a last snapshot
    while now() < end:
        time.sleep(run.rng.uniform(1, 4))
        until(lambda: latest[0] - watchers[0][3] < 100, 5)
        if rig.armed:
            run.episode(faults)
    run.is_loaded = False
    each(lambda thread: thread.join(), threads)
    run.heal()
    for node, n in enumerate(run.nodes):
        run.require(until(lambda n=n, node=node: send(n.etcd, node, ("put", 0, (b"%016d" % next(numbers), 16), 0, None)), 30), n.says)
        run.require(until(lambda n=n, node=node: send(n.etcd, node, ("range", 0, KEYS, KEYS, 0, 1)), 30), n.says)
    has_all = until(lambda: watchers[0][3] >= latest[0], 40)
    run.is_running = False
    reached = watchers[0][3]
    violations = list(judge([it for it in calls if it.error or it.revision <= reached], watchers))
    print(*collections.Counter(it.error[:110] for it in calls if it.error).most_common(25), sep="\n")
    if violations:
        (rig.out / "violations.txt").write_text("".join(f"{str(it)[:3000]}\n" for it in violations))
        (rig.out / "record.pickle").write_bytes(pickle.dumps((calls, watchers)))
    run.require(not violations, lambda: f"{dict(collections.Counter(it[0] for it in violations))}: {violations[0]}")
    control(has_all, f"the watcher stays at {reached} of {latest[0]}")
    last = calls[-1]
    for forged in (last._replace(answer=(last.answer[0] + 1, last.answer[1])), last._replace(op=("range", 0, 1, 0, 0, 0), revision=1)):
        control(any(judge([*calls, forged], watchers)), f"the checker misses {forged.op}")
    sizes = collections.Counter(it[0] for it in watchers[0][4] if not it[2])
    return (f"seed {run.seed}: {sum(not it.error for it in calls)} answers, {sum(len(it[4]) for it in watchers)} events, "
            f"{sum(it > 160 for it in sizes.values())} large deletions, {dict(run.crossed)}")
