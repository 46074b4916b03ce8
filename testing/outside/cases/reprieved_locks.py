"""A recovery from a disk that has every entry, after leases have ended."""

import random
import threading
import time

from cases import case
from cases.locks_and_streams import LOCK, call, grant, renew
from cases.rescue import make_seed
from etcd import Message, encode, put_op
from rig import Node, Rig, by_role, control, each, insist, now, premise, require, serving, stop


def recover_from_a_follower(rig: Rig, nodes: list[Node]) -> Node:
    leader, survivor, *others = by_role(serving(nodes))
    stop(nodes)
    each(Node.wipe, [leader, *others])
    make_seed(rig, survivor)
    rig.boot(nodes)
    return survivor


@case("recovery-gives-a-lock-two-holders")
def two_holders(rig: Rig) -> str:
    """Alice's lease expires (disarmed: is revoked), and Bob gets her lock. He writes under it. The cluster is then recovered
    from a disk that has all of that. The lock must have one holder."""
    nodes = rig.cluster(5, election_timeout=None, log_retain=None, segment_size=None)
    n, leases, fences = nodes[0], {}, {}

    def lock(who: str) -> bytes:
        return Message(n.etcd.channel.unary_unary(LOCK + "Lock")(encode((1, "berth"), (2, leases[who])), timeout=30)).one(2)

    def writes(who: str) -> bool:
        return bool(insist(n.etcd.call, "KV/Txn", encode((1, fences[who]), (2, put_op("ledger", who)))).one(2))

    time.sleep(random.uniform(0, 2))  # Each node saves what has committed only now and then.
    for who, ttl in ("alice", 10), ("bob", 600):
        leases[who] = grant(n, ttl)
        key = lock(who)
        fences[who] = encode((2, 1), (3, key), (5, insist(n.etcd.get, key.decode()).sub(2).one(2)))
        control(writes(who), f"{who} cannot write")
        if who == "alice" and not rig.armed:
            threading.Timer(9, n.etcd.call, ["Lease/LeaseRevoke", encode((1, leases[who]))]).start()
    control(not writes("alice"), "the lock has not passed to Bob")
    last = insist(n.etcd.get, "ledger").revision()
    n = recover_from_a_follower(rig, nodes)
    premise(insist(n.etcd.get, "ledger").sub(2).one(3) > last, "the disk knew that Bob's write had committed")
    control(insist(n.etcd.get, "ledger").sub(2).one(4) == 2, "the disk lacked some writes")
    ttl = renew(n, leases["alice"])
    holders = list(filter(writes, leases))
    relocks = bool(call(n, LOCK + "Lock", encode((1, "berth"), (2, leases["alice"]))))
    require(holders == ["bob"], f"{holders} write under the lock. Alice's renewal gives {ttl}. Her Lock succeeds: {relocks}")
    return "only Bob holds it"


@case("recovery-undoes-a-late-revocation")
def late_revocation(rig: Rig) -> str:
    """Leases are revoked at about their deadlines (disarmed: at once). The cluster is recovered from a disk that has every entry. No
    lease whose revocation succeeded may be back."""
    nodes = rig.cluster(3, log_retain=None, segment_size=None)
    n = by_role(nodes)[0]

    def revoked(number: int) -> str:
        time.sleep(number % 17 / 50)
        lease, granted = grant(n, 2), now()
        insist(n.etcd.call, "KV/Put", encode((1, key := f"hold/{lease}"), (2, "x"), (3, lease)))
        time.sleep(max(0, granted + 2.25 + number % 25 / 100 - now()) * rig.armed)
        return key if n.etcd.call("Lease/LeaseRevoke", encode((1, lease))) else ""

    gone = set(filter(None, each(revoked, range(2000), 300)))
    back = gone & insist(recover_from_a_follower(rig, nodes).etcd.get, "hold/").rows().keys()
    require(not back, f"{len(back)} of {len(gone)} revoked holds are back")
    return f"{len(gone)} revoked holds stay away"
