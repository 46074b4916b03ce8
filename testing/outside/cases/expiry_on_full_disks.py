"""What the end of leases does to full disks."""
import grpc
from cases import case
from cases.locks_and_streams import count, grant
from etcd import *
from rig import *


def leased_put(key, value, lease):
    return encode((2, encode((1, key), (2, value), (3, lease))))


def renewal(n, lease):
    try:
        return Message(next(n.etcd.channel.stream_stream("/etcdserverpb.Lease/LeaseKeepAlive")(iter([encode((1, lease))]), timeout=5)))
    except grpc.RpcError as e:
        return Refusal(e)


@case("expiry-fills-the-disks", megabytes=160, flags={})
def expiry_fills_the_disks(rig, megabytes, flags):
    """Holds with keys of 1,000 bytes fill three disks until puts are refused. Nothing else uses the disks. The holds then expire within
    a second or two. Renewals and reads must go on meanwhile, and puts must resume within a minute. Disarmed, the bytes are in the values."""
    nodes = rig.nodes(3, **flags)
    for n in nodes:
        n.resize(megabytes)
    a, b, c = by_role(rig.boot(nodes))
    session, due, refused = grant(a, 900), now() + 40, []
    def hold(n):
        while now() < due - 8:
            texts = [os.urandom(1000) for _ in range(20)]
            pairs = [(b"hold/" + t, "v") if rig.armed else (b"hold/" + t[:12], t) for t in texts]
            lease = n.etcd.call("Lease/LeaseGrant", encode((1, int(due - now()))))
            if not (reply := lease and n.etcd.call("KV/Txn", txn(*(leased_put(*pair, lease.one(2)) for pair in pairs)))):
                refused.append(reply)
                time.sleep(0.5)
    each(hold, nodes * 2)
    premise(any("space exceeded" in r.text for r in refused), "the disks did not fill")
    premise(all(renewal(n, session) for n in nodes), "a renewal failed before the expiry")
    held, free = count(a, "hold/"), [megabytes - n.used() for n in nodes]
    time.sleep(max(0, due - now() - 1))
    answers = []
    while now() < due + 60 and not ((left := a.etcd.get("hold/", COUNT_ONLY)) and left.one(4) == 0 and a.etcd.put("sale", "x")):
        answers += each(lambda n: renewal(n, session), nodes)
        time.sleep(0.2)
    words = (f"{held} holds expired with {free} MB free. {now() - due:.0f} s later {left and left.one(4)} are left, {[megabytes - n.used() for n in nodes]} MB are free, "
             f"a put gets {(put := a.etcd.put('sale', 'x')) and 'OK'}, and the renewals got {dict(tally(answers))}")
    require(put and all(answers), words)
    return words
