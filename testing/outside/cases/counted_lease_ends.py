"""Counts and pages while the keys of a large lease are swept."""

import time

from cases import case
from cases.locks_and_streams import leased
from etcd import COUNT_ONLY, LIMIT, encode
from rig import Node, Rig, background, each, insist, now, require


@case("count-beside-a-large-leases-end", option=COUNT_ONLY)
@case("page-beside-a-large-leases-end", option=LIMIT)
def count_beside_end(rig: Rig, option: tuple[int, int]) -> str:
    """A client at each of five nodes counts a prefix with 3,000 sales, or reads its first page. A lease with 16,000 more keys (disarmed: 4,000)
    is revoked. Every node must go on running, and every count must be one of the two right ones."""
    nodes = rig.cluster(5, election_timeout=None, log_retain=None, segment_size=None)
    held = 16000 if rig.armed else 4000
    each(lambda i: insist(nodes[0].etcd.put, f"slot/{i * 5:06}-sold", "x"), range(3000))
    lease = leased(nodes[0], 600, [f"slot/{i:06}-held" for i in range(held)])
    end, counts = now() + 5, set()

    def read(n: Node) -> None:
        while now() < end and not n.exited():
            if reply := n.etcd.get("slot/", option):
                counts.add(reply.one(4))

    readers = [background(read, n) for n in nodes]
    time.sleep(1)
    nodes[0].etcd.call("Lease/LeaseRevoke", encode((1, lease)))
    for reader in readers:
        reader.join()
    ended = [n for n in nodes if n.exited()]
    require(not ended, lambda: f"{ended} have exited: {ended[0].says()[-75:]}")
    require(counts == {3000, 3000 + held}, f"the counts are {counts}")
    return f"the counts are {counts}"
