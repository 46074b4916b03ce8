"""What the end of leases does to feeds and locks."""
import grpc
from cases import case
from cases.locks_and_streams import LOCK, call, count, grant, kept_open, renew, three
from etcd import *
from rig import *


def leased_put(key, value, lease):
    return encode((2, encode((1, key), (2, value), (3, lease))))


def renewal(n, lease):
    try:
        return Message(next(n.etcd.channel.stream_stream("/etcdserverpb.Lease/LeaseKeepAlive")(iter([encode((1, lease))]), timeout=5)))
    except grpc.RpcError as e:
        return Refusal(e)


@case("expiries-overflow-a-feed", keys=1, limit=4 * MB)
def expiries_end_a_feed(rig, keys, limit):
    """300 holds of 64 KB a key are granted at once, each with its own lease, and lapse. A feed with `prev_kv` reads promptly, and must get
    every deletion. No write and no lease has more than 64 KB. With a `limit`, its client has gRPC's default limit on a message.
    Disarmed, the grants are 30 ms apart."""
    a, b, _ = three(rig)
    stub = a.etcd.channel.unary_unary("/etcdserverpb.Lease/LeaseGrant")
    grants = [(stub.future(encode((1, 25))), rig.armed or time.sleep(0.03))[0] for _ in range(300)]
    value = os.urandom(64000)
    for i, granted in enumerate(grants):
        last = insist(a.etcd.call, "KV/Txn", txn(*(leased_put(f"hold/{i}/{k}", value, Message(granted.result()).one(2)) for k in range(keys))))
    channel = grpc.insecure_channel(f"ipv4:{b.address}", options=[("grpc.enable_http_proxy", 0), ("grpc.max_receive_message_length", limit)])
    start, seen, errors = last.revision() + 1, 0, []
    while len(errors) < 3:
        try:
            for reply in map(Message, channel.stream_stream("/etcdserverpb.Watch/Watch")(kept_open(encode((1, span("hold/", (3, start), (6, 1))))), timeout=60)):
                require(not reply.one(4), f"the feed was cancelled as compacted after {seen} of {300 * keys} deletions")
                if events := reply.subs(11):
                    start, seen = events[-1].sub(2).one(3) + 1, seen + len(events)
                if seen == 300 * keys:
                    return "the feed got every deletion"
        except grpc.RpcError as e:
            errors.append(Refusal(e))
    require(False, f"the feed is stuck after {seen} of {300 * keys} deletions. Each resumption gets {errors[-1]}")


@case("worn-lease-keeps-its-lock", keys=1_800_000, pad=200)
def worn_lease_keeps_its_lock(rig, keys, pad):
    """A service has held many slots with its session's lease, and has confirmed them all, so that the lease has only the key of a lock.
    The service dies. The lock must be free 5 s after the TTL. Disarmed, the holds never had the lease."""
    a, = rig.nodes(1, election_timeout=None, log_retain="64MiB", segment_size=None)
    a.resize(9000)
    rig.boot([a])
    lease, dead = grant(a, 10), threading.Event()
    renewing = background(lambda: [renewal(a, lease) for _ in iter(lambda: dead.wait(1), True)])
    insist(call, a, LOCK + "Lock", encode((1, "master"), (2, lease)))
    for attached in (lease * rig.armed, 0):
        template = bundle([leased_put(f"hold/@@@@@/{i:04}" + hashlib.shake_128(b"%d" % i).hexdigest(pad // 2), "v", attached) for i in range(2000)])
        each(lambda i: insist(a.etcd.call, "KV/Txn", template.replace(b"@@@@@", b"%05d" % i)), range(keys // 2000), 3)
    began = now()
    insist(a.etcd.call, "Lease/LeaseTimeToLive", encode((1, lease), (2, 1)), 30)
    scan = f"A list of the lease's one key took {now() - began:.1f} s"
    dead.set()
    renewing.join()
    premise(renew(a, lease), "the lease ended during the set-up")
    due = now() + 10
    gone = until(lambda: count(a, "master/") == 0, 70, 0.5)
    require(gone and now() < due + 5, lambda: f"{now() - due:.0f} s after the TTL, the lock is {'free' if gone else 'held'}, and a renewal says TTL {renew(a, lease)}. {scan}")
    return f"the lock was free {now() - due:.1f} s after the TTL. {scan}"
