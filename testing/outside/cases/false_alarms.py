"""Returns after which no node may take sound rows for differing ones."""

import json
import os
import random
import signal
import time

from cases import case
from cases.record import FS_FREEZE, Machine, Run, ioctl
from cases.rights_and_audit import call
from etcd import COUNT_ONLY, LOCAL, Watch, encode, put_op, span, txn
from rig import (MissedPremise, Rig, add, by_role, control, each, endpoints, fill_small, insist, now, outrun, premise, remove, require, serving, sh, start, stop, term, until)


def alarms(nodes):
    return {n: count for n in nodes if (s := n.http("/status"))[0] == 200 and (count := json.loads(s[1]).get("differing_rows"))}


def put_many(n, prefix, count, lease=0, size=20):
    def put(first):
        ops = (encode((2, encode((1, f"{prefix}{i:06}"), (2, os.urandom(size)), (3, lease)))) for i in range(first, min(count, first + 125)))
        insist(n.etcd.call, "KV/Txn", txn(*ops))
    each(put, range(0, count, 125))


def shown(n, prefixes, *options):
    replies = [until(lambda: n.etcd.get(prefix, LOCAL, *more, *options), 1) for prefix in prefixes for more in ((), (COUNT_ONLY,))]
    return [(reply.one(4), hash(tuple(reply.fields.get(2, [])))) if reply else repr(reply) for reply in replies]


