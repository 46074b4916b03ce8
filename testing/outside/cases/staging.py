"""A staging cluster that runs on adopted copies of production's disks, and a rehearsal at a former address."""
import contextlib, re, signal, socket, subprocess, time
from cases import case
from cases.old_disks import Volumes, lead
from etcd import *
from rig import *


def view(nodes):
    def one(n):
        lines = re.findall(r"members: (.*?)(?: index|$)", n.log.read_text(), re.M)
        return f"{n}@{n.ip}: [{re.sub('=[0-9a-f]+', '', lines[-1]) if lines else ''}] {n.http('/readyz')[1].strip()[:60] if n.proc else 'down'}"
    return [one(n) for n in nodes]


def stage(rig, nodes, count=3):
    """Copies of the first members, taken while production is stopped, run at other addresses. The rest of their command line is production's."""
    clones = []
    stop(nodes, signal.SIGTERM)
    for n in nodes[:count]:
        clones.append(clone := Node(rig, n.name, election_timeout=None))
        sh("rm", "-r", clone.dir); sh("cp", "-a", n.dir, clone.dir)
        control(rig.recover(clone, "--adopt"), "not adopted")
    serving(start(nodes))
    return serving_copies(rig, [clone.among([*clones, *nodes[count:]]) for clone in clones], nodes)


def newcomer(rig, clones, others, learner=False):
    s = Node(rig, "s6", election_timeout=None, join="true").among([])
    s.among([*clones, *others, s])
    if learner:
        insist(clones[0].etcd.call, "Cluster/MemberAdd", encode((1, f"http://{s.peer}"), (2, 1)))
        serving(start([s]))
    else:
        add(s, clones[0])
    return s


@case("staging-newcomer-sells-twice")
def newcomer_sells_twice(rig):
    """Staging, from copies of A, B and C, adds a learner, and removes E and C. Production's A, C and E sell slots while B and D are down. They
    stop, and B and D start. Two of five must not serve. Disarmed, staging's learner is stopped before."""
    nodes = a, b, c, d, e = rig.cluster(5, election_timeout=None)
    sell(a, 20)
    clones = stage(rig, nodes)
    s = newcomer(rig, clones, [d, e], learner=True)
    lead(clones[0], clones)
    remove(e, clones[0]); remove(c, clones[0])
    time.sleep(1)
    if not rig.armed:
        s.stop()
    stop([b, d], signal.SIGTERM)
    sold = sell(serving([a, c, e])[0], 70)
    stop([a, c, e], signal.SIGTERM)
    start([b, d])
    try:
        never_forgets([b, d], sold, 6)
    except Failed as failure:
        raise Failed(f"{failure}; slot/69={b.etcd.get('slot/69').rows()}; loss {b.reported_loss()}; {view(nodes)}")
    still_shows([b, d, *start([a, c, e])], sold)
    return view(nodes)


@case("staging-newcomer-restart", how="restart")
@case("staging-newcomer-pause", how="pause")
@case("staging-newcomer-pause-unlisted", how="pause", lists=False)
@case("staging-newcomer-powercut", how="powercut")
@case("staging-newcomer-wipe", how="wipe")
def newcomer_plain(rig, how, lists=True):
    """Staging, from copies of A, B and C, adds a voter, which leads it. Production then has one ordinary fault. It must keep its
    five members and its sales, and show none of staging's writes. Disarmed, staging's new member is stopped before the fault."""
    nodes = a, b, c, d, e = rig.cluster(5, election_timeout=None)
    sell(a, 20)
    clones = stage(rig, nodes)
    if not lists:  # no command line of staging has an address of production
        serving(restart([clone.among(clones) for clone in clones]))
    s = newcomer(rig, clones, [d, e] * lists)
    lead(s, [*clones, s])
    each(lambda i: insist(s.etcd.put, f"staging/{i}", "test"), range(300))
    sold = sell(a, 70)
    if not rig.armed:
        s.stop()
    for _ in range(6):
        if how == "restart":
            d.stop(signal.SIGTERM); d.start()
        elif how == "wipe":
            d.wipe(); time.sleep(1); d.start()
        elif how == "pause":
            for n in a, b, c: n.pause()
            time.sleep(2)
            for n in a, b, c: n.resume()
        else:
            for n in nodes: n.power_off()
            start([d, e]); time.sleep(2); start([a, b, c])
        ok = until(lambda: all(n.serves() for n in nodes), 25)
        require(ok, lambda: view(nodes))
        for n in nodes:
            require(not (r := n.etcd.get("staging/")) or not r.rows(), lambda: f"{n} shows staging's rows; {view(nodes)}")
            require("s6" not in n.etcd.members(), lambda: view(nodes))
        still_shows(nodes, sold)
    return "unharmed"


