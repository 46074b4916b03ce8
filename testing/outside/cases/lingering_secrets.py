"""Secrets and certificates that stay valid after they should have gone. RELEASED_BINARY is version 0.1."""

import base64
import contextlib
import hashlib
import hmac
import os
import re
import subprocess
import time
from pathlib import Path

from cases import case
from cases.rights import call
from cases.security import Outsider, stays_open, with_wildcard
from etcd import Message, encode
from rig import Node, Rig, control, remove, require, restart, serving, sh, until

BCRYPT_HASH = re.compile(rb"\$2[aby]\$\d\d\$[./A-Za-z0-9]{53}")


def forge(bcrypt_hash: bytes, epoch: int) -> list[str]:
    """Root's tokens under that hash and under its verifier, as kv/src/auth describes them."""
    secret, expiry = hashlib.sha256(bcrypt_hash).digest()[:16], (1 << 32).to_bytes(8, "big")
    verifier = b"$v1$" + hashlib.sha256(secret).hexdigest()[:32].encode() + bcrypt_hash[:29]

    def token(key: bytes, mask: bytes) -> str:
        mac = hmac.digest(key, epoch.to_bytes(8, "big") + expiry + b"root", "sha256")[:16]
        proof = bytes(a ^ b for a, b in zip(mac, mask, strict=True))
        return base64.urlsafe_b64encode(expiry + proof + b"root").decode().rstrip("=")

    return [token(bcrypt_hash, bytes(16)), token(verifier, secret)]


@case("old-hash-admits-nobody", rolls=False)
@case("old-hash-admits-nobody-after-a-rolling-upgrade", rolls=True)
def old_hash(rig: Rig, rolls: bool) -> str:
    """Root's password is set under version 0.1, and a backup is taken. Tokens are computed from that backup's hash (disarmed: from another).
    This program must never serve them after a full stop. If the last release has come between, it must refuse them as soon as
    `upgrade finish` returns. Both hold before and after root has logged in again."""
    new, rig.binary = rig.binary, os.environ["RELEASED_BINARY"]
    [n] = rig.cluster(1)
    for words in ("user add root:secret", "auth enable"):
        sh("etcdctl", f"--endpoints={n.address}", *words.split())
    as_root = ["--endpoints", n.address, "--user", "root:secret"]
    control(rig.attempt("backup", *as_root, backup := rig.root / "backup"), "no backup")
    data = b"".join(it.read_bytes() for it in backup.rglob("*") if it.is_file())
    epochs = {Message(it).one(2) for it in re.findall(rb"\x10[\x80-\xff]{3,9}[\0-\x7f]", data)}
    hashes = [it if rig.armed else it[::-1] for it in set(BCRYPT_HASH.findall(data))]
    tokens = [token for it in hashes for epoch in epochs for token in forge(it, epoch)]

    def is_admitted() -> bool:
        return any(call(n.etcd, token, "KV/Put", encode((1, "slot/0"), (2, "bob")), 5) for token in tokens)

    control(is_admitted() == rig.armed, "the tokens are not well made")
    for rig.binary in [os.environ["PREVIOUS_BINARY"]] * rolls + [new]:
        restart([n])
        if rolls:
            control(until(lambda: rig.attempt("upgrade", "finish", *as_root), 60), "not finished")
        else:
            require(not until(is_admitted, 10, 0.01), "a token made from the old backup wrote as root, as the cluster began to serve")
            control(until(lambda: n.http("/readyz")[0] == 200, 60), n.says)
    require(not is_admitted(), "a token made from the old backup wrote as root")
    sh("etcdctl", *as_root, "put", "slot/0", "ada")
    require(not is_admitted(), "after root's login, a token made from the old backup wrote as root")
    return "every token was refused"


@case("etcdctl-outlasts-its-old-password")
def old_password(rig: Rig) -> str:
    """Root's password is set under version 0.1. On the new program at version 11, `etcdctl` holds a lock and watches. The upgrade is finished
    (disarmed: it is not), which ends their tokens. Both must log in again, and go on."""
    new, rig.binary = rig.binary, os.environ["RELEASED_BINARY"]
    [n] = rig.cluster(1)
    for words in ("user add root:secret", "auth enable"):
        sh("etcdctl", f"--endpoints={n.address}", *words.split())
    rig.binary, as_root = os.environ["PREVIOUS_BINARY"], ["--endpoints", n.address, "--user", "root:secret"]
    restart([n])
    control(until(lambda: rig.attempt("upgrade", "finish", *as_root), 60), "it stays at version 10")
    rig.binary = new
    restart([n])
    control(until(lambda: n.http("/readyz")[0] == 200, 60), n.says)

    def etcdctl(words: str) -> subprocess.Popen:
        return subprocess.Popen(["etcdctl", *as_root, *words.split()], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    holder, watcher = etcdctl("lock --ttl=5 quay"), etcdctl("watch slot")
    control("quay/" in holder.stdout.readline(), "it has no lock")
    time.sleep(2)
    control(not rig.armed or until(lambda: rig.attempt("upgrade", "finish", *as_root), 60), "not finished")
    time.sleep(12)
    sh("etcdctl", *as_root, "put", "slot", "sold")
    time.sleep(2)
    watcher.kill()
    require("quay/" in etcdctl("get --prefix quay").communicate()[0], "the holder has lost its lock")
    require("sold" in (shown := watcher.communicate()[0]), f"the watcher says {shown[-200:]!r}")
    return "both go on"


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
