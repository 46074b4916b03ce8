"""Old disks meet slow voters, and leaders that remember little."""
import json, re, signal, time
from cases import case
from cases.consensus import Volumes, power_cut
from etcd import *
from rig import *


def lead(target, nodes):
    def done():
        leader = by_role(nodes)[0]
        if leader is not target:
            leader.etcd.call("Maintenance/MoveLeader", encode((1, insist(leader.etcd.members)[target.name][0])))
        return by_role(nodes)[0] is target
    control(until(done, 30), f"{target} does not lead")


@case("two-old-disks-slow-holder")
def two_old_disks_slow_holder(rig):
    """D and E are down while A, B and C sell slots. The power fails, and all five boot together, B and C on snapshots that are a second
    old. A has every sale, and is up and answers before the others start. Its log's writes and flushes take 0.1 s each (disarmed: they
    do not). The election timeout is the default. The sales must stand."""
    nodes = a, b, c, d, e = rig.nodes(5, election_timeout=None)
    volumes = Volumes(rig, [b, c])
    a.shimmed = True
    sell(rig.boot(nodes)[0], 20)
    stop([d, e], signal.SIGTERM)
    serving([a, b, c])
    time.sleep(5)
    insist(a.etcd.put, "x", "x")  # A saves what it has witnessed now, and next in two seconds
    time.sleep(0.3)
    volumes.snapshot([b, c])
    sold = sell(a, 40)
    power_cut(nodes)
    armed, rig.armed = rig.armed, True
    volumes.roll_back([b, c])
    if armed:
        a.fault(f"slow:{a.dir}/log")
    a.start()
    control(until(lambda: a.http("/status")[0] == 200 and a.etcd.status(), 30), "A does not answer")
    time.sleep(1)
    t0 = now()
    start([b, c, d, e])
    try:
        never_forgets(nodes, sold, 10)
    except Failed as failure:
        time.sleep(5)
        raise Failed(f"{failure}; later {[n for n in nodes if n.serves()]} serve, loss reported: {d.reported_loss()}; {a.says()}; "
                     f"A shows {(r := a.etcd.get('slot/', LOCAL)) and sum(v == b'alice' for v in r.rows().values())} of 40")
    control(not any("old copy" in n.log.read_text() for n in (b, c)), "A had saved what it witnessed")
    a.fault_link.unlink(missing_ok=True)
    still_shows(nodes, sold)
    return "every sale stands"


@case("rollback-beside-a-flipped-tail", how="flip")
@case("rollback-beside-an-unreadable-tail", how="eio")
def rollback_beside_a_damaged_tail(rig, how):
    """A and B sell a slot while C is down. The power fails. B boots on a snapshot from before the sale (disarmed: on its own disk), and
    A's copy of the sale is damaged. All three are up. The cluster may wait, but must not sell the slot again (D4)."""
    nodes = a, b, c = rig.nodes(3, election_timeout=None)
    volumes = Volumes(rig, [b])
    sell(rig.boot(nodes)[0], 20)
    c.stop(signal.SIGTERM)
    serving([a, b])
    time.sleep(5)
    insist(a.etcd.put, "x", "x")  # A saves what it has witnessed now, and next in two seconds
    time.sleep(0.3)
    volumes.snapshot([b])
    control(insist(a.etcd.claim, "berth", "<<alice>>").one(2), "not sold")
    power_cut(nodes)
    volumes.roll_back([b])
    path, at = next((f, at) for f, data in a.log_files().items() if (at := data.find(b"<<alice>>")) >= 0)
    if how == "flip":
        flip(path, at)
    else:
        a.shimmed = True
        a.fault(f"eio:{path.stat().st_ino}:{at // 4096 * 4096}")
    start(nodes)
    answer = until(lambda: c.etcd.claim("berth", "bob"), 25)
    require(not (answer and answer.one(2)), f"sold twice; {a.says()}")
    require(answer or "--adopt" in c.http("/readyz")[1] or "old copy" in b.log.read_text(), f"it waits, and names no remedy: {c.says()}")
    return "not sold again" if answer else c.says()