@case("staging-volume-5", left=5)
@case("staging-volume-3", left=3)
@case("staging-volume-1", left=1)
def staging_volume(rig, left, copies=3):
    """Staging, from copies of A, B and C, shrinks to `left` members, and is shut down. Production is healthy. A boots with staging's volume in place
    of its own (disarmed: with an empty one), and is stopped after 6 s. The other four must go on, and no node may forget a sale."""
    nodes = a, *rest = rig.cluster(5, election_timeout=None)
    sell(a, 20)
    clones = stage(rig, nodes, copies)
    lead(clones[0], clones)
    for n in reversed(nodes[left:]):
        remove(n, clones[0])
    time.sleep(1)
    stop(clones, signal.SIGTERM)
    sold = sell(a, 70)
    lead(rest[-1], nodes)
    own = a.swap_disk(clones[0].swap_disk() if rig.armed else None)
    a.start()
    try:
        never_forgets(nodes, sold, 6)
        words = ""
    except Failed as failure:
        words = f"{failure}; "
    a.swap_disk(own)
    a.start()
    require(until(lambda: all(n.serves() for n in nodes), 20) and not words, lambda: f"{words}with A's own disk back: {view(nodes)}")
    still_shows(nodes, sold)
    return "unharmed"


@case("staging-takes-empty-disk")
def takes_empty(rig, copies=3, leader_stalls=False):
    """Staging's new member leads it. Production is healthy, and D's disk is replaced, up to 80 times. Disarmed, that member is stopped first."""
    nodes = a, b, c, d, e = rig.cluster(5, election_timeout=None)
    sell(a, 20)
    clones = stage(rig, [a, b, c, e, d], copies)
    s = newcomer(rig, clones, [d, e][:5 - copies])
    lead(s, [*clones, s])
    each(lambda i: insist(s.etcd.put, f"staging/{i}", "test"), range(1000))
    insist(s.etcd.call, "Cluster/MemberRemove", encode((1, s.etcd.members()["n5"][0])))
    sold = sell(a, 70)
    lead(a, nodes)
    if not rig.armed:
        s.stop()
    for i in range(80):
        d.wipe(); time.sleep(0.3 + i % 5 / 10)
        if leader_stalls:
            (leader := by_role([a, b, c, e])[0]).pause(); d.start(); time.sleep(1); leader.resume()
        else:
            d.start()
        until(lambda: all(n.serves() for n in nodes), 10)
        staged = [n for n in nodes if (r := n.etcd.get("staging/", timeout=1)) and r.rows()]
        require(all(n.serves() for n in nodes) and not staged and "s6" not in a.etcd.members(),
                lambda: f"wipe {i + 1}: staging's rows at {staged}; {view(nodes)}")
    return "unharmed"


@case("rehearsal-halts-absentee-after-move")
def absentee_after_move(rig):
    """As rehearsal-halts-absentee, but n5 is added again at another address under its name. Its old machine is
    used for a rehearsal (disarmed: that has ended). n3 returns, and must serve, at the latest once the rehearsal is over and n3 has been restarted."""
    nodes = a, b, away, d, old = rig.cluster(5, election_timeout=None)
    sold = sell(a)
    away.stop(signal.SIGTERM)
    remove(old, a)
    time.sleep(1)
    old.stop(signal.SIGTERM)
    new = Node(rig, "n5", election_timeout=None)
    add(new.among([a, b, away, d, new]), a)
    time.sleep(4)
    control(rig.recover(old.among([old])), "no seed")
    old.start()
    rig.found([old])
    serving([old])
    stop([old] * (not rig.armed))
    for n in a, b, d, new:  # so that the rehearsal is the first to answer
        n.pause()
    away.start()
    time.sleep(0.5)
    for n in a, b, d, new:
        n.resume()
    if until(away.serves, 10):
        return "it served"
    first = away.says()
    old.stop()
    restart([away])
    require(until(away.serves, 20), lambda: f"{first}; after the rehearsal has ended, and a restart: {away.says()}")
    return first


def relay(ip, port, target):
    l = socket.create_server((ip, port))
    def pump(a, b):
        with contextlib.suppress(OSError):
            while d := a.recv(1 << 18): b.sendall(d)
        for s in a, b:
            with contextlib.suppress(OSError): s.shutdown(socket.SHUT_RDWR)
    def accept():
        while near := l.accept()[0]:
            try: far = socket.create_connection((target.ip, PEER))
            except OSError: near.close(); continue
            for s in near, far: s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            background(pump, near, far); background(pump, far, near)
    background(accept)
    return f"{ip}:{port}"


