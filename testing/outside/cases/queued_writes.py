"""Writes that wait at the leader, because a round or the memory for prefetches has no room for them."""
import itertools, os, random, threading, time
from cases import case
from etcd import COUNT_ONLY, KEYS_ONLY, Client, Message, Refusal, bundle, encode, get_op, put_op, tally, txn
from rig import Proxy, background, by_role, control, insist, now, require, serving, term

SIZES = dict(segment_size=None, log_retain="64MiB", history_retention="1s")


class Flow:
    """Keeps `width` calls open on each client inside a `with`. `make(number)` gives a method and a request. `ends` has (number, sent, answered, reply)."""

    def __init__(self, clients, width, make, timeout):
        self.clients, self.width, self.make, self.timeout = clients, width, make, timeout
        self.numbers, self.ends, self.on = itertools.count(), [], True

    def __enter__(self):
        self.threads = [background(self.send, client) for client in self.clients]
        return self

    def __exit__(self, *_):
        self.on = False
        for thread in self.threads:
            thread.join()

    def send(self, client):
        places = threading.Semaphore(self.width)
        def begin(number, sent):
            def note(call):
                self.ends.append((number, sent, now(), Refusal(call) if call.exception() else Message(call.result())))
                places.release()
            method, request = self.make(number)
            client.channel.unary_unary("/etcdserverpb." + method).future(request, timeout=self.timeout, wait_for_ready=True).add_done_callback(note)
        while places.acquire() and self.on:
            begin(next(self.numbers), now())
        for _ in range(self.width - 1):
            places.acquire()


def keeping_put(key):
    return encode((1, key), (5, 1))


@case("record-queued-writes", limit=None, size=0)
@case("record-queued-kept-values", limit="256MiB", size=200_000)
def record_queued(rig, limit, size):
    """Transactions that each read 600 rows fill the leader's rounds, while it is paused, moved and killed, and peers' connections are reset. Each
    puts a marker and swaps one key. None may be lost, doubled, out of order or unanswered, and no read may be stale."""
    seed = int(os.environ.get("RECORD_SEED", random.randrange(1 << 30)))
    dice, nodes = random.Random(seed), rig.nodes(3, memory_limit=limit, election_timeout=None, **SIZES)
    proxy = None if size else Proxy(nodes)
    rig.boot(nodes)
    insist(nodes[0].etcd.call, "KV/Txn", bundle([put_op(f"bid/{i:03}", "x") for i in range(600)]))
    insist(nodes[0].etcd.put, "big", os.urandom(size))
    insist(nodes[0].etcd.put, "head", "-1")
    def make(i):
        if i % 5 == 0:
            return "KV/Txn", txn(*[get_op("head")] * (100 if i % 10 else 1))
        ops = [encode((2, encode((1, "head"), (2, str(i)), (4, 1)))), put_op(f"marker/{i}", "")]
        if size and i % 3 == 0:
            ops += [encode((2, keeping_put("big")))] if i % 60 > 6 else [put_op("big", b"v" * (size if i // 60 % 2 else 0))]
        elif i % 7:
            ops += [put_op(f"bid/{i % 600:03}", str(i)), get_op("bid/", COUNT_ONLY) if i % 11 == 0 else get_op("bid/", (3, 300 if i % 97 == 0 else 1), (5, 2), (6, 3))]
        return "KV/Txn", txn(*ops)
    first_term, end = term(nodes), now() + int(os.environ.get("RECORD_SECONDS", 40))
    with Flow([Client(n.address) for n in nodes * 4], 100, make, 20) as flow:
        while now() < end:
            time.sleep(dice.uniform(0.1, 0.6))
            if not rig.armed:
                continue
            leader, *others = by_role(nodes)
            successor = insist(leader.etcd.members)[dice.choice(others).name][0]
            leader.pause()  # so that a burst is ready when the fault comes
            time.sleep(0.2)
            leader.resume()
            time.sleep(dice.uniform(0, 0.04))
            fault = dice.choice(["pause", "pause", "move", "move", "kill", "reset", "followers"])
            if fault in ("pause", "followers"):
                for n in (paused := [leader] if fault == "pause" else others):
                    n.pause()
                time.sleep(dice.uniform(0.3, 1))
                for n in paused:
                    n.resume()
            elif fault == "move":
                leader.etcd.call("Maintenance/MoveLeader", encode((1, successor)))
            elif fault == "kill":
                leader.stop()
                leader.start()
            elif proxy:
                proxy.carried, proxy.resets, proxy.every = 0, 0, 60_000
                time.sleep(1)
                proxy.every = 1 << 60
    views = [{int(kv.one(1)[7:]): (kv.one(3), kv.one(4)) for kv in insist(n.etcd.get, "marker/", KEYS_ONLY).subs(2)} for n in serving(nodes, check=require)]
    require(all(view == views[0] for view in views), "the members differ")
    check(flow.ends, views[0])
    control(len(views[0]) > 1000, "too few writes")
    return f"seed {seed}, {term(nodes) - first_term} terms, longest wait {max(e[2] - e[1] for e in flow.ends):.1f} s: {dict(tally(e[3] for e in flow.ends))}"


def check(ends, markers):
    require(all(version == 1 for _, version in markers.values()), "a write happened twice")
    order = sorted(markers, key=markers.get)
    before, moments = dict(zip(order, [-1, *order], strict=False)), []
    for i, sent, answered, reply in ends:
        require(answered - sent < 19, f"call {i} had no answer: {reply}")
        if not reply:
            is_certain = reply.code == "RESOURCE_EXHAUSTED" or "not applied" in reply.text or "no leader" in reply.text
            require(not (is_certain and i in markers), f"write {i} happened after {reply}")
            continue
        parts = reply.fields[3]
        if i % 5 == 0:
            kv = Message(parts[0]).sub(1).sub(2)
            revision, writer = kv.one(3), int(kv.one(5))
            require(writer < 0 or markers.get(writer) == (revision, 1), f"read {i} showed a write that is lost")
        else:
            revision = reply.revision()
            require(markers.get(i) == (revision, 1), f"write {i} of revision {revision} is {markers.get(i)}")
            require(int(Message(parts[0]).sub(2).sub(2).one(5)) == before[i], f"write {i} did not see the one before it")
            if len(parts) == 4:
                bids = Message(parts[3]).sub(1)
                require(bids.one(4) == 600 and (i % 11 == 0 or Message(bids.fields[2][0]).one(3) == revision), f"write {i} read a wrong range")
        moments += [(sent, False, revision, i), (answered, True, revision, i)]
    shown = 0
    for _, is_answer, revision, i in sorted(moments):
        require(is_answer or revision >= shown, f"call {i} is ordered before an earlier answer")
        shown = max(shown, revision) if is_answer else shown
