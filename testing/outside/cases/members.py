"""Changes of membership, and of leader, that must not hang."""
import collections, signal, time
from cases import case
from etcd import *
from rig import *


@case("remove-beside-full-disk")
def remove_beside_full(rig):
    """One disk of three is full, and the operator removes another member. That must be refused or go through (D45), and the two
    nodes with room must go on taking writes unless it has (D16). Disarmed, the removal is left out."""
    leader, other, full = by_role(rig.cluster(3))
    sell(leader)
    full.squeeze(3)
    control(until(lambda: full.http("/readyz")[0] == 503, 20), full.says)
    insist(leader.etcd.put, "probe", "x")
    reply = rig.armed and leader.etcd.call("Cluster/MemberRemove", encode((1, leader.etcd.members()[other.name][0])), 10)
    last = {}
    def writes():
        last.update(put=leader.etcd.put("probe", "x", 7), delete=other.etcd.delete("slot/1", 7), d2=leader.etcd.delete("slot/2", 7))
        return any(last.values())
    ok = until(writes, 45)
    rig.tool("status", "--endpoints", endpoints([leader, other, full]))
    require(ok, lambda: f"remove: {reply}; then {last}; members {[*leader.etcd.members()]}; {leader.says()}")
    return f"remove: {reply}; {last}"


