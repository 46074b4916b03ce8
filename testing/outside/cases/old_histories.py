"""Clusters that OLD_BINARY has restored, recovered or changed. Any build from 47201f2 on will do."""
import json

from cases import case
from cases.upgrades import ledger, mix, require_ledger
from etcd import Message, encode
from rig import *


def cluster_id(n):
    return insist(n.etcd.status).sub(1).one(1)


def have_compared(nodes):
    return all(len(json.loads(n.http("/status")[1]).get("rows_compared_at") or ()) == len(nodes) - 1 for n in nodes)


@case("old-history-restored", past="restored")
@case("old-history-recovered", past="recovered")
@case("old-history-changed", past="changed")
def old_history(rig, past):
    """The old build restores a cluster, recovers it, or replaces a member. This build must serve every row of its disks, and its members
    must find no difference. Only the disks of a cluster that was recovered under its old id may be refused, untouched. It must restore
    the old build's backup, above all revisions that were used."""
    new = rig.binary
    rig.binary = control(os.environ.get("OLD_BINARY"), "no OLD_BINARY") if rig.armed else new
    seed, *others = nodes = rig.cluster(3)
    mix(nodes, 300, "before")
    first_id = cluster_id(seed)
    if past == "changed":
        grow(rig, nodes, 4)
        remove(gone := nodes.pop(2), seed)
        gone.wipe()
        for n in nodes:
            n.among(nodes)
    else:
        backup = rig.backup(serving(nodes), "first")
        mix(nodes, 50, "lost")
        stop(serving(nodes))
        for n in others:
            n.wipe()
        control(rig.restore(seed, backup) if past == "restored" else rig.recover(seed), seed.says)
        control(rig.complete(seed, empty=others), seed.says)
    mix(serving(nodes), 200, "after")
    outrun(nodes)
    mix(nodes, 200, "logged")
    backup, rows = rig.backup(serving(nodes)), ledger(seed)
    used, has_new_id = insist(seed.etcd.put, "last", "").revision(), cluster_id(seed) != first_id
    stop(nodes)

    rig.binary, before = new, seed.log_files()
    if is_read := rig.attempt("verify", seed.dir):
        require_ledger(start(nodes), rows, "after the upgrade")
        require(until(lambda: rig.attempt("upgrade", "finish", "--endpoints", endpoints(nodes)), 20), "it cannot be finished")
        require(until(lambda: have_compared(nodes), 90), "the rows are not compared")
        nodes[1].wipe()
        nodes[1].start()
        require_ledger(nodes, rows, "on a new disk")
        used = insist(seed.etcd.put, "last", "").revision()
        stop(nodes)
    else:
        seed.start()
        require(until(seed.exited, 20) and seed.log_files() == before, seed.says)
    for n in nodes:
        n.wipe()
        n.flags["join"] = None
    require(rig.attempt("verify", backup) and rig.restore(seed, backup), seed.says)
    require_ledger(rig.boot(nodes), rows, "from the backup")
    require(insist(seed.etcd.put, "next", "").revision() > used, "a revision is reused")
    require(any(first <= used <= last for first, last in seed.reported_loss()), f"{used} is not in {seed.reported_loss()}")
    require(is_read or past == "recovered" and not has_new_id, f"only the backup is read. The cluster had {'a new' if has_new_id else 'its old'} id")
    return f"{len(rows)} rows, from the backup" + " and the disks" * is_read


@case("old-long-keys")
def old_long_keys(rig):
    """The old build stores the longest keys and values that it takes. This build must show them after the upgrade, a return, a new disk,
    a recovery and a restore, and must delete them."""
    new = rig.binary
    rig.binary = control(os.environ.get("OLD_BINARY"), "no OLD_BINARY") if rig.armed else new
    a, b, c = nodes = by_role(rig.cluster(3))
    def put_long(turn):
        for key_bytes, value_bytes in itertools.product((10, 1000, 16000, 17000, 70000, 600000, 1400000), (0, 200, 1500000)):
            a.etcd.put(f"mixed/{turn}/{value_bytes}/" + os.urandom(key_bytes // 2).hex(), os.urandom(value_bytes), 30)
    put_long(0)
    outrun(nodes)
    c.stop(signal.SIGTERM)
    put_long(1)
    rows, backups = ledger(a), [rig.backup([a, b], "old")]
    stop(nodes)
    rig.binary = new
    require_ledger(start(nodes), rows, "after the upgrade")
    require(until(lambda: have_compared(nodes), 90), "the rows are not compared")
    for harm in (c.stop, c.wipe):
        harm()
        outrun([a, b])
        c.start()
        require_ledger(nodes, rows, f"after {harm.__name__}")
    backups.append(rig.backup(nodes, "new"))
    for kv in map(Message, rows):
        got = b.etcd.call("KV/Range", encode((1, kv.one(1))), 20)
        require(got and got.subs(2)[0].one(5) == kv.one(5), lambda: f"a key of {len(kv.one(1))} bytes gets {got}")
    stop(nodes)
    for backup in (None, *backups):
        for n in (b, c):
            n.wipe()
        require(rig.restore(a, backup) if backup else rig.recover(a), a.says)
        rig.boot(nodes)
        require([it.one(1) for it in map(Message, ledger(c))] == [it.one(1) for it in map(Message, rows)], f"other keys from {backup}")
        require(gone := c.etcd.delete("mixed/", 30), lambda: f"they cannot be deleted: {gone}")
        time.sleep(3)
        require_ledger(nodes, [], "after their deletion")
        stop(nodes)
    return f"{len(rows)} rows, with keys of up to {max(len(Message(it).one(1)) for it in rows)} bytes"
