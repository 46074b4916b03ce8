"""`standby add` during a rolling upgrade of members that share one certificate. LAST_BINARY is a build of 5ba7ec97."""
import os

from rig import Rig, by_role, control, endpoints, require, restart, sell, serving, sh, until

from cases import case


@case("shared-key-is-dropped-by-the-last-release", flags=["--shared-key"])
@case("shared-key-is-not-refused-by-the-last-release", flags=[])
def shared_key(rig: Rig, flags: list[str]) -> str:
    """Three members have one certificate. One still runs the last release (disarmed: none does), and is the first endpoint of a
    `standby add` of that certificate. Whether that is refused or not, the cluster must go on, also once the upgrade is complete."""
    nodes, ca, own = rig.nodes(3), rig.root / "ca", rig.root / "shared"
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2".split()
    sh(*new, "-subj", "/CN=members", "-keyout", f"{ca}.key", "-out", f"{ca}.pem")
    sh(*new, "-subj", "/CN=ledger", "-keyout", f"{own}.key", "-out", f"{own}.pem", "-CA", f"{ca}.pem", "-CAkey", f"{ca}.key",
       "-addext", "basicConstraints=CA:FALSE", "-addext", "extendedKeyUsage=serverAuth,clientAuth",
       "-addext", "subjectAltName=" + ",".join(f"IP:{n.ip}" for n in nodes))
    for n in nodes:
        n.flags |= {"peer_cert_file": f"{own}.pem", "peer_key_file": f"{own}.key", "peer_ca_file": f"{ca}.pem"}
        n.binary = os.environ["LAST_BINARY"]
    sell(rig.boot(nodes)[0])
    last, *others = nodes
    for n in others if rig.armed else nodes:
        n.binary = rig.binary
        serving(restart([n]))
    if by_role(nodes)[0] is last:
        serving(restart([last]))
    control(by_role(nodes)[0] is not last, "the last one leads")
    add = ["standby", "add", "s1", "--peer-cert", f"{own}.pem", "--endpoints", endpoints(nodes)]
    said = rig.tool(*add, *flags)
    def takes_writes() -> bool:
        return any(n.etcd.put("after", "x", 1) for n in nodes)
    stopped = until(lambda: not takes_writes(), 8)
    last.binary = rig.binary
    restart([last])
    remedy = rig.tool(*add, "--shared-key") if not until(takes_writes, 20) else None
    require(until(takes_writes, 10), lambda: f"`standby add` said {said}, and no write succeeds (stopped at once: {stopped}). The remedy gives {remedy}. {others[0].says()}")
    return f"it serves after {said}, with the remedy {remedy}"
