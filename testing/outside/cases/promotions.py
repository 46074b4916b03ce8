"""Promotions that are interrupted at a chosen order, race, meet old disks, or carry leases and an archive."""
import contextlib
import itertools
import re
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import grpc
from etcd import Client, encode
from rig import Node, Rig, control, each, endpoints, fill, insist, never_forgets, now, outrun, require, restart, sell, serving, sh, start, still_shows, stop, until

from cases import case

from .archives import archived, export, run
from .record_promotions import follow, renew

FORCED = "--accept-loss"


def regions(rig: Rig, standbys: int, **flags: object) -> tuple[list[Node], list[Node]]:
    old = rig.cluster(3, **flags)
    return old, serving(start(follow([Node(rig, f"s{i + 1}", **flags) for i in range(standbys)], old)))


def sell_to_all(old: list[Node], standbys: list[Node]) -> dict[str, bytes]:
    sold = sell(old[0])
    serving(standbys)
    return sold


def promote(rig: Rig, nodes: list[Node], *flags: str) -> tuple[int, str]:
    return rig.tool("promote", "--endpoints", endpoints(nodes), "--timeout", 30, *flags, keep=500)


def must_promote(rig: Rig, nodes: list[Node], *flags: str) -> None:
    status, words = promote(rig, nodes, *flags)
    require(status == 0, f"the promotion of {nodes} fails: {words}")


def interrupt(rig: Rig, nodes: list[Node], order: str, reaches: list[Node], *flags: str) -> dict[Node, bytes]:
    """Runs the command through relays, and kills it once the first such order has reached just those nodes. Returns those orders."""
    met: dict[Node, bytes] = {}
    class Relay(grpc.GenericRpcHandler):
        def __init__(self, node: Node) -> None:
            self.node = node

        def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
            def pass_on(request: bytes, context: grpc.ServicerContext) -> bytes:
                is_wanted = f'{{"{order}":'.encode() in request
                try:
                    if not is_wanted or self.node in reaches:
                        reply = self.node.etcd.channel.unary_unary(details.method)(request, timeout=15)
                except grpc.RpcError as error:
                    context.abort(error.code(), error.details())
                if is_wanted:
                    met[self.node] = request
                    until(lambda: not context.is_active(), 30)
                    context.abort(grpc.StatusCode.UNAVAILABLE, "interrupted")
                return reply
            return grpc.unary_unary_rpc_method_handler(pass_on)
    relays = [grpc.server(ThreadPoolExecutor(4), [Relay(n)]) for n in nodes]
    addresses = [f"127.0.0.1:{it.add_insecure_port('127.0.0.1:0')}" for it in relays]
    for relay in relays:
        relay.start()
    with subprocess.Popen([rig.binary, "promote", "--endpoints", ",".join(addresses), *flags]) as command:
        has_met = until(lambda: len(met) == (1 if order == "HandOver" else len(nodes)), 40, 0.01)
        command.kill()
    for relay in relays:
        relay.stop(0)
    control(has_met, f"the command never sent {order}")
    return met


def outbid(rig: Rig, has_archive: bool, second_reaches: int) -> str:
    """A forced promotion is killed once one standby has joined its successor, and that standby then hangs. A run without it is killed too,
    after its claim, or once another standby has joined and failed. The first wakes, and a third run names all that answer. A cluster that
    it makes must go on serving, also when the last standby returns."""
    old, new = regions(rig, 5, archive=rig.root / "archive" if has_archive else None)
    sell_to_all(old, new)
    stop(old)
    def await_voter(n: Node) -> None:
        control(until(lambda: '"role":"standby"' not in (status := n.http("/status"))[1].replace(" ", "") and status[0] == 200, 20), n.says)
    interrupt(rig, new, "Begin", new[:1], FORCED)
    await_voter(new[0])
    failed = new[1:1 + second_reaches]
    if rig.armed:
        new[0].pause()
        interrupt(rig, new[1:], "Begin", failed, FORCED)
        each(await_voter, failed)
    stop(failed)
    new[0].resume()
    named = [n for n in new if n not in failed]
    if (ending := promote(rig, named, FORCED))[0]:
        require("leave out s1" in ending[1], f"the third run fails: {ending[1]}")
        must_promote(rig, named := named[1:], FORCED)
    sales = each(lambda i: named[1].etcd.claim(f"slot/{i}", "alice"), range(60))
    start(failed)
    time.sleep(12)  # an archive is read every 10 s
    require(all(sales) and all(n.serves() for n in named), lambda: f"the winner has halted, after {sum(map(bool, sales))} answers: {named[1].says()}")
    return f"{named} serve"


