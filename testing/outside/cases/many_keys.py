"""Counts and returns among more keys than the recorder has: too many to count one by one."""

import bisect
import hashlib
import os
import random
import signal
import time

from cases import case
from etcd import COUNT_ONLY, KEYS_ONLY, LIMIT, LOCAL, Client, encode, get_op, put_op, txn_op
from rig import (
    background,
    by_role,
    control,
    insist,
    outrun,
    premise,
    require,
    serving,
    start,
    stop,
    until,
)

KEYS, RUN_KEYS, PAGE_KEYS, LIST_OPS = 100_000, 1000, 10_000, 100
FAULTS = ["kill", "return", "kill-all", "broken-return", "return", "wipe"]


def key(number):
    return f"seat/{number:06}"


def value(number, step):
    """One in eight is too long to be stored in its row."""
    size = 300 if (number + step) % 8 == 0 else 8
    return hashlib.shake_128(f"{number} {step}".encode()).digest(size)


def span(first, end, *options):
    return encode((1, key(first)), (2, key(end)), *options)


def bits(first, end):
    return (1 << end) - (1 << first)


class Ledger:
    """The only writer. It knows which keys there were at each revision, as the bits of a number."""

    def __init__(self, nodes, draw):
        self.nodes, self.draw, self.writers = nodes, draw, {}
        self.revisions, self.present = [insist(nodes[0].etcd.put, "step", "0").revision()], [0]

    def write(self, puts, deleted):
        """Takes effect once, however often it is sent. No put may be in the deleted range."""
        step = len(self.present)
        ops = [put_op(key(number), value(number, step)) for number in puts]
        ops += [encode((3, span(deleted.start, deleted.stop)))] if deleted else []
        lists = [txn_op(*ops[at : at + LIST_OPS]) for at in range(0, len(ops), LIST_OPS)]
        is_next = encode((2, 3), (3, "step"), (7, str(step - 1)))
        then = [(2, op) for op in (*lists, put_op("step", str(step)))]
        request = encode((1, is_next), *then, (3, get_op("step")))
        reply = insist(lambda: self.draw.choice(self.running()).etcd.call("KV/Txn", request))
        was_applied_before = not reply.one(2)
        earlier = reply.sub(3).sub(1).sub(2).one(3)
        self.revisions.append(earlier if was_applied_before else reply.revision())
        left = self.present[-1] & ~bits(deleted.start, deleted.stop)
        self.present.append(left | sum(1 << number for number in puts))
        self.writers.update(dict.fromkeys(puts, step))

    def running(self):
        return [node for node in self.nodes if node.proc]

    def change(self, times):
        """Puts scattered keys or a run of them, and deletes one key or a range."""
        for _ in range(times):
            first, run = (self.draw.randrange(KEYS - RUN_KEYS) for _ in range(2))
            deleted = range(first, first + self.draw.choice((1, 30, RUN_KEYS)))
            puts = self.draw.choice((self.draw.sample(range(KEYS), 200), range(run, run + 400)))
            self.write([number for number in puts if number not in deleted], deleted)

    def count(self, revision, first, end):
        present = self.present[bisect.bisect(self.revisions, revision) - 1]
        return (present & bits(first, end)).bit_count()

    def require_rows(self, node):
        """Its own copy must have exactly the keys and values that were written last."""
        digits = f"{self.present[-1]:0{KEYS}b}"[::-1]
        for first in range(0, KEYS, PAGE_KEYS):
            request = span(first, first + PAGE_KEYS, LOCAL)
            shown = insist(node.etcd.call, "KV/Range", request, 20).rows()
            numbers = (n for n in range(first, first + PAGE_KEYS) if digits[n] == "1")
            rows = {key(number): value(number, self.writers[number]) for number in numbers}
            require(shown == rows, f"{node} shows wrong rows from {key(first)} on")


