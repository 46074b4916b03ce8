"""Deletes of more keys than an entry can list, with a fault while each is swept."""

import os
import random

from cases import case
from cases.many_keys import FAULTS, KEYS, RUN_KEYS, Counters, Ledger, key, suffer, value
from etcd import Watch
from rig import Rig, require, serving, until


def delete_many(ledger: Ledger) -> list[tuple[str, bytes]]:
    """Fills a range, deletes it and puts a few of its keys again. Returns the events of the last two steps."""
    first = ledger.draw.randrange(KEYS // 2)
    deleted = range(first, first + ledger.draw.choice((5, 20, 40)) * RUN_KEYS)
    for run in range(deleted.start, deleted.stop, RUN_KEYS):
        ledger.write(range(run, run + RUN_KEYS), range(0))
    ledger.write([], deleted)
    again = ledger.draw.sample(deleted, ledger.draw.choice((0, 50)))
    ledger.write(again, range(0))
    puts = [(key(number), value(number, ledger.writers[number])) for number in again]
    return [(key(number), b"") for number in deleted] + puts


def require_events(ledger: Ledger, events: list[tuple[str, bytes]]) -> None:
    watches = [Watch(node.etcd, "seat/", ledger.revisions[-2]) for node in ledger.nodes]
    have_all = until(lambda: all(watch.events == events for watch in watches), 60)
    require(have_all, f"of {len(events)} events: {[(len(it.events), it.ended) for it in watches]}")
    for watch in watches:
        watch.call.cancel()


@case("large-deletes-through-faults")
def large_deletes(rig: Rig) -> str:
    """Up to 40,000 keys are deleted at once, and at once nodes are killed, wiped, or left behind the log.
    Every count that clients record meanwhile must be exact at its revision, every node must show a delete's
    events, and a node must have exactly the right rows after its fault. `RECORD_SEED` repeats a seed.
    Disarmed, there are no faults."""
    seed = int(os.environ.get("RECORD_SEED") or random.randrange(1 << 30))
    print("seed", seed)
    nodes = rig.cluster(3)
    ledger = Ledger(nodes, random.Random(seed))
    counters = Counters(ledger)
    for fault in FAULTS:
        require_events(ledger, delete_many(ledger))
        delete_many(ledger)
        node = suffer(fault, ledger) if rig.armed else nodes[0]
        serving(nodes, 60, require)
        ledger.require_rows(node)
    return f"seed {seed}: {counters.judge()}"