case("promotion-outbid-in-the-archive", has_archive=True, second_reaches=0)(outbid)
case("promotion-outbid-by-a-voter", has_archive=False, second_reaches=1)(outbid)


def each_step(rig: Rig, flags: tuple[str, ...], order: str) -> str:
    """The command is killed once that order has reached two standbys of five, and the second of those fails. A planned one loses its old
    region then. A forced run with the other four must keep every sale. When all return, none may sell a slot again."""
    old, new = regions(rig, 5, archive=rig.root / "archive")
    sold = sell_to_all(old, new)
    stop(old if flags else [])
    interrupt(rig, new, order, new if order == "HandOver" else new[:2], *flags)
    stop([*old, away := new.pop(1)])
    must_promote(rig, new, FORCED)
    sold = sell(new[0], 60)
    never_forgets([*new, *start([*old, away])], sold, 12)
    still_shows(new, sold)
    return away.says()


for flags, orders in (((), ("Pledge", "Follow", "HandOver")), ((FORCED,), ("Pledge", "Follow", "Claim", "Begin"))):
    for order in orders:
        case(f"promotion-{'forced' if flags else 'planned'}-killed-at-{order.lower()}", flags=flags, order=order)(each_step)


def rivals(rig: Rig, flags: tuple[str, ...], shared: int) -> str:
    """Two commands run at once, each with three standbys. If neither wins, one is run again. Exactly one cluster may then sell."""
    old, new = regions(rig, 6 - shared, archive=rig.root / "archive")
    sell_to_all(old, new)
    stop(old if flags else [])
    ends = each(lambda nodes: promote(rig, nodes, *flags), (new[:3], new[-3:]))
    if all(status for status, _ in ends):
        must_promote(rig, new, *flags)
    for slot in range(5):
        won = [n for n, reply in zip(old + new, each(lambda n: n.etcd.claim(f"last/{slot}", n.name, 3), old + new)) if reply and reply.one(2)]  # noqa: B023
        require(len(won) == 1, f"a slot is sold by {won}, after {ends}")
        time.sleep(2.5)
    return str([words[-170:] for status, words in ends if status])


for flags, shared in itertools.product(((), (FORCED,)), (0, 1, 2)):
    case(f"promotion-{'forced' if flags else 'planned'}-rivals-share-{shared}", flags=flags, shared=shared)(rivals)


def lease(rig: Rig, flags: tuple[str, ...], mode: str) -> str:
    """A lock's lease of 12 s is renewed after 8 s, just before a promotion. The lock must be held for 12 s from then, and then go to the next."""
    old, new = regions(rig, 3, durability=mode)
    insist(old[0].etcd.call, "Lease/LeaseGrant", encode((1, 12), (2, 7)))
    insist(old[0].etcd.call, "Lease/LeaseGrant", encode((1, 600), (2, 8)))
    def lock(client: Client, lease: int, seconds: float) -> bool:
        try:
            return bool(client.channel.unary_unary("/v3lockpb.Lock/Lock")(encode((1, "lock"), (2, lease)), timeout=seconds))
        except grpc.RpcError:
            return False
    control(lock(old[0].etcd, 7, 5), "no lock")
    time.sleep(8)
    renewed = now()
    control(renew(old[1].etcd, 7), "no renewal")
    stop(old if flags else [])
    with ThreadPoolExecutor(6) as pool:
        waiters = [pool.submit(until, lambda n=n: lock(n.etcd, 8, 5) and now(), 45) for n in new]
        must_promote(rig, new, *flags)
        taken = [it.result() for it in waiters]
    require(all(taken), "the lock is never free")
    require(min(taken) >= renewed + 12, f"the lock has a second holder {min(taken) - renewed:.1f} s after the renewal")
    return f"it was held for {min(taken) - renewed:.1f} s"


