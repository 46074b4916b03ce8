"""Orders race refunds and large deletes for a few small capacities. Each refusal must fit one watch's events, and so must the reads after it."""
import bisect
import collections
import itertools
import multiprocessing
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from etcd import LOCAL, Client, Message, bundle, encode, put_op, span, txn
from rig import Node, Rig, control, insist, now, require, serving

from cases import case

from .batched_streams import ADD, add
from .hot_keys import FILLERS, Replay, hand_over, kill_leader, pause_leader, roll_back_and_forth, under_faults, watch_all
from .next_version import old_cluster, programs

CAPACITIES = [f"hot/capacity/{i}" for i in range(8)]
# The last release has no `Add`, but it refuses to renew a hold that is gone. A hold counts as one unit.
HOLDS = [f"hot/hold/{i}" for i in range(4)]
KEYS = CAPACITIES + HOLDS
# The field `initial` of an `Add`. A capacity that has been deleted is full again, so a delete ends the refusals too.
INITIAL, FULL = 5, 6
IGNORE_VALUE = 5
OF_CAPACITY, OF_HOLD = dict(order=12, refund=2, get=2), dict(renew=8, hold=2, release=3, get=2)
REFUSALS = dict(order="OUT_OF_RANGE", renew="INVALID_ARGUMENT")


class Call(NamedTuple):
    kind: str
    key: str
    receipt: str
    node: int
    sent: float
    answered: float
    reply: bytes | None
    is_refused: bool


def send_orders(addresses: list[str], seed: int, stop: Path) -> list[Call]:
    calls: list[Call] = []

    def work(node: int) -> None:
        rng, client, numbers = random.Random(seed * 10 + node), Client(addresses[node]), itertools.count()

        def send(kind: str, key: str, done: threading.Event) -> threading.Event:
            receipt = f"hot/{kind}/{seed}-{node}-{next(numbers)}"
            method, request = {
                "order": lambda: ("Txn", txn(add(key, -1, (INITIAL, FULL)), put_op(receipt, key))),
                "refund": lambda: ("Txn", txn(add(key, 3, (INITIAL, FULL)), put_op(receipt, key))),
                "hold": lambda: ("Put", encode((1, key), (2, "1"))),
                "renew": lambda: ("Put", encode((1, key), (IGNORE_VALUE, 1))),
                "release": lambda: ("DeleteRange", span(key)),
                "get": lambda: ("Range", span(key)),
                "local": lambda: ("Range", span(key, LOCAL)),
                "fill": lambda: ("Txn", bundle([put_op(f"hot/f/{i}", "") for i in range(FILLERS)])),
                "clear": lambda: ("DeleteRange", span("hot/")),
            }[kind]()
            sent = now()

            def note(call: Any) -> None:
                is_refused = call.code().name == REFUSALS.get(kind)
                calls.append(Call(kind, key, receipt, node, sent, now(), None if call.exception() else call.result(), is_refused))
                if is_refused:
                    send("local", key, done)
                else:
                    done.set()
            client.channel.unary_unary("/etcdserverpb.KV/" + method).future(request, timeout=6).add_done_callback(note)
            return done

        while not stop.exists():
            weights = OF_HOLD if (key := rng.choice(KEYS)) in HOLDS else OF_CAPACITY
            kinds = rng.choices(list(weights), list(weights.values()), k=rng.choice([1, 1, 4, 20]))
            if rng.random() < 0.004:
                kinds += [rng.choice(["fill", "clear"])]
            for done in [send(kind, key, threading.Event()) for kind in kinds]:
                done.wait()
            if calls[-1].reply is None:
                time.sleep(0.02)

    threads = [threading.Thread(target=work, args=[node]) for node in range(len(addresses))]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return calls


def if_missing(key: str) -> int:
    return 0 if key in HOLDS else FULL


