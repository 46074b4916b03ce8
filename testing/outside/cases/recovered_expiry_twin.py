"""The twin of `recovery-keeps-an-uncommitted-expiry`. The seed's disk has the same history, and the opposite answer would be wrong."""

import time

from cases import case
from cases.recovered_expiry import TTL, is_in_doubt, renew
from etcd import encode
from rig import MB, Distance, Node, Rig, by_role, control, each, insist, premise, require, until


@case("recovery-keeps-an-expiry-that-others-committed")
def committed_elsewhere(rig: Rig) -> str:
    """Alice holds a lock, and Bob waits behind her. The leader is killed when only its log has the expiry of her lease. Its
    append still reaches the others, which commit it, and Bob gets the lock. Their disks are then lost, and the cluster is
    recovered from the old leader's. Alice must not hold the lock again, before or after the release."""
    links = Distance(nodes := rig.nodes(3))
    links.delay = 0.1
    a, *others = by_role(rig.boot(nodes))
    insist(a.etcd.call, "Lease/LeaseGrant", encode((1, TTL), (2, 7)))
    insist(a.etcd.call, "KV/Put", encode((1, "lock/alice"), (2, ""), (3, 7)))
    insist(a.etcd.put, "lock/bob", "")
    segment = next(f for f, data in a.log_files().items() if b"lock/alice" in data)

    def mentions() -> int:
        with open(segment, "rb") as file:
            return file.read(2 * MB).count(b"lock/alice")

    def queue(n: Node) -> list[str]:
        return list(insist(n.etcd.get, "lock/").rows())

    before = mentions()
    time.sleep(TTL - 3)
    premise(until(lambda: mentions() > before, 20, 0.002), "no expiry")
    a.stop()
    premise(queue(others[0]) == ["lock/bob"], "the append did not get out")
    each(Node.wipe, others)
    links.delay = 0
    control(rig.recover(a), "no seed")
    rig.boot(nodes, releases_spans=False)
    require(is_in_doubt(a, "lock/alice") or queue(a) == ["lock/bob"], "Alice holds the lock until the release")
    rig.release_spans(nodes)
    require(queue(a) == ["lock/bob"] and not renew(a), "Bob has won the lock, and Alice holds it again")
    return "only Bob holds the lock"
