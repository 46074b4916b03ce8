"""What OLD_BINARY has written must open whole in this build."""
import random

from cases import case
from etcd import *
from rig import *

SIZES = (0, 1, 20, 63, 64, 127, 128, 255, 256, 257, 1000, 5000, 70000)
PREFIXES = [f"mixed/{i}/" for i in range(8)]


def mix(nodes, count, seed):
    """Puts, overwrites, deletes and transactions of many sizes, through each of these nodes."""
    def write(i):
        draw = random.Random(f"{seed}/{i}")
        def key():
            return f"{draw.choice(PREFIXES)}{draw.randrange(10)}/{draw.randrange(4)}" + "k" * draw.choice((0, 0, 900))
        def value():
            return draw.randbytes(draw.choice(SIZES))
        etcd, same = draw.choice(nodes).etcd, key()
        if i % 10 < 6:
            insist(etcd.put, same, value())
        elif i % 10 < 8:
            insist(etcd.call, "KV/Txn", txn(*(put_op(it, value()) for it in sorted({key() for _ in range(5)}))))
        else:
            insist(etcd.delete, same if i % 50 != 9 else same[:10])
    each(write, range(count))


def ledger(n):
    """Every row of its own copy, with its revisions and its version."""
    replies = [until(functools.partial(n.etcd.get, prefix, LOCAL), 20) for prefix in PREFIXES]
    require(all(replies), lambda: f"{n} cannot read its rows: {tally(replies)}")
    return [kv for reply in replies for kv in reply.fields.get(2, [])]


def history(n, first):
    """The events from that revision on, as far as the put of `mixed/end`."""
    watch = Watch(n.etcd, "mixed/", first)
    until(lambda: watch.ended or ("mixed/end", b"") in watch.events, 20)
    watch.call.cancel()
    return watch.events


def require_ledger(nodes, rows, when):
    for n in serving(nodes, 60, require):
        require(ledger(n) == rows, f"{n} has other rows {when}")


@case("upgrade-after-a-stop", how=signal.SIGTERM)
@case("upgrade-after-a-kill", how=signal.SIGKILL)
@case("upgrade-after-a-kill-relaxed", how=signal.SIGKILL, durability="relaxed")
def upgrade(rig, how, **flags):
    """Under OLD_BINARY, C misses some writes, and A and B end with writes that no snapshot has. This build must show the same rows and events
    on all three, also after more writes, a kill and a new disk. An old backup must restore, and serve as a base. Disarmed, this build does it all."""
    new = rig.binary
    rig.binary = control(os.environ.get("OLD_BINARY"), "no OLD_BINARY") if rig.armed else new
    a, b, c = nodes = by_role(rig.cluster(3, **flags))
    mix(nodes, 600, "trimmed")
    outrun(nodes)
    mix(nodes, 200, "backed up")
    backups = {rig.backup(serving(nodes), "old"): ledger(a)}
    first = insist(a.etcd.put, "mixed/start", "").revision()
    mix(nodes, 200, "logged")
    c.stop(how)
    mix([a, b], 300, "missed")
    insist(a.etcd.put, "mixed/end", "")
    rows, events = ledger(serving([a])[0]), history(a, first)
    control(len(events) > 500, "the old build shows too few events")
    stop(nodes, how)

    rig.binary = new
    for n in nodes:
        require(rig.attempt("verify", n.dir), f"`verify` refuses what the old build left on {n}")
    require_ledger(start(nodes), rows, "after the upgrade")
    for n in nodes:
        require(history(n, first) == events, f"{n} has other events after the upgrade")
    mix(nodes, 300, "new")
    rows = ledger(serving([a])[0])
    stop(nodes)
    require_ledger(start(nodes), rows, "after a kill")
    require(rig.attempt("backup", "--base", rig.root / "old", "--endpoints", endpoints(nodes), rig.root / "new"), "no backup on the old base")
    backups[rig.root / "new"] = rows
    outrun(nodes)
    for n in nodes:
        require(not (word := re.search(r".*(damaged|corrupt|panicked).*", n.log.read_text())), lambda: f"{n} logs: {word[0]}")
    b.wipe()
    b.start()
    require_ledger(nodes, rows, "after a transfer")
    stop(nodes, signal.SIGTERM)
    for n in nodes:
        require(rig.attempt("verify", n.dir), f"`verify` refuses {n} in the end")
    for backup, held in backups.items():
        [copy] = rig.nodes(1)
        require(rig.restore(copy, backup) and rig.complete(copy), copy.says)
        require_ledger([copy], held, f"from the {backup.name} backup")
        copy.stop()
    return f"{len(rows)} rows and {len(events)} events are as they were"