@case("lost-writes-of-a-cut-off-learner", way="cut_off")
@case("lost-additions-of-a-cut-off-learner", way="cut_off", only_adds=True)
@case("lost-writes-of-a-paused-learner", way="pause")
@case("lost-writes-of-a-member-that-is-added-again", way="readd", has_clear=False)
@case("lost-writes-of-a-learner-without-its-log", way="log", has_clear=False)
@case("lost-writes-of-a-voters-late-volume", way="volume", has_clear=False)
@case("lost-writes-beyond-the-history", way="compact")
def lost_writes(rig: Rig, way: str, only_adds: bool = False, has_clear: bool = True) -> str:
    """A node applies puts, deletes and leases, which all others then lose in a power cut (disarmed: they are killed). They go on, and trim their logs.
    After its return, it must show just what they show, and no node may raise an alarm."""
    run = Run(rig, 5 if way == "volume" else 4, "relaxed", megabytes=600, election_timeout="3s", background_rate=None)
    *voters, x = run.nodes
    if way == "volume":
        *voters, x = by_role(rig.boot(run.nodes))
        a = voters[0]
    else:
        a = by_role(rig.boot([n.among(voters) for n in voters]))[0]
        insist(a.etcd.call, "Cluster/MemberAdd", encode((1, f"http://{x.peer}"), (2, 1)))
        x.flags["join"] = "true"
        serving(start([x]))
    fill_small(a, 20_000)
    put_many(a, "slot/", 50, size=3000)
    insist(a.etcd.call, "Lease/LeaseGrant", encode((1, 3000), (2, 5)))
    put_many(a, "leased/", 30, 5, 300)
    outrun(run.nodes)
    time.sleep(3)
    early = Watch(x.etcd, "slot/")
    each(lambda n: ioctl(n.layers[0][1], FS_FREEZE), voters * rig.armed)
    calls = [("Lease/LeaseGrant", encode((1, 3000), (2, 6))), ("KV/Put", encode((1, "leased/new"), (2, "x" * 500), (3, 6))),
             ("KV/Txn", txn(put_op("slot/new", "alice" * 90), put_op("slot/short", "alice")))]
    if not only_adds:
        calls += [("KV/Txn", txn(put_op("slot/000001", "alice" * 90), encode((3, span("slot/000002"))))), ("Lease/LeaseRevoke", encode((1, 5)))]
        calls += [("KV/DeleteRange", span("k/"))] * has_clear
    try:
        for method, request in calls:
            premise(last := a.etcd.call(method, request, 1), "the frozen disks take no write")
        premise(until(lambda: x.status().get("applied_index", 0) >= last.revision(), 2, 0.005), "it lags")
    except MissedPremise:
        each(Machine.drop_unflushed_writes, voters)  # No signal ends a process that waits for a frozen disk.
        raise
    getattr(run, way if way in ("cut_off", "pause") else "terminate")([x])
    for n in voters:
        n.proc.kill()
    each(Machine.drop_unflushed_writes, voters * rig.armed)
    each(Machine.reboot if rig.armed else Machine.stop, voters)
    if way == "volume":
        x.power_off()
        (empty := x.disk / "mount-point").mkdir()
        x.flags["data_dir"] = empty
        x.start()
    serving(start(voters))
    premise(("slot/new" in insist(a.etcd.get, "slot/").rows()) != rig.armed, "the power cut has lost nothing")
    if way == "readd":
        remove(x, a)
    outrun(voters)
    if way == "readd":
        insist(a.etcd.call, "Cluster/MemberAdd", encode((1, f"http://{x.peer}")))
    if way == "log":
        sh("rm", "-r", x.dir / "log")
    if way == "volume":
        serving([x])
        x.stop(signal.SIGTERM)
        x.flags["data_dir"] = x.dir
    if way == "compact":
        insist(a.etcd.call, "KV/Compact", encode((1, insist(a.etcd.put, "x", "x").revision())))
        time.sleep(3)
        insist(a.etcd.put, "x", "x")
    run.lift_faults()
    serving([x], 60, require)
    time.sleep(4)
    rig.expects_differing_rows = True
    require(not alarms(run.nodes), lambda: f"rows are refused: {alarms(run.nodes)}; a claim gets {a.etcd.claim('slot/new', 'bob')}; loss {a.reported_loss()}, applied {last.revision()}")
    rig.expects_differing_rows = False
    prefixes = ("slot/", "leased/", "k/")
    before = insist(a.etcd.put, "x", "x").revision()
    require(shown(x, prefixes) == shown(a, prefixes), lambda: f"it shows {shown(x, prefixes)}, and the leader {shown(a, prefixes)}")
    for method, request in (("Lease/LeaseLeases", b""), ("Auth/RoleList", b""), ("Maintenance/HashKV", encode((1, before)))):
        answers = [insist(n.etcd.call, method, request).fields.get(2) for n in (a, x)]
        require(answers[0] == answers[1], f"{method} gives {answers}")
    insist(x.etcd.call, "KV/Txn", txn(*(put_op(f"slot/{key}", "bob") for key in ("new", "000001", "000002"))))
    insist(x.etcd.delete, "k/")
    serving(run.nodes)
    for revision in (0, before, last.revision(), last.revision() - 3):
        ours, theirs = (shown(n, prefixes[: 3 if revision in (0, before) else 1], (4, revision)) for n in (x, a))
        require(all(o == t or "compacted" in str(o) for o, t in zip(ours, theirs)), f"at revision {revision} it shows {ours}, and the leader {theirs}")
    late = Watch(x.etcd, "slot/", last.revision() - 7)
    time.sleep(1)
    require(not rig.armed or not any(b"alice" in value for _, value in late.events), f"a new watch gets lost events: {[(k, v[:5]) for k, v in late.events]}, {late.ended}")
    return f"it shows none of them. Watches: {early.ended} after {len(early.events)}, {late.ended} after {len(late.events)}"


