"""Large deletes, compares, puts and revocations of leases that all meet in one range, compared with a replay."""

import bisect
import collections
import itertools
import os
import queue
import random
import threading
import time

import grpc
from cases import case
from cases.rights import harm
from etcd import COUNT_ONLY, Client, Message, encode, put_op, tally, txn_op
from rig import background, control, each, insist, require, serving, start, stop

KEYS = 24_000
Row = collections.namedtuple("Row", "create mod version value lease")
# What a compare can ask: its target, the field of its operand, and the part of a row.
TARGETS = {"version": (0, 4), "create": (1, 5), "mod": (2, 6), "value": (3, 7), "lease": (4, 8)}
RESULTS = [lambda a, b: a == b, lambda a, b: a > b, lambda a, b: a < b, lambda a, b: a != b]
PAGE = 5


def key(number):
    return b"seat/%05d" % number


def bounds(keys):
    return (1, key(keys.start)), (2, b"\0" if keys.stop == KEYS else key(keys.stop))


def parse(kv):
    return int(kv.one(1)[5:]), Row(kv.one(2), kv.one(3), kv.one(4), kv.one(5, b""), kv.one(6))


def encode_op(kind, keys, value=b"", lease=0):
    if kind == "put":
        puts = [encode((2, encode((1, key(it)), (2, value), (3, lease)))) for it in keys]
        return txn_op(*(txn_op(*puts[at : at + 55]) for at in range(0, len(puts), 55)))
    if kind == "delete":
        return encode((3, encode(*bounds(keys))))
    return encode((1, encode(*bounds(keys), (3, PAGE))))


def encode_compare(keys, part, result, operand):
    (_, first), (_, end), (target, field) = *bounds(keys), TARGETS[part]
    return encode((1, result), (2, target), (3, first), (field, operand), (64, end))


def page_of(reply):
    return reply.one(4), [parse(kv) for kv in reply.subs(2)]


class Model:
    def __init__(self):
        self.rows, self.events, self.replaced = {}, [], {}

    def previous(self, number, revision):
        """As in etcd, an event shows the row of the revision before, unless it creates its key."""
        row = self.rows.get(number)
        if self.replaced.get(number, (0,))[0] != revision:
            self.replaced[number] = revision, row
        return row and self.replaced[number][1]

    def present(self, keys):
        return [it for it in keys if it in self.rows]

    def page(self, keys):
        present = self.present(keys)
        return len(present), [(it, self.rows[it]) for it in present[:PAGE]]

    def holds(self, keys, part, result, operand):
        found = [getattr(self.rows[it], part) for it in self.present(keys)]
        if not found and part == "value":
            return False
        return all(RESULTS[result](it, operand) for it in found or [0])

    def delete(self, keys, revision):
        present = self.present(keys)
        self.events += [(it, Row(0, revision, 0, b"", 0), self.previous(it, revision)) for it in present]
        for it in present:
            del self.rows[it]
        return len(present)

    def put(self, keys, revision, value, lease):
        for it in keys:
            old, previous = self.rows.get(it), self.previous(it, revision)
            create, version = (old.create, old.version + 1) if old else (revision, 1)
            self.rows[it] = Row(create, revision, version, value, lease)
            self.events.append((it, self.rows[it], previous))

    def leased(self, lease):
        return sorted(number for number, row in self.rows.items() if row.lease == lease)

    def txn(self, revision, compares, ops, reply):
        holds = all(self.holds(*it) for it in compares)
        require(not reply or reply.one(2) == holds, f"at {revision}, {compares} should be {holds}")
        for number, (kind, keys, *content) in enumerate(ops if holds else []):
            answer = reply and reply.subs(3)[number + 1]
            if kind == "put":
                self.put(keys, revision, *content)
                continue
            wanted = self.delete(keys, revision) if kind == "delete" else self.page(keys)
            if answer:
                got = answer.sub(3).one(2) if kind == "delete" else page_of(answer.sub(1))
                require(got == wanted, f"at {revision}, {kind} {keys} gave {got}, not {wanted}")


