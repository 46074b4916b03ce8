"""Calls that the audit log must have."""
from etcd import COUNT_ONLY, Client, bundle, encode, put_op, span, txn, txn_op
from rig import Rig, control, insist, require
from cases import case
from cases.rights_and_audit import add_user, audit_lines, call, log_in, turn_users_on


@case("nested-delete-is-not-audited")
def nested_delete(rig: Rig) -> str:
    """A user deletes 1,200 keys in a transaction with the 49 levels of nesting that the manual allows. Unless the node refuses that,
    its audit log must name the user. Disarmed, there are 48 levels."""
    [n] = rig.cluster(1)
    insist(n.etcd.call, "KV/Txn", bundle([put_op(f"slot/{i}", "sold") for i in range(1200)]))
    root = turn_users_on(n.etcd)
    add_user(n.etcd, root, "eve", (2, "slot/", "slot0"))
    token, earlier, op = insist(log_in, n.etcd, "eve"), len(audit_lines(n)), encode((3, span("slot/")))
    for _ in range(49 if rig.armed else 48):
        op = txn_op(op)
    reply = call(n.etcd, token, "KV/Txn", txn(op))
    if insist(call, n.etcd, root, "KV/Range", span("slot/", COUNT_ONLY)).one(4) == 1200:
        return f"nothing is deleted: {reply}"
    require(any("eve" in it for it in audit_lines(n)[earlier:]), "eve has deleted 1,200 keys, and the audit log has no line about it")
    return "the delete is logged"


@case("second-snapshot-is-not-audited")
def second_snapshot(rig: Rig) -> str:
    """Two users with the role for backups each take a snapshot, on one connection, as behind a proxy. The audit log must name both.
    Disarmed, each has its own connection."""
    [n] = rig.cluster(1)
    insist(n.etcd.put, "slot/1", "the secret of ada")
    root = turn_users_on(n.etcd)
    insist(call, n.etcd, root, "Auth/RoleAdd", encode((1, "tidemark-backup")))
    for user in ("nightly", "eve"):
        add_user(n.etcd, root, user, role="tidemark-backup")
    shared, earlier = Client(n.address), len(audit_lines(n))
    for user in ("nightly", "eve"):
        take = (shared if rig.armed else Client(n.address)).channel.unary_stream("/etcdserverpb.Maintenance/Snapshot")
        control(sum(map(len, take(b"", metadata=[("token", insist(log_in, n.etcd, user))], timeout=60))), "the snapshot is empty")
    lines = audit_lines(n)[earlier:]
    require(all(any(f'"{user}' in it for it in lines) for user in ("nightly", "eve")), f"two users took snapshots, and the audit log has: {lines}")
    return "both are logged"