@case("relaxed-rollback-meets-a-former-member", durability="relaxed", way="readd")
@case("strict-rollback-meets-a-former-member", durability="strict", way="readd")
@case("relaxed-rollback-meets-a-former-member-later", durability="relaxed", way="readd", is_compacted=True)
@case("relaxed-rollback-meets-a-learner-after-restarts", durability="relaxed", way="restart")
@case("strict-rollback-meets-a-learner-after-restarts", durability="strict", way="restart")
@case("strict-rollback-meets-a-learner-without-its-log", durability="strict", way="log")
@case("relaxed-rollback-meets-a-learner-without-its-log", durability="relaxed", way="log")
@case("relaxed-rollback-meets-a-learner-without-its-log-later", durability="relaxed", way="log", is_compacted=True)
def rolled_back(rig: Rig, durability: str, way: str, is_compacted: bool = False) -> str:
    """All voters go back to copies from an orderly stop (disarmed: they only reboot), sell the slots again, and trim their logs.
    A learner returns with the first sales. It must keep them, and show none. The voters must go on serving."""
    *voters, x = nodes = rig.nodes(4, durability=durability)
    a = by_role(rig.boot([n.among(voters) for n in voters]))[0]
    insist(a.etcd.call, "Cluster/MemberAdd", encode((1, f"http://{x.peer}"), (2, 1)))
    x.flags["join"] = "true"
    serving(start([x]))
    fill_small(a, 20_000)
    stop(voters, signal.SIGTERM)
    for n in voters:
        sh("cp", "-a", n.dir, n.disk / "copy")
    serving(start(voters))
    for i in range(50):
        insist(a.etcd.claim, f"slot/{i}", "alice" * 100)
    stop(serving(nodes), signal.SIGTERM)
    for n in voters:
        n.power_off()
        if rig.armed:
            sh("rm", "-r", n.dir)
            sh("mv", n.disk / "copy", n.dir)
            control(rig.recover(n, "--adopt"), "not adopted")
    serving(start(voters))
    for i in range(40):
        insist(a.etcd.claim, f"slot/{i}", "bobby" * 100)
    if way == "readd":
        remove(x, a)
    for n in voters * 2 * (way == "restart"):
        n.stop(signal.SIGTERM)
        serving(start([n]))
    outrun(voters)
    if way == "readd":
        insist(a.etcd.call, "Cluster/MemberAdd", encode((1, f"http://{x.peer}")))
    if way == "log":
        sh("rm", "-r", x.dir / "log")
    if is_compacted:
        insist(a.etcd.call, "KV/Compact", encode((1, insist(a.etcd.put, "x", "x").revision())))
        time.sleep(3)
        insist(a.etcd.put, "x", "x")
    kept = shown(a, ["slot/"])
    x.start()
    serves = until(x.serves, 12)
    time.sleep(4)
    rig.expects_differing_rows = True
    require(not alarms(nodes), lambda: f"rows are refused: {alarms(nodes)}; loss {a.reported_loss()}")
    require(not serves or shown(x, ["slot/"]) == kept, lambda: f"the learner shows {shown(x, ['slot/'])}")
    require(not (serves and rig.armed) or (x.dir / "state/aside").exists(), f"the learner has erased the first sales; loss {a.reported_loss()}")
    return x.says()


