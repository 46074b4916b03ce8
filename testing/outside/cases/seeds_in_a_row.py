"""Several restores and recoveries of one lineage, and the quarantine as an operator meets it."""

import base64
import os
import signal
import time
from pathlib import Path

from cases import case
from cases.consensus import lost_but_unreported, sell_to_bob, set_clock
from cases.json_locks import post
from cases.rights import call, set_up
from etcd import encode, span
from rig import Node, Rig, control, each, endpoints, insist, require, sell, serving, start, stop, until

DAY, TTL = 86400, 15
ROOT = "--user", "root:secret"


def previous_binary() -> str:
    return str(control(os.environ.get("PREVIOUS_BINARY"), "needs PREVIOUS_BINARY"))


def make_seed(rig: Rig, nodes: list[Node], backup: Path | None) -> None:
    """The first node becomes a seed, from its own disk if there is no backup. The others are emptied."""
    stop(nodes)
    require(rig.restore(nodes[0], backup) if backup else rig.recover(nodes[0]), "no seed")
    each(Node.wipe, nodes[1:])


def begin(rig: Rig, nodes: list[Node]) -> None:
    require(rig.attempt("init", "--from-seed", "--endpoints", endpoints(start(nodes))), "init refuses")
    control(until(lambda: all(n.http("/readyz")[0] == 200 for n in nodes), 60), nodes[0].says)


@case("seeds-in-a-row")
@case("seeds-in-a-row-from-the-previous-build", is_old=True)
@case("seeds-in-a-row-after-a-clock-far-ahead", created_on_day=400)
@case("seeds-in-a-row-after-a-clock-ahead", created_on_day=3)
@case("seeds-in-a-row-after-a-clock-behind", created_on_day=-20 * 365)
def seeds_in_a_row(rig: Rig, is_old: bool = False, created_on_day: int = 0) -> str:
    """Five clusters follow each other, from disks and from backups of any earlier one. Each must begin above every revision that
    a client has seen, and report each sale that it lacks. The majority of each earlier one, back on its disks, must halt beside the last."""
    binary, nodes = rig.binary, rig.nodes(3)
    rig.binary = previous_binary() if is_old else binary
    for n in nodes:
        set_clock(rig, n, created_on_day * DAY * rig.armed)
    rig.boot(nodes)
    sales: dict[str, int] = {}
    backups, majorities = [], []
    for number, source in enumerate([None, 0, None, 1, 0]):
        for batch in ("before", "after"):
            for slot in (f"slot/{number}-{batch}-{it}" for it in range(10)):
                revision = insist(nodes[0].etcd.put, slot, "bob").revision()
                require(revision > max(sales.values(), default=0), f"cluster {number} is at revision {revision}, below an earlier one")
                sales[slot] = revision
            backups += [rig.backup(nodes, f"backup{number}")] if batch == "before" else []
        stop(nodes)
        majorities.append((rig.binary, [n.swap_disk() for n in nodes[1:]]))
        rig.binary = binary
        for n in nodes:
            n.wrapper = []
            n.flags["count_from_1970"] = "true" if created_on_day > 6 else None
        make_seed(rig, nodes, None if source is None else backups[source])
        begin(rig, nodes)
        if len(insist(serving(nodes)[0].etcd.get, "slot/").rows()) < len(sales):
            hidden = lost_but_unreported(nodes[0], sales)
            require(not hidden, f"cluster {number + 1} does not report {len(hidden)} lost sales")
    stop(nodes[1:], signal.SIGTERM)
    for number, (program, disks) in enumerate(majorities):
        for n, disk in zip(nodes[1:], disks, strict=True):
            n.swap_disk(disk)
            n.binary, n.flags["count_from_1970"] = program, None
            n.start()
        for n in nodes[1:]:
            require(until(lambda n=n: "replaced by a recovered one" in n.http("/readyz")[1], 40), f"cluster {number}: {n.says()}")
            require(not n.etcd.put("slot/late", "eve", 1), f"cluster {number} takes a write")
        require("replaced" not in nodes[0].http("/readyz")[1], f"cluster {number} has halted the last one")
    return f"the last revision was {max(sales.values())}"