class Counters:
    """A client of each node asks for counts, of the present and the past, until it is judged."""

    def __init__(self, ledger):
        self.ledger, self.answers, self.is_on = ledger, [], True
        seeds = {node: ledger.draw.random() for node in ledger.nodes}
        self.threads = [background(self.ask, node, random.Random(seeds[node])) for node in seeds]

    def ask(self, node, draw):
        client = Client(node.address)
        while self.is_on:
            first, end = sorted(draw.sample(range(KEYS + 1), 2))
            recent = self.ledger.revisions[-draw.choice((5, 50, 500)) :]
            past = draw.choice((0, draw.choice(recent)))
            shape = draw.choice(([COUNT_ONLY], [LIMIT], [LIMIT, KEYS_ONLY]))
            request = span(first, end, (4, past), *shape, *[LOCAL] * draw.randrange(2))
            if reply := client.call("KV/Range", request):
                self.answers.append((node, past, reply.revision(), first, end, reply.one(4)))
            time.sleep(0.01)

    def judge(self):
        self.is_on = False
        for thread in self.threads:
            thread.join()
        for node, past, present, first, end, shown in self.answers:
            count = self.ledger.count(past or present, first, end)
            where = f"from {key(first)} to {key(end)} at {past or present}, asked at {present}"
            require(shown == count, f"{node} counts {shown} keys and not {count} {where}")
        of_the_past = sum(bool(answer[1]) for answer in self.answers)
        control(100 < of_the_past < len(self.answers) - 100, "too few counts were answered")
        return f"{len(self.answers)} counts are exact, {of_the_past} of them of the past"


def suffer(fault, ledger):
    """Changes keys during the fault, and starts the nodes that it has stopped."""
    node = ledger.draw.choice(by_role(ledger.nodes)[:2])
    stop(ledger.nodes if fault == "kill-all" else [node])
    if fault == "wipe":
        node.wipe()
    if ledger.running():
        ledger.change(30)
    if fault.endswith("return"):
        outrun(ledger.running())
    start([node for node in ledger.nodes if not node.proc])
    if fault == "broken-return":
        until(lambda: '"transfer":{' in node.http("/status")[1].replace(" ", ""), 10, 0.01)
        time.sleep(ledger.draw.uniform(0, 0.3))
        node.stop()
        node.start()
    return node


@case("many-keys-through-faults", is_upgraded=False)
@case("many-keys-through-an-upgrade", is_upgraded=True)
def many_keys(rig, is_upgraded):
    """Of 100,000 keys, many are deleted and put again while nodes are killed, wiped, and return
    from behind the log. Every count must be exact at its revision, and a node must have exactly
    the right rows after its fault. Unless OLD_BINARY wrote the keys, no return may copy tables.
    `RECORD_SEED` repeats a seed. Disarmed, there are no faults."""
    seed = int(os.environ.get("RECORD_SEED") or random.randrange(1 << 30))
    print("seed", seed)
    new = rig.binary
    if is_upgraded:
        rig.binary = control(os.environ.get("OLD_BINARY"), "no OLD_BINARY")
    nodes = rig.cluster(3)
    ledger = Ledger(nodes, random.Random(seed))
    for first in range(0, KEYS, RUN_KEYS):
        ledger.write(range(first, first + RUN_KEYS), range(0))
    outrun(nodes)
    if is_upgraded:
        stop(nodes, signal.SIGTERM)
        rig.binary = new
        serving(start(nodes), check=require)
    counters = Counters(ledger)
    for fault in FAULTS:
        node = suffer(fault, ledger) if rig.armed else nodes[0]
        ledger.change(30)
        serving(nodes, 60, require)
        ledger.require_rows(node)
        outrun(nodes)
    logs = "".join(node.log.read_text() for node in nodes)
    require(is_upgraded or "copying all tables" not in logs, "a return has copied the tables")
    verdict = counters.judge()
    # The kill in a return can fall between an install and its line in the log.
    premise(not rig.armed or logs.count("installed a checkpoint") >= 4, "too few transfers")
    return f"seed {seed}: {verdict}"
