"""A user's large delete, in a backup that is taken while it is swept."""

from cases import case
from cases.rights import call, set_up
from etcd import LIMIT, LOCAL, bundle, encode, put_op, span
from rig import control, each, endpoints, insist, require, start, stop, until

KEYS = 400_000


@case("users-large-delete-restored")
def restored(rig):
    """A user deletes all but one of 400,000 keys and puts one again, and root takes a backup at once. After a restore,
    every node must show those two keys to that user, show none to anybody else, and have the same hash.
    Disarmed, nothing is restored."""
    nodes = rig.cluster(3)
    client, tokens = nodes[0].etcd, set_up(nodes[0])
    root, ada = tokens["root"], tokens["ada"]
    permission = encode((1, "ada"), (2, encode((1, 2), (2, "k/"), (3, "k0"))))
    insist(call, client, root, "Auth/RoleGrantPermission", permission)

    def write(first):
        puts = bundle([put_op(f"k/{it:06}", "v" * 150) for it in range(first, first + 1000)])
        insist(call, client, ada, "KV/Txn", puts, 10)

    each(write, range(0, KEYS, 1000), 2)
    reply = call(client, ada, "KV/DeleteRange", encode((1, "k/000001"), (2, "k0")), 30)
    require(reply and reply.one(2) == KEYS - 1, f"the delete got {reply and reply.one(2)}")
    insist(call, client, ada, "KV/Put", encode((1, "k/399999"), (2, "again")))
    backup = rig.root / "backup"
    command = "backup", "--user", "root:secret", "--endpoints", endpoints(nodes), backup
    control(rig.attempt(*command), "no backup")
    if rig.armed:
        stop(nodes)
        each(lambda node: node.wipe(), nodes)
        require(rig.restore(nodes[0], backup), "the backup is refused")
        rig.found(start(nodes))
    require(until(lambda: all(it.http("/readyz")[0] == 200 for it in nodes), 60), "not ready")
    for node in nodes:
        page = insist(call, node.etcd, ada, "KV/Range", span("k/", LIMIT), 10)
        shown = page.one(4), list(page.rows())
        require(shown == (2, ["k/000000", "k/399999"]), f"{node} shows {shown}")
        for token in (None, tokens["ben"]):
            require(not call(node.etcd, token, "KV/Range", span("k/", LOCAL)), f"{node} is open")
    hashes = {insist(call, it.etcd, root, "Maintenance/HashKV", b"", 20).one(2) for it in nodes}
    require(len(hashes) == 1, f"the hashes are {hashes}")
    return "the delete and the users were kept"