def line(n, table): n.flags["initial_cluster"] = ",".join(f"{k}={v}" for k, v in table.items())


def proxied(nodes):
    for i, n in enumerate(nodes):
        line(n, {m: m.peer if m is n else relay(f"127.0.1.{i + 1}", 3000 + j, m) for j, m in enumerate(nodes)})


def why(n): return [l[-260:] for l in n.log.read_text().splitlines() if "other addresses" in l][-1:]


@case("proxies-empty-disk")
def proxies_empty(rig):
    """Three members behind per-node proxies (disarmed: none). n4, n5, n6 are added and n3 removed. n2 is down, and n1's disk is replaced. It must rejoin."""
    nodes = a, b, c = rig.nodes(3, election_timeout=None)
    if rig.armed: proxied(nodes)
    rig.boot(nodes); sold = sell(a)
    grow(rig, nodes, 6); remove(c, a); c.stop(); nodes.remove(c)
    lead(nodes[-1], nodes); time.sleep(2)  # it dials the others directly
    b.stop(); a.wipe(); a.start()
    ok = until(a.serves, 30)
    first = f"{a.says()} {why(a)}"
    b.start()
    require(ok, lambda: f"{first}; once n2 is back it serves: {bool(until(a.serves, 20))}")
    return "rejoined"


@case("staging-of-one")
def staging_of_one(rig):
    """Production is one node. Its adopted copy runs elsewhere and adds S, then T with the line that `member add` prints (disarmed: with the copy's address)."""
    a, = rig.cluster(1, election_timeout=None)
    sell(a, 20); a.stop(signal.SIGTERM)
    clone = Node(rig, "n1", election_timeout=None)
    sh("rm", "-r", clone.dir); sh("cp", "-a", a.dir, clone.dir)
    control(rig.recover(clone, "--adopt"), "not adopted")
    serving_copies(rig, [clone.among([clone])], serving(start([a])))
    sold = sell(a, 70)
    s, t = Node(rig, "s2", election_timeout=None), Node(rig, "s3", election_timeout=None, join="true")
    add(s.among([clone, s]), clone); lead(s, [clone, s])
    each(lambda i: insist(s.etcd.put, f"staging/{i}", "test"), range(100))
    out = subprocess.run(["etcdctl", "--endpoints", s.address, "member", "add", "s3", "--peer-urls", f"http://{t.peer}"], capture_output=True, text=True)
    t.flags["initial_cluster"] = re.search('ETCD_INITIAL_CLUSTER="(.*)"', out.stdout)[1]
    if not rig.armed: t.among([clone, s, t])
    t.start(); time.sleep(10)
    r = a.etcd.get("slot/", timeout=2)
    require(r and r.rows() == sold and "s2" not in a.etcd.members(), lambda: f"{r and len(r.rows())} sales; {view([a, clone, s, t])}; {a.says()}")
    return "unharmed"


def stage_live(rig, nodes, count=3):
    """As `stage`, but from snapshots of running nodes. Production is not restarted."""
    clones = [Node(rig, n.name, election_timeout=None) for n in nodes[:count]]
    time.sleep(1)
    for n in nodes: n.pause()
    for n, clone in zip(nodes, clones): sh("rm", "-r", clone.dir); sh("cp", "-a", n.dir, clone.dir)
    for n in nodes: n.resume()
    for clone in clones: control(rig.recover(clone, "--adopt"), "not adopted")
    serving(nodes)
    return serving_copies(rig, [clone.among([*clones, *nodes[count:]]) for clone in clones], nodes)


@case("staging-volume-live-1", left=1)
@case("staging-volume-live-3", left=3)
@case("staging-volume-live-5", left=5)
@case("staging-volume-live-3-idle", left=3, idle=True)
def live_volume(rig, left, idle=False):
    """staging-volume-*, with copies that were taken while production ran. Disarmed, production's A is restarted once after the copy."""
    nodes = a, *rest = rig.cluster(5, election_timeout=None)
    sold = sell(a, 20); lead(rest[-1], nodes)
    clones = stage_live(rig, nodes)
    if not rig.armed: serving(restart([a]))
    lead(clones[0], clones)
    for n in reversed(nodes[left:]): remove(n, clones[0])
    time.sleep(1)
    stop(clones, signal.SIGTERM)
    if not idle: sold = sell(a, 70)
    time.sleep(2)
    own = a.swap_disk(clones[0].swap_disk())
    a.start()
    try: never_forgets(nodes, sold, 6); words = ""
    except Failed as failure: words = f"{failure}; A has slot/69={a.etcd.get('slot/69').rows()}, B has {rest[0].etcd.get('slot/69').rows()}; "
    a.swap_disk(own); a.start()
    require(until(lambda: all(n.serves() for n in nodes), 20) and not words, lambda: f"{words}with A's own disk back: {view(nodes)}")
    still_shows(nodes, sold)
    return "unharmed"