for flags, mode in itertools.product(((), (FORCED,)), ("strict", "relaxed")):
    case(f"promotion-{'forced' if flags else 'planned'}-lock-{mode}", flags=flags, mode=mode)(lease)


def snapshot(n: Node) -> Callable[[], None]:
    """Takes a snapshot of a running node's disk. Returns how to roll the machine back to that."""
    n.pause()
    sh("cp", "-a", n.dir, copy := n.rig.root / f"snapshot-{n}")
    n.resume()
    def roll_back() -> None:
        n.wipe()
        sh("cp", "-aT", copy, n.dir)
    return roll_back


def old_disk(rig: Rig, flags: tuple[str, ...]) -> str:
    """A pledged standby's disk is copied. It becomes a voter, and acknowledges sales that one other lacks. It boots on the copy, while
    the third is away. The two must not sell those slots again."""
    old, new = regions(rig, 3)
    sell_to_all(old, new)
    stop(old if flags else [])
    interrupt(rig, new, "Begin" if flags else "Follow", [], *flags)
    if flags:
        interrupt(rig, new, "Begin", new[:1], *flags)
    roll_back = snapshot(new[1])
    must_promote(rig, new, *flags)
    new[0].stop()
    sold = sell(new[1], 60)
    stop(new)
    roll_back()
    start(new[:2])
    promote(rig, new[:2], *flags)
    never_forgets(new[:2], sold, 8)
    said = new[1].says()
    still_shows([new[0], *start(new[2:])], sold)
    return said


case("promotion-planned-old-disk", flags=())(old_disk)
case("promotion-forced-old-disk", flags=(FORCED,))(old_disk)


@case("promotion-old-members-on-old-disks")
def old_members(rig: Rig) -> str:
    """After a move, two old members of three boot on snapshots from before it, while the successor is paused. They must sell nothing."""
    old, new = regions(rig, 3)
    sell_to_all(old, new)
    roll_backs = [snapshot(n) for n in old[:2]]
    must_promote(rig, new)
    sold = sell(new[0], 60)
    each(Node.pause, new)
    stop(old)
    each(lambda roll_back: roll_back(), roll_backs)
    never_forgets(start(old[:2]), sold, 8)
    never_forgets(old[:2] + start(old[2:]), sold, 8)
    return old[0].says()


def far_behind(rig: Rig, flags: tuple[str, ...]) -> str:
    """One standby is so far behind that it must fetch a state: from a fellow in a forced promotion, and from the successor in a planned one.
    It must become a voter, with whom one other serves. A fourth, which is empty, must follow."""
    old, new = regions(rig, 3)
    if not flags:
        interrupt(rig, new, "Follow", new)
    else:
        new[0].stop()
    fill(old[0], 4)
    if flags:
        outrun([*old, *new[1:]])
        sell_to_all(old, new[1:])
        stop(old)
        new[0].start()
        must_promote(rig, new, *flags)
    else:
        interrupt(rig, new, "HandOver", new)
        new[0].stop()
        outrun(serving(new[1:]))
        stop(old)
        new[0].start()
    sold = sell(serving(new, 40, require)[0], 60)
    new[1].stop()
    still_shows([new[0], new[2], *start(follow([Node(rig, "s4")], new))], sold)
    require(new[0].holds(4), "rows are missing")
    return "it votes"


case("promotion-planned-far-behind", flags=())(far_behind)
case("promotion-forced-far-behind", flags=(FORCED,))(far_behind)


