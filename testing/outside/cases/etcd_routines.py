"""`etcdctl snapshot save`, `etcdctl member update` and a preferred leader, during faults."""

import gzip
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from cases import case
from cases.ordinary_use import NO_HARD_LINKS, refusing
from etcd import Message, encode
from rig import (MB, Bystanders, Node, Rig, background, by_role, churn, control, fill, flip, insist, now, require, restart, sell,
                 serving, start, still_shows, stop, term, until)


def etcdctl(n: Node, *words: object) -> tuple[bool, str]:
    done = subprocess.run(["etcdctl", f"--endpoints={n.address}", "--command-timeout=60s", *map(str, words)], capture_output=True, text=True)
    print(*words, "->", done.stdout, done.stderr)
    return done.returncode == 0, (done.stdout + done.stderr).strip().splitlines()[-1]


def save(n: Node, file: Path, *login: str) -> tuple[bool, str]:
    return etcdctl(n, *login, "snapshot", "save", file)


def restored(rig: Rig, file: Path) -> Node:
    n, = rig.nodes(1)
    require(rig.restore(n, file), lambda: n.log.read_text()[-300:])
    return rig.boot([n])[0]


def leaves_nothing(n: Node) -> None:
    require(until(lambda: not (n.dir / "state/snapshot.tmp").exists(), 20), "its work is left behind")


@case("snapshot-needs-root")
def snapshot_needs_root(rig: Rig) -> str:
    """Users are on. Neither a stranger nor a user who may read every key gets a snapshot, since it has the hashes of passwords."""
    n, = rig.cluster(1)
    for words in ["user add root:secret", "user grant-role root root", "role add reader", "role grant-permission reader readwrite 0 --from-key",
                  "user add app:secret", "user grant-role app reader", "auth enable"]:
        control(*etcdctl(n, *words.split()))
    for login in [], ["--user=app:secret"]:
        require(not save(n, rig.root / "file", *login)[0] and not (rig.root / "file").exists(), f"it was given to {login}")
    require(*save(n, rig.root / "file", "--user=root:secret"))
    return "only root gets it"


@case("snapshot-for-a-slow-client", waits=150)
def slow_client(rig: Rig) -> str:
    """A client reads 64 MB at 200 KB/s for 100 s, while as much is written. It must get a whole file."""
    n, = rig.cluster(1)
    fill(n, 64)
    sold = sell(n)
    def read(request: bytes) -> None:
        stream = n.etcd.channel.unary_stream("/etcdserverpb.Maintenance/Snapshot")(request)
        with open(file, "wb") as out:
            for reply in stream:
                out.write(blob := Message(reply).one(3, b""))
                time.sleep(len(blob) / 200e3 if now() < fast_from else 0)
        is_whole.append(True)
    file, fast_from, is_whole = rig.root / "file", now() + 100 * rig.armed, []
    reader = background(read, b"")
    control(until(lambda: file.exists() and file.stat().st_size, 30), "it never begins")
    churn(n, 64)
    reader.join(200)
    require(is_whole, f"the stream has failed after {file.stat().st_size // MB} MB")
    leaves_nothing(n)
    still_shows([copy := restored(rig, file)], sold)
    require(copy.holds(64), "rows are missing")
    return "it is whole"


@case("snapshot-on-a-full-disk")
def full_disk(rig: Rig) -> str:
    """A node's disk is full, and then has room again. A snapshot must be whole or be refused, and the node must go on."""
    n, = rig.cluster(1)
    fill(n, 16)
    sold, file, said = sell(n), rig.root / "file", []
    for megabytes in [20, 0] * rig.armed:
        n.squeeze(megabytes)
        is_saved, words = save(n, file)
        require(not is_saved or rig.attempt("verify", file), "it is saved, but not whole")
        said.append(words[-120:])
        leaves_nothing(n)
        require(not n.exited(), n.says)
    n.unsqueeze()
    require(until(lambda: save(n, file)[0], 30), "it is refused although there is room")
    still_shows([restored(rig, file)], sold)
    return str(said)


@case("snapshot-of-a-damaged-value", count=1)
@case("snapshot-of-a-damaged-value-among-three", count=3)
def damaged_value(rig: Rig, count: int) -> str:
    """A bit of a value flips on a node's disk. Its snapshot must have the right value if another member has it. Otherwise `verify` must fail,
    and the metric of the last good backup must not move: a backup job reads no warning."""
    nodes = rig.cluster(count)
    fill(n := nodes[0], 32)
    serving(nodes)[0].stop(signal.SIGTERM)
    for place in n.find(3) * rig.armed:
        flip(*place)
    serving(start([n]))
    file, is_whole = rig.root / "file", count > 1 or not rig.armed
    require(until(lambda: save(n, file)[0], 60), "it is refused")
    leaves_nothing(n)
    require(rig.attempt("verify", file) == is_whole, "`verify` misjudges it")
    counts = bool(re.search(r"(?m)^tidemark_last_backup_timestamp_seconds [1-9]", n.http("/metrics")[1]))
    require(counts == is_whole, f"it is whole: {is_whole}; it counts as a good backup: {counts}")
    require(not is_whole or restored(rig, file).holds(32), "it lacks that value")
    return "it is whole" if is_whole else "it is saved, and does not count as good"


