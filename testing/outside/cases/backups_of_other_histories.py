"""Backups whose source, or base, holds writes that the cluster does not, and a restored cluster that loses machines."""
from etcd import *
from rig import *
from cases import case


def ticket(name):
    return (name.encode() * 1000)[:2000]


def tickets(n, name, count=20):
    """Sells the slots one by one, and returns the revisions."""
    replies = [insist(n.etcd.claim, f"slot/{i}", ticket(name)) for i in range(count)]
    control(all(it.one(2) for it in replies), "a slot was not free")
    return [it.revision() for it in replies]


def restore_alone(rig, nodes, backup):
    stop(nodes)
    each(Node.wipe, nodes)
    require(rig.restore(nodes[0], backup), lambda: f"the verified backup is refused: {nodes[0].log.read_text()[-300:]}")
    return rig.boot(nodes)[0]


@case("backup-based-on-a-seeds-backup")
def based_on_seed(rig):
    """The leader takes 20 writes that never commit, and is made a seed, of which `backup --local` is taken. The other two come back, so the operator keeps
    the old cluster, as the runbook advises. It sells 20 slots. A backup with the last one as its `--base` must hold those sales. Disarmed, it has no base."""
    a, b, c = nodes = by_role(rig.cluster(3))
    insist(a.etcd.put, "first", "x")
    stop(serving(nodes)[1:])
    each(lambda i: a.etcd.put(f"other/{i}", ticket("eve"), 1), range(20), 20)
    control(rig.recover(a), "no seed")
    control(until(start([a])[0].has_started, 20), a.says)
    control(rig.attempt("backup", "--local", "--endpoints", a.address, base := rig.root / "monday"), "no local backup")
    control(rig.recover(a, "--rejoin"), "no rejoin")
    serving(start([b, c]))
    tickets(b, "bob")
    serving(start([a]))
    status, words = rig.tool("backup", "--endpoints", endpoints(nodes), *["--base", base] * rig.armed, backup := rig.root / "tuesday")
    if status or not rig.attempt("verify", backup):
        return f"refused: {words}"
    n = restore_alone(rig, nodes, backup)
    reads = [n.etcd.get(f"slot/{i}") for i in range(20)]
    wrong = [it if not it else [v[:9] for v in it.rows().values()] for it in reads if not it or [*it.rows().values()] != [ticket("bob")]]
    require(not wrong, f"the backup said \"{words}\", and `verify` agreed. After its restore, {len(wrong)} of 20 sales read as {wrong[:1]}")
    return "it holds every sale"


def roll_back(rig, nodes, work):
    """Returns after these nodes' directories are as they were before `work`, and adopted."""
    stop(nodes, signal.SIGTERM)
    for n in nodes:
        sh("cp", "-a", n.dir, n.disk / "copy")
    serving(start(nodes))
    result = work()
    stop(nodes)
    for n in nodes:
        n.power_off()
        shutil.rmtree(n.dir)
        (n.disk / "copy").rename(n.dir)
        control(rig.recover(n, "--adopt"), "no adoption")
    serving(start(nodes))
    return result


@case("backup-based-on-a-later-backup")
def based_on_later(rig):
    """All volumes are put back to a snapshot from before the last backup, and the cluster sells 20 slots. The next backup, with the last as its
    `--base`, must hold those sales or fail. Disarmed, it has no base."""
    nodes = rig.cluster(3)
    base = roll_back(rig, nodes, lambda: tickets(nodes[0], "eve") and rig.backup(nodes))
    tickets(nodes[0], "bob")
    status, words = rig.tool("backup", "--endpoints", endpoints(nodes), *["--base", base] * rig.armed, backup := rig.root / "tuesday")
    if status or not rig.attempt("verify", backup):
        return f"refused: {words}"
    n = restore_alone(rig, nodes, backup)
    reads = [n.etcd.get(f"slot/{i}") for i in range(20)]
    wrong = [it if not it else [v[:9] for v in it.rows().values()] for it in reads if not it or [*it.rows().values()] != [ticket("bob")]]
    require(not wrong, f"the backup said \"{words}\", and `verify` agreed. After its restore, {len(wrong)} of 20 sales read as {wrong[:1]}")
    return "it holds every sale"


