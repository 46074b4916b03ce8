"""What a token can still do after its expiry."""

from cases import case
from cases.rights_and_audit import add_user, call, log_in, turn_users_on
from cases.surroundings import WallClock
from etcd import Client, encode
from rig import Rig, control, insist, require, until

# The changes by which a user loses the right to its lease, each with the refusal that must follow.
LOSSES = {
    "ada": ("Auth/UserDelete", encode((1, "ada")), "invalid auth token"),
    "bob": ("Auth/UserChangePassword", encode((1, "bob"), (2, "other")), "invalid auth token"),
    "eve": ("Auth/UserRevokeRole", encode((1, "eve"), (2, "eve")), "permission denied"),
}
READ_WRITE = 2


@case("expired-token-only-renews")
def expired_token(rig: Rig) -> str:
    """Three users each hold a key with a lease, and thirty days pass. On a new connection, each token must renew its lease, and must not
    revoke it. It must stop renewing once its user is deleted, has another password, or has lost its role."""
    nodes = [n] = rig.nodes(1)
    clock = WallClock(rig, nodes)
    rig.boot(nodes)
    root, held = turn_users_on(n.etcd), {}
    for user in LOSSES:
        add_user(n.etcd, root, user, (READ_WRITE, user))
        token = insist(log_in, n.etcd, user)
        lease = insist(call, n.etcd, token, "Lease/LeaseGrant", encode((1, 100 * 86400))).one(2)
        insist(call, n.etcd, token, "KV/Put", encode((1, user), (2, "held"), (3, lease)))
        held[user] = token, encode((1, lease))
    (new := clock.file.with_suffix(".new")).write_text("+30d")
    new.rename(clock.file)
    client = Client(n.address)
    control(until(lambda: not call(client, root, "Lease/LeaseLeases"), 20), "the tokens have not expired")
    root = insist(log_in, n.etcd, "root")
    for user, (method, change, words) in LOSSES.items():
        token, lease = held[user]
        reply = call(client, token, "Lease/LeaseKeepAlive", lease)
        require(reply and reply.one(3) > 0, f"{user} cannot renew: {reply}")
        reply = call(client, token, "Lease/LeaseRevoke", lease)
        require(not reply and "invalid auth token" in reply.text, f"{user}'s revocation gets {reply}")
        insist(call, n.etcd, root, method, change)
        reply = call(client, token, "Lease/LeaseKeepAlive", lease)
        require(not reply and words in reply.text, f"after {method}, {user}'s renewal gets {reply}")
    return "each token only renewed, and only until its user's loss"