@case("promotion-restores")
def restores(rig: Rig) -> str:
    """The ledger moves, and is then forced back to standbys that lack sales which the archive has. Exports must show each history as it was,
    and a new standby and a restore must have only the successor's."""
    url = rig.root / "archive"
    first, second = regions(rig, 3, archive=url)
    def mark(n: Node, key: str) -> int:
        return insist(n.etcd.put, f"mark/{key}", key).revision()
    before = mark(first[0], "before")
    must_promote(rig, second)
    stop(first, signal.SIGTERM)
    after = mark(second[0], "after")
    stop(serving(start(follow(first, second))))
    archived(rig, url, lost := mark(second[0], "lost"))
    stop(second)
    for n in first:  # standbys that could read the archive would take that sale from it
        n.flags["archive"] = None
    must_promote(rig, start(first), FORCED)
    for n in first:
        n.flags["archive"] = url
    serving(restart(first))
    late = start(follow([Node(rig, "s4", archive=url)], first))
    last = archived(rig, url, forced := mark(first[0], "forced"))["last_revision"]
    # The gap lasts until the new base, which may be later than that write. An export from within it must be refused, and never be wrong.
    tried = run(rig, "export", url, "--prefix", "mark/", "--until", forced, "--work-dir", rig.root)
    require(tried.returncode in (0, 1), f"an export from within the gap crashes: {tried.stderr}")
    is_covered = tried.returncode == 0
    for revision, keys in [(before, ""), (after, "after"), (lost, "after lost"), *[(forced, "after forced")] * is_covered, (last, "after forced")]:
        require((found := {*export(rig, url, "mark/", revision)}) == {f"mark/{it}" for it in ["before", *keys.split()]}, f"{found} at {revision}")
    restored = Node(rig, "r1")
    require(rig.restore(restored.among([restored]), url), restored.says)
    for n in serving(late, 40, require) + rig.boot([restored]):
        require({*insist(n.etcd.get, "mark/").rows()} == found, f"{n} has another history")
        require(any(low <= lost <= high for low, high in (n if n is restored else first[0]).reported_loss()), f"{n} does not name the loss")
    return "every history is whole"


@case("promotion-late-order-of-a-loser")
def late_order(rig: Rig) -> str:
    """Two planned promotions share no standby. One's order to hand over arrives only once its standbys follow the other's successor.
    That cluster must go on."""
    old, new = regions(rig, 6)
    [(loser, order)] = interrupt(rig, new[3:], "HandOver", []).items()
    must_promote(rig, new[:3])
    sold = sell_to_all(new[:3], new[3:])
    with contextlib.suppress(grpc.RpcError):
        if rig.armed:
            loser.etcd.channel.unary_unary("/tidemark.Promotion/Order")(order, timeout=5)
    require(new[0].etcd.put("probe", "x"), lambda: f"the winner has been replaced: {new[0].says()}")
    still_shows(new, sold)
    return "the winner goes on"


def from_the_end(rig: Rig, source: str) -> str:
    """The ledger moves and sells more, and its new region is lost. A seed from the last entry, of an old member or of the archive,
    must make a cluster that serves, and that names those sales as lost."""
    old, new = regions(rig, 3, archive=(url := rig.root / "archive"))
    sold = sell_to_all(old, new)
    last = int(control(re.search(r"ended at revision (\d+)", promote(rig, new)[1]), "no move")[1])
    archived(rig, url, later := insist(new[0].etcd.put, "later", "x").revision())
    stop(old + new)
    seed = old[0].among(old[:1])
    seed.flags["archive"] = None
    require(rig.recover(seed) if source == "disk" else rig.restore(seed, url, "--until", last), seed.says)
    still_shows(rig.boot([seed]), sold)
    require(insist(seed.etcd.put, "probe", "x").revision() > later, "a revision is used twice")
    require(any(low <= later <= high for low, high in seed.reported_loss()), "the loss is not named")
    return "it serves"


case("promotion-recovery-of-an-old-member", source="disk")(from_the_end)
case("promotion-restore-of-the-last-entry", source="archive")(from_the_end)


def new_disk(rig: Rig, flags: tuple[str, ...]) -> str:
    """One voter of a successor gets a new disk, and the printed --initial-cluster. It must vote in place of another, across a power cut."""
    old, new = regions(rig, 3)
    sold = sell_to_all(old, new)
    stop(old if flags else [])
    must_promote(rig, new, *flags)
    new[0].wipe()
    new[0].among(new).flags["standby_of"] = None
    serving(start(new[:1]), 40, require)
    require(until(lambda: new[1].etcd.members().get("s1", (0, 1))[1] == 0, 30), "it does not vote")
    new[1].stop()
    sold = sell(new[0], 60)
    each(Node.power_off, new)
    still_shows(start(new), sold)
    return "it votes"


case("promotion-planned-new-disk", flags=())(new_disk)
case("promotion-forced-new-disk", flags=(FORCED,))(new_disk)


