"""The runbook's move, move back and loss of a region, with TLS between peers, users, and an encrypted archive in S3."""
import os
import signal
import subprocess

from etcd import Client, encode
from rig import Node, Rig, control, endpoints, insist, require, restart, serving, start, stop, until

from cases import case

from .archives import run
from .promotions import FORCED, must_promote
from .record_promotions import Clients, follow
from .small_s3 import Door, Store
from .standbys import status

URL = "s3://ledger/prod"
ROOT = ("--user", "root:secret")


def log_in(nodes: list[Node], member: Node) -> None:
    reply = insist(Client(member.address, is_anonymous=True).call, "Auth/Authenticate", encode((1, "root"), (2, "secret")))
    os.environ["RECORD_TOKEN"] = reply.one(2).decode()
    for n in nodes:
        n.etcd = Client(n.address)


@case("promotion-drill-with-tls-users-and-s3")
def secured_drill(rig: Rig) -> str:
    """Clients buy at every node while the ledger moves, moves back, and is then forced to standbys that have been down for its last sales.
    No sale that the archive has may be lost. The old members must halt, and follow again once they are emptied."""
    Door(Store()).use()
    (key := rig.root / "archive.key").write_text(run(rig, "archive", "new-key").stdout)
    flags = {"archive": URL, "archive_key_file": key, "log_retain": "256MiB", "election_timeout": None}
    first = rig.cluster(3, tls=True, **flags)
    second = follow([Node(rig, f"s{i}", **flags) for i in (1, 2, 3)], first)
    for n in second:
        n.flags |= rig.certificate(n)
    for n in first + second:
        control(rig.attempt("standby", "add", n, "--peer-cert", n.flags["peer_cert_file"], "--endpoints", endpoints(first)), f"{n} is not admitted")
    for words in ("user add root:secret", "user grant-role root root", "user add ada:secret", "auth enable"):
        subprocess.run(["etcdctl", "--endpoints", first[0].address, *words.split()], timeout=30, check=True)
    log_in(first + second, first[0])
    serving(start(second))
    clients = Clients(first + second)

    for old, new in ((first, second), (second, first)):
        clients.await_sales()
        must_promote(rig, new, *ROOT)
        clients.await_sales()
        if old is first:
            restart(follow(old, new))
        require(until(lambda old=old: all(status(n).get("role") == "standby" and n.serves() for n in old), 60), old[0].says)
    require(not first[0].reported_loss(), "a move reports a loss")

    stop(second, signal.SIGTERM)
    clients.await_sales()
    last = insist(first[0].etcd.put, "last", "x").revision()
    require(until(lambda: status(first[0])["archive"]["archived_index"] >= last, 30), first[0].says)
    stop(first)
    must_promote(rig, start(second), FORCED, *ROOT)
    require(second[0].reported_loss()[0][0] > last, f"revision {last} is in the archive, and is given up: {second[0].reported_loss()}")
    rig.release_spans(second)
    clients.await_sales()
    for n in first:
        n.start()
        require(until(lambda n=n: status(n).get("halted"), 30), n.says)
        n.stop(signal.SIGTERM)
    verdict = clients.check(second)
    for n in first:
        require(rig.recover(n, "--rejoin"), f"{n} may not rejoin")
    serving(start(first), 60, require)
    require(until(lambda: not status(second[0])["archive"]["alarm"], 60), second[0].says)
    verified = run(rig, "archive", "verify", URL, "--archive-key-file", key)
    require(verified.returncode == 0, f"the archive is not sound: {verified.stderr}")
    return verdict
