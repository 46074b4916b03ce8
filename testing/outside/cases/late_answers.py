"""Last copies meet slow leaders and passing read errors, and a copy of a new member meets one that was away."""
import json, re, signal, time
from cases import case
from cases.consensus import Volumes, power_cut
from cases.old_disks import holders, lead
from etcd import *
from rig import *


@case("stateless-witness-slow-read", how="read")
@case("stateless-witness-far", how="far")
def witness(rig, how, seconds=3):
    """A, B and E sell slots while C and D are down. A and B are rolled back, and go on with C and D, without trimming their logs.
    E returns without its state (disarmed: with it). It must halt and keep its sales (D8). slow-read: one old segment of the leader hangs for 3 s."""
    nodes = a, b, c, d, e = rig.nodes(5, election_timeout=None)
    four = [a, b, c, d]
    for n in four:
        n.shimmed, n.flags["log_retain"] = True, "200MiB"
    volumes = Volumes(rig, [a, b])
    link = how in ("far", "dies") and Distance([c])
    rig.boot(nodes)
    sell(a, 20)
    first = insist(a.etcd.put, "x", "x").revision()
    control(until(lambda: churn(a, 8) or e.has_trimmed(first), 40), "E never trimmed")
    stop([c, d], signal.SIGTERM)
    serving([a, b, e])
    volumes.snapshot([a, b])
    sold = sell(serving([a, b, e])[0], 70)
    time.sleep(3)
    e.stop(signal.SIGTERM)
    power_cut([a, b])
    armed, rig.armed = rig.armed, True
    volumes.roll_back([a, b])
    serving(start(four))
    control(insist(a.etcd.claim, "slot/69", "bob").one(2), "the rollback lost nothing")
    sell_more = each(lambda i: insist(a.etcd.put, f"k{i}", "x"), range(200))
    churn(a, 6)
    serving(restart(four))
    lead(c, four)
    if armed:
        sh("rm", "-rf", e.dir / "state")
    before, leader = holders(e, b"slot/55"), by_role(four)[0]
    if how == "read":
        leader.fault(f"hang:{leader.dir}/" + next(f for f in holders(leader, b"slot/69") if f.startswith("log")))
    if how == "power":
        power_cut(nodes)
        start(four)
    if link:
        link.delay = 0.15 if how == "far" else 0.05
    e.start()
    if how == "dies":
        until(lambda: "n3 is the leader" in e.log.read_text().rpartition("opened /run")[2] and "applied=0" in e.log.read_text().rpartition("opened /run")[2], 5, 0.005)
        time.sleep(random.uniform(0.05, 0.15)); c.stop(); time.sleep(2); c.start()
    if how == "read":
        time.sleep(seconds)
        leader.fault_link.unlink()
    until(lambda: "stopped serving" in e.says() or e.serves(), 25)
    time.sleep(4)
    words = f"{e.says()}; met={leader.fault_met.exists()} files with a sale before: {before}, after: {holders(e, b'slot/55')}; installed={'installed a checkpoint' in e.log.read_text()}"
    if e.serves():
        rows = insist(e.etcd.get, "slot/", LOCAL).rows()
        raise Failed(f"E is ready, shows {len(rows.items() & sold.items())} of 70 sales, slot/69={rows.get('slot/69')}; loss {e.reported_loss()}; {words}")
    require(holders(e, b"slot/55") and "stopped serving" in e.says(), words)
    # E may halt at the leader's first message, before that has had to read anything. A failure above is never repeated.
    premise(how != "read" or leader.fault_met.exists(), "no read hung")
    return words


