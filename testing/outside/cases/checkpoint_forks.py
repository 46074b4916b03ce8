"""A fork that only a fetched state shows, and the secret by which a successor proves itself."""

import contextlib
import json
import os
import re
import signal
import socket
import time
from pathlib import Path

from cases import case
from cases.false_alarms import put_many, shown
from cases.repair import crc32c
from etcd import encode, put_op, txn
from rig import PEER, Node, Rig, background, by_role, control, each, endpoints, insist, outrun, premise, require, sell, serving, sh, start, still_shows, stop, term, until

CONTRADICTED, JSON = "made from other entries", b'{"version"'


def identity(meta: Path) -> dict:
    """The host's part of a meta record, which is the JSON before the frame's CRC."""
    frame = meta.read_bytes()
    return json.loads(frame[frame.index(JSON):16 + int.from_bytes(frame[12:16], "little")])


def change_identity(n: Node, **fields: object) -> None:
    for meta in n.dir.glob("log/meta.?"):
        frame = meta.read_bytes()
        body = frame[16:frame.index(JSON)] + json.dumps(identity(meta) | fields).encode()
        frame = frame[:12] + len(body).to_bytes(4, "little") + body
        meta.write_bytes(frame + crc32c(frame).to_bytes(4, "little"))


def fork_within_a_term(rig: Rig, sig: int) -> tuple[list[Node], dict[str, bytes]]:
    """Returns three nodes, and the first sales. Only the last node has those, and it is stopped by `sig`. The others have sold the
    slots again and trimmed their logs. No process can be restored with its memory here. So they open one term twice, and the
    witness is made to forget how the first opening differed."""
    *others, witness = nodes = by_role(rig.cluster(3))
    insist(witness.etcd.put, "earlier", "x")
    serving(nodes)
    witness.stop(signal.SIGTERM)  # It now has tables, which a fetch can update.
    stop(others)
    for n in others:
        sh("cp", "-a", n.dir, n.disk / "before")
    serving(start(others))
    sold, first_term = sell(serving(start([witness]))[0]), term(serving(nodes))
    time.sleep(3)
    witness.stop(sig)
    if rig.armed:
        stop(others)
        for n in others:
            n.power_off()
            sh("rm", "-r", n.dir)
            sh("mv", n.disk / "before", n.dir)
            control(rig.recover(n, "--adopt"), "not adopted")
        serving(start(others))
        for i in range(60):
            insist(others[0].etcd.claim, f"slot/{i}", "bobby")
        premise(term(others) == first_term, "another term was opened")
    outrun(others)
    stop(others, signal.SIGTERM)
    # The round samples and the meetings would each halt it before it has fetched anything.
    for n in others:
        change_identity(n, round_samples={"departures": {}, "samples": {}})
    change_identity(witness, witnessed={}, meetings={"seen": {}, "told": {}}, openings=identity(others[0].dir / "log/meta.a")["openings"])
    serving(start(others))
    return nodes, sold


def accept_loss(rig: Rig, n: Node) -> None:
    """With the flags that the preview prints."""
    recover = "recover", n.dir, "--runtime-dir", n.runtime
    preview = rig.tool(*recover, keep=1 << 16)[1]
    flags = control(re.search(r"run this again with (.+)\.", preview), preview)[1].split()
    require(rig.attempt(*recover, *flags), f"{n} is not recovered")


def served_separately(rig: Rig, n: Node) -> Node:
    """Follows "Rehearsing a recovery" with a copy of a stopped node."""
    copy = Node(rig, n.name)
    sh("cp", "-aT", n.dir, copy.dir)
    accept_loss(rig, copy.among([copy]))
    control(rig.attempt("init", "--from-seed", "--endpoints", endpoints(start([copy]))), "no init")
    return copy


