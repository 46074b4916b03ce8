"""Writes that a follower acknowledges before the leader knows that they have committed."""
import random
import grpc
from cases import case
from etcd import *
from rig import *


class Jitter(Proxy):
    """Holds back what each connection brings to a peer port, by a delay of its own that changes three times a second."""
    delays = (0,)

    def pump(self, source, sink):
        if source.getsockname()[1] != PEER:
            return super().pump(source, sink)
        line, seed = queue.Queue(), random.random()
        def deliver():
            with contextlib.suppress(OSError):
                for due, data in iter(line.get, None):
                    time.sleep(max(0, due - now()))
                    sink.sendall(data)
            with contextlib.suppress(OSError):
                sink.shutdown(socket.SHUT_RD)
        background(deliver)
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                line.put((now() + random.Random(seed + int(3 * now())).choice(self.delays), data))
        line.put(None)


def first_reply(client, method, request):
    """The first response of a stream."""
    call = client.channel.stream_stream("/etcdserverpb." + method)(iter([request]), timeout=5)
    try:
        return Message(next(call))
    except grpc.RpcError as e:
        return Refusal(e)
    finally:
        call.cancel()


def is_passing(refusal):
    return refusal.code in ("UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED")


def after_sale(key, revision):
    """Each way to ask after a sale, with what its reply must show."""
    sold = {key: b"alice"}
    return {
        "a read": (lambda c: c.get(key), lambda r: r.rows() == sold),
        "a range": (lambda c: c.get(key[:key.rindex("/") + 1]), lambda r: r.rows() == sold),
        "a count": (lambda c: c.get(key[:key.rindex("/") + 1], COUNT_ONLY), lambda r: r.one(4) == 1),
        "a serializable read at its revision": (lambda c: c.get(key, LOCAL, (4, revision)), lambda r: r.rows() == sold),
        "a transaction that only reads": (lambda c: c.call("KV/Txn", txn(get_op(key))), lambda r: r.subs(3)[0].sub(1).rows() == sold),
        "a second claim": (lambda c: c.claim(key, "bob"), lambda r: not r.one(2)),
        "a delete of nothing": (lambda c: c.delete("nothing"), bool),
        "a watch from now": (lambda c: first_reply(c, "Watch/Watch", encode((1, span(key)))), bool),
        "a report of progress": (lambda c: first_reply(c, "Watch/Watch", encode((3, b""))), bool),
    }


def after_grant(lease):
    return {
        "a lease's time to live": (lambda c: c.call("Lease/LeaseTimeToLive", encode((1, lease))), lambda r: 0 < r.one(3) <= 600),
        "a renewal": (lambda c: first_reply(c, "Lease/LeaseKeepAlive", encode((1, lease))), lambda r: r.one(3) == 600),
        "the list of leases": (lambda c: c.call("Lease/LeaseLeases", b""), lambda r: lease in [it.one(1) for it in r.subs(2)]),
        "a put under the lease": (lambda c: c.call("KV/Put", encode((1, f"held/{lease}"), (3, lease))), bool),
    }


@case("counted-writes-strict", durability="strict", count=5)
@case("counted-writes-relaxed", durability="relaxed", count=5)
@case("counted-writes-three", durability="strict", count=3)
def counted_writes(rig, durability, count):
    """Each connection between members has a changing delay of its own, and the lead moves every few seconds. As soon as one node has acknowledged
    a sale or a lease, another is asked after it, in one of 13 ways. Each must show it, at no lower revision. Disarmed, there are no delays."""
    nodes = rig.nodes(count, durability=durability)
    jitter = Jitter(nodes)
    roles = by_role(rig.boot(nodes))
    jitter.delays = (0, 0, 0.02, 0.08) if rig.armed else (0,)
    end, numbers, outcomes, broken = now() + 40, itertools.count(1), collections.Counter(), []

    def client():
        while now() < end and not broken:
            number, seller = next(numbers), random.choice(roles[1:])
            asked = random.choice([roles[0], random.choice(nodes)])
            key, is_grant = f"slot/{number}/1", random.random() < 0.3
            written = seller.etcd.call("Lease/LeaseGrant", encode((1, 600), (2, number))) if is_grant else seller.etcd.claim(key, "alice")
            if not written:
                outcomes["writes failed"] += 1
                continue
            revision = written.revision()
            how, (ask, shows) = random.choice(list((after_grant(number) if is_grant else after_sale(key, revision)).items()))
            if random.random() < 0.2:
                stale = roles[0].etcd.get(key, LOCAL)
                outcomes["the leader lagged"] += bool(stale) and stale.revision() < revision
            if not (reply := ask(asked.etcd)) and is_passing(reply):
                outcomes["questions failed"] += 1
            elif not (reply and shows(reply) and reply.revision() >= revision):
                broken.append(f"{seller} acknowledged revision {revision}, and then {how} at {asked} gave {reply and reply.fields}")
            else:
                outcomes["right"] += 1

    clients = [background(client) for _ in range(4)]
    while not until(lambda: broken or now() > end, 6):
        roles[0].etcd.call("Maintenance/MoveLeader", encode((1, insist(roles[0].etcd.members)[random.choice(roles[1:]).name][0])))
        roles[:] = by_role(nodes)
    each(threading.Thread.join, clients)
    require(not broken, lambda: broken[0])
    control(outcomes["right"] >= 100 and (outcomes["the leader lagged"] or not rig.armed), f"too little was tried: {outcomes}")
    return dict(outcomes)