@case("relaxed-last-holder-read-error", how="eio")
def relaxed_holder(rig, how, seconds=8):
    """Relaxed. D and E are stopped while A, B and C sell slots. A and B, a minority, lose power. read-error: C is killed and restarted, and one sector
    of its log cannot be read for 8 s. lost-log: C is stopped cleanly and loses its log, but not its state. Disarmed, C has no such fault."""
    from cases.record import Machine, Run
    run = Run(rig, 5, "relaxed", megabytes=400, election_timeout=None)
    sell(rig.boot(nodes := run.nodes)[0], 20)
    a, b, c, d, e = by_role(nodes)
    stop([d, e], signal.SIGTERM)
    serving([a, b, c])
    sold, end = {f"slot/{i}": b"alice" for i in range(20)}, now() + 0.5
    while now() < end:
        insist(a.etcd.claim, key := f"slot/{len(sold)}", "alice")
        sold[key] = b"alice"
    run.rng.random = lambda: 0.9  # the drives do not hang first
    run.cut_power([a, b])
    c.stop(signal.SIGTERM if how == "log" else signal.SIGKILL)
    ends = {n: json.loads(subprocess.check_output([rig.binary, "inspect", n.dir, "--json"]))["last_index"] for n in (a, b, c)}
    premise(ends[c] > max(ends[a], ends[b]) + 1, f"the power cut took nothing: {ends}")
    if rig.armed and how == "log":
        sh("rm", "-rf", c.dir / "log")
    c.start()
    until(c.etcd.status, 10); time.sleep(1)
    if rig.armed and how == "eio":
        key = list(sold)[-2].encode()
        file = c.dir / next(f for f in holders(c, key) if f.startswith("log"))
        c.fault(f"eio:{file.stat().st_ino}:{file.read_bytes().find(key) // 4096 * 4096}")
    start([a, b, d, e])
    time.sleep(seconds)
    c.fault_link.unlink(missing_ok=True)
    try:
        never_forgets(nodes, sold, 6)
    except Failed as failure:
        time.sleep(3)
        raise Failed(f"{failure}; logs ended at {ends}; loss {a.reported_loss()}; C's files with the last but one sale: {holders(c, list(sold)[-2].encode())}")
    control(not rig.armed or c.fault_met.exists(), "no read failed")
    return f"no sale forgotten; {ends}; met={c.fault_met.exists()}; {c.says()}"


@case("copy-of-new-member-sells-twice")
def copy_sells_twice(rig):
    """D is down while F is added. Copies of A, B and F run as a staging cluster, which shrinks to F. That keeps dialling D (disarmed: it does not).
    A, B and C sell slots while F is down. Production restarts: D, and 3 s later the others, with F last. No slot may be sold again."""
    nodes = a, b, c, d = rig.cluster(4, election_timeout=None)
    sell(a, 20)
    d.stop(signal.SIGTERM)
    nodes.append(f := Node(rig, "n5", election_timeout=None))
    add(f.among(nodes), a)
    time.sleep(1)
    stop(nodes, signal.SIGTERM)
    clones = []
    for n in f, a, b:
        clones.append(clone := Node(rig, n.name, election_timeout=None))
        sh("rm", "-r", clone.dir); sh("cp", "-a", n.dir, clone.dir)
        control(rig.recover(clone, "--adopt"), "not adopted")
    serving_copies(rig, [clone.among([*clones, c, d]) for clone in clones], nodes)
    lead(clones[0], clones)
    for n in d, c, b, a:
        remove(n, clones[0])
    stop(clones[1:])
    if not rig.armed:
        serving(restart([clones[0].among(clones[:1])]))
    three = start([a, b, c])
    if not until(lambda: all(n.serves() for n in three), 10):
        print("they wait:", [n.http("/readyz") for n in three])
        def serve_or_ask() -> bool:
            return all(n.serves() for n in three) or any("so one voter more than a majority" in n.http("/readyz")[1] for n in three)
        require(until(serve_or_ask, 30), lambda: f"A, B and C neither serve nor ask to be vouched for: {[n.says() for n in three]}")
        vouch_for(rig, three)
    sold = sell(serving(three)[0], 70)
    stop([a, b, c], signal.SIGTERM)
    d.start()
    time.sleep(3)
    start([a, b, c])
    time.sleep(2)
    stop(clones)
    f.start()
    try:
        never_forgets(nodes, sold, 6)
    except Failed as failure:
        raise Failed(f"{failure}; slot/69={f.etcd.get('slot/69').rows()}; loss {f.reported_loss()}; {[n.says()[:70] for n in nodes]}")
    still_shows(nodes, sold)
    return "every sale stands"


