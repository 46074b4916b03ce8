"""A disk that forgets all that came after its log took the promotion of a second voter."""
import time
from cases import case
from etcd import encode
from rig import insist, never_forgets, sell, serving, until
from .record import Run
from .record_sizes import HONEST, LIES, OddMachine


class Lying(Run):
    machine = OddMachine


def forgotten_promotion(rig, honest):
    """Of three nodes, two are learners, and one of those is promoted. After that many more flushes, the first node's disk only pretends to
    flush (disarmed: it stays honest). Slots are sold, the power fails, and all three return. The second voter has synced every sale,
    so no node may show a slot as free."""
    run = Lying(rig, 3, "strict", megabytes=300, election_timeout=None)
    first, second, third = run.nodes
    rig.boot([first.among([first])])
    for n in (third, second):
        id = insist(first.etcd.call, "Cluster/MemberAdd", encode((1, f"http://{n.peer}"), (2, 1))).sub(2).one(1)
        n.flags["join"] = "true"
        n.start()
    first.among(run.nodes)
    serving(run.nodes)
    time.sleep(5)
    first.knobs[HONEST], first.knobs[LIES] = honest, 100 * rig.armed
    insist(first.etcd.call, "Cluster/MemberPromote", encode((1, id)))
    sold = sell(second, 20)
    run.cut_power(run.nodes)
    run.revive(run.nodes)
    serves = until(first.serves, 8)
    never_forgets(run.nodes, sold, 2)
    return "every sale is there" if serves else first.says()


for honest in (2, 3):
    case(f"disk-lies-from-a-first-promotion-{honest}", honest=honest)(forgotten_promotion)
