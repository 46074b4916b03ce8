"""`tidemark import`, from a real etcd."""
import random
import signal
import subprocess

from etcd import bundle, encode, put_op
from rig import *

from cases import case
from cases.api_differential import real_etcd

ALL_KEYS = encode((1, "\0"), (2, "\0"))


def content(client):
    return [(kv.one(1), kv.one(5), kv.one(6)) for kv in insist(client.call, "KV/Range", ALL_KEYS, 30).subs(2)]


def begin_import(rig, nodes):
    return subprocess.Popen([rig.binary, "import", "--from=127.0.0.9:2379", "--reuse-revisions", f"--endpoints={endpoints(nodes)}"])


def hold(etcd, id, ttl=3600):
    insist(etcd.call, "Lease/LeaseGrant", encode((1, ttl), (2, id)))
    insist(etcd.call, "KV/Put", encode((1, f"held/{id}"), (2, "ada"), (3, id)))


def granted_ttl(client, id):
    return insist(client.call, "Lease/LeaseTimeToLive", encode((1, id))).one(4)


@case("import-through-faults")
def import_through_faults(rig):
    """The leader is killed during each of six imports, of which half go through the leader. One that succeeds must have copied every
    key, value and lease. One that fails must succeed when it is repeated as its message says."""
    etcd, nodes, repeats = real_etcd(rig), rig.cluster(3), 0
    for first in range(0, 20000, 1000):
        insist(etcd.call, "KV/Txn", bundle([put_op(f"slot/{i}", random.randbytes(i % 700)) for i in range(first, first + 1000)]))
    each(lambda id: hold(etcd, id), [*range(1, 300), (1 << 64) - 5])
    expected = content(etcd)
    for attempt in range(6):
        leader, *followers = by_role(nodes)
        importing = begin_import(rig, followers if attempt % 2 else [leader])
        until(lambda: importing.poll() is not None or insist(leader.etcd.get, "held/" if attempt > 3 else "slot/", COUNT_ONLY).one(4), 60, 0.002)
        if rig.armed:
            leader.stop()
            leader.start()
        has_failed = importing.wait(120)
        serving(nodes)
        if has_failed:
            repeats += 1
            insist(leader.etcd.call, "KV/DeleteRange", ALL_KEYS)
            require(begin_import(rig, nodes).wait(120) == 0, "the import cannot be repeated")
        require(content(leader.etcd) == expected, "the cluster's keys are not etcd's")
        require(all(granted_ttl(leader.etcd, id) == 3600 for *_, id in expected if id), "a lease has another TTL")
        insist(leader.etcd.call, "KV/DeleteRange", ALL_KEYS)
    return f"all six were whole, {repeats} of them after a repeat"


@case("import-after-a-rehearsal")
def import_after_a_rehearsal(rig):
    """An import is rehearsed, and its keys are deleted. In etcd, a lease's id is then used again with a longer TTL, a role loses a
    right, and a user loses a role. After the real import, the lease must have the new TTL, and those rights must be gone."""
    etcd, [n] = real_etcd(rig), rig.cluster(1)
    hold(etcd, 7, 600)
    insist(etcd.call, "Auth/RoleAdd", encode((1, "seller")))
    insist(etcd.call, "Auth/UserAdd", encode((1, "ada"), (2, "secret")), 30)
    insist(etcd.call, "Auth/UserGrantRole", encode((1, "ada"), (2, "seller")))
    for key in ("kept", "revoked"):
        insist(etcd.call, "Auth/RoleGrantPermission", encode((1, "seller"), (2, encode((1, 2), (2, key)))))
    if rig.armed:
        control(begin_import(rig, [n]).wait(60) == 0, "the rehearsal failed")
        insist(n.etcd.call, "KV/DeleteRange", ALL_KEYS)
    insist(etcd.call, "Lease/LeaseRevoke", encode((1, 7)))
    hold(etcd, 7)
    insist(etcd.call, "Auth/RoleRevokePermission", encode((1, "seller"), (2, "revoked")))
    insist(etcd.call, "Auth/UserRevokeRole", encode((1, "ada"), (2, "seller")))
    require(begin_import(rig, [n]).wait(60) == 0, "the import failed")
    keys = [it.one(2) for it in insist(n.etcd.call, "Auth/RoleGet", encode((1, "seller"))).subs(2)]
    found = granted_ttl(n.etcd, 7), keys, insist(n.etcd.call, "Auth/UserGet", encode((1, "ada"))).fields.get(2)
    require(found == (3600, [b"kept"], None), f"the TTL, the role's keys and the user's roles are {found}")
    return "nothing of the rehearsal is left"


@case("import-beside-a-late-sale", write=("KV/Put", encode((1, "slot/2"))))
@case("import-beside-a-late-cancellation", write=("KV/DeleteRange", encode((1, "slot/1"))))
@case("import-beside-an-ending-lease", write=None)
def import_beside_a_late_write(rig, write):
    """While the import copies the leases, which it does last, a lease ends in etcd. That must not fail the import.
    If a forgotten client then also writes one slot there, the import must fail."""
    etcd, [n] = real_etcd(rig), rig.cluster(1)
    insist(etcd.put, "slot/1", "ada")
    each(lambda id: hold(etcd, id), range(1, 2000))
    importing = begin_import(rig, [n])
    control(until(lambda: insist(n.etcd.get, "held/", COUNT_ONLY).one(4), 60, 0.002), "no lease arrives")
    importing.send_signal(signal.SIGSTOP)
    premise(insist(n.etcd.get, "held/", COUNT_ONLY).one(4) < 1900, "the import was too quick")
    insist(etcd.call, "Lease/LeaseRevoke", encode((1, 1)))
    has_written = rig.armed and write and insist(etcd.call, *write)
    importing.send_signal(signal.SIGCONT)
    require((status := importing.wait(120)) == bool(has_written), f"the import ended with status {status}")
    return f"the import ended with status {status}"
