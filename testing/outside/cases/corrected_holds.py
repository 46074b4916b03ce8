"""Step 8 of the runbook's "The members' rows differ", for keys that had a lease. RELEASED_BINARY is version 0.1."""

import os
import signal
import time

from cases import case
from etcd import COUNT_ONLY, Watch, encode, txn
from rig import Node, Rig, by_role, control, each, endpoints, insist, outrun, premise, require, serving, until

from .differing_rows import differing_rows, has_compared, list_of, replace_disk
from .known_differences import finish_too_early, upgrade
from .returns_and_full_disks import busy_slots, hand_over, put_all, put_slots, slot


def hold_during_absences(nodes: list[Node], lease: int) -> list[str]:
    """Returns the holds that the last node lacks after its return."""
    leader, _, absent = nodes
    put_slots(leader, 300_000)
    for _ in range(4):
        outrun(nodes)
    for first in range(20_000, 100_000, 20_000):
        busy = range(first, first + 20_000, 4)
        each(lambda _: insist(leader.etcd.put, "tick", ""), range(4200), 16)
        serving(nodes)
        absent.stop(signal.SIGTERM)
        puts = [encode((2, encode((1, f"{slot(it)}/buyer"), (2, "held"), (3, lease)))) for it in busy]
        for start in range(0, len(puts), 100):
            insist(leader.etcd.call, "KV/Txn", txn(*puts[start:start + 100]))
        for turn in range(6):
            put_all(leader, {slot(it): b"price %d" % turn for it in busy})
            outrun(nodes[:2])
        absent.start()
        serving(nodes, 60)
        if missed := sorted(busy_slots(leader).keys() - busy_slots(absent).keys()):
            return missed
    return []


@case("corrected-key-stays-with-its-old-lease")
def corrected_holds(rig: Rig) -> str:
    """Under version 0.1, a majority has missed some holds, whose keys have a lease. After the upgrade the operator keeps that majority
    (disarmed: only one node is wrong, and the sound ones are kept), and puts the listed keys again as sales, without a lease.
    The lease must no longer list them, and they must outlast its revocation."""
    new, rig.binary = rig.binary, control(os.environ.get("RELEASED_BINARY"), "RELEASED_BINARY is not set")
    rig.expects_differing_rows = True
    nodes = by_role(rig.cluster(3, memory_limit="256MiB"))
    lease = insist(nodes[0].etcd.call, "Lease/LeaseGrant", encode((1, 3600))).one(2)
    missed = hold_during_absences(nodes, lease)
    premise(missed, "version 0.1 did no damage")
    if rig.armed:
        hand_over(nodes, nodes[0])
        replace_disk(nodes, nodes[1])
        premise(missed[0] not in busy_slots(nodes[1]), "the new disk is sound")
    finish_too_early(rig, nodes)
    rig.binary = new
    upgrade(nodes, nodes)

    emptied, kept = nodes[0 if rig.armed else 2], nodes[1]
    control(rig.recover(emptied, "--rejoin"), "not emptied")
    for node in nodes:
        list_of(node).unlink(missing_ok=True)
    emptied.start()
    serving(nodes, 60)
    control(until(lambda: all(map(has_compared, nodes)), 60) and not any(map(differing_rows, nodes)), "the rows still differ")
    sold = dict.fromkeys(missed, b"alice")
    put_all(kept, sold)
    control(insist(kept.etcd.get, missed[0]).sub(2).one(6) == 0, "the sale has a lease")

    control(until(lambda: rig.attempt("upgrade", "finish", "--endpoints", endpoints(nodes)), 10), "not finished")
    listed = insist(kept.etcd.call, "Lease/LeaseTimeToLive", encode((1, lease), (2, 1)))
    watch = Watch(kept.etcd, "slot/", insist(kept.etcd.put, "tick", "").revision())
    reply = kept.etcd.call("Lease/LeaseRevoke", encode((1, lease)), 20)
    require(reply, f"the lease cannot be revoked: {reply}")
    counts = [insist(kept.etcd.get, "slot/", COUNT_ONLY).one(4)]
    insist(kept.etcd.put, slot(0), "last")
    until(lambda: (slot(0), b"last") in watch.events, 10)
    time.sleep(3)
    counts += [insist(it.etcd.get, "slot/", COUNT_ONLY).one(4) for it in nodes]
    wrong = {
        "lost": max(len(sold.items() - busy_slots(it).items()) for it in nodes),
        "reported as deleted": len(sold.keys() & dict(watch.events).keys()),
        "listed as the lease's": len(sold.keys() & {it.decode() for it in listed.fields.get(5, [])}),
        "miscounted": max(abs(it - 300_000 - len(sold)) for it in counts),
    }
    print(len(watch.events), watch.ended, counts)
    require(not any(wrong.values()), f"of {len(sold)} sales without a lease: {wrong}")
    return f"{len(sold)} sales outlasted the lease"