def look(rig, n):
    return json.loads(subprocess.run([rig.binary, "inspect", n.dir, "--json"], capture_output=True).stdout)


def verdict(e, sold, before, extra=""):
    until(lambda: "halt" in e.says().lower() or e.serves(), 20)
    time.sleep(4)
    text = e.log.read_text().rpartition("opened /run")[2]
    words = f"{e.says()}; files with a sale before: {before}, after: {holders(e, b'slot/55')}; installed={'installed a checkpoint' in text}; {extra}"
    if e.serves():
        rows = insist(e.etcd.get, "slot/", LOCAL).rows()
        loss = e.reported_loss(); e.stop(signal.SIGTERM); log = look(e.rig, e)
        raise Failed(f"E is ready, its log is now {log['first_index']}..{log['last_index']}, it shows {len(rows.items() & sold.items())} of 70 sales, slot/69={rows.get('slot/69')}; loss {loss}; {words}")
    control(before, "E had no sale to keep")
    require(holders(e, b"slot/55"), words)
    return words


@case("stateless-witness-in-repeated-term", big=True)
def same_term(rig, big, clean=None):
    """A, B and E sell slots in term T. E is killed just after it has stored the first entry of term T+1. A and B are rolled back, and lead T+1 again
    with C and D. E returns without its state (disarmed: with it). It must keep its sales (D8)."""
    nodes = a, b, c, d, e = rig.nodes(5, election_timeout=None)
    four = [a, b, c, d]
    for n in four:
        n.flags |= dict(log_retain="200MiB")
    volumes = Volumes(rig, [a, b])
    rig.boot(nodes)
    sell(a, 20)
    first = insist(a.etcd.put, "x", "x").revision()
    control(until(lambda: churn(a, 8) or e.has_trimmed(first), 40), "E never trimmed")
    lead(a, nodes); serving(nodes)
    stop([c, d], signal.SIGTERM)
    serving([a, b, e])
    volumes.snapshot([a, b])
    sold = sell(a, 70)
    time.sleep(3)
    id = insist(a.etcd.members)[b.name][0]
    a.etcd.call("Maintenance/MoveLeader", encode((1, id)))
    time.sleep(0.02)
    if clean:  # E saves the later term as committed too
        time.sleep(3); e.stop(signal.SIGTERM)
    stop([e, a, b])
    print(seen := look(rig, e))
    armed, rig.armed = rig.armed, True
    volumes.roll_back([a, b])
    for n in a, b, d:  # so that C wins: E exposes A and B, which would end their term, and D would split the vote
        n.flags["election_timeout"] = "2s"
    serving(start(four))
    leader, won = by_role(four)[0], term(four)
    premise(leader in (c, d) and won == seen["last_term"], f"{leader} leads term {won}, and E's last is {seen['last_term']}")
    control(insist(a.etcd.claim, "slot/69", "bob").one(2), "the rollback lost nothing")
    each(lambda i: insist(a.etcd.put, f"k{i}", "x"), range(200))
    if big:
        put = by_role(four)[0].etcd.channel.unary_unary("/etcdserverpb.KV/Put")
        for _ in range(134):  # 67,000 small writes: more than the hashes that a node keeps in memory
            for f in [put.future(encode((1, "k"), (2, "x")), timeout=20) for _ in range(500)]: f.exception()
    if armed and clean != "kept":
        sh("rm", "-rf", e.dir / "state")
    before, t = holders(e, b"slot/55"), term(four)
    e.start()
    return verdict(e, sold, before, f"their term {t}; E: { {k: v for k, v in seen.items() if 'term' in k or 'commit' in k or 'last' in k} }")


@case("witness-in-repeated-term-halts")
def witness_in_repeated_term_halts(rig):
    """The same, but E keeps its state, and has saved the repeated term as committed. It must halt and say why (D8)."""
    words = same_term(rig, big=True, clean="kept")
    require("stopped serving" in words, words)
    return words


@case("stateless-witness-in-repeated-term-halts")
def stateless_witness_in_repeated_term_halts(rig):
    """E has lost its state, and has not saved the repeated term as committed. It must halt and say why (D8)."""
    words = same_term(rig, big=True)
    require("stopped serving" in words, words)
    return words