def hung_leader(rig, count, mode="strict", lags=True, **flags):
    """A minority is down for a while, and misses 200 MB of writes. The leader's disk hangs, and that minority returns. All the
    other nodes are up and have sound disks, so they must take a write within 30 s (D16)."""
    nodes = rig.nodes(count, durability=mode, election_timeout=None, segment_size=None, log_retain=None, **flags)
    for n in nodes:
        n.shimmed = True
    leader, *others = by_role(rig.boot(nodes))
    away = others[:count // 2]
    stop(away, signal.SIGTERM)
    churn(leader, 200 if lags else 1)
    control(by_role([n for n in nodes if n.proc])[0] is leader, "the leader has changed")
    if rig.armed:
        leader.fault(f"hang:{leader.dir}")
    start(away)
    began, last = now(), {}
    def takes_write():
        last.update(zip(others, each(lambda n: n.etcd.put("probe", "x", 7), others)))
        return any(last.values())
    if not until(takes_write, 60):
        words = f"{leader}'s disk hangs, and no other node took a write in 60 s: {last} {[n.says() for n in nodes]}"
        rig.tool("status", "--endpoints", endpoints(nodes))
        leader.stop()
        began = now()
        require(False, f"(once {leader} was killed: served={bool(until(takes_write, 30))} after {now() - began:.1f} s) {words}")
    return f"served after {now() - began:.1f} s"


case("hung-leader-3", count=3)(hung_leader)
case("hung-leader-5", count=5)(hung_leader)
case("hung-leader-relaxed", count=3, mode="relaxed")(hung_leader)
case("hung-leader-control-no-lag", count=3, lags=False)(hung_leader)


@case("readd-at-new-address")
def readd(rig):
    """docs/api.md says that to change a member's address, one removes the member and adds it. That is done as
    docs/operating.md says, under the same name. It must become a voter (D44). Disarmed, it gets a new name."""
    nodes = rig.cluster(3)
    sold, (a, b, old) = sell(nodes[0]), nodes
    remove(old, a)
    old.stop()
    new = Node(rig, old.name if rig.armed else "n4", join="true")
    insist(a.etcd.call, "Cluster/MemberAdd", encode((1, f"http://{new.peer}")))
    new.among([a, b, new]).start()
    ok = until(new.serves, 60)
    rig.tool("status", "--endpoints", endpoints([a, b, new]))
    require(ok, lambda: f"not a member after 60 s: {new.says()}; members: {a.etcd.members()}")
    return "it joined"


@case("member-moves-to-new-machine")
def moved(rig):
    """n3 is removed, and added again at a new address as Operating's "Members" says. The others keep their command lines.
    It must join. Disarmed, the new member has a new name."""
    n1, n2, n3 = rig.cluster(3)
    sold = sell(n1)
    remove(n3, n1)
    n3.wipe()
    new = Node(rig, "n3" if rig.armed else "n9", join="true")
    insist(n1.etcd.call, "Cluster/MemberAdd", encode((1, f"http://{new.peer}")))
    new.among([n1, n2, new]).start()
    require(until(new.serves, 130), lambda: f"{new.http('/readyz')[1]} {n1.says()}")
    still_shows([n1, n2, new], sold)
    return "it joined"


def replace(rig, nodes, old, name):
    rest = [n for n in nodes if n is not old]
    remove(old, rest[0])
    old.stop(signal.SIGTERM)
    new = Node(rig, name, election_timeout=None)
    if rig.armed:
        new.ip, new.address, new.peer, new.etcd = old.ip, old.address, old.peer, old.etcd
        new.flags |= {flag: old.flags[flag] for flag in ("listen_client", "listen_peer", "listen_http")}
    add(new.among([*rest, new]), rest[0])
    return [*rest, new]


def renamed(rig, count, times):
    """A member is removed, and its machine is emptied and added under a new name. Nothing fails afterwards, so there must be no
    election, every node must be ready, and no call may fail (D44, D74). Disarmed, the new member has a new address too."""
    nodes = by_role(rig.cluster(count, election_timeout=None))
    for i in range(times):
        nodes = replace(rig, nodes, nodes[1], f"new{i}")
    time.sleep(2)
    before, end, seen = term(nodes), now() + 30, collections.Counter()
    def use(n):
        put = n.etcd.channel.unary_unary("/etcdserverpb.KV/Put")
        while now() < end:
            began = now()
            if (ready := n.http("/readyz"))[0] != 200:
                seen[f"{n} /readyz: {ready[1][:40]}"] += 1
            try:
                put(encode((1, "k"), (2, "v")), timeout=5, metadata=[("hasleader", "true")])
            except grpc.RpcError as e:
                seen[f"{n} {Refusal(e)!r:.60}"] += 1
            seen["rounds"] += 1
            time.sleep(0.01)
    each(use, nodes)
    words = f"{term(nodes) - before} elections in 30 s without a fault; {dict(seen)}"
    require(term(nodes) == before and len(seen) == 1, words)
    return words


case("renamed-1-of-3", count=3, times=1)(renamed)
case("renamed-2-of-3", count=3, times=2)(renamed)
case("renamed-3-of-5", count=5, times=3)(renamed)


@case("leader-read-hangs-3", count=3)
@case("leader-read-hangs-5", count=5)
def leader_read_hangs(rig, count):
    """A follower misses 150 MB. Reads of one old segment hang on the leader (disarmed: they do not). The follower returns. It has a sound
    disk, and so has another member with every entry. It must be a caught-up voter in 2 minutes (D16, D64)."""
    nodes = rig.nodes(count, election_timeout=None, log_retain=None)
    for n in nodes:
        n.shimmed = True
    leader, late, *rest = by_role(rig.boot(nodes))
    late.stop(signal.SIGTERM)
    churn(leader, 150)
    if rig.armed:
        leader.fault(f"hang:{sorted((leader.dir / 'log').glob('*.seg'))[2]}")
    late.start()
    with Bystanders([leader, late], pause=0.2) as load:
        ok = until(late.serves, 125)
    rig.tool("status", "--endpoints", endpoints(nodes))
    require(ok, lambda: f"{late.says()}; {leader.says()}; writes {load.outcomes}; read at the follower: {late.etcd.get('x') or None}; term {term(nodes)}")
    return "caught up"


@case("full-disk-restart-reboot", steps=("restart", "reboot"))
@case("full-disk-reboot-reboot", steps=("reboot", "reboot"))
@case("full-disk-stall-reboot", steps=("stall", "reboot"))
def full_then(rig, steps):
    """One disk of three is full, and has missed 150 MB. The other follower restarts or its log stalls, or the leader reboots. Then the
    leader reboots. After each step, the two with room must serve (D16, D42). Disarmed, no disk is full."""
    nodes = rig.nodes(3, election_timeout=None, log_retain=None)
    for n in nodes:
        n.shimmed = True
    *good, full = by_role(rig.boot(nodes))
    sold = sell(good[0])
    if rig.armed:
        full.squeeze(3)
        control(until(lambda: full.http("/readyz")[0] == 503, 20), full.says)
    churn(good[0], 150)
    for step in steps:
        a, b, *_ = by_role(good if rig.armed else nodes)
        if step == "stall":
            b.fault(f"hang:{b.dir}/log")
            a.etcd.delete("slot/x", 1)
            a.etcd.put("a", "b", 3)
            b.fault_link.unlink()
        else:
            (down := b if step == "restart" else a).stop(signal.SIGTERM)
            a.etcd.delete("slot/x", 1) if step == "restart" else a.power_off()
            time.sleep(2)
            down.start()
        served = until(lambda: all(n.serves() and n.etcd.put("a", "b") for n in good), 45)
        require(served, lambda: f"after the {step}: {[n.says() for n in nodes]}")
        time.sleep(2)
    full.unsqueeze()
    still_shows(nodes, sold)
    return "the two served after each step"


@case("full-disk-last-stretch")
def full_last_stretch(rig):
    """C falls behind the leader's log, and returns with 16 MB free. The others overwrite 150 MB. B is down for 12 s, and then the
    leader reboots. After each step, the two with room must serve (D16). Disarmed, no disk is full."""
    nodes = rig.nodes(3, election_timeout=None)
    *good, full = by_role(rig.boot(nodes))
    sold = sell(good[0])
    fill(good[0], 40)
    full.stop(signal.SIGTERM)
    outrun(good)
    churn(good[0], 40)
    for n in good:
        n.flags["log_retain"] = None
        serving(restart([n]))
    if rig.armed:
        full.squeeze(16)
    full.start()
    time.sleep(3)
    churn(good[0], 150)
    for step, seconds in ("restart", 12), ("reboot", 2):
        a, b, *_ = by_role(good if rig.armed else nodes)
        (down := b if step == "restart" else a).stop(signal.SIGTERM)
        a.etcd.delete("slot/x", 1) if step == "restart" else a.power_off()
        time.sleep(seconds)
        down.start()
        served = until(lambda: all(n.serves() and n.etcd.put("a", "b") for n in good), 40)
        require(served, lambda: f"after the {step}: {[n.says() for n in nodes]}")
        time.sleep(2)
    full.unsqueeze()
    still_shows(nodes, sold)
    return "the two served after each step"


def move(rig, nodes, i):
    """As Operating's "Members" says. The others keep their command lines. Disarmed, the member takes a new name."""
    old, via = nodes[i], nodes[0]
    remove(old, via)
    old.stop(signal.SIGTERM)
    nodes[i] = Node(rig, old.name if rig.armed else f"m{i}", election_timeout=None)
    add(nodes[i].among(nodes), via)


@case("removed-returns-after-move")
def removed_returns(rig):
    """n3 is down while it is removed and added at another address under its name. The old machine boots. It must be told (D46)."""
    nodes = rig.cluster(3, election_timeout=None)
    (old := nodes[2]).power_off()
    move(rig, nodes, 2)
    old.start()
    return require(until(lambda: "not a member" in old.says() and old.says(), 20), old.says)


@case("wipe-after-all-others-moved", is_updated=False)
@case("wipe-after-all-others-moved-with-new-addresses", is_updated=True)
def wipe_after_moves(rig, is_updated):
    """n2 and n3 move to other addresses under their names, and n1's disk is replaced. It must rejoin (D6), either with its old
    command line or with the new addresses."""
    nodes = rig.cluster(3, election_timeout=None)
    for i in (1, 2):
        move(rig, nodes, i)
    for _ in range(3):
        serving(nodes)
        nodes[0].wipe()
        time.sleep(1)
        (nodes[0].among(nodes) if is_updated else nodes[0]).start()
        require(until(nodes[0].serves, 40), lambda: nodes[0].http("/readyz")[1])
    return "it rejoined"


@case("throttled-catch-up", rate="1MiB")
def throttled(rig, rate):
    """Two followers catch up by log at a low --background-rate, with large entries, beside backups from the leader. No election (B11)."""
    nodes = a, b, c, d, e = by_role(rig.cluster(5, election_timeout=None, log_retain=None, background_rate=rate, buffer_memory="32MiB"))
    stop([d, e], signal.SIGTERM)
    for i in range(40):
        insist(a.etcd.put, f"big/{i}", os.urandom(1400000))
    t = term([a, b, c])
    for i in range(2):
        background(rig.tool, "backup", "--local", "--endpoints", a.address, rig.root / f"backup{i}")
    start([d, e])
    time.sleep(40)
    words = f"term {t} -> {term(nodes)}; {[m for n in nodes for m in re.findall('giving way.*', n.log.read_text())]}; {d.says()}"
    require(term(nodes) == t, words)
    return words