@case("sound-returns-raise-no-alarm", is_mixed=False)
@case("sound-returns-raise-no-alarm-in-an-upgrade", is_mixed=True)
def sound_returns(rig: Rig, is_mixed: bool) -> str:
    """One node after another is away during deletes, ends of leases, compactions, its own removal, a recovery or `upgrade finish`. No node may raise an alarm, and all must show the same rows."""
    seed = int(os.environ.get("ALARMS_SEED") or random.randrange(10**6))
    draw, nodes, new = random.Random(seed), rig.nodes(3, durability=("strict", "relaxed")[seed % 2]), rig.binary
    old = os.environ["PREVIOUS_BINARY"] if is_mixed else new
    rig.binary = old
    rig.boot(nodes)
    rig.binary, end, leases, ways = new, now() + 150, [], []
    prefixes = [f"p{i}/" for i in range(3)]
    def work(n):
        kind, prefix = draw.choice("ppplldddrrcst"), draw.choice(prefixes)
        print("work", kind, prefix)
        if kind in "pl":
            if kind == "l":
                leases.append(insist(n.etcd.call, "Lease/LeaseGrant", encode((1, 3000))).one(2))
            put_many(n, prefix + draw.choice(("", "\0", "z" * 150)), draw.choice((50, 3000, 15000)), leases[-1] if kind == "l" else 0, draw.choice((0, 20, 128, 200)))
        elif kind == "d":
            insist(n.etcd.delete, prefix)
        elif kind == "s":
            insist(n.etcd.call, "KV/DeleteRange", encode((1, f"{prefix}000010"), (2, draw.choice((f"{prefix}000500", "q")))))
        elif kind == "t":
            n.etcd.call("KV/Txn", txn(encode((3, span("p0/"))), encode((3, span("p1/"))), put_op("p2/000001", "x")))
        elif kind == "r" and leases:
            call(n.etcd, None, "Lease/LeaseRevoke", encode((1, leases.pop(0))))
        elif kind == "c":
            n.etcd.call("KV/Compact", encode((1, insist(n.etcd.put, "x", "x").revision())))
    while now() < end:
        x, *others = draw.sample(nodes, 3)
        for _ in range(3):
            work(others[0])
        ways.append(way := draw.choice(["stop", "kill", "pause", "readd", "donors", "twice", "recover"] + ["finish"] * 6 * (old != new and now() > end - 50)))
        print("way", way, x)
        x.pause() if way == "pause" else x.stop(signal.SIGKILL if way == "kill" else signal.SIGTERM)
        if way in ("readd", "finish"):
            remove(x, others[0])
        for _ in range(3):
            work(others[0])
        if way in ("donors", "finish"):
            old = new if way == "finish" else old
            for n in others:
                n.stop(draw.choice((signal.SIGKILL, signal.SIGTERM)))
                n.binary, n.flags["history_retention"] = draw.choice((old, new)), draw.choice((None, None, None, "0s", "5s"))
                serving(start([n]))
        if way == "finish":
            insist(rig.attempt, "upgrade", "finish", "--endpoints", endpoints(others))
            work(others[0])
        if way == "recover":
            stop(nodes)
            old = new
            for n in nodes:
                n.flags["join"], n.binary = None, new
                control(rig.recover(n, "--accept-loss" if n is others[0] else "--rejoin"), "not recovered")
            control(rig.attempt("init", "--from-seed", "--endpoints", endpoints(start(nodes))), "no init")
            time.sleep(draw.random() * 2)
            x.stop()
            if not until(others[0].serves, 5):
                serving(start([x]))
                rig.release_spans(serving(nodes))
                continue
            rig.release_spans(others)
        outrun(others)
        if way in ("readd", "finish"):
            x.binary = draw.choice((old, new, new))
            add(x, others[0])
        elif way == "pause":
            x.resume()
        else:
            x.binary = draw.choice((old, new, new))
            x.start()
        if way == "twice":
            time.sleep(draw.random())
            x.stop()
            x.start()
        work(others[0])
        serving(nodes, 60, require)
        insist(lambda: len(members := x.etcd.members()) == 3 and not any(it[1] for it in members.values()))
        require(not alarms(nodes), f"seed {seed}: rows are refused after {ways}")
        views = each(lambda n: shown(n, prefixes), nodes)
        require(views[0] == views[1] == views[2], f"seed {seed}: after {ways} they show {views}")
    return f"seed {seed}: {len(ways)} returns: {ways}"


@case("idle-donor-has-compacted-its-history", way="compact")
@case("released-idle-donor-has-compacted-its-history", way="compact", is_released=True)
@case("full-donor-has-left-out-its-history", way="full")
@case("released-full-donor-has-left-out-its-history", way="full", is_released=True)
def donor_without_history(rig: Rig, way: str, is_released: bool = False) -> str:
    """Keys are deleted during an absence. The donors then lose their undo records, and take no later write. The return must raise no alarm."""
    new, rig.binary = rig.binary, os.environ["PREVIOUS_BINARY"] if is_released else rig.binary
    *donors, x = nodes = by_role(rig.cluster(3))
    a, x.binary = donors[0], new
    put_many(a, "p/", 150_000, size=120)
    serving(nodes)
    x.stop(signal.SIGTERM)
    if way == "full":
        outrun(donors)
        each(lambda n: n.squeeze(45), donors)
    for i in range(0, 40_000, 500):
        insist(a.etcd.call, "KV/DeleteRange", encode((1, f"p/{i:06}"), (2, f"p/{i + 500:06}")))
    if way == "full":
        each(lambda n: n.unsqueeze(), donors)
    else:
        outrun(donors)
        insist(a.etcd.call, "KV/Compact", encode((1, insist(a.etcd.put, "x", "x").revision())))
        time.sleep(random.random() * 3)
    serving(start([x]), 60, require)
    time.sleep(3)
    require(shown(x, ["p/"]) == shown(a, ["p/"]) and not alarms(nodes), f"rows are refused: {alarms(nodes)}")
    return "no alarm"


