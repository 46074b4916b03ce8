"""Secrets and certificates that stay valid after they should have gone. RELEASED_BINARY is version 0.1."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

from cases import case
from cases.security import Outsider, stays_open, with_wildcard
from etcd import encode
from rig import Node, Rig, control, insist, remove, require, restart, serving, sh, until

BCRYPT_HASH = re.compile(rb"\$2[aby]\$\d\d\$[./A-Za-z0-9]{53}")


@case("old-hash-stays-in-the-files")
def old_hash(rig: Rig) -> str:
    """A password is set under version 0.1 (disarmed: after the upgrade). Once the upgrade is finished, no file may have its hash."""
    new, rig.binary = rig.binary, os.environ["RELEASED_BINARY"]
    [n] = rig.cluster(1)
    if rig.armed:
        insist(n.etcd.call, "Auth/UserAdd", encode((1, "ada"), (2, "secret")), 30)
    rig.binary = new
    serving(restart([n]))
    control(rig.attempt("upgrade", "finish", "--endpoints", n.address), "not finished")
    control(not rig.armed or until(lambda: "ReplaceHashes" in n.log.read_text(), 30), "the hash was not replaced")
    insist(n.etcd.call, "Auth/UserAdd", encode((1, "ben"), (2, "secret")), 30)
    n.stop(signal.SIGTERM)
    holders = [it.name for it in Path(n.dir).rglob("*") if it.is_file() and BCRYPT_HASH.search(it.read_bytes())]
    require(not holders, f"the hash is still in {holders}")
    return "no file has a hash"


@case("one-members-certificate-serves-for-another")
def shared_name(rig: Rig) -> str:
    """`make-certificates` equips two members. Whichever name a client calls the first by, it must not accept the certificate of the
    second, which that machine keeps after its removal."""
    folder = rig.root / "certificates"
    sh(Path(__file__).parents[3] / "deploy/make-certificates", folder, "n1=one.example,localhost,127.0.0.1", "n2=two.example")

    def is_accepted(member: str, check: str, name: str) -> bool:
        verify = ["openssl", "verify", "-CAfile", folder / "client-ca.pem", check, name, folder / member / "server.pem"]
        return subprocess.run(verify, capture_output=True, check=False).returncode == 0

    for check, name in ("-verify_hostname", "one.example"), ("-verify_hostname", "localhost"), ("-verify_ip", "127.0.0.1"):
        control(is_accepted("n1", check, name), "the member's own certificate is refused")
        require(not is_accepted("n2", check, name), f"n2's certificate is accepted for {name}")
    return "it is refused"


@case("empty-disk-believes-a-removed-certificate")
def empty_disk(rig: Rig) -> str:
    """Each certificate covers all hosts, and carries its member's name. n3 is removed, and greets a node with an empty disk
    (disarmed: a member) as n1. That node must hang up."""
    *nodes, removed = rig.boot([with_wildcard(rig, n) for n in rig.nodes(3)])
    remove(removed, nodes[0])
    removed.stop()
    serving(restart([n.among(nodes) for n in nodes]))
    outsider, empty = Outsider(removed, nodes[0]), with_wildcard(rig, Node(rig, "n4", join="true"))
    nodes[0].stop()
    if rig.armed:
        nodes[1].stop()
        empty.among([*nodes, empty]).start()
        control(until(lambda: empty.http("/status")[0] == 200, 20), "the empty node has not started")
    is_believed = False
    with contextlib.suppress(OSError):
        is_believed = stays_open(outsider.greet(empty if rig.armed else nodes[1], nodes[0].name)[0], 3)
    require(not is_believed, "it took the removed n3 for n1")
    return "it hung up"
