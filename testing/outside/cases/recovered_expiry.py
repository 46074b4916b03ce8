"""A recovery keeps an expiry that never committed."""
import grpc
from etcd import Message
from rig import *

from cases import case

TTL = 20


def renew(n):
    with contextlib.suppress(grpc.RpcError, StopIteration):
        return Message(next(n.etcd.channel.stream_stream("/etcdserverpb.Lease/LeaseKeepAlive")(iter([encode((1, 7))]), timeout=5))).one(3)


def is_in_doubt(n: Node, key: str) -> bool:
    """Whether a read of the key, a claim on it and a renewal of lease 7 are all refused as `DATA_LOSS`."""
    try:
        next(n.etcd.channel.stream_stream("/etcdserverpb.Lease/LeaseKeepAlive")(iter([encode((1, 7))]), timeout=5))
    except grpc.RpcError as error:
        return all("DATA_LOSS" in str(it) for it in (error.code(), n.etcd.get(key), n.etcd.claim(key, "eve")))
    return False


@case("recovery-keeps-an-uncommitted-expiry")
def uncommitted_expiry(rig):
    """Every node is killed when only the leader's log has the expiry of a lease. The other two come back, and acknowledge a renewal. Their disks are then lost, and the
    cluster is recovered from the old leader's. The lease must get its whole TTL again, or it and its key must be refused as `DATA_LOSS`. Disarmed, the nodes are killed before the expiry."""
    links = Distance(nodes := rig.nodes(3))
    links.delay = 0.1
    a, *others = by_role(rig.boot(nodes))
    insist(a.etcd.call, "Lease/LeaseGrant", encode((1, TTL), (2, 7)))
    insist(a.etcd.call, "KV/Put", encode((1, key := "hold/of-alice"), (2, "alice"), (3, 7)))
    segment = next(f for f, data in a.log_files().items() if key.encode() in data)
    def mentions():
        with open(segment, "rb") as f:
            return f.read(2 * MB).count(key.encode())
    before = mentions()
    time.sleep(TTL - 3)
    premise(not rig.armed or until(lambda: mentions() > before, 20, 0.002), "no expiry")
    stop(nodes)
    start(others)
    def first_answer(n):
        return until(lambda: [ttl] if (ttl := renew(n)) is not None else None, 30, 0.02)
    each(first_answer, others * 2)
    time.sleep(2)
    sent = now()
    premise(renew(others[0]) == TTL and insist(others[0].etcd.get, key).rows(), "the lease has expired after all")
    each(Node.wipe, others)
    links.delay = 0
    control(rig.recover(a), "no seed")
    rig.boot(nodes, releases_spans=False)
    if rig.armed and all(is_in_doubt(n, key) for n in nodes):
        rig.release_spans(nodes)
        insist(a.etcd.get, key)
        stop(nodes)
        require(rig.recover(a), "a second recovery asks for consent to spans that were released")
        return "the hold is in quarantine"
    held, passed = insist(a.etcd.get, key).rows(), now() - sent
    premise(passed < TTL, "the recovery was too slow")
    require(held, f"{passed:.0f} s after an acknowledged renewal for {TTL} s, the hold is gone, and a renewal gives {renew(a)}")
    return "the hold is kept"
