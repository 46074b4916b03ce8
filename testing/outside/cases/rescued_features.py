"""What `tidemark recover` makes of leases and of a large delete, on a disk with random damage."""
import os
import random
import re
import signal

from etcd import KEYS_ONLY, bundle, encode, put_op
from rig import *

from cases import case
from cases.repair import database
from cases.rescue import make_seed, preview

KEYS, LEASES, TTL = 60000, 300, 5000


def write_all(n):
    """Each lease reuses the id of a shorter one, which is in an older table. Returns the keys that are left, with their leases."""
    def lease_all(method, request):
        each(lambda id: insist(n.etcd.call, method, request(id)), range(1, LEASES + 1))

    lease_all("Lease/LeaseGrant", lambda id: encode((1, 200), (2, id)))
    for first in range(0, KEYS, 1000):
        insist(n.etcd.call, "KV/Txn", bundle([put_op(f"k/{i:06}", "v") for i in range(first, first + 1000)]))
    rows = dict.fromkeys(sell(n), 0)
    outrun([n])
    lease_all("Lease/LeaseRevoke", lambda id: encode((1, id)))
    lease_all("Lease/LeaseGrant", lambda id: encode((1, TTL), (2, id)))
    lease_all("KV/Put", lambda id: encode((1, f"held/{id | 1}"), (3, id | 1)) if id < LEASES else encode((1, "held/0")))
    outrun([n])
    insist(n.etcd.delete, "churn/")
    insist(n.etcd.delete, "k/", 30)
    insist(n.etcd.put, f"k/{KEYS - 1:06}", "again")
    return rows | {f"held/{id}": id for id in (0, *range(1, LEASES, 2))} | {f"k/{KEYS - 1:06}": 0}


def named_spans(words):
    ends = re.findall(r'from (?:the first key|"(.*?)") through (?:the last key|"(.*?)")', words)
    return [tuple(end.encode().decode("unicode_escape") for end in (first, last or "~")) for first, last in ends]


@case("rescue-of-leases-and-a-large-delete")
def rescue(rig):
    """The only node stops just after a large delete, and one block of a table is damaged. That is done to twelve copies, and half lose
    their logs too. After `recover`, every key outside the spans that it has named must be right, and no lease that holds a key may
    have a shorter TTL. `RECORD_SEED` repeats a seed."""
    seed = int(os.environ.get("RECORD_SEED") or random.randrange(1 << 30))
    [n], rng, with_spans, warnings = rig.cluster(1), random.Random(seed), 0, 0
    expected = write_all(n)
    n.stop(signal.SIGTERM)
    sh("cp", "-a", n.dir, original := rig.root / "original")
    for attempt in range(12):
        n.wipe()
        sh("cp", "-aT", original, n.dir)
        table = rng.choice(sorted(database(n).glob("*.sst"))[-rng.choice((1, 9)):])
        size = table.stat().st_size
        at = rng.choice((rng.randrange(size), rng.randrange(min(size, 20000)), size - 1 - rng.randrange(min(size, 20000))))
        print(where := f"seed {seed}, copy {attempt}, byte {at} of {size} in {table.name}")
        if rig.armed:
            flip(table, at)
            attempt % 2 and sh("rm", "-r", n.dir / "log")
        words = preview(rig, n)
        spans = named_spans(words)
        with_spans += bool(spans)
        make_seed(rig, n)
        rig.boot([n])
        reply = insist(n.etcd.call, "KV/Range", encode((1, "\0"), (2, "\0"), KEYS_ONLY), 30)
        shown = {kv.one(1).decode(): kv.one(6) for kv in reply.subs(2)}
        require(reply.one(4) == len(shown), f"{where}: it counts {reply.one(4)} of {len(shown)} keys")
        wrong = {key for key, _ in shown.items() ^ expected.items() if not any(first <= key <= last for first, last in spans)}
        may_undo_delete = "a large delete which was still being swept may be back" in words
        warnings += may_undo_delete
        wrong = [key for key in wrong if key in expected or not (may_undo_delete and key.startswith("k/"))]
        require(not wrong, f"{where}: {len(wrong)} keys are wrong outside {spans}, such as {wrong[:3]}")
        for id in set(shown.values()) - {0}:
            left = insist(n.etcd.call, "Lease/LeaseTimeToLive", encode((1, id))).one(3)
            require(TTL - 300 < left < 1 << 63, f"{where}: lease {id} has {left} s left")
    require(warnings < 12, f"seed {seed}: every rescue says that the large delete may be undone")
    return f"seed {seed}: all twelve were right, {with_spans} named missing spans, and {warnings} warned of the large delete"
