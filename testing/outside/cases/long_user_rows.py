"""Changes that rewrite more users' rows than one entry holds. RELEASED_BINARY is version 0.1."""

import os
import time

from cases import case
from cases.security import status_of
from etcd import encode
from rig import Node, Rig, by_role, control, each, insist, require, restart, serving, until


def add_users_with_long_roles(n: Node, count: int) -> list[str]:
    """Each of 128 users gets that many roles, whose names have 1,000 bytes."""
    roles = [f"{i:01000}" for i in range(count)]
    for role in roles:
        insist(n.etcd.call, "Auth/RoleAdd", encode((1, role)))
    def add_user(i: int) -> None:
        insist(n.etcd.call, "Auth/UserAdd", encode((1, f"agent{i}"), (2, "secret")), 30)
        for role in roles:
            insist(n.etcd.call, "Auth/UserGrantRole", encode((1, f"agent{i}"), (2, role)))
    each(add_user, range(128), 3)
    return roles


@case("many-roles-keep-their-users-hashes")
def kept_hashes(rig: Rig) -> str:
    """Under version 0.1, 128 users each have 17 KB of roles' names (disarmed: 5 KB). Finishing the upgrade must replace their hashes."""
    new, rig.binary = rig.binary, os.environ["RELEASED_BINARY"]
    [n] = rig.cluster(1)
    add_users_with_long_roles(n, 17 if rig.armed else 5)
    rig.binary = new
    serving(restart([n]))
    control(rig.attempt("upgrade", "finish", "--endpoints", n.address), "not finished")
    time.sleep(10)
    lines = [it for it in n.log.read_text().splitlines() if "ReplaceHashes" in it]
    require(any("outcome=done" in it for it in lines), f"no hash was replaced; the log has {len(lines)} lines on it: {lines[-1:]}; warnings: {status_of(n)['warnings']}")
    return "the hashes were replaced"


@case("role-of-many-users-cannot-be-deleted")
def undeletable_role(rig: Rig) -> str:
    """128 users each have 17 KB of roles' names (disarmed: 5 KB). Deleting one of those roles must succeed."""
    [n] = rig.cluster(1)
    roles = add_users_with_long_roles(n, 17 if rig.armed else 5)
    reply = n.etcd.call("Auth/RoleDelete", encode((1, roles[0])), 20)
    require(reply, f"the role is not deleted: {reply}")
    return "it was deleted"


@case("given-up-deletion-takes-the-new-role")
def recreated_role(rig: Rig) -> str:
    """A follower deletes a role of 5,000 users in steps. It is paused midway, and the client cancels (disarmed: it is killed). The client
    deletes the role at the leader, creates it again and grants it. The follower resumes, and must leave the new role alone."""
    leader, follower, _ = by_role(rig.cluster(3))
    users, role = [f"{i:01000}" for i in range(5000)], encode((1, "agent"))
    def roles_of(user: str) -> bytes:
        return insist(leader.etcd.call, "Auth/UserGet", encode((1, user))).one(2, b"")
    def grant(user: str) -> None:
        insist(leader.etcd.call, "Auth/UserGrantRole", encode((1, user), (2, "agent")))
    insist(leader.etcd.call, "Auth/RoleAdd", role)
    each(lambda user: insist(leader.etcd.call, "Auth/UserAdd", encode((1, user), (3, encode((1, 1))))) and grant(user), users)
    first = follower.etcd.channel.unary_unary("/etcdserverpb.Auth/RoleDelete").future(role)
    control(until(lambda: not roles_of(users[0]), 30, 0.001), "the steps have not begun")
    follower.pause()
    control(first.cancel(), "the first call has ended")
    insist(leader.etcd.call, "Auth/RoleDelete", role, 120)
    insist(leader.etcd.call, "Auth/RoleAdd", role)
    grant(users[-1])
    follower.resume() if rig.armed else follower.stop()
    require(not until(lambda: not roles_of(users[-1]), 10), "the call that was given up has deleted the new role")
    return "the new role stays"
