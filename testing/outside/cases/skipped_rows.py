"""Returns that skip unwritten rows, and backups that are killed, judged by every member's hash."""

import os
import random
import subprocess
import time

from cases import case
from etcd import encode, put_op, txn
from rig import Node, Rig, each, endpoints, insist, outrun, require, serving

KEYS = 60_000


def key(number: int) -> str:
    return f"seat/{number:06}" + "-" * (16_000 if number % 500 < 3 else 0)


def put_run(node: Node, first: int, count: int) -> None:
    def put(at: int) -> None:
        puts = [put_op(key(it), os.urandom(8 + it % 2 * 300)) for it in range(at, at + 100)]
        insist(node.etcd.call, "KV/Txn", txn(*puts))

    each(put, range(first, first + count, 100))


def change(node: Node, draw: random.Random) -> None:
    """Puts, small and large deletes, and leases of which half are revoked."""
    for count in (1, 1, 40, 700, 6000):
        first = draw.randrange(KEYS)
        insist(node.etcd.call, "KV/DeleteRange", encode((1, key(first)), (2, key(first + count))))
        put_run(node, draw.randrange(KEYS), count)
        lease = insist(node.etcd.call, "Lease/LeaseGrant", encode((1, 3600))).one(2)
        insist(node.etcd.call, "KV/Put", encode((1, key(first)), (2, "held"), (3, lease)))
        if draw.random() < 0.5:
            node.etcd.call("Lease/LeaseRevoke", encode((1, lease)))


def contents(node: Node, revision: int) -> tuple[int, list[int]]:
    hashed = insist(node.etcd.call, "Maintenance/HashKV", encode((1, revision)), 30)
    leases = insist(node.etcd.call, "Lease/LeaseLeases", b"")
    return hashed.one(2), sorted(it.one(1) for it in leases.subs(2))


def require_equal(nodes: list[Node]) -> None:
    serving(nodes, 60, require)
    revision = insist(nodes[0].etcd.put, "mark", "").revision()
    serving(nodes, 60, require)
    found = [contents(node, revision) for node in nodes]
    require(all(it == found[0] for it in found), f"the members differ at {revision}: {found}")


def seeded() -> random.Random:
    seed = int(os.environ.get("RECORD_SEED") or random.randrange(1 << 30))
    print("seed", seed)
    return random.Random(seed)


@case("returns-leave-equal-hashes")
def returns(rig: Rig) -> None:
    """Members fall behind the log in turn, and are killed while they return. Keys of 16 KiB, large deletes and
    leases are written meanwhile. All must then have the same hash. Disarmed, nobody is killed while it returns."""
    draw, nodes = seeded(), rig.cluster(3, buffer_memory="64MiB")
    put_run(nodes[0], 0, KEYS)
    for _ in range(4):
        absent, *others = draw.sample(nodes, 3)
        # Members make a waypoint at each 4,096th entry, and only a snapshot keeps it.
        each(lambda it: insist(nodes[0].etcd.put, key(it * 13), "sold"), range(4200), 16)
        outrun(nodes)
        change(absent, draw)
        absent.stop()
        change(serving(others)[0], draw)
        outrun(others)
        change(others[1], draw)
        for _ in range(draw.randrange(4) if rig.armed else 0):
            absent.start()
            time.sleep(draw.uniform(0.2, 1))
            absent.stop()
        absent.start()
        require_equal(nodes)


@case("killed-backups-resume-to-an-equal-hash")
def killed_backups(rig: Rig) -> str:
    """A backup is killed again and again while keys change, and is resumed. It must verify, and a node that is
    restored from it must have the original's hash. Disarmed, it is not killed."""
    draw, (node,) = seeded(), rig.cluster(1, background_rate="8MiB")
    put_run(node, 0, 3 * KEYS)
    backup, kills = rig.root / "backup", 0
    command = ["backup", "--resume", "--endpoints", endpoints([node]), str(backup)]
    while rig.armed and kills < 8:
        with subprocess.Popen([rig.binary, *command]) as running:
            time.sleep(draw.uniform(0.1, 0.8))
            running.kill()
        if backup.exists():
            break
        kills += 1
        change(node, draw)
    require(backup.exists() or rig.attempt(*command), "the backup does not resume")
    require(rig.attempt("verify", backup), "a backup that was called verified is damaged")
    original = contents(node, 0)
    require(rig.restore(node, backup) and rig.complete(node), "the backup cannot be restored")
    require(contents(node, 0) == original, "the restored node differs")
    return f"{kills} kills"