@case("snapshot-without-hard-links")
def no_hard_links(rig: Rig) -> str:
    """No volume has hard links. A snapshot is taken during writes, and restored."""
    n, copy = (rig.nodes(1)[0] for _ in range(2))
    n.wrapper = copy.wrapper = refusing(rig, NO_HARD_LINKS)
    fill(rig.boot([n])[0], 32)
    sold, writer = sell(n), background(churn, n, 64)
    require(*save(n, file := rig.root / "file"))
    writer.join()
    require(rig.restore(copy, file), lambda: copy.log.read_text()[-300:])
    still_shows(rig.boot([copy]), sold)
    require(copy.holds(32), "rows are missing")
    return "it is whole"


@case("restore-refuses-a-bad-snapshot")
def bad_files(rig: Rig) -> str:
    """Cut, damaged, doubled, compressed and foreign files are refused with a cause. The whole one is then restored in the same place,
    at first onto too small a disk."""
    n, = rig.cluster(1)
    fill(n, 32)
    sold = sell(n)
    control(*save(n, file := rig.root / "file"))
    whole, bad, copy = file.read_bytes(), rig.root / "bad", rig.nodes(1)[0]
    def restore(path: Path) -> str:
        copy.log.unlink(missing_ok=True)
        copy.start("restore", path)
        return "" if copy.proc.wait(60) == 0 else copy.log.read_text()
    for content in [b"", whole[:19], whole[:20], whole[:600], whole[:-1], whole[:-32], whole + whole, whole + b"\n", whole[:MB] + bytes(512) + whole[MB + 512:],
                    gzip.compress(whole, 1), os.urandom(4128), (n.dir / "log/meta.a").read_bytes()] * rig.armed:
        bad.write_bytes(content)
        said = restore(bad)
        require("nothing has been changed" in said and "snapshot" in said and not any(copy.dir.iterdir()), f"{len(content)} bytes: {said[-200:]}")
    copy.resize(16)
    require("space" in (said := restore(file)), f"onto 16 MB: {said[-200:]}")
    copy.resize(2048)
    require(not (said := restore(file)), said[-200:])
    still_shows(rig.boot([copy]), sold)
    require(copy.holds(32), "rows are missing")
    return "only the whole one is restored"


def move(rig: Rig, n: Node, nodes: list[Node], during: Node | None) -> None:
    """Follows "Changing addresses". `during` is killed just after the first call."""
    others = [it for it in nodes if it is not n]
    seat = insist(n.etcd.members)[n.name][0]
    n.peer = f"{n.ip}:{int(n.peer.rpartition(':')[2]) + 10}"
    def update() -> object:
        return others[0].etcd.call("Cluster/MemberUpdate", encode((1, seat), (2, f"http://{n.peer}")))
    if during:
        background(update)
        time.sleep(0.003)
        during.stop()
        during.start()
    require(until(update, 40, 0.5), lambda: f"the update is refused: {update()}")
    n.among(nodes).flags |= dict(listen_peer=n.peer, join="true")
    serving(restart([n]), 60, require)
    def members() -> dict:
        return others[0].etcd.members()
    require(until(lambda: members().get(n.name) == (seat, 0) and len(members()) == len(nodes), 40), lambda: f"{n} lacks its seat: {members()}")
    for it in others:
        it.among(nodes)


@case("every-member-moves-strict", count=3, durability="strict", is_restored=False)
@case("every-member-moves-relaxed", count=3, durability="relaxed", is_restored=False)
@case("every-member-moves-after-a-restore", count=3, durability="strict", is_restored=True)
@case("both-members-move-after-a-restore", count=2, durability="strict", is_restored=True)
def every_member_moves(rig: Rig, count: int, durability: str, is_restored: bool) -> str:
    """Each member in turn gets another port, during writes. The leader is killed at each call. Each must vote again under its id,
    also after all have restarted, and no sale may be lost."""
    nodes = rig.cluster(count, durability=durability)
    sold = sell(nodes[0])
    if is_restored:
        control(*save(nodes[0], file := rig.root / "file"))
        for n in nodes:
            n.wipe()
        control(rig.restore(nodes[0], file), "not restored")
        rig.boot(nodes)
        control(until(lambda: [learns for _, learns in nodes[0].etcd.members().values()] == [0] * count, 40), "they do not all vote")
    with Bystanders(nodes, pause=0.05):
        for number, n in enumerate(nodes):
            move(rig, n, nodes, by_role(nodes)[0] if rig.armed else None)
            sold = sell(n, 60 + number)
    stop(nodes)
    still_shows(start(nodes), sold)
    return "all have moved"


@case("preferred-leaders-return", waits=90)
def preferred_leaders(rig: Rig) -> str:
    """Two members have priority 2, and one has 1. Leadership must come to one of the two when they return, without a failed write,
    and then stay there for over a minute."""
    *preferred, second, plain, _ = nodes = rig.nodes(5, election_timeout="2s")
    for n in *preferred, second:
        n.flags["leader_priority"] = 1 if n is second else 2
    rig.boot(nodes)
    stop(preferred, signal.SIGTERM)
    require(until(lambda: by_role(nodes[2:])[0] is second, 100), "the next best does not lead")
    with Bystanders(serving([second, plain])) as clients:
        before = term(serving([second, *start(preferred)]))
        require(until(lambda: by_role(nodes)[0] in preferred, 60), "no preferred member leads")
        time.sleep(80)
    require(term(nodes) == before + 1, f"{term(nodes) - before} elections")
    require(set(clients.outcomes) == {"OK"}, clients.outcomes)
    return f"one election, and {clients.outcomes['OK']} writes"