@case("rollback-beside-a-file-backup", how="copy")
@case("rollback-beside-an-exposed-rollback", how="exposed")
def rollback_beside_copy(rig, how):
    """C is down while A and B sell slots. The power fails. A boots on a snapshot that nobody can expose (disarmed: on its own disk).
    B is put back from a file backup, or boots on a snapshot that its peers expose. No sold slot may be shown as free."""
    nodes = a, b, c = rig.nodes(3, election_timeout=None)
    volumes = Volumes(rig, [a, b])
    sell(rig.boot(nodes)[0], 20)
    b.stop(signal.SIGTERM)
    sh("cp", "-a", b.dir, backup := rig.root / "b-backup")
    volumes.snapshot([b])
    serving(start([b]))
    time.sleep(3)
    c.stop(signal.SIGTERM)
    serving([a, b])
    time.sleep(3)
    volumes.snapshot([a])
    sold = sell(a, 40)
    time.sleep(5)
    power_cut(nodes)
    volumes.roll_back([a])
    if how == "copy":
        sh("rm", "-rf", b.dir)
        sh("cp", "-a", backup, b.dir)
    else:
        rig.armed = True
        volumes.roll_back([b])
    start(nodes)
    try:
        never_forgets(nodes, sold, 15)
    except Failed as failure:
        time.sleep(5)
        raise Failed(f"{failure}; later {[n for n in nodes if n.serves()]} serve, loss reported: {[n.reported_loss() for n in nodes]}; "
                     f"B said: {re.findall(r'this disk (?:may be|is) an old copy.{0,60}', b.log.read_text())}")
    return c.says()


@case("relaxed-moved-holder")
def relaxed_moved_holder(rig):
    """Relaxed. D and E are stopped while A, B and C sell slots. A and B, a minority, lose power. C is stopped cleanly, and its directory
    is moved with `cp -a` (disarmed: it is not). C starts first, and then the rest. The sales must stand, once C is adopted."""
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
    stop([a, b])  # at once, before their next sync
    run.cut_power([a, b])
    c.stop(signal.SIGTERM)
    ends = {n: json.loads(subprocess.check_output([rig.binary, "inspect", n.dir, "--json"]))["last_index"] for n in (a, b, c)}
    premise(ends[c] > max(ends[a], ends[b]) + 1, f"the power cut took nothing: {ends}")
    if rig.armed:
        sh("cp", "-a", c.dir / "log", c.dir / "new"); sh("rm", "-rf", c.dir / "log"); sh("mv", c.dir / "new", c.dir / "log")
    c.start()
    time.sleep(1)
    start([a, b, d, e])
    try:
        never_forgets(nodes, sold, 10)
    except Failed as failure:
        time.sleep(5)
        raise Failed(f"{failure}; logs ended at {ends}; later {[n for n in nodes if n.serves()]} serve; loss {a.reported_loss()}; C's files with the last "
                     f"but one sale: {[str(f.relative_to(c.dir)) for f in c.dir.rglob('*') if f.is_file() and list(sold)[-2].encode() in f.read_bytes()]}; "
                     f"C set aside {c.status().get('set_aside_bytes')} bytes")
    if rig.armed:
        require(until(lambda: f"{c}'s disk is a copy" in a.says(), 10), f"it waits, and names no remedy: {a.says()}")
        c.stop(signal.SIGTERM)
        control(rig.recover(c, "--adopt"), "not adopted")
        c.start()
    still_shows(nodes, sold)
    return f"every sale stands; logs ended at {ends}"


def holders(n, text):
    return [str(f.relative_to(n.dir)) for f in n.dir.rglob("*") if f.is_file() and text in f.read_bytes()]


@case("witness-lost-state-plain", how="plain")
@case("witness-lost-state-member-off", how="off")
@case("witness-lost-state-power-cut", how="power")
def witness_lost_state(rig, how):
    """A, B and E sell slots while C and D are down, and E is stopped cleanly. A and B boot on older snapshots, and go on with C and D.
    E's state directory is lost (disarmed: it is not), but its log has every sale. It returns, and must halt and keep them (D8)."""
    nodes = a, b, c, d, e = rig.nodes(5, election_timeout=None)
    four = [a, b, c, d]
    volumes = Volumes(rig, [a, b])
    rig.boot(nodes)
    churn(a, 40)
    sell(a, 20)
    outrun(nodes)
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
    outrun(four)
    lead(c, four)
    if armed:
        sh("rm", "-rf", e.dir / "state")
    before = holders(e, b"slot/55")
    if how == "off":
        d.pause()
    if how == "power":
        power_cut(nodes)
        start(four)
    e.start()
    until(lambda: "halt" in e.says().lower() or e.serves(), 25)
    how == "off" and d.resume()
    time.sleep(8)
    words = f"{e.says()}; files with a sale before: {before}, after: {holders(e, b'slot/55')}; installed={'installed a checkpoint' in e.log.read_text()}"
    if e.serves():
        rows = insist(e.etcd.get, "slot/", LOCAL).rows()
        raise Failed(f"E is ready, shows {len(rows.items() & sold.items())} of 70 sales, slot/69={rows.get('slot/69')}; loss {e.reported_loss()}; {words}")
    require(holders(e, b"slot/55"), words)
    return words


