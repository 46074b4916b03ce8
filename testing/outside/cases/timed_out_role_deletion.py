"""A deletion of a role in steps, whose deadline has passed."""

from cases import case
from cases.stale_campaigns import Link
from etcd import Client, encode
from rig import Rig, by_role, control, each, insist, require, until


@case("timed-out-deletion-takes-the-new-role")
def timed_out_deletion(rig: Rig) -> str:
    """A follower deletes a role of 5,000 users in steps. It is paused midway, and the client's link to it goes down (disarmed: stays up).
    The call times out. The client deletes the role at the leader, creates it again and grants it. The follower resumes, and must leave it alone."""
    leader, follower, _ = by_role(rig.cluster(3))
    users, role = [f"{i:01000}" for i in range(5000)], encode((1, "agent"))

    def roles_of(user: str) -> bytes:
        return insist(leader.etcd.call, "Auth/UserGet", encode((1, user))).one(2, b"")

    def grant(user: str) -> None:
        insist(leader.etcd.call, "Auth/UserGrantRole", encode((1, user), (2, "agent")))

    insist(leader.etcd.call, "Auth/RoleAdd", role)
    each(lambda user: insist(leader.etcd.call, "Auth/UserAdd", encode((1, user), (3, encode((1, 1))))) and grant(user), users, 32)
    link = Link(follower.ip)
    far = Client(link.address)
    first = far.channel.unary_unary("/etcdserverpb.Auth/RoleDelete").future(role, timeout=2)
    control(until(lambda: not roles_of(users[0]), 30, 0.001), "the steps have not begun")
    follower.pause()
    if rig.armed:
        link.down.set()
    control(first.code().name == "DEADLINE_EXCEEDED", "the first call has not timed out")
    insist(leader.etcd.call, "Auth/RoleDelete", role, 120)
    insist(leader.etcd.call, "Auth/RoleAdd", role)
    grant(users[-1])
    follower.resume()
    require(not until(lambda: not roles_of(users[-1]), 20), "the call that timed out has deleted the new role")
    return "the new role stays"
