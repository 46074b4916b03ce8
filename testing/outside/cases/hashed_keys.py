"""Keys of up to 16 KiB through faults, and the hash that each member gives of them."""

import os
import random

from cases import case
from cases.many_keys import FAULTS, suffer
from etcd import LOCAL, encode, get_op, put_op
from rig import Node, Rig, control, insist, outrun, require, serving

KEYS, RUN_KEYS, KEY_BYTES_MAX = 1000, 50, 16 << 10


def key(number: int) -> str:
    """Each hundred has one length, and differs only in its last bytes."""
    size = (KEY_BYTES_MAX, 1025, KEY_BYTES_MAX, 5000)[number // 100 % 4]
    return f"long/{number // 100:02}".ljust(size - 2, "x") + f"{number % 100:02}"


class Ledger:
    """The only writer. It knows the rows, and the revision of each step."""

    def __init__(self, nodes: list[Node], draw: random.Random) -> None:
        self.nodes, self.draw = nodes, draw
        self.rows: dict[int, bytes] = {}
        self.revisions = [insist(nodes[0].etcd.put, "step", "0").revision()]

    def running(self) -> list[Node]:
        return [node for node in self.nodes if node.proc]

    def write(self, puts: list[int], deleted: range) -> None:
        """Takes effect once, however often it is sent."""
        step = len(self.revisions)
        rows = {number: self.draw.randbytes(self.draw.choice((8, 300))) for number in puts}
        ops = [put_op(key(number), value) for number, value in rows.items()]
        ops += [encode((3, encode((1, key(deleted.start)), (2, key(deleted.stop)))))]
        then = [(2, op) for op in (*ops, put_op("step", str(step)))]
        is_next = encode((2, 3), (3, "step"), (7, str(step - 1)))
        request = encode((1, is_next), *then, (3, get_op("step")))
        reply = insist(lambda: self.draw.choice(self.running()).etcd.call("KV/Txn", request))
        self.revisions.append(reply.revision())
        self.rows = {number: it for number, it in self.rows.items() if number not in deleted} | rows

    def change(self, times: int) -> None:
        for _ in range(times):
            first = self.draw.randrange(KEYS)
            deleted = range(first, first + self.draw.choice((1, 1, 10, 300)))
            puts = self.draw.sample(range(KEYS), RUN_KEYS)
            self.write([number for number in puts if number not in deleted], deleted)

    def require_rows(self, node: Node) -> None:
        shown = insist(node.etcd.get, "long/", LOCAL).rows()
        rows = {key(number): value for number, value in self.rows.items()}
        require(shown == rows, f"{node} shows {len(shown)} rows, and not the {len(rows)} written")

    def common_hash(self, revision: int) -> int:
        request = "Maintenance/HashKV", encode((1, revision)), 20
        hashes = [int(insist(node.etcd.call, *request).one(2)) for node in self.nodes]
        require(len(set(hashes)) == 1, f"the hashes at {revision} are {hashes}")
        return hashes[0]


@case("long-keys-and-hashes-through-faults")
def long_keys_and_hashes(rig: Rig) -> str:
    """Keys of up to 16 KiB are put and deleted in ranges, while nodes are killed, wiped, and return
    from behind the log. After each fault every node must have exactly the right rows. `HashKV` must
    be equal at all of them, differ from that of other rows, and stay the same for its revision after
    more writes. `RECORD_SEED` repeats a seed. Disarmed, there are no faults."""
    seed = int(os.environ.get("RECORD_SEED") or random.randrange(1 << 30))
    print("seed", seed)
    nodes = rig.cluster(3)
    ledger, hashes = Ledger(nodes, random.Random(seed)), set()
    ledger.change(30)
    for fault in FAULTS:
        outrun(nodes)
        if rig.armed:
            suffer(fault, ledger)
        for node in serving(nodes, 60, require):
            ledger.require_rows(node)
        ledger.change(1)
        revision = ledger.revisions[-1]
        hashes.add(before := ledger.common_hash(revision))
        ledger.change(8)
        require(ledger.common_hash(revision) == before, f"the hash at {revision} has changed")
    require(len(hashes) == len(FAULTS), "different rows have the same hash")
    transfers = sum(node.log.read_text().count("installed a checkpoint") for node in nodes)
    control(not rig.armed or transfers >= 4, "too few transfers")
    return f"seed {seed}: rows and hashes agree through {transfers} transfers"