@case("two-vacancies-swap", how="swap")
@case("two-vacancies-reuse", how="reuse")
def two_vacancies(rig, how):
    """n4 and n5 are removed. swap: they are added again at each other's addresses. reuse: n4 is added at a new address, while its old address has been added
    for a machine that is yet to start. Both are added before either starts (disarmed: one after the other). They must join."""
    nodes = a, b, c, d, e = rig.cluster(5, election_timeout=None)
    sell(a, 20); lead(a, nodes)
    for n in d, e:
        remove(n, a); n.wipe()
    if how == "swap":
        d.name, e.name = e.name, d.name
        new = [d, e]
        for n in new: n.flags["name"] = n.name
    else:
        new = [Node(rig, "n4", election_timeout=None)]
    if rig.armed:
        for n in {*new, d}:
            r = until(lambda: a.etcd.call("Cluster/MemberAdd", encode((1, f"http://{n.peer}"))), 8)
            control(r, "a vacancy was refused")
    for n in new:
        n.among([a, b, c, *new]).flags["join"] = "true"
        if rig.armed: n.start()
        else: add(n, a)
    serving(new, 20, require)
    return "joined"


@case("witness-with-empty-log-flip", harm="flip")
@case("witness-with-empty-log-sound", harm=None)
def empty_log(rig, harm, empty=True):
    """A, B and C sell in term T+1. E catches up by a checkpoint while they are idle, so its log is empty. A, B and C are rolled back to T, and D
    leads T+1 again. E returns, with or without a flipped bit in its state. It must keep its sales and not serve (D8)."""
    nodes = a, b, c, d, e = rig.nodes(5, election_timeout=None)
    four = [a, b, c, d]
    volumes = Volumes(rig, [a, b, c])
    rig.boot(nodes); sell(a, 20); lead(a, nodes); serving(nodes)
    stop([d, e], signal.SIGTERM); serving([a, b, c])
    volumes.snapshot([a, b, c])
    lead(b, [a, b, c])
    sold = sell(b, 70)
    each(lambda i: insist(b.etcd.put, f"big/{i}", row(i)[1]), range(4))
    outrun([a, b, c]); time.sleep(3)
    c.stop(); e.start()
    serving([e]); time.sleep(2)
    if not empty: insist(b.etcd.put, "one", "more"); time.sleep(1)
    e.stop(signal.SIGTERM)
    print(seen := look(rig, e))
    power_cut([a, b, c])
    armed, rig.armed = rig.armed, True
    volumes.roll_back([a, b, c])
    for n in four: n.flags["log_retain"] = "200MiB"
    for n in a, b, c: n.flags["election_timeout"] = "2s"
    serving(start(four))
    premise(by_role(four)[0] is d and term(four) == seen["last_term"], f"leader {by_role(four)[0]}, term {term(four)}; {seen}")
    control(insist(d.etcd.claim, "slot/69", "bob").one(2), "the rollback lost nothing")
    each(lambda i: insist(d.etcd.put, f"k{i}", "x"), range(seen["last_index"] + 300))
    SALE = row(1)[1][100:120]  # a value that only the lost history has
    before = holders(e, SALE)
    if armed and harm:
        if harm == "value": flip(*e.find(1)[0])
        else:
            f = max((e.dir / "state").rglob("*.sst"), key=lambda f: f.stat().st_size)
            flip(f, f.stat().st_size - 20 if harm == "flip" else 100)
    e.start()
    views, t0 = {}, now()
    while now() < t0 + 6:
        r = e.etcd.get("slot/", timeout=0.5); l = e.etcd.get("slot/", LOCAL, timeout=0.5)
        views.setdefault((e.http("/readyz")[0], r and (len(r.rows()), r.rows().get("slot/69")) or None, l and (len(l.rows()), l.rows().get("slot/69")) or None), round(now() - t0, 2)); time.sleep(.01)
    time.sleep(6)
    text = e.log.read_text().rpartition("opened /run")[2]
    words = f"{e.says()[:130]}; installed={'installed a checkpoint' in text}; files with a lost value: {before} -> {holders(e, SALE)}; log was {seen['first_index']}..{seen['last_index']}; views {views}; loss {e.reported_loss()}"
    require(not e.serves() and holders(e, SALE) and not any(k[0] == 200 and k[1] for k in views), words)
    return words