def check(replay: Replay, calls: list[Call]) -> collections.Counter[str]:
    def units(key: str, revision: int) -> int:
        row = replay.at(key, revision)
        return int(row.value[0]) if row else if_missing(key)

    sold_out = {key: [revision for revision, _ in replay.rows[key] if units(key, revision) == 0] for key in KEYS}
    replies = {call: Message(call.reply) for call in calls if call.reply}
    later = sorted((call.sent, reply.revision()) for call, reply in replies.items() if call.kind != "local")
    ceilings = [*itertools.accumulate((revision for _, revision in reversed(later)), min)][::-1] + [2**63]
    # What the answers until each time have shown: those of all nodes, and those of each.
    shown: dict[int | None, list[tuple[float, int]]] = collections.defaultdict(lambda: [(0.0, 0)])
    for call in sorted((it for it in calls if it.reply or it.is_refused), key=lambda it: it.answered):
        answers = shown[call.node if call.kind == "local" else None]
        floor = answers[bisect.bisect(answers, (call.sent, 0)) - 1][1]
        if call.is_refused:
            ends = sold_out[call.key]
            revision = floor if units(call.key, floor) == 0 else next(iter(ends[bisect.bisect(ends, floor):]), 2**64)
            ceiling = ceilings[bisect.bisect(later, (call.answered, 0))]
            require(revision <= ceiling, lambda: f"nothing was sold out from {floor} to {ceiling}: {call}")
            require(call.receipt not in replay.rows, lambda: f"a refused order is stored: {call}")
        else:
            reply = replies[call]
            revision = reply.revision()
            require(revision >= floor, lambda: f"an answer at {revision} after one at {floor}: {call}")
            if call.kind in ("order", "refund"):
                left = units(call.key, revision - 1) + (3 if call.kind == "refund" else -1)
                told = reply.subs(3)[0].sub(ADD).one(2)
                require(told == left == units(call.key, revision) >= 0 and replay.at(call.receipt, revision), lambda: f"{left} are left: {call}")
            elif call.kind in ("get", "local"):
                require(int(reply.rows().get(call.key, if_missing(call.key))) == units(call.key, revision), lambda: f"a wrong read at {revision}: {call}")
        for answers in shown[None], shown[call.node]:
            answers.append((call.answered, max(answers[-1][1], revision)))
    return collections.Counter("refused" if call.is_refused else call.kind if call.reply else "failed" for call in calls)


def under_orders(rig: Rig, nodes: list[Node], act: Callable[[], None]) -> str:
    addresses, stop = [n.address for n in nodes], rig.root / "stop"
    first = insist(nodes[0].etcd.put, "probe", "").revision()
    with ProcessPoolExecutor(4, multiprocessing.get_context("spawn")) as pool:
        watcher, senders = pool.submit(watch_all, addresses, first), [pool.submit(send_orders, addresses, seed, stop) for seed in range(3)]
        try:
            time.sleep(5)
            act()
            serving(nodes, check=require)
        finally:
            stop.touch()
            calls = [call for it in senders for call in it.result()]
            insist(nodes[0].etcd.put, "hot/end", "")
        counts = check(Replay(watcher.result()), calls)
    control(all(counts[kind] > 100 for kind in [*OF_CAPACITY, *OF_HOLD, "refused", "local"]) and counts["clear"], f"too few answers: {counts}")
    return str(dict(counts))


def pause_briefly(nodes: list[Node], rng: random.Random) -> None:
    (n := rng.choice(nodes)).pause()
    time.sleep(rng.uniform(0.05, 0.5))
    n.resume()


@case("sold-out-changing-leaders")
def sold_out_changing_leaders(rig: Rig) -> str:
    """Orders, refunds and large deletes go to eight capacities through three nodes, while the leader changes. A capacity must have been
    empty at some moment of each refused order, or a hold gone for each refused renewal, and a serializable read at that node must show that moment or a later one."""
    nodes = rig.cluster(3, log_retain="256MiB")
    return under_orders(rig, nodes, lambda: under_faults(rig, nodes, [hand_over, hand_over, pause_leader, kill_leader, pause_briefly]))


@case("sold-out-rolling")
def sold_out_rolling(rig: Rig) -> str:
    """The same orders, while five nodes roll to the new program, back, on again and to `upgrade finish`, and the lead moves at each step."""
    old, new = programs(rig)
    nodes = old_cluster(rig, old, 5, log_retain="256MiB")
    return under_orders(rig, nodes, lambda: roll_back_and_forth(rig, nodes, old, new))