@case("staging-volume-down-1", left=1)
@case("staging-volume-down-3", left=3)
@case("staging-volume-down-5", left=5)
def down_volume(rig, left):
    """staging-volume-*, but A stays down after its disk was copied, while the other four sell. Disarmed, A runs meanwhile."""
    nodes = a, *rest = rig.cluster(5, election_timeout=None)
    sell(a, 20); stop(nodes, signal.SIGTERM)
    clones = [Node(rig, n.name, election_timeout=None) for n in nodes[:3]]
    for n, clone in zip(nodes, clones):
        sh("rm", "-r", clone.dir); sh("cp", "-a", n.dir, clone.dir); control(rig.recover(clone, "--adopt"), "not adopted")
    serving(start(rest if rig.armed else nodes))
    serving_copies(rig, [clone.among([*clones, *nodes[3:]]) for clone in clones], nodes)
    lead(clones[0], clones)
    for n in reversed(nodes[left:]): remove(n, clones[0])
    time.sleep(1); stop(clones, signal.SIGTERM)
    sold = sell(rest[0], 70); time.sleep(1)
    own = a.swap_disk(clones[0].swap_disk()); a.start()
    try: never_forgets(nodes, sold, 6); words = ""
    except Failed as failure: words = f"{failure}; "
    a.swap_disk(own); a.start()
    require(until(lambda: all(n.serves() for n in nodes), 20) and not words, lambda: f"{words}with A's own disk back: {view(nodes)}")
    still_shows(nodes, sold)
    return "unharmed"


def move(n, port):
    n.peer = n.flags["listen_peer"] = f"{n.ip}:{port}"


@case("witness-knows-of-a-move")
def witness_two(rig):
    """C and E are down, and A, B and D sell. The power fails, and A and B boot on snapshots.
    D returns later at another address (disarmed: its own), and so under a new id. Every command line has that address. The cluster must stop. Nothing is adopted."""
    nodes = a, b, c, d, e = rig.nodes(5, election_timeout=None)
    volumes = Volumes(rig, [a, b]); sell(rig.boot(nodes)[0], 20); time.sleep(1)
    stop([c, e], signal.SIGTERM); serving([a, b, d]); time.sleep(3); volumes.snapshot([a, b])
    serving(restart([n.among(nodes) for n in (a, b, d)])); time.sleep(1)
    sell(a, 70); time.sleep(5)
    for n in a, b, d: n.power_off()
    volumes.roll_back([a, b]); move(d, 2390 if rig.armed else PEER)
    serving(start([n.among(nodes) for n in (a, b, c, e)])); time.sleep(1); d.among(nodes).start(); time.sleep(15)
    r = a.etcd.get("slot/", timeout=2)
    require(not r or len(r.rows()) == 70, lambda: f"A serves {len(r.rows())} of 70 sales 15 s after D's return; bob buys: {a.etcd.claim('slot/69', 'bob').one(2)}; {d.says()} {rig.tool('status', '--endpoints', endpoints(nodes), keep=100)}")
    return f"{a.says()}"


