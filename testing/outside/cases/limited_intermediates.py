"""Intermediate authorities whose certificates limit what they may sign."""

import subprocess
import time

from cases import case
from cases.rights_and_audit import Certified, call, cluster_with_certificates, issue, turn_users_on
from rig import control, require, sh


@case("intermediate-signs-without-the-key-usage")
def limited_intermediate(rig):
    """An intermediate has expired, is not valid yet, is only for servers, or may not sign certificates (disarmed: its root is not
    listed). What OpenSSL refuses under it must not be root, whether or not the file lists the intermediate too."""
    (n,), folder = cluster_with_certificates(rig, 1)
    turn_users_on(n.etcd)
    own, admitted = n.flags["client_ca_file"].read_text(), []
    top, middle, shown = (folder / f"{it}.pem" for it in ("top", "middle", "root"))
    issue(folder / "top", "/CN=top", None, True)
    new = "openssl req -x509 -config /dev/null -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2".split()
    for when, extension in [("-9d", "keyUsage=keyCertSign"), ("+9d", "keyUsage=keyCertSign"), ("+0", "extendedKeyUsage=serverAuth"), ("+0", "keyUsage=critical,cRLSign")]:
        sh("faketime", "-f", when, *new, "-addext", "basicConstraints=critical,CA:TRUE", "-addext", extension, "-subj", "/CN=middle",
           "-keyout", folder / "middle.key", "-out", middle, "-CA", top, "-CAkey", folder / "top.key")
        issue(folder / "root", "/CN=root", folder / "middle")
        shown.write_text(shown.read_text() + middle.read_text())
        control(subprocess.run(["openssl", "verify", "-purpose", "sslclient", "-CAfile", top, "-untrusted", shown, shown]).returncode, "OpenSSL admits it")
        for is_listed in (False, True):
            n.flags["client_ca_file"].write_text(own + (top.read_text() + middle.read_text() * is_listed) * rig.armed)
            time.sleep(4)
            admitted += [(when, extension, is_listed)] * bool(call(Certified(n, folder, "root"), None, "Auth/UserList"))
    require(not admitted, f"these have signed for root: {admitted}")
    return "all are refused"
