"""Authorities whose certificates limit what they may sign."""

import subprocess
import time
from pathlib import Path

from cases import case
from cases.rights_and_audit import Certified, call, cluster_with_certificates, issue, turn_users_on
from rig import control, require, sh


@case("limits-of-an-authority-are-ignored")
def limited_authority(rig):
    """A listed authority is not valid yet, may not sign certificates, may sign no other authority, or is only for servers (disarmed: it is not
    listed). What OpenSSL refuses under it must not be root."""
    (n,), folder = cluster_with_certificates(rig, 1)
    turn_users_on(n.etcd)
    own, admitted = n.flags["client_ca_file"].read_text(), []
    new = "openssl req -x509 -config /dev/null -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2".split()
    for name, when, limit, extension in [("future", "+400d", "", None), ("no-signer", "+0", "", "keyUsage=critical,digitalSignature"),
                                         ("pathlen", "+0", ",pathlen:0", None), ("for-servers", "+0", "", "extendedKeyUsage=serverAuth")]:
        stem, shown = folder / name, folder / "root.pem"
        sh("faketime", "-f", when, *new, "-addext", f"basicConstraints=critical,CA:TRUE{limit}", *["-addext", extension] * bool(extension),
           "-subj", f"/CN={name}", "-keyout", f"{stem}.key", "-out", f"{stem}.pem")
        issue(folder / "middle", "/CN=middle", stem, True)
        issue(folder / "root", "/CN=root", folder / "middle" if limit else stem)
        shown.write_text(shown.read_text() + (folder / "middle.pem").read_text() * bool(limit))
        control(subprocess.run(["openssl", "verify", "-purpose", "sslclient", "-CAfile", f"{stem}.pem", "-untrusted", shown, shown]).returncode, "OpenSSL admits it")
        n.flags["client_ca_file"].write_text(own + Path(f"{stem}.pem").read_text() * rig.armed)
        time.sleep(4)
        admitted += [name] * bool(call(Certified(n, folder, "root"), None, "Auth/UserList"))
    require(not admitted, f"these have signed for root: {admitted}")
    return "all are refused"