@case("forked-witness-is-a-donor")
def forked_donor(rig):
    """As stateless-witness-in-repeated-term, but E (n1) keeps its state and has saved its commit. It returns and does not halt (disarmed: it stays down).
    Then another node loses its state. That node must not take E's."""
    nodes = e, a, b, c, d = rig.nodes(5, election_timeout=None)
    four = [a, b, c, d]
    volumes = Volumes(rig, [a, b])
    rig.boot(nodes); sell(a, 20); outrun(nodes)
    lead(a, nodes); serving(nodes)
    stop([c, d], signal.SIGTERM); serving([a, b, e])
    volumes.snapshot([a, b])
    lead(b, [a, b, e])
    sold = sell(b, 70); time.sleep(3)
    e.stop(signal.SIGTERM); stop([a, b])
    print(seen := look(rig, e))
    armed, rig.armed = rig.armed, True
    volumes.roll_back([a, b])
    for n in four: n.flags["log_retain"] = "200MiB"
    a.flags["election_timeout"] = b.flags["election_timeout"] = "2s"
    serving(start(four))
    l = by_role(four)[0]
    premise(l in (c, d) and term(four) == seen["last_term"], "another leader or term than the case needs")
    control(insist(a.etcd.claim, "slot/69", "bob").one(2), "the rollback lost nothing")
    put = l.etcd.channel.unary_unary("/etcdserverpb.KV/Put")
    for _ in range(134):
        for f in [put.future(encode((1, "k"), (2, "x")), timeout=20) for _ in range(500)]: f.exception()
    for n in a, b:  # the operator replaces the two disks, so E cannot expose them
        n.wipe(); serving(start([n]))
        insist(lambda: (m := l.etcd.members()) and len(m) == 5 and not any(x[1] for x in m.values()))
    if armed: e.start()
    time.sleep(6); serving(four); said = e.says()[:140]
    v = c if l is d else d
    v.stop(signal.SIGTERM); sh("rm", "-rf", v.dir / "state"); v.start()
    views, t0 = {}, now()
    while now() < t0 + 10:
        r = v.etcd.get("slot/", timeout=0.5)
        views.setdefault((v.http("/readyz")[0], r and (len(r.rows()), r.rows().get("slot/69")) or None), round(now() - t0, 2)); time.sleep(.01)
    fetched = [x[28:] for x in v.log.read_text().rpartition("opened /run")[2].splitlines() if "fetching" in x or "installed" in x]
    words = f"views {views}; {fetched}; {v.says()[:150]}; E: {said}"
    require(v.serves() and not any(k[1] and k[1][1] != b"bob" for k in views), words)
    return words


@case("nearly-full-node-fetches", spare=1)
def tight(rig, spare, damage=True):
    """C misses one write (disarmed: none). It starts on a nearly full disk with a damaged table. Does it mend without more room?"""
    nodes = a, b, c = rig.cluster(3, election_timeout=None)
    sold = sell(a, 70); fill(a, 4); outrun(nodes); lead(a, nodes); serving(nodes); time.sleep(1)
    c.stop(signal.SIGTERM)
    if rig.armed: insist(a.etcd.put, "x", "y")
    for f in list((c.dir / "state").glob("db-*/*.sst")) * damage: flip(f, f.stat().st_size - 20)
    c.squeeze(spare); c.start()
    ok = until(c.serves, 20); text = c.log.read_text().rpartition("opened /run")[2]
    words = f"fetched={'installed' in text}; free {shutil.disk_usage(c.disk).free >> 10} KiB; {c.says()}"
    require(ok, words)
    return words