@case("checkpoint-halts-a-stopped-witness", sig=signal.SIGTERM, is_seed=False)
@case("checkpoint-halts-a-killed-witness", sig=signal.SIGKILL, is_seed=False)
@case("checkpoint-halts-the-next-seed", sig=signal.SIGKILL, is_seed=True)
def halts(rig: Rig, sig: int, is_seed: bool) -> str:
    """Two of three sell slots again within a term (disarmed: they do not), and trim their logs. The third must halt, also after a restart.
    A copy of it must show the first sales. By the runbook it must then rejoin and keep them aside, or become a seed that has them."""
    (*others, witness), sold = fork_within_a_term(rig, sig)
    witness.start()
    if not rig.armed:
        still_shows([witness], sold)
        return "it has caught up"
    for _ in range(2):
        require(until(lambda: CONTRADICTED in witness.http("/readyz")[1], 30), witness.says)
        said = witness.http("/readyz")[1]
        witness.stop()
        witness.start()
    witness.stop()
    still_shows([served_separately(rig, witness)], sold)
    if is_seed:
        stop(others)
        accept_loss(rig, witness)
        for n in others:
            control(rig.recover(n, "--rejoin"), "it may not rejoin")
        control(rig.attempt("init", "--from-seed", "--endpoints", endpoints(start([witness, *others]))), "no init")
        still_shows([witness, *others], sold)
        require(witness.reported_loss()[0][0] == 1, f"the second sales are not all reported: {witness.reported_loss()}")
        return said
    require(rig.recover(witness, "--rejoin"), "it may not rejoin")
    still_shows(start([witness]), {f"slot/{i}": b"bobby" for i in range(60)})
    salvage = Node(rig, witness.name)
    for part in "log", "state":
        sh("cp", "-a", witness.dir / part / "aside", salvage.dir / part)
    still_shows([served_separately(rig, salvage)], sold)
    return said