class Clients:
    """Each write also puts a mark, whose revision says whether and when it happened."""

    def __init__(self, nodes, seed):
        self.nodes, self.over, self.numbers = nodes, threading.Event(), itertools.count(1)
        self.txns, self.reads, self.lease_reads, self.watches = {}, [], [], []
        self.leases, self.latest, self.hashes = [0], 1, 0
        work = [self.write] * 4 + [self.read] * 2 + [self.lease, self.hash]
        self.failures, self.witnessed = [], {}
        self.threads = [
            background(self.repeat, step, random.Random(seed + at)) for at, step in enumerate(work)
        ]
        for at, options in enumerate([[], [(6, 1)], [(6, 1), (8, 1)], [(5, 0)], [(5, 1)]]):
            background(self.watch, random.Random(seed - at), options)

    def repeat(self, step, draw):
        try:
            while not self.over.wait(0.02):
                step(draw, draw.choice(self.nodes).etcd)
        except Exception as failure:
            self.failures.append(failure)

    def some(self, draw, sizes=(300, 2000, 9000, 16_000, KEYS)):
        first = draw.randrange(-2000, KEYS - 1)
        return range(max(first, 0), min(max(first, 0) + draw.choice(sizes), KEYS))

    def op(self, draw, kind):
        if kind != "put":
            return kind, self.some(draw)
        keys = self.some(draw, (1, 40, 2500, 2500, 2500))
        value = draw.choice([b"a", b"a", b"b", draw.randbytes(200)])
        return kind, keys, value, draw.choice([0, self.leases[-1]])

    def write(self, draw, client):
        kinds, compares = ["put"], []
        if draw.random() < 0.2:
            kinds = draw.sample(["put", "delete", "delete", "page", "page"], draw.randint(1, 4))
        while draw.random() < 0.2:
            part = draw.choice(list(TARGETS))
            operands = {"version": draw.randrange(4), "value": b"b", "lease": self.leases[-1]}
            compares.append(
                (self.some(draw), part, draw.randrange(4), operands.get(part, self.latest))
            )
        ops, mark = [self.op(draw, kind) for kind in kinds], f"mark/{next(self.numbers)}"
        request = encode(
            *((1, encode_compare(*it)) for it in compares),
            (2, put_op(mark, "")),
            *((2, encode_op(*it)) for it in ops),
            (3, put_op(mark, "")),
        )
        reply = client.call("KV/Txn", request, 15)
        self.txns[mark] = compares, ops, reply
        self.latest = reply.revision() if reply else self.latest

    def read(self, draw, client):
        keys = self.some(draw)
        past = draw.choice([0, 0, self.latest, draw.randint(1, self.latest)])
        if reply := client.call("KV/Range", encode(*bounds(keys), (3, PAGE), (4, past))):
            self.reads.append((past or reply.revision(), keys, page_of(reply)))

    def lease(self, draw, client):
        """Grants a lease, and revokes the one before. Its witness key says when that ended."""
        lease, old = next(self.numbers), self.leases[-1]
        witness = encode((1, f"lease/{lease}"), (3, lease))
        granted = client.call("Lease/LeaseGrant", encode((1, 3600), (2, lease)))
        if granted and (put := client.call("KV/Put", witness)):
            self.witnessed[lease] = put.revision()
            self.leases.append(lease)
        self.over.wait(draw.uniform(0, 3))
        if old and (reply := client.call("Lease/LeaseTimeToLive", encode((1, old), (2, 1)))):
            keys = sorted(int(it[5:]) for it in reply.fields.get(5, []) if it.startswith(b"seat"))
            self.lease_reads.append((reply.revision(), old, keys))
            client.call("Lease/LeaseRevoke", encode((1, old)), 15)

    def hash(self, draw, _):
        revision = draw.choice([self.latest, draw.randint(1, self.latest)])
        request = encode((1, revision))
        replies = each(lambda n: n.etcd.call("Maintenance/HashKV", request), self.nodes)
        hashes = [it.one(2) for it in replies if it]
        require(len(set(hashes)) <= 1, f"the hashes at {revision} are {hashes}")
        self.hashes += len(hashes) > 1

    def watch(self, draw, options):
        first = draw.randrange(KEYS - 1500)
        keys, events, after = range(first, first + 1500), [], 0
        self.watches.append((keys, options, 1, events))
        while not time.sleep(0.1):
            channel = Client(draw.choice(self.nodes).address).channel
            requests, parts = queue.Queue(), []
            requests.put(encode((1, encode(*bounds(keys), (3, after + 1), *options))))
            try:
                stub = channel.stream_stream("/etcdserverpb.Watch/Watch")
                for reply in map(Message, stub(iter(requests.get, None))):
                    if reply.one(4):
                        after, events = reply.one(5) - 1, []
                        self.watches.append((keys, options, after + 1, events))
                        break
                    parts += reply.fields.get(11, [])
                    if parts and not reply.one(7):
                        events += parts
                        after, parts = reply.revision(), []
            except grpc.RpcError:
                pass
            requests.put(None)

    def finish(self):
        self.over.set()
        for thread in self.threads:
            thread.join()
        for failure in self.failures:
            raise failure

    def end_of(self, lease, last):
        """The revision that deleted its witness, or one beyond the `last`."""

        def is_gone(revision):
            replies = (n.etcd.get(f"lease/{lease}", (4, revision)) for n in self.nodes)
            return not control(next(filter(None, replies), None), "no node has the past").one(4)

        revisions = range(self.witnessed[lease], last + 1)
        return revisions.start + bisect.bisect_left(revisions, True, key=is_gone)

    def replay(self):
        marks = insist(self.nodes[0].etcd.get, "mark/")
        written = {kv.one(1).decode(): kv.one(3) for kv in marks.subs(2)}
        for mark, (*_, reply) in self.txns.items():
            require(not reply or written.get(mark) == reply.revision(), f"{mark} is lost")
            require(reply or "not applied" not in reply.text or mark not in written, f"{mark} is in")
        steps = [(revision, 0, self.txns[mark]) for mark, revision in written.items()]
        ends = [(self.end_of(it, marks.revision()), 1, it) for it in self.witnessed]
        steps += [it for it in ends if it[0] <= marks.revision()]
        steps += [(revision, 2, rest) for revision, *rest in self.reads]
        steps += [(revision, 3, rest) for revision, *rest in self.lease_reads]
        model = Model()
        for revision, kind, step in sorted(steps, key=lambda it: it[:2]):
            if kind == 0:
                model.txn(revision, *step)
            elif kind == 1:
                model.delete(model.leased(step), revision)
            else:
                wanted = model.page(step[0]) if kind == 2 else model.leased(step[0])
                require(step[1] == wanted, f"at {revision}: {step!s:.300}, not {wanted!s:.300}")
        return model

    def require_events(self, model):
        for keys, options, first, events in self.watches:
            got = [
                (*parse(it.sub(2)), parse(it.sub(3))[1] if it.one(3) else None)
                for it in map(Message, events[:])
            ]
            last = got[-1][1].mod if got else 0
            wanted = [
                (number, row, old if (6, 1) in options else None)
                for number, row, old in model.events
                if number in keys and first <= row.mod <= last
                if (5, int(not row.version)) not in options
            ]
            wrong = next((it for it in itertools.zip_longest(got, wanted) if it[0] != it[1]), None)
            require(not wrong, f"a watch with {options} from {first} got, and wanted: {wrong}")


