"""A seed undoes the removal of a standby."""
import signal

from etcd import LOCAL
from rig import Node, Rig, control, endpoints, insist, require, sell, serving, start, stop, until

from cases import case

from .record_promotions import follow


@case("restore-readmits-a-removed-standby", how="restore")
@case("recovery-readmits-a-removed-standby", how="recover")
def readmitted(rig: Rig, how: str) -> str:
    """Peers have TLS. A standby is removed after a backup, or while the later seed is down (disarmed: before that). The cluster is then
    restored or recovered by the runbook. Unless the tools speak of standbys or a quarantine, the removed one must get no later write."""
    seed, *others = nodes = rig.cluster(3, tls=True)
    [standby] = follow([Node(rig, "s1")], nodes)
    standby.flags |= rig.certificate(standby)
    at = ["--endpoints", endpoints(others)]
    control(rig.attempt("standby", "add", standby, "--peer-cert", standby.flags["peer_cert_file"], *at), "it is not admitted")
    serving(start([standby]))
    def remove() -> None:
        control(rig.attempt("standby", "remove", standby, *at), "it is not removed")
    if not rig.armed:
        remove()
    sell(seed)
    backup = rig.backup(serving(nodes))
    seed.stop(signal.SIGTERM)
    if rig.armed:
        insist(others[0].etcd.put, "before", "x")
        remove()
    stop([*nodes, standby])
    for n in [*others, standby]:
        n.wipe()
    control(rig.restore(seed, backup) if how == "restore" else rig.recover(seed), "no seed")
    rig.boot(nodes, releases_spans=False)
    said = rig.tool("status", "--endpoints", endpoints(nodes), keep=1 << 20)[1]
    insist(seed.etcd.put, "secret", "x")
    standby.start()
    has_it = until(lambda: (it := standby.etcd.get("secret", LOCAL, timeout=2)) and it.rows(), 12)
    require(not has_it or "release-spans" in said or "standby" in said, "the removed standby has the new cluster's writes, and nothing has warned of it")
    return "it gets nothing"