@case("witness-meets-leader-killed-in-catch-up", how="kill")
@case("witness-meets-leader-that-lost-its-log", how="log")
def witness_meets_short_history(rig, how):
    """A, B and E sell slots while C and D are down, and E is stopped cleanly. A and B boot on older snapshots, and go on with C and D.
    C falls behind the log, and is killed as it begins to catch up; or it loses its log directory (disarmed: neither). C leads when E
    returns with the only copy of the sales. E must halt and keep them."""
    nodes = a, b, c, d, e = rig.nodes(5, election_timeout=None)
    four = [a, b, c, d]
    volumes = Volumes(rig, [a, b])
    sell(rig.boot(nodes)[0], 20)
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
    if how == "kill":
        c.stop(signal.SIGTERM)
        lead(a, [a, b, d]); lead(d, [a, b, d]); lead(a, [a, b, d])  # elections, as time goes by
        outrun([a, b, d])
        c.start()
        control(until(lambda: "following from here" in c.log.read_text(), 20, 0.01), "C did not skip")
        if armed:
            time.sleep(0.3)
            c.stop()
            c.start()
    else:
        outrun(four)
        time.sleep(3)
        c.stop(signal.SIGTERM)
        if armed:
            sh("rm", "-rf", c.dir / "log")
        c.start()
    serving(four)
    control(until(lambda: not any(learner for _, learner in insist(a.etcd.members).values()), 30), "C does not vote")
    outrun(four)
    lead(c, four)
    e.start()
    until(lambda: "halt" in e.says().lower() or e.serves(), 25)
    time.sleep(5)
    words = e.says()
    if e.serves():
        rows = insist(e.etcd.get, "slot/", LOCAL).rows()
        raise Failed(f"E is ready, shows {len(rows.items() & sold.items())} of 70 sales, and slot/69={rows.get('slot/69')}; loss reported: "
                     f"{e.reported_loss()}; its files with a sale: {[str(f.relative_to(e.dir)) for f in e.dir.rglob('*') if f.is_file() and b'slot/55' in f.read_bytes()]}")
    return words


def own_groups(nodes):
    """So that the firewall can tell whose connection it sees."""
    for i, n in enumerate(nodes):
        n.gid = 5000 + i
        n.wrapper = ["setpriv", f"--regid={n.gid}", "--clear-groups"]


def cut(pairs):
    rules = "; ".join(f"meta skgid {p.gid} ip daddr {q.ip} tcp dport {PEER} drop" for a, b in pairs for p, q in ((a, b), (b, a)))
    sh("nft", f"table ip t {{ chain c {{ type filter hook output priority 0; {rules}; }}; }}")


@case("longer-log-stops-slow-quorum", away=False, slow=3)
@case("longer-log-stops-quorum-one-slow", away=False, slow=1)
@case("longer-log-away-slow-quorum", away=True, slow=3)
def longer_log_stops_slow_quorum(rig, away, slow):
    """After a power cut, X has the longest log and reaches only Y, which has the next longest. Y, P, Q and R reach each other, and are a
    quorum. The log writes and flushes of some take 0.1 s (disarmed: none). Within two minutes they must serve, or Y must name X, and they must serve once X is stopped. As a control, X stays down."""
    nodes = rig.nodes(5, election_timeout=None)
    own_groups(nodes)
    for n in nodes:
        n.shimmed = True
    sold = sell(rig.boot(nodes)[0], 20)
    time.sleep(1)
    x, y, *rest = by_role(nodes)
    stop(rest)
    x.etcd.put("k", "1", 0.08)
    y.stop()
    x.etcd.put("k", "2", 0.08)
    power_cut(nodes)
    cut([(x, n) for n in rest])
    for n in rest[:slow] if rig.armed else []:
        n.fault(f"slow:{n.dir}/log")
    t0 = now()
    start([y, *rest] + [x] * (not away))
    def serves_by_its_advice():
        if not away and y.has_started() and f"{x.name} has entries that this node lacks" in y.http("/readyz")[1]:
            x.stop()
        return y.etcd.put("k", "3", 5)
    served = until(serves_by_its_advice, 120)
    took = now() - t0
    ends = {n: re.findall(r"opened .* last=(\d+)", n.log.read_text())[-1] for n in (x, y, *rest)}
    if not served:
        words, terms = y.says(), term([y])
        x.stop()
        t0 = now()
        served = until(lambda: y.etcd.put("k", "3", 5), 60)
        raise Failed(f"no write in 120 s; term {terms}; logs end at {ends}; {words}; after X was killed, served={bool(served)} in {now() - t0:.0f} s")
    return f"served after {took:.0f} s; logs end at {ends}"


