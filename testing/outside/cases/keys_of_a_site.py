"""A member and a standby of one site have one certificate. LAST_BINARY is a build of 5ba7ec97."""
import os
import signal

from rig import Rig, control, endpoints, require, restart, serving, sh, start, stop

from cases import case

from .standbys import standby_of


@case("another-admission-shuts-out-an-absent-member")
def absent_member(rig: Rig) -> str:
    """The last release has admitted s1 with the certificate that n3 has too. n3 is down while the others are upgraded, and while s2 is admitted
    with a key of its own (disarmed: it is not). n3 must then rejoin."""
    *others, absent = nodes = rig.nodes(3, tls=True)
    s1, s2 = (standby_of(rig, nodes, it) for it in ("s1", "s2"))
    ca, site = rig.root / "members", rig.root / "site"
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2".split()
    sh(*new, "-subj", "/CN=site", "-keyout", f"{site}.key", "-out", f"{site}.pem", "-CA", f"{ca}.pem", "-CAkey", f"{ca}.key",
       "-addext", "basicConstraints=CA:FALSE", "-addext", "extendedKeyUsage=serverAuth,clientAuth", "-addext", f"subjectAltName=IP:{absent.ip},IP:{s1.ip}")
    for n in absent, s1:
        n.flags |= {"peer_cert_file": f"{site}.pem", "peer_key_file": f"{site}.key", "peer_ca_file": f"{ca}.pem"}
    for n in nodes:
        n.binary = control(os.environ.get("LAST_BINARY"), "LAST_BINARY is not set")
    rig.boot(nodes)
    at = ["--endpoints", endpoints(others)]
    control(rig.attempt("standby", "add", s1, "--peer-cert", f"{site}.pem", *at), "s1 is not admitted")
    stop([absent], signal.SIGTERM)
    for n in nodes:
        n.binary = None
    for n in others:
        restart([n])
        serving(others)
    if rig.armed:
        require(rig.attempt("standby", "add", s2, "--peer-cert", rig.certificate(s2)["peer_cert_file"], *at), "s2 is not admitted")
    serving(start([absent]), 25, require)
    return "it has rejoined"