@case("copied-tables-raise-no-alarm-strict", durability="strict")
@case("copied-tables-raise-no-alarm-relaxed", durability="relaxed")
def copied_tables(rig: Rig, durability: str) -> str:
    """A member of a restored cluster is killed during a large delete. Leases and roles change, and the state grows so much that it must copy
    the tables, and so compares every row. It must neither halt nor set anything aside."""
    nodes = rig.cluster(3, durability=durability, buffer_memory="64MiB", background_rate=None)
    def work(n: Node, lease: int) -> None:
        insist(n.etcd.call, "Lease/LeaseGrant", encode((1, 3000), (2, lease)))
        n.etcd.call("Lease/LeaseRevoke", encode((1, lease - 2)))
        insist(n.etcd.call, "Auth/RoleAdd", encode((1, f"role{lease}")))
        put_many(n, "leased/", 900 // lease, lease, 300)
        put_many(n, "k/", 20_000)
        insist(n.etcd.delete, "k/01")
    work(nodes[0], 3)
    backup = rig.backup(nodes)
    for n in nodes:
        n.wipe()
    control(rig.restore(nodes[0], backup), nodes[0].says)
    *others, away = by_role(rig.boot(nodes))
    work(away, 4)
    away.stop()
    work(others[0], 5)
    def grow(_: int) -> None:
        insist(others[0].etcd.call, "KV/Txn", txn(*(put_op(b"wide/" + os.urandom(4000), "x") for _ in range(100))))
    each(grow, range(500))
    outrun(others)
    serving(start([away]), 90, require)
    require("installed a checkpoint" in away.log.read_text().rpartition("opened")[2], "it has needed no state")
    require(not list(away.dir.glob("*/aside*")), "it has set its data aside")
    views = [shown(n, ["k/", "leased/"]) for n in serving(nodes)]
    require(views[0] == views[1] == views[2], f"they show {views}")
    return "no alarm"


@case("secret-is-never-shown")
def secret_is_never_shown(rig: Rig) -> str:
    """No log, page, listing or offline tool shows the cluster's secret, before or after a restore."""
    nodes = rig.cluster(3, tls=True, log_level="trace")
    sell(nodes[0])
    found = re.search(rb'"secret":"(\w{32})"', (nodes[0].dir / "log/meta.a").read_bytes())
    secret, outputs = control(found, "the identity has no secret")[1].decode(), []
    def run(*argv: object) -> None:
        status, words = rig.tool(*argv, keep=1 << 24)
        control(status in (0, 1), words)
        outputs.append(words)
    def look(running: list[Node]) -> None:
        for n in running:
            outputs.extend(n.http(path)[1] for path in ("/status", "/readyz", "/metrics"))
            outputs.extend(repr(insist(n.etcd.call, method, b"").fields) for method in ("Cluster/MemberList", "Maintenance/Status"))
        run("status", "--endpoints", endpoints(running))
        stop(running, signal.SIGTERM)
        for command in "inspect", "verify", "recover":
            run(command, running[0].dir)
    run("backup", "--endpoints", endpoints(nodes), backup := rig.root / "backup")
    look(nodes)
    for command in "inspect", "verify":
        run(command, backup)
    control(rig.restore(seed := nodes[0].among(nodes[:1]), backup), seed.says)
    run("inspect", seed.dir)
    look(rig.boot([seed]))
    outputs.extend(n.log.read_text(errors="replace") for n in nodes)
    forms = secret, str(list(bytes.fromhex(secret)))[1:-1]
    for text in outputs:
        require(not any(form in text for form in forms), lambda text=text: f"the secret is shown in: {text[:300]}")
    return f"it is in none of {len(outputs)} outputs"


def talk(address: str, request: bytes) -> bytes:
    """All that a peer port answers."""
    with socket.create_connection((address, PEER), 5) as link, contextlib.suppress(OSError):
        link.sendall(request)
        return link.recv(1 << 16)
    return b""


class Stranger:
    """Holds a member's peer port. It fails each handshake, and gives each challenge to `answer`."""

    def __init__(self, n: Node, answer) -> None:
        self.answer, self.challenges, self.listener = answer, [], socket.create_server((n.ip, PEER))
        background(self.accept)

    def accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                background(self.serve, self.listener.accept()[0])

    def serve(self, link: socket.socket) -> None:
        with link, contextlib.suppress(OSError):
            time.sleep(0.05)
            if f":{PEER}".encode() in (request := link.recv(1 << 16)):
                self.challenges.append(request)
                link.sendall(self.answer(request))

    def leave(self) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()


@case("stranger-cannot-borrow-a-proof")
def stranger(rig: Rig) -> str:
    """A stranger at a member's address relays challenges to a rehearsal, reflects them, and replays a true response. No node may halt.
    The successor that gave that response must halt them once it answers there itself."""
    *live, gone = nodes = rig.cluster(3, tls=True)
    sold, backup = sell(gone), rig.backup(nodes)
    rehearsal = Node(rig, gone.name)
    for n in rehearsal, gone:
        n.among([n]).flags |= rig.certificate(n, "new")
        control(rig.restore(n, backup), n.says)
    rig.boot([rehearsal])

    def endures(answer) -> bytes:
        other = Stranger(gone, answer)
        control(until(lambda: len(other.challenges) >= 6, 60), "nobody sends challenges")
        still_shows(live, sold)
        other.leave()
        require(len(set(other.challenges)) == len(other.challenges), "a challenge is repeated")
        return other.challenges[0]
    relayed: list[bytes] = []
    challenge = endures(lambda request: relayed.append(talk(rehearsal.ip, request)) or relayed[-1])
    require(not any(relayed), "the rehearsal answers for another address")
    stop(live)
    response = control(talk(rig.boot([gone])[0].ip, challenge), "the successor gives no response")
    gone.stop()
    start(live)
    endures(lambda _: response)
    endures(lambda request: request[9:])  # without its preface
    gone.start()
    require(until(lambda: all("been replaced" in n.says() for n in live), 40), live[0].says)
    return f"only the successor halts them: {json.dumps(live[0].says())}"