@case("promotion-onto-full-disks")
def full_disks(rig: Rig) -> str:
    """The standbys' disks are nearly full. A move must stop nothing, say why, and finish once they have room."""
    old, new = regions(rig, 3)
    sold = sell_to_all(old, new)
    each(lambda n: n.squeeze(1 if rig.armed else 1000), new)
    words = rig.tool("promote", "--endpoints", endpoints(new), "--timeout", 10)[1]
    require(any(n.etcd.put("probe", "x", 3) for n in (old[0], new[0])), f"neither region sells: {words}")
    require("disk is full" in words or not rig.armed, f"the command does not name the cause: {words}")
    each(Node.unsqueeze, new)
    must_promote(rig, new)
    still_shows(new, sold)
    return words


@case("promotion-with-users")
def with_users(rig: Rig) -> str:
    """A right is revoked while the standbys are away, and they are forced. Nobody but root may promote. The right must stay unusable
    at the voters and at another standby until root releases the quarantine, and that standby must then follow."""
    old, new = regions(rig, 4)
    def etcdctl(n: Node, user: str, words: str) -> bool:
        argv = ["etcdctl", "--endpoints", n.address, *["--user", f"{user}:secret"] * bool(user), *words.split()]
        return subprocess.run(argv, capture_output=True, timeout=30, check=False).returncode == 0
    for n in new:
        control(rig.attempt("standby", "add", n.name, "--endpoints", old[0].address), "not admitted")
    for words in ("user add root:secret", "user grant-role root root", "user add ada:secret", "role add sales",
                  "role grant-permission sales readwrite slot/ --prefix", "user grant-role ada sales", "auth enable"):
        control(etcdctl(old[0], "", words), words)
    control(all(until(lambda n=n: etcdctl(n, "ada", "get slot/1"), 20) for n in new), "ada cannot read")
    for login in ([], ["--user", "ada:secret"]):
        require(promote(rig, new[:3], *login)[0] == 1, f"{login} may promote")
    stop(new)
    control(etcdctl(old[0], "root", "user revoke-role ada sales"), "not revoked")
    stop(old)
    start(new)
    for login in ([], ["--user", "ada:secret"], ["--user", "root:wrong"]):
        require(promote(rig, new[:3], FORCED, *login)[0] == 1, f"{login} may force")
    must_promote(rig, new[:3], FORCED, "--user", "root:secret")
    new[3].stop()
    start(follow(new[3:], new[:3]))
    until(new[3].has_started, 20)
    for n, words in itertools.product(new, ("get slot/1", "get slot/1 --consistency=s", "put slot/1 ada")):
        require(not etcdctl(n, "ada", words), f"{n} serves ada's {words}")
    require(rig.attempt("release-spans", "--confirm", "--user", "root:secret", "--endpoints", new[0].address), "no release")
    require(until(lambda: etcdctl(new[3], "ada", "put slot/1 ada"), 40), new[3].says)
    return "only root is served until the release"


@case("promotion-with-certificates")
def with_certificates(rig: Rig) -> str:
    """Each node has a key of its own, and is admitted as the runbook says. The ledger moves and moves back, and the members' admissions are
    removed. A backup of that must then be restored on the same machines, with the same certificates."""
    old = rig.cluster(3, tls=True)
    new = follow([Node(rig, f"s{i}") for i in (1, 2, 3)], old)
    for n in new:
        n.flags |= rig.certificate(n)
    for n in old + new:
        control(rig.attempt("standby", "add", n, "--peer-cert", n.flags["peer_cert_file"], "--endpoints", endpoints(old)), f"{n} is not admitted")
    sold = sell_to_all(old, start(new))
    must_promote(rig, new)
    stop(old, signal.SIGTERM)
    still_shows(new + start(follow(old, new)), sold)
    must_promote(rig, old)
    still_shows(old + new, sold)
    for n in old * rig.armed:
        control(rig.attempt("standby", "remove", n, "--endpoints", endpoints(old)), f"{n} is not removed")
    backup = rig.backup(old)
    for n in old + new:
        n.wipe()
        n.among(old).flags["standby_of"] = None
    control(rig.restore(old[0], backup), old[0].says)
    require(rig.attempt("init", "--endpoints", endpoints(start(old)), "--timeout", 20), "the seed refuses the other members")
    still_shows(old, sold)
    return "it moved twice, and was restored"