@case("witness-with-empty-log-later-terms", over=True)
def later_term(rig, later=True, empty=True, over=False):
    """As witness-with-empty-log, but the others have held two more elections when E returns. E must halt, and must not serve."""
    nodes = a, b, c, d, e = rig.nodes(5, election_timeout=None)
    four = [a, b, c, d]
    volumes = Volumes(rig, [a, b, c])
    rig.boot(nodes); sell(a, 20); lead(a, nodes); serving(nodes)
    stop([d, e], signal.SIGTERM); serving([a, b, c])
    volumes.snapshot([a, b, c])
    lead(b, [a, b, c])
    sold = sell(b, 70)
    each(lambda i: insist(b.etcd.put, f"big/{i}", row(i)[1]), range(4))
    outrun([a, b, c]); time.sleep(3)
    c.stop(); e.start()
    serving([e]); time.sleep(2)
    if not empty: insist(b.etcd.put, "one", "more"); time.sleep(1)
    e.stop(signal.SIGTERM)
    print(seen := look(rig, e))
    power_cut([a, b, c])
    rig.armed = True
    volumes.roll_back([a, b, c])
    for n in four: n.flags["log_retain"] = "200MiB"
    for n in a, b, c: n.flags["election_timeout"] = "2s"
    serving(start(four))
    premise(by_role(four)[0] is d and term(four) == seen["last_term"], f"leader {by_role(four)[0]}, term {term(four)}; {seen}")
    control(insist(d.etcd.claim, "slot/69", "bob").one(2), "the rollback lost nothing")
    each(lambda i: insist(d.etcd.put, f"k{i}", "x"), range(seen["last_index"] + 50))
    if over: each(lambda i: insist(d.etcd.put, f"slot/{i}", "bob"), range(20, 70))  # slots that are free in their history
    if later: lead(a, four); serving(four); lead(d, four); serving(four)
    time.sleep(1)
    SALE = row(1)[1][100:120]
    before = holders(e, SALE)
    e.start()
    views, t0 = {}, now()
    while now() < t0 + (8 if empty else 25):
        r = e.etcd.get("slot/", timeout=0.5); l = e.etcd.get("slot/", LOCAL, timeout=0.5)
        views.setdefault((e.http("/readyz")[0], r and (len(r.rows()), r.rows().get("slot/69")) or None, l and (len(l.rows()), l.rows().get("slot/69")) or None), round(now() - t0, 2)); time.sleep(.005)
    said = e.says(); e.stop(signal.SIGTERM); after = look(rig, e)
    stop(four); control(rig.recover(e), "recover")
    for n in four: n.wipe()
    start(nodes); control(rig.attempt("init", "--from-seed", "--endpoints", endpoints(nodes)), "init"); serving([e])
    kept = list(insist(e.etcd.get, "slot/").rows().values()).count(b"alice")
    words = f"a cluster recovered from E has {kept} of alice's 70 sales; {said[70:]}; files with a lost value {before} -> {holders(e, SALE)}; log {seen['first_index']}..{seen['last_index']} -> {after['first_index']}..{after['last_index']}; views {views}"
    require("stopped serving" in said and kept == 70 and not any(k[1] for k in views), words)
    return words