def require_rows(nodes, model):
    for node in nodes:
        rows = dict(map(parse, insist(node.etcd.get, "seat/").subs(2)))
        count = insist(node.etcd.get, "seat/", COUNT_ONLY).one(4)
        require(rows == model.rows, f"{node} has {len(rows)} rows, for {len(model.rows)}")
        require(count == len(rows), f"{node} counts {count} of {len(rows)} rows")


@case("contended-large-deletes")
def contended(rig):
    """Four clients put, compare and delete thousands of keys in one range, and a fifth revokes their leases, while
    nodes are killed, paused, cut off and wiped. Every verdict, count, page, past page, list of a lease's keys and event
    must be that of a replay, and the members' hashes must be equal. `RECORD_SEED` repeats a seed."""
    seed = int(os.environ.get("RECORD_SEED") or random.randrange(1 << 30))
    print("seed", seed)
    nodes, draw = rig.cluster(3, log_retain="256MiB"), random.Random(seed)
    clients = Clients(nodes, seed)
    for fault in draw.sample(["kill", "kill", "pause", "cut", "wipe", "all"], 6):
        time.sleep(4)
        if rig.armed and fault == "all":
            stop(nodes)
            serving(start(nodes), 60, require)
        elif rig.armed:
            harm(nodes, fault, draw)
    clients.finish()
    answers = tally(reply for *_, reply in clients.txns.values())
    print(answers)
    model = clients.replay()
    require_rows(nodes, model)
    clients.require_events(model)
    events = sum(len(it[3]) for it in clients.watches)
    control(answers["OK"] > 50 and clients.hashes and events, f"too little was judged: {answers}")
    return (
        f"seed {seed}: {answers['OK']} writes, {len(clients.reads)} pages, "
        f"{clients.hashes} hashes, {events} events in {len(clients.watches)} watches"
    )