@case("fork-hidden-by-restore", by_backup=True)
@case("fork-hidden-by-recovery", by_backup=False)
def fork_hidden(rig, by_backup):
    """Two of three disks are rolled back, and sell slots to bob that alice had. The third node returns, and the cluster stops. The operator keeps a halted node's side by
    `backup --local` and `restore`, or the third node's by `recover`. The sales that are given up must lie within `possible_loss`, and their revisions must match nothing.
    Disarmed, `recover` makes the halted node the seed, or the two disks are lost without a rollback."""
    a, b, c = nodes = rig.cluster(3)
    def sell_and_stop():
        return (tickets(c, "alice", 40), serving([c]), c.stop(signal.SIGTERM))[0]
    is_forked = by_backup or rig.armed
    alices = roll_back(rig, [a, b], sell_and_stop) if is_forked else (sell_and_stop(), insist(a.etcd.delete, "slot/"))
    bobs = tickets(a, "bob")
    stop([] if is_forked else [a, b])
    c.start()
    time.sleep(10)
    rig.tool("status", "--endpoints", endpoints(nodes))
    halted = [n for n in nodes if "has stopped serving" in n.http("/readyz")[1]]
    premise(halted or not by_backup, "no node has halted")
    seed = halted[0] if by_backup else c
    premise(by_backup or c not in halted and not any(n.serves() for n in nodes), "the cluster needs no recovery")
    if by_backup and rig.armed:
        status, words = rig.tool("backup", "--local", "--endpoints", seed.address, backup := rig.root / "backup")
        if status:
            return f"refused: {words}"
        n = restore_alone(rig, nodes, backup)
    else:
        each(Node.wipe, [n for n in nodes if n is not seed])
        control(rig.recover(seed), "no seed")
        n = rig.boot(nodes)[0]
    sales, loss, rows = bobs if seed is c else alices, n.reported_loss(), insist(n.etcd.get, "slot/").subs(2)
    hidden = [r for r in sales if not any(first <= r <= last for first, last in loss)]
    reused = {kv.one(3) for kv in rows} & set(sales)
    require(not hidden and not reused, f"the sales at revisions {sales[0]} to {sales[-1]} are gone, {len(hidden)} of them outside possible_loss {loss}. {len(reused)} of those revisions name other writes")
    return f"possible_loss is {loss}"


def applied(n):
    return json.loads(n.http("/status")[1])["applied_index"]


@case("restored-cluster-shrinks-and-never-serves")
def shrinks(rig):
    """Three of five machines fail for good while they copy a restored seed's state, and the operator removes them. Each removal must succeed, and
    the other two must serve. Disarmed, they are removed once they have the state."""
    a, b, *rest = nodes = rig.cluster(5)
    fill(a, 16)
    backup = rig.backup(nodes)
    each(Node.wipe, nodes)
    control(rig.restore(a, backup), "no restore")
    if rig.armed:
        a.flags["background_rate"] = "4MiB"
    start(nodes)
    control(until(lambda: all(n.has_started() for n in nodes), 20), "no start")
    background(rig.tool, "init", "--from-seed", "--endpoints", endpoints(nodes))
    def members():
        return json.loads(s[1])["members"] if (s := a.http("/status"))[0] == 200 else []
    control(until(members, 30), "no cluster")
    stop(rest) if rig.armed else (serving(nodes), until(lambda: not any(m["learner"] for m in members()), 20))
    control(until(lambda: applied(b) >= applied(a), 60), a.says)
    for m in members():
        if m["name"] in map(str, rest):
            id = int(m["id"], 16) if isinstance(m["id"], str) else m["id"]
            replies = []
            def removed() -> bool:
                replies.append(a.etcd.call("Cluster/MemberRemove", encode((1, id)), 10))
                return bool(replies[-1])
            require(until(removed, 10), lambda: f"the removal of {m['name']} is answered with {replies[-1]}")
    require(until(lambda: a.serves() and b.serves(), 30), lambda: f"both members {[m['name'] for m in members()]} are up and vote, but: {a.http('/readyz')[1]}")
    return "the two serve"


@case("restored-cluster-stuck-by-one-lost-disk")
def one_lost_disk(rig):
    """Five machines copy a restored seed's state. The first one that has it then loses its disk, and is started on an empty one. The seed is sound, and all five
    are up, so the cluster must come to serve. Disarmed, it is only restarted."""
    a, b, *rest = nodes = rig.cluster(5)
    sold = sell(a)
    fill(a, 16)
    backup = rig.backup(nodes)
    each(Node.wipe, nodes)
    control(rig.restore(a, backup), "no restore")
    a.flags["background_rate"] = "8MiB"
    control(until(lambda: all(n.has_started() for n in nodes), 20) if start(nodes) else 0, "no start")
    background(rig.tool, "init", "--from-seed", "--endpoints", endpoints(nodes))
    def voters():
        return [m["name"] for m in json.loads(s[1])["members"] if not m["learner"]] if (s := a.http("/status"))[0] == 200 else []
    control(until(voters, 30), "no cluster")
    stop(rest)  # they stand for slower machines
    control(until(lambda: applied(b) >= applied(a), 60), a.says)
    until(lambda: len(voters()) == 2, 3)  # the seed may promote it
    b.wipe() if rig.armed else b.stop()
    start([b, *rest])
    require(until(a.serves, 60), lambda: f"all five are up, and the voters are {voters()}. {a}: {a.http('/readyz')[1]}")
    still_shows(nodes, sold)
    return "it serves"
