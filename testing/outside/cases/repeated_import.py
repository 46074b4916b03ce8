"""An import that is repeated after its leader has died."""
import time
from cases import case
from cases.api_differential import real_etcd
from cases.from_etcd import ALL_KEYS, begin_import, granted_ttl, hold
from etcd import COUNT_ONLY, Client, Message, encode
from rig import Rig, by_role, control, each, insist, premise, require, serving, until


def renewed_for(client: Client, lease: int) -> int:
    replies = client.channel.stream_stream("/etcdserverpb.Lease/LeaseKeepAlive")(iter([encode((1, lease))]), timeout=5)
    return Message(next(replies)).one(3)


@case("repeated-import-keeps-an-expired-lease")
def repeated_import(rig: Rig) -> str:
    """etcd's clients are stopped, and their leases of 40 s have 10 s left. The leader is killed while the import copies those, and the import is repeated as
    its message says, after they have expired in etcd. No holder may then renew a lease whose key is gone. Disarmed, the first import is left out."""
    etcd, nodes, leases = real_etcd(rig), rig.cluster(3), range(1, 1500)
    insist(etcd.put, "slot/1", "alice")
    each(lambda id: hold(etcd, id, 40), leases, 32)
    time.sleep(28)
    leader, *others = by_role(nodes)
    if rig.armed:
        importing = begin_import(rig, [leader, *others])
        until(lambda: importing.poll() is not None or insist(leader.etcd.get, "held/", COUNT_ONLY).one(4), 60, 0.002)
        leader.stop()
        leader.start()
        premise(importing.wait(120) == 1, "the first import has not failed")
        insist(serving(nodes)[0].etcd.call, "KV/DeleteRange", ALL_KEYS)
    control(until(lambda: not insist(etcd.call, "Lease/LeaseLeases", b"").subs(2), 40), "etcd's leases do not expire")
    require(begin_import(rig, nodes).wait(120) == 0, "the import fails")
    keys = insist(leader.etcd.get, "held/").rows()
    stale = [id for id in leases if f"held/{id}" not in keys and granted_ttl(leader.etcd, id)]
    if stale and (ttl := renewed_for(leader.etcd, stale[0])):
        is_taken = insist(leader.etcd.claim, f"held/{stale[0]}", "ben").one(2)
        require(False, f"{len(stale)} leases outlive their keys. Ada renews hers for {ttl} s (etcd answers {renewed_for(etcd, stale[0])}), and Ben takes her key: {bool(is_taken)}")
    return "each lease has ended with its key"