for ms in (100, 125, 140, 160):
    @case(f"far-elections-{ms}", ms=ms)
    def far_elections(rig, ms):
        """Kills the leader of members that are far apart."""
        nodes = rig.nodes(5, election_timeout=None)
        link = Distance(nodes)
        rig.boot(nodes)
        link.delay, times = ms / 1000, []
        for _ in range(8):
            time.sleep(2)
            leader, *rest = by_role(nodes)
            leader.stop()
            t0 = now()
            require(until(lambda: rest[0].etcd.put("k", "v", 5), 60), f"no write in 60 s, after {times}: {rest[0].says()}")
            times.append(round(now() - t0, 1))
            serving(start([leader]))
        return f"{times} term {term(nodes)}"


@case("relaxed-stop-then-recover", together=True)
@case("relaxed-stop-in-turn-then-recover", together=False)
def relaxed_stop_then_recover(rig, together):
    """A healthy relaxed cluster is stopped with SIGTERM (disarmed: followers first), long after its last write. A node is recovered.
    Writes that it knows to be committed must keep their revisions."""
    nodes = rig.cluster(5, durability="relaxed", election_timeout=None)
    sold = sell(nodes[0], 200)
    revisions = lambda n: {kv.one(1): kv.one(3) for kv in insist(n.etcd.get, "slot/").subs(2)}
    before = revisions(nodes[0])
    time.sleep(5)
    order = by_role(nodes)
    if together and rig.armed:
        stop(order, signal.SIGTERM)
    else:
        for n in order if rig.armed else reversed(order):
            n.stop(signal.SIGTERM)
    says = {n: re.findall(r"possible loss from revision (\d+)", rig.tool("recover", n.dir, "--runtime-dir", n.runtime, keep=1 << 20)[1]) for n in order}
    seed = min(order, key=lambda n: int(says[n][0]))
    control(rig.recover(seed), "not recovered")
    others = [n for n in nodes if n is not seed]
    for n in others:
        n.wipe()
    start(nodes)
    control(rig.attempt("init", "--from-seed", "--endpoints", endpoints(nodes)), "no init")
    after = revisions(serving(nodes)[0])
    moved = sum(after[k] != v for k, v in before.items())
    words = f"loss would start at {says}; {moved} of {len(before)} old sales have a new revision; reported {seed.reported_loss()}"
    require(not moved, words)
    return words


@case("loop-0.25-slow-leader", period=0.25, slow=1, reboots=0)
@case("loop-0.25-slow-reboot", period=0.25, slow=1, reboots=1)
def crash_loop(rig, period, slow, reboots):
    """One node of five restarts every `period` seconds. The others' log writes and flushes take 0.1 s. A follower reboots, or the leader is killed."""
    nodes = rig.nodes(5, election_timeout=None)
    for n in nodes: n.shimmed = True
    sell(rig.boot(nodes)[0])
    *others, sick = by_role(nodes)
    def loop():
        while True: sick.stop(); sick.start(); time.sleep(period)
    period and background(loop)
    for n in others * slow: n.fault(f"slow:{n.dir}/log")
    time.sleep(2)
    n = others[1 if reboots else 0]
    n.power_off() if reboots else n.stop()
    t0 = now(); n.start()
    with Bystanders(others[2:3]) as load:
        ok = until(lambda: n.serves() and not json.loads(n.http("/status")[1]).get("unconfirmed"), 40)
    require(ok, lambda: f"{load.outcomes} term {term(nodes)} {n.says()}")
    return f"{now() - t0:.1f} s {load.outcomes}"