@case("recovery-of-an-old-disk")
def recovery_of_an_old_disk(rig):
    """The only survivor of a cluster was killed under OLD_BINARY. This build's `recover` must keep every key, version and value. It may give
    new revisions. Disarmed, this build does it all."""
    def contents(n):
        return [(kv.one(1), kv.one(4), kv.one(5)) for kv in map(Message, ledger(n))]
    new = rig.binary
    rig.binary = control(os.environ.get("OLD_BINARY"), "no OLD_BINARY") if rig.armed else new
    nodes = rig.cluster(3)
    mix(nodes, 600, "trimmed")
    outrun(nodes)
    mix(nodes, 300, "logged")
    survivor, *others = serving(nodes)
    rows = contents(survivor)
    stop(nodes)
    rig.binary = new
    for n in others:
        n.wipe()
    require(rig.recover(survivor) and rig.complete(survivor, empty=others), survivor.says)
    for n in serving(nodes, 60, require):
        require(contents(n) == rows, f"{n} has other rows after the recovery")
    return f"{len(rows)} rows are as they were"


@case("refused-upgrade-can-go-back")
def refused_upgrade_can_go_back(rig):
    """A node serves in plain text beyond loopback under OLD_BINARY. This build looks at its directory with each command that changes nothing, and then
    refuses to serve it without `--insecure`. The old build must still serve every row. Disarmed, this build does not run."""
    os.environ.pop("TIDEMARK_INSECURE", None)
    new = rig.binary
    old = rig.binary = control(os.environ.get("OLD_BINARY"), "no OLD_BINARY")
    [n] = rig.cluster(1, listen_client=f"0.0.0.0:{CLIENT}")
    mix([n], 300, "old")
    rows = ledger(serving([n])[0])
    n.stop(signal.SIGTERM)
    if rig.armed:
        rig.binary = new
        for command in (["verify"], ["inspect"], ["recover", "--runtime-dir", n.runtime]):
            control(rig.attempt(*command, n.dir), f"{command[0]} failed")
        n.start()
        control(until(n.exited, 20) and "--insecure" in n.says(), n.says)
    rig.binary = old
    require_ledger(start([n]), rows, "under the old build again")
    return "the old build still serves"


@case("foreign-state-of-an-old-build")
def foreign_state_of_an_old_build(rig):
    """Two clusters sell slots. The second runs OLD_BINARY, whose tables name no cluster. By mistake, its state is put beside the first's complete
    log. That state's membership is in a bad block. `recover` must keep the log's sales. Disarmed, the membership can be read."""
    [own] = rig.cluster(1)
    sold = sell(own, 20)
    new, rig.binary = rig.binary, control(os.environ.get("OLD_BINARY"), "no OLD_BINARY")
    [other] = rig.cluster(1)
    serving(restart([other]))  # so that the membership has a table of its own
    for i in range(60):
        insist(other.etcd.put, f"slot/other-{i}", "bob")
    stop([own, other], signal.SIGTERM)
    sh("rm", "-r", own.dir / "state")
    sh("cp", "-a", other.dir / "state", own.dir)
    places = [(table, at) for table in own.dir.rglob("*.sst") if (at := table.read_bytes().find(other.peer.encode())) >= 0]
    for place in control(places, "no table has the membership") * rig.armed:
        flip(*place)
    rig.binary = new
    preview = rig.tool("recover", own.dir, "--runtime-dir", own.runtime, keep=1 << 20)[1]
    consent = control(re.search(r"run this again with (.*)\.", preview), preview)[1].split()
    require(rig.attempt("recover", own.dir, "--runtime-dir", own.runtime, *consent) and rig.complete(own), own.says)
    rows = insist(own.etcd.get, "slot/").rows()
    require(rows == sold, f"it shows {len(rows.keys() & sold)} of its {len(sold)} sales, and {len(rows.keys() - sold)} of the other cluster's")
    return "the log's sales are kept"