@case("relaxed-witness-returns-to-a-rolled-back-majority", durability="relaxed", is_compacted=False)
@case("relaxed-witness-returns-to-a-rolled-back-majority-later", durability="relaxed", is_compacted=True)
@case("strict-witness-returns-to-a-rolled-back-majority", durability="strict", is_compacted=False)
@case("relaxed-witness-returns-on-a-moved-disk", durability="relaxed", is_compacted=True, is_moved=True)
@case("strict-witness-returns-on-a-moved-disk", durability="strict", is_compacted=True, is_moved=True)
@case("relaxed-leader-returns-to-a-rolled-back-majority", durability="relaxed", is_compacted=True, has_led=True)
def witness_of_replaced_disks(rig: Rig, durability: str, is_compacted: bool, is_moved: bool = False, has_led: bool = False) -> str:
    """Four of five voters go back to copies from an orderly stop (disarmed: they only reboot), and sell the slots again. Each then gets a new disk, or the fifth's is moved.
    The fifth returns with the first sales. It must keep them, and show none. The others must go on serving."""
    *voters, x = nodes = by_role(rig.cluster(5, durability=durability))[::-1] if has_led else rig.cluster(5, durability=durability)
    a = voters[0]
    # If the witness stays up, the first sales can have the term of the copies, so that no term is opened twice.
    repeats_term = durability == "relaxed" and not has_led
    stop(nodes if repeats_term else voters, signal.SIGTERM)
    for n in voters:
        sh("cp", "-a", n.dir, n.disk / "copy")
    serving(start(nodes if repeats_term else voters))
    for i in range(50):
        insist(a.etcd.claim, f"slot/{i}", "alice" * 100)
    first_term = term(serving(nodes))
    stop(nodes, signal.SIGTERM)
    for n in voters:
        n.power_off()
        if rig.armed:
            sh("rm", "-r", n.dir)
            sh("mv", n.disk / "copy", n.dir)
            control(rig.recover(n, "--adopt"), "not adopted")
    serving(start(voters))
    premise(not (repeats_term and rig.armed) or term(voters) == first_term, "another term was opened")
    for i in range(50 if is_compacted else 40):
        insist(a.etcd.claim, f"slot/{i}", "bobby" * 100)
    if is_moved:
        sh("cp", "-a", x.dir, x.disk / "moved")
        sh("rm", "-r", x.dir)
        sh("mv", x.disk / "moved", x.dir)
    for n in voters * (not is_moved):
        n.wipe()
        serving(start([n]))
        insist(lambda n=n: len(members := n.etcd.members()) == 5 and not any(it[1] for it in members.values()))
    outrun(voters)
    if is_compacted:
        insist(a.etcd.call, "KV/Compact", encode((1, insist(a.etcd.put, "x", "x").revision())))
        time.sleep(3)
        insist(a.etcd.put, "x", "x")
    kept = shown(a, ["slot/"])
    x.start()
    serves = until(x.serves, 12)
    time.sleep(4)
    rig.expects_differing_rows = True
    require(not alarms(nodes), lambda: f"rows are refused: {alarms(nodes)}; loss {a.reported_loss()}")
    require(not serves or shown(x, ["slot/"]) == kept, lambda: f"it shows {shown(x, ['slot/'])}")
    require(not (serves and rig.armed) or (x.dir / "state/aside").exists(), f"it has erased the first sales; loss {a.reported_loss()}")
    return x.says()