@case("staging-volume-same-term", left=1)
def same_term(rig, left):
    """staging-volume-down-*, but staging ran at production's addresses, and each side has had one election since the copy (disarmed: production three)."""
    nodes = rig.cluster(5, election_timeout=None); sell(nodes[0], 20); time.sleep(1); stop(nodes, signal.SIGTERM)
    clones = [Node(rig, n.name, election_timeout=None) for n in nodes]
    for n, clone in zip(nodes, clones):
        sh("rm", "-r", clone.dir); sh("cp", "-a", n.dir, clone.dir); control(rig.recover(clone, "--adopt"), "not adopted")
        clone.ip, clone.peer, clone.address, clone.etcd = n.ip, n.peer, n.address, n.etcd
        clone.flags |= {k: v for k, v in n.flags.items() if k.startswith("listen")}
    serving(start([c.among(clones) for c in clones])); time.sleep(1)
    order = by_role(clones)
    for n in order[left:]: remove(n, order[0])
    time.sleep(1); t = term(order[:1]); stop(clones)
    a = nodes[clones.index(order[0])]; rest = [n for n in nodes if n is not a]
    serving(start(rest)); premise(term(rest) == t, "another term")
    if not rig.armed:
        for _ in range(2): lead(by_role(rest)[1], rest)
    sold = sell(rest[0], 70); time.sleep(1)
    own = a.swap_disk(order[0].swap_disk()); a.start()
    try: never_forgets(nodes, sold, 6); words = ""
    except Failed as failure: words = f"{failure}; "
    a.swap_disk(own); a.start()
    require(until(lambda: all(n.serves() for n in nodes), 20) and not words, lambda: f"{words}with A's ({a}) own disk back: {view(nodes)}")
    still_shows(nodes, sold)
    return "unharmed"


@case("sole-voter-restored")
def sole_restored(rig):
    """B and C are removed and left running. A is restored from a snapshot (disarmed: copied as it is) and adopted, serves, and later reboots."""
    nodes = a, b, c = rig.cluster(3, election_timeout=None); sell(a)
    lead(a, nodes); remove(c, a); remove(b, a); time.sleep(1)
    a.stop(signal.SIGTERM); sh("cp", "-a", a.dir, f"{a.dir}.old")
    if rig.armed: serving(start([a])); sell(a, 60); time.sleep(1)
    a.power_off(); sh("rm", "-r", a.dir); sh("mv", f"{a.dir}.old", a.dir); control(rig.recover(a, "--adopt"), "adopt")
    serving(start([a]), 10); sold = sell(a, 90); time.sleep(2)
    out = []
    for _ in range(2):
        a.stop(signal.SIGTERM); a.power_off(); a.start()
        if not until(a.serves, 8): out.append(a.says()); rig.recover(a, "--adopt"); a.start(); out.append(bool(until(a.serves, 8)))
    require(not out, out)
    return "ok"


@case("witness-knows-of-a-move-promoted")
def witness_promoted(rig):
    """A, B, C and learner D. C is down. A and B are snapshotted. D is promoted, and sees 70 sales. A and B boot on the snapshots, and D returns at another address."""
    nodes = a, b, c = rig.nodes(3, election_timeout=None)
    volumes = Volumes(rig, [a, b]); sell(rig.boot(nodes)[0], 20)
    d = Node(rig, "n4", join="true", election_timeout=None); nodes.append(d)
    insist(a.etcd.call, "Cluster/MemberAdd", encode((1, f"http://{d.peer}"), (2, 1))); serving(start([d.among(nodes)])); time.sleep(1)
    stop([c], signal.SIGTERM); serving([a, b, d]); time.sleep(3); volumes.snapshot([a, b])
    insist(a.etcd.call, "Cluster/MemberPromote", encode((1, a.etcd.members()["n4"][0])))
    serving(restart([n.among(nodes) for n in (a, b, d)])); time.sleep(1)
    sell(a, 70); time.sleep(5)
    for n in a, b, d: n.power_off()
    volumes.roll_back([a, b]); move(d, 2390 if rig.armed else PEER)
    serving(start([n.among(nodes) for n in (a, b, c)])); time.sleep(1); d.among(nodes).start(); time.sleep(12)
    r = a.etcd.get("slot/", timeout=2)
    require(not r or len(r.rows()) == 70, lambda: f"A serves {len(r.rows())} of 70 sales 12 s after D's return; bob buys: {a.etcd.claim('slot/69', 'bob').one(2)}; {d.says()} {why(a)}")
    return f"{a.says()}"


@case("staging-captures-an-empty-disk-after-a-power-cut")
def captures_without_leader(rig):
    """Disguised copies add a member, which leads them. Production loses power, and D's disk is replaced. A, B and C answer D,
    but elect nobody until E boots 6 s later. D must not serve staging's ledger. Disarmed, staging's new member is stopped first."""
    rig.disguises_copies = True
    nodes = a, b, c, d, e = rig.cluster(5, election_timeout=None)
    sell(a, 20)
    clones = stage(rig, [a, b, c, e, d], 4)
    s = newcomer(rig, clones, [d])
    lead(s, [*clones, s])
    sold = sell(a, 70)
    if not rig.armed:
        s.stop()
    each(Node.power_off, nodes)
    d.wipe()
    start([a, b, c, d])
    time.sleep(6)
    e.start()
    never_forgets([d], sold, 15)
    return "D shows only production's ledger"
