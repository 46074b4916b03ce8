"""Tables that repeat the lists of spans, or that say that they changed no key, beside version 0.1 (RELEASED_BINARY)."""

import os
import random
import signal

from cases import case
from etcd import COUNT_ONLY, LOCAL, encode
from rig import Node, Rig, control, flip, insist, outrun, require, restart, serving, sh, start, stop, until

from .guarded_spans import SOLD, look
from .repair import database, find_ticket, stopped_with_tickets, ticket
from .rescue import make_seed
from .rights_and_audit import add_user, call, log_in, turn_users_on


@case("old-seeds-spans-are-forgotten-by-a-second-rescue")
def old_seed_is_damaged(rig: Rig) -> str:
    """Version 0.1 (disarmed: this one) makes a seed with a missing span. One bit flips in the seed's record of that span, and this
    version rescues the disk again. The sold ticket must not be sold again."""
    new, rig.binary = rig.binary, os.environ["RELEASED_BINARY"]
    [n] = stopped_with_tickets(rig, 1)
    flip(*find_ticket(n, 5000))
    rig.binary = rig.binary if rig.armed else new
    make_seed(rig, n)
    rig.binary = new
    # The record has each key after its length.
    places = [(f, at) for f in database(n).glob("*.sst") if (at := (data := f.read_bytes()).find(b"\x0fkticket/0", max(0, data.find(b"charter")))) >= 0]
    flip(*control(places, "the record of the span is in no table")[0])
    words = look(rig, n)
    make_seed(rig, n)
    rig.found(start([n]), releases_spans=False)
    control(until(lambda: n.etcd.put("any", "put"), 40), n.says)
    spans, claim = rig.tool("release-spans", "--endpoints", n.address, keep=500)[1], n.etcd.claim(SOLD, "bob")
    control(claim or "rescue" in repr(claim), f"the claim got no verdict: {claim}")
    require(not (claim and claim.one(2)), f"bob bought the sold {SOLD}. release-spans: {spans} Preview: {words[-700:]}")
    return f"refused: {claim}"


@case("marked-tables-go-back-to-the-release")
def going_back(rig: Rig) -> str:
    """Three nodes change between this version and the last release (disarmed: they stay), after idle times, grants and writes. Rows and counts must stay right."""
    new, old = rig.binary, os.environ["PREVIOUS_BINARY"]
    rig.binary = old
    nodes = serving(start(stopped_with_tickets(rig, 3)))
    model = dict(map(ticket, range(10000)))
    for turn in range(24):
        n = nodes[turn % 3]
        if turn % 4 == 1:
            insist(n.etcd.call, "Lease/LeaseGrant", encode((1, 600)))
        elif turn % 8 == 7:
            insist(n.etcd.delete, key := random.choice(list(model)))
            del model[key]
        n.stop(signal.SIGTERM)
        for rig.binary in (new, old):
            require(rig.attempt("verify", n.dir), f"{rig.binary} calls {n} damaged")
        if turn % 7 == 6:
            outrun([it for it in nodes if it is not n])
        if turn == 16:
            n.wipe()
        n.binary = random.choice([new, new, old]) if rig.armed else new
        serving(start([n]) and nodes, 60, require)
        for it in nodes:
            require(insist(it.etcd.get, "ticket/", LOCAL).rows() == model, f"{it} has wrong rows")
            require(insist(it.etcd.get, "ticket/", LOCAL, COUNT_ONLY).one(4) == len(model), f"{it} has a wrong count")
    return "24 restarts"


@case("each-lost-table-is-refused-or-harmless", by_release=False)
@case("each-lost-table-is-rescued-by-the-release", by_release=True)
def lost_tables(rig: Rig, by_release: bool) -> str:
    """After idle times, grants, holds and deletes, each table in turn is emptied in a copy (disarmed: none is). Its rescue must give each key right, or refuse it."""
    new, old = rig.binary, os.environ["PREVIOUS_BINARY"]
    rig.binary = old if by_release else new
    [n] = stopped_with_tickets(rig, 1)
    rig.binary = new
    model, copy, counts = dict(map(ticket, range(0, 10000, 500))), Node(rig, "n1"), []
    for step in "idle grant hold idle delete trim idle grant idle".split():
        serving(restart([n]))
        if step == "grant":
            lease = insist(n.etcd.call, "Lease/LeaseGrant", encode((1, 600))).one(2)
        elif step == "hold":
            insist(n.etcd.call, "KV/Put", encode((1, "hold"), (2, "ada"), (3, lease)))
            model["hold"] = b"ada"
        elif step == "delete":
            insist(n.etcd.delete, SOLD)
            model[SOLD] = None
        elif step == "trim":
            outrun([n])
        stop([n], signal.SIGTERM)
        for table in sorted(database(n).glob("*.sst"))[-3:]:
            copy.wipe()
            sh("cp", "-a", f"{n.dir}/.", copy.dir)
            if rig.armed:
                (database(copy) / table.name).write_bytes(b"")
            rig.binary = old if by_release else new
            make_seed(rig, copy)
            rig.binary = new
            copy.among([copy]).start()
            control(rig.attempt("init", "--endpoints", copy.address), "no init")
            insist(copy.etcd.put, "probe", "x")
            reads = {key: copy.etcd.get(key) for key in model}
            wrong = [key for key, it in reads.items() if it and it.rows().get(key) != model[key]]
            require(not wrong, f"after {step}, without {table.name}, these are wrong: {wrong}")
            counts.append(sum(map(bool, reads.values())))
    return f"keys that were served after each rescue: {counts}"


@case("lost-marked-table-opens-no-door", step="enable")
@case("lost-marked-table-brings-no-user-back", step="delete")
@case("lost-idle-table-keeps-the-users", step="idle")
def lost_users(rig: Rig, step: str) -> str:
    """The newest table changes no key. It turns users on, deletes one, or has no row, and is then emptied (disarmed: not).
    After the rescue, neither a stranger nor the deleted user may write."""
    [n] = serving(start(stopped_with_tickets(rig, 1)))
    add_user(n.etcd, None, "ada", (2, "k"))
    root = turn_users_on(n.etcd)
    token = insist(log_in, n.etcd, "ada")
    if step == "delete":
        restart([n])
    insist(call, n.etcd, root, "Auth/UserDelete", encode((1, "ada")))
    if step == "idle":
        insist(call, restart([n])[0].etcd, root, "KV/Range", encode((1, "k")))
    n.stop(signal.SIGTERM)
    if rig.armed:
        max(database(n).glob("*.sst")).write_bytes(b"")
    make_seed(rig, n)
    n.start()
    rig.tool("init", "--endpoints", n.address)
    control(until(lambda: n.http("/readyz")[0] == 200, 20), n.says)
    replies = [call(n.etcd, it, "KV/Put", encode((1, "k"))) for it in (None, token, root)]
    require(not any(replies[:2]) and (replies[2] or step != "idle"), f"a stranger, the deleted user and root got {replies}")
    return f"root gets {replies[2] and 'in'}"
