"""`member update` for the leader itself."""
import subprocess
from cases import case
from rig import Rig, by_role, insist, require, sell, until
from cases.archive_settings import words


@case("reports4-leader-updates-its-own-address")
def own_address(rig: Rig) -> str:
    """On the leader's machine (disarmed: a follower's), the operator runs `etcdctl member update` for that member. It must be answered."""
    nodes = by_role(rig.cluster(3))
    node = nodes[0 if rig.armed else 1]
    sell(node)
    seat, address = insist(node.etcd.members)[node.name][0], f"http://{node.ip}:2390"
    done = subprocess.run(["etcdctl", f"--endpoints={node.address}", "--command-timeout=20s", "member", "update", f"{seat:x}",
                           f"--peer-urls={address}"], capture_output=True, text=True, timeout=60)
    has_moved = until(lambda: any(it.one(3, b"") == address.encode() for it in insist(nodes[2].etcd.call, "Cluster/MemberList", b"").subs(2)), 5)
    require(done.returncode == 0 and has_moved, f"the seat has{' not' * (not has_moved)} moved, and etcdctl says: {words(done).splitlines()[-1]}")
    return "it is answered"