@case("witness-without-log")
@case("witness-without-log-trimmed", trim=True)
def without_log(rig, trim=False):
    """A, B and E sell in term T+1, and E stops cleanly. A and B are rolled back, and the four lead T+1 again. E returns with its state, but without its log.
    It must halt and keep its sales (D8). trimmed: the others no longer have those entries."""
    nodes = a, b, c, d, e = rig.nodes(5, election_timeout=None)
    four = [a, b, c, d]
    for n in four * (not trim): n.flags["log_retain"] = "200MiB"
    volumes = Volumes(rig, [a, b])
    rig.boot(nodes); sell(a, 20); lead(a, nodes); serving(nodes)
    stop([c, d], signal.SIGTERM); serving([a, b, e])
    volumes.snapshot([a, b])
    lead(b, [a, b, e])
    sell(b, 70); time.sleep(3)
    e.stop(signal.SIGTERM); stop([a, b]); print(seen := look(rig, e))
    armed, rig.armed = rig.armed, True
    volumes.roll_back([a, b])
    a.flags["election_timeout"] = b.flags["election_timeout"] = "2s"
    serving(start(four)); l = by_role(four)[0]
    premise(term(four) == seen["last_term"], "another term than the case needs")
    control(insist(l.etcd.claim, "slot/69", "bob").one(2), "the rollback lost nothing")
    each(lambda i: insist(l.etcd.put, f"k{i}", "x"), range(200))
    each(lambda i: insist(l.etcd.put, f"slot/{i}", "bob"), range(20, 60))
    if trim: outrun(four)
    lead(a, four); serving(four); lead(d, four); serving(four)
    if armed: sh("rm", "-rf", e.dir / "log")
    e.start(); views, t0 = {}, now()
    while now() < t0 + 12:
        r = e.etcd.get("slot/", timeout=0.5)
        views.setdefault((e.http("/readyz")[0], r and (len(r.rows()), r.rows().get("slot/69")) or None), round(now() - t0, 2)); time.sleep(.005)
    said = e.says() + f"; loss {e.reported_loss()}; in its directory {sorted(f.name for f in e.dir.iterdir())}"; e.stop(signal.SIGTERM)
    stop(four); control(rig.recover(e), "recover")
    for n in four: n.wipe()
    start(nodes); control(rig.attempt("init", "--from-seed", "--endpoints", endpoints(nodes)), "init"); serving([e])
    kept = list(insist(e.etcd.get, "slot/").rows().values()).count(b"alice")
    words = f"a cluster recovered from E has {kept} of alice's 70 sales; {said}; linearizable views of E {views}"
    require("stopped serving" in said and kept == 70 and not any(k[1] and k[1][1] != b"bob" for k in views), words)
    return words


@case("witness-killed-after-catch-up")
def killed_after_catch_up(rig):
    """A, B and C sell in term T+1. E catches up by a checkpoint while clients write, and is killed 0.2 s after it has installed it (disarmed: 3 s).
    A, B and C are rolled back, D leads T+1 again, and they trim their logs. E must halt and keep its sales (D8)."""
    nodes = a, b, c, d, e = rig.nodes(5, election_timeout=None)
    four = [a, b, c, d]
    volumes = Volumes(rig, [a, b, c])
    rig.boot(nodes); sell(a, 20); lead(a, nodes); serving(nodes)
    stop([d, e], signal.SIGTERM); serving([a, b, c])
    volumes.snapshot([a, b, c])
    lead(b, [a, b, c])
    sell(b, 70); outrun([a, b, c]); time.sleep(3)
    with Bystanders([a, b, c], pause=0.003):
        e.start(); control(until(lambda: "installed a checkpoint" in e.log.read_text(), 20, .005), "no checkpoint")
        time.sleep(0.2 if rig.armed else 3); shown = e.etcd.get("slot/", LOCAL, timeout=.1); e.stop()
    print(seen := look(rig, e))
    rig.armed = True
    power_cut([a, b, c]); volumes.roll_back([a, b, c])
    for n in a, b, c: n.flags["election_timeout"] = "2s"
    serving(start(four))
    premise(term(four) == seen["last_term"], f"term {term(four)}; {seen}")
    control(insist(d.etcd.claim, "slot/69", "bob").one(2), "the rollback lost nothing")
    each(lambda i: insist(d.etcd.put, f"k{i}", "x"), range(seen["last_index"] + 50)); outrun(four)
    for n in a, b, c:  # the operator replaces those disks, so E cannot expose them
        n.wipe(); serving(start([n]))
        insist(lambda: (m := d.etcd.members()) and len(m) == 5 and not any(x[1] for x in m.values()))
    e.start(); until(lambda: e.serves() or "stopped serving" in e.says(), 15); time.sleep(4)
    words = f"E showed {shown and len(shown.rows())} sales before the kill; now {e.says()}"
    if e.serves():
        raise Failed(f"{words}; it shows {list(insist(e.etcd.get, 'slot/', LOCAL).rows().values()).count(b'alice')} of 70; loss {e.reported_loss()}; {sorted(f.name for f in e.dir.iterdir())}")
    require("stopped serving" in words, words)
    return words