@case("second-restore-begins-below-the-first", is_machine_new=False)
@case("second-restore-on-a-new-machine-begins-below-the-first", is_machine_new=True)
@case("second-restore-forgets-to-count-from-1970", is_machine_new=True, is_forgotten=True)
def second_restore(rig: Rig, is_machine_new: bool, is_forgotten: bool = False) -> str:
    """A cluster is created under a clock that is 30 days ahead (disarmed: right). Its backup is restored at once, and again
    40 days later. The first seed must not start until the operator has it count from 1970. Its machine remembers that, and on a new one
    the operator must. The second successor must report the first one's sales as lost."""
    [n] = rig.nodes(1)
    set_clock(rig, n, 30 * DAY * rig.armed)
    sell(rig.boot([n])[0], 20)
    backup, revisions = rig.backup([n]), {}
    for day in (0, 40):
        n.stop()
        if is_machine_new:
            [n] = rig.nodes(1)
        set_clock(rig, n, day * DAY)
        control(rig.restore(n, backup), n.says)
        if day == 0 and rig.armed:
            n.start()
            require(until(n.exited, 20) and "--count-from-1970" in n.log.read_text(), f"the seed does not ask: {n.says()}")
        is_given = rig.armed and (day == 0 or (is_machine_new and not is_forgotten))
        n.flags["count_from_1970"] = "true" if is_given else None
        control(rig.complete(n), n.says)
        revisions = revisions or sell_to_bob(n)
    hidden = lost_but_unreported(n, revisions)
    require(not hidden, f"{len(hidden)} lost sales are not reported")
    return "the loss is reported"


@case("quarantine-of-users-restored", is_restored=True)
@case("quarantine-of-users-recovered", is_restored=False)
@case("quarantine-of-users-restored-from-the-previous-build", is_restored=True, is_old=True)
@case("quarantine-of-users-recovered-from-the-previous-build", is_restored=False, is_old=True)
def quarantine_of_users(rig: Rig, is_restored: bool, is_old: bool = False) -> str:
    """Ada holds a seat by a lease. The cluster is lost twice, and the operator takes longer than her TTL to release the users. Until then
    no node may serve her, by an old token or a new one, over gRPC or JSON. Afterwards she must still have her seat."""
    binary = rig.binary
    rig.binary = previous_binary() if is_old else binary
    nodes = rig.cluster(3)
    client, tokens = nodes[0].etcd, set_up(nodes[0])
    insist(call, client, tokens["root"], "Auth/RoleGrantPermission", encode((1, "ada"), (2, encode((1, 2), (2, "seat/"), (3, "seat0")))))
    insist(call, client, tokens["ada"], "Lease/LeaseGrant", encode((1, TTL), (2, 7)))
    insist(call, client, tokens["ada"], "KV/Put", encode((1, "seat/1"), (2, "ada"), (3, 7)))

    def log_in(name: str) -> str:
        return str(insist(client.call, "Auth/Authenticate", encode((1, name), (2, "secret")), 30).one(2).decode())

    for number in range(2):
        backup = rig.root / f"backup{number}" if is_restored else None
        control(not backup or rig.attempt("backup", *ROOT, "--endpoints", endpoints(nodes), backup), "no backup")
        stop(nodes)
        rig.binary = binary
        make_seed(rig, nodes, backup)
        begin(rig, nodes)
        require("release-spans" in rig.tool("status", "--endpoints", endpoints(nodes), keep=1 << 20)[1], "the status asks for no release")
        for token in (tokens["ada"], log_in("ada")):
            for n in nodes:
                for method, request in (("KV/Range", span("seat/")), ("KV/Range", span("seat/", (7, 1))), ("KV/Put", encode((1, "seat/2")))):
                    reply = call(n.etcd, token, method, request, 10)
                    require(not reply and reply.code == "PERMISSION_DENIED", f"{n} answers Ada's {method} with {reply}")
        status, body = post(nodes[1], "kv/range", 10000, {"Authorization": log_in("ada")}, key=base64.b64encode(b"seat/1").decode())
        require(status == 403 and "release-spans" in str(body), f"over JSON she gets {status}: {body}")
    time.sleep((TTL + 3) * rig.armed)
    nodes[0].stop(signal.SIGTERM)
    nodes[0].start()
    require(until(lambda: rig.attempt("release-spans", "--confirm", *ROOT, "--endpoints", endpoints(nodes)), 30), "no release")
    require(insist(call, client, tokens["ada"], "KV/Range", span("seat/")).rows(), "her lease has expired while she was locked out")
    require(until(lambda: not insist(call, client, tokens["ada"], "KV/Range", span("seat/")).rows(), 4 * TTL), "her lease never ends")
    return "she has kept her seat"


@case("restore-loses-auth-enable")
def restore_loses_auth_enable(rig: Rig) -> str:
    """Users are turned on after a backup (disarmed: before it), which is then restored. No client may read without a login."""
    [n] = rig.cluster(1)
    sell(n, 5)
    backup = rig.backup([n])
    set_up(n)
    if not rig.armed:
        control(rig.attempt("backup", *ROOT, "--endpoints", n.address, backup := rig.root / "later"), "no backup")
    make_seed(rig, [n], backup)
    begin(rig, [n])
    require(not n.etcd.get("slot/"), "the sales are shown without a login")
    return "a login is needed"
