"""Standbys behind narrow or cut links, on bad disks, beside other clusters, and without admission."""
import contextlib
import itertools
import json
import os
import shutil
import signal
import time
from typing import Any

import grpc
from etcd import LOCAL, Client, Watch, encode, span
from rig import (
    PEER,
    Bystanders,
    Node,
    Rig,
    background,
    by_role,
    capped_classes,
    churn,
    control,
    endpoints,
    fill,
    flip,
    insist,
    never_forgets,
    now,
    outrun,
    premise,
    require,
    restart,
    row,
    sell,
    serving,
    sh,
    start,
    still_shows,
    stop,
    until,
)

from cases import case

MARKED = ["setpriv", "--regid=4242", "--clear-groups"]  # lets the firewall tell this node's connections from others


def standby_of(rig: Rig, sources: list[Node], name: str = "s1", **flags: Any) -> Node:
    return Node(rig, name, standby_of=",".join(n.peer for n in sources), **flags)


def started(rig: Rig, sources: list[Node], name: str = "s1", **flags: Any) -> Node:
    return serving(start([standby_of(rig, sources, name, **flags)]))[0]


def status(n: Node) -> dict[str, Any]:
    code, text = n.http("/status")
    return json.loads(text) if code == 200 else {}


def await_words(n: Node, words: str) -> None:
    require(until(lambda: words in (status(n).get("waiting") or ""), 40), lambda: f'{n} does not say "{words}": {n.says()}')


@case("standby-narrow-link")
def narrow_link(rig: Rig) -> str:
    """A standby has missed 2 MB of writes, and gets 2 Mbit/s from its sources. It must catch up from their logs, although one message
    takes longer than it waits for a silent source. A write with a reply of 1 MB must then be answered."""
    nodes = rig.cluster(3)
    standby = started(rig, nodes)
    standby.stop(signal.SIGTERM)
    fill(nodes[0], 1)
    insist(nodes[0].etcd.put, "large", value := os.urandom(1 << 20))
    if rig.armed:
        capped_classes(1, 2)
        standby.wrapper = MARKED
        sh("nft", f"table ip t {{ chain c {{ type filter hook output priority 0; meta skgid 4242 tcp dport {PEER} ct mark set 1; "
           f"ct mark 1 tcp sport {PEER} meta priority set 0x10001; }}; }}")
    began = now()
    serving(start([standby]), 60, require)
    took = now() - began
    control(took > 4 or not rig.armed, "the link is not narrow")
    reply = standby.etcd.call("KV/DeleteRange", span("large", (3, 1)), 30)
    require(reply and reply.sub(3).one(5) == value, f"the delete got {reply}")
    return f"it caught up in {took:.0f} s"


@case("standby-watch-from-fetched-revision")
def watch_from_fetched_revision(rig: Rig) -> str:
    """A client reads from a new standby of a quiet cluster, and watches from the very revision of that read, as Patroni does. It must
    get that revision's event and the next, as it does from a member that has just fetched its state."""
    nodes = rig.cluster(1)
    written = insist(nodes[0].etcd.put, "slot/1", "alice").revision()
    standby = started(rig, nodes)
    control(insist(standby.etcd.get, "slot/").revision() == written == status(standby)["first_index"] - 1, "the cluster is not quiet")
    watch = Watch(standby.etcd, "slot/", written)
    insist(standby.etcd.put, "slot/2", "bob")
    until(lambda: watch.ended or len(watch.events) == 2, 20)
    require(watch.events == [("slot/1", b"alice"), ("slot/2", b"bob")], f"the watch has {watch.events}, and its end is: {watch.ended}")
    return "it got both events"


def bad_disk(rig: Rig, fault: str) -> str:
    """A standby's disk fills, or its log or its state hangs or fails, while the members' logs move on. Neither it nor the standby behind
    it may show a sold slot as free. The second must move to the member, and the first must serve again once its disk is well."""
    nodes = rig.cluster(1)
    first = standby_of(rig, nodes, max_staleness="500ms")
    first.shimmed = True
    first.resize(400)
    serving(start([first]))
    second = started(rig, [first, *nodes], "s2", max_staleness="500ms")
    control(until(lambda: status(second)["standby"]["route"] == ["n1", "s1"], 20), "there is no chain")
    fill(nodes[0], 4)
    if rig.armed:
        first.squeeze(0) if fault == "full" else first.fault(fault.replace("-", f":{first.dir}/"))
    with Bystanders([first, second]) as load:
        outrun(nodes)
        churn(nodes[0], 80)
        sold = sell(nodes[0])
        time.sleep(0.5)
        for n in (first, second):
            read = n.etcd.get("slot/", LOCAL)
            require(not read or read.rows() == sold, f"{n} shows a stale state")
        never_forgets([first, second], sold, 6)
        still_shows([second], sold)
        said = first.says()
    first.unsqueeze()
    first.fault_link.unlink(missing_ok=True)
    if fault.startswith("fail") and first.exited():
        first.start()
    still_shows(serving([first], 60, require), sold)
    require(first.holds(4), "it lacks rows")
    return f"{said}; {dict(load.outcomes)}"


for fault in ("full", "hang-log", "hang-state", "fail-log", "fail-state", "room-log"):
    case(f"standby-disk-{fault}", fault=fault)(bad_disk)


@case("standby-damaged-files")
def damaged_files(rig: Rig) -> str:
    """Each kind of file of a killed standby is damaged, cut short or deleted in turn. It must come back by itself, with every row. A
    watch from before the damage must get every event, or end."""
    nodes = rig.cluster(1, log_retain="1GiB")
    standby, outcomes = started(rig, nodes, log_retain="1GiB"), []
    kinds = ["STANDBY", "log/meta*", "log/**/*.seg", "state/**/*.sst", "state/**/MANIFEST*", "state/**/CURRENT", "state/**/*.values"]
    fill(nodes[0], 12)
    serving(restart([standby]))
    for kind in kinds:
        for harm in ("flip", "cut", "delete"):
            first = insist(nodes[0].etcd.put, "churn/0", "x").revision()
            fill(nodes[0], 12)
            serving([standby])
            standby.stop(signal.SIGTERM if harm == "cut" else signal.SIGKILL)
            files = sorted(f for f in standby.dir.glob(kind) if f.is_file() and f.stat().st_size and "aside" not in str(f))
            if not files or (kind, harm) == ("STANDBY", "delete"):
                standby.start()
                continue
            for f in files if len(files) < 3 else files[-3:-2] * rig.armed:
                size = f.stat().st_size
                flip(f, size // 2) if harm == "flip" else os.truncate(f, size // 2) if harm == "cut" else f.unlink()
            standby.start()
            require(until(lambda: standby.exited() or standby.serves() and standby.holds(12), 30) and not standby.exited(), lambda: f"after a {harm} of {kind}: {standby.says()}")  # noqa: B023
            watch = Watch(standby.etcd, "row/", first)
            until(lambda: watch.ended or len(watch.events) >= 192, 10)  # noqa: B023
            require(watch.ended or sorted(watch.events) == [*map(row, range(192))], f"after a {harm} of {kind}, a watch has {len(watch.events)} events")
            print(kind, harm, watch.ended, status(standby)["fetched_bytes"])
            watch.call.cancel()
            outcomes.append(kind)
            sh("bash", "-c", f"rm -rf {standby.dir}/log/aside* {standby.dir}/state/aside*")
    return f"it came back {len(outcomes)} times"


@case("standby-stalled")
def stalled(rig: Rig) -> str:
    """Three standbys freeze, and their source takes 1 GB of writes. Its log, its deleted open files and its memory must not grow. A fourth freezes during its fetch,
    and the source must give up that checkpoint. All must catch up once they thaw."""
    nodes = member, = rig.cluster(1, memory_limit="256MiB")
    standbys = [started(rig, nodes, f"s{i}") for i in (1, 2, 3)]
    fill(member, 100)
    churn(member, 200)
    def costs() -> tuple[int, int]:
        deleted = 0
        for fd in os.scandir(f"/proc/{member.proc.pid}/fd"):
            with contextlib.suppress(FileNotFoundError):
                deleted += os.readlink(fd).endswith("(deleted)")
        return len(list(member.dir.glob("log/*.seg"))) + deleted, member.peak_memory()
    before = costs()
    for n in standbys * rig.armed:
        n.pause()
    for _ in range(10):
        churn(member, 100)
        require(until(lambda: costs()[0] < before[0] + 40 and costs()[1] < before[1] + 64, 15), lambda: f"segments and MB went from {before} to {costs()}")
    after, late = costs(), standby_of(rig, nodes, "s4", background_rate="20MiB")
    late.start()
    control(until(lambda: status(late).get("transfer"), 30, 0.01), "no fetch was seen")
    def has_checkpoint() -> bool:
        return any(member.dir.glob("state/outgoing/*"))
    premise(until(has_checkpoint, 30, 0.002), "no checkpoint was seen")
    if rig.armed:
        late.pause()
    require(until(lambda: not has_checkpoint(), 120), "the source keeps a frozen standby's checkpoint")
    for n in [*standbys, late]:
        n.resume()
    require(all(n.holds(100) for n in serving([*standbys, late], 120, require)), "a standby lacks rows")
    return f"segments and MB went from {before} to {after}"


@case("standby-source-cut-off")
def source_cut_off(rig: Rig) -> str:
    """A standby follows another, which loses the members. It reaches them only once their logs have moved on. It must then leave its source,
    which still answers, and fetch what it lacks."""
    nodes = rig.cluster(1)
    first = standby_of(rig, nodes)
    first.wrapper = MARKED
    second = started(rig, [*serving(start([first])), *nodes], "s2")
    control(until(lambda: status(second)["standby"]["route"] == ["n1", "s1"], 20), "there is no chain")
    sh("nft", f"table ip t {{ chain c {{ type filter hook output priority 0; ip daddr {nodes[0].ip} tcp dport {PEER} drop; }}; }}")
    outrun(nodes)
    sold = sell(nodes[0])
    never_forgets([first, second], sold, 3)
    sh("nft", f"flush chain ip t c; add rule ip t c meta skgid 4242 ip daddr {nodes[0].ip} drop")
    still_shows(serving([second], 60, require), sold)
    return "it fetched from the member"


@case("standby-crowd")
def crowd(rig: Rig) -> str:
    """Twelve new standbys fetch from one busy member at once, which keeps only eight checkpoints. All must come to serve."""
    nodes = rig.cluster(1, log_retain="256MiB")
    fill(nodes[0], 40)
    with Bystanders(nodes, "x" * 4000) as load:
        standbys = start([standby_of(rig, nodes, f"s{i}", memory_limit="256MiB") for i in range(12)])
        require(all(n.holds(40) for n in serving(standbys, 120, require)), "a standby lacks rows")
    return f"{sum(n.log.read_text().count('fetching the state from 127.0.0.11:2380, as') for n in standbys)} fetches; {dict(load.outcomes)}"


@case("standby-before-upgrade")
def before_upgrade(rig: Rig) -> str:
    """A standby lists members of the last release, and then members of this one that have not finished the upgrade. It must say what is
    missing, harm nobody, and follow without a restart after `upgrade finish`."""
    nodes = rig.nodes(3)
    for n in nodes:
        n.binary = control(os.environ.get("PREVIOUS_BINARY"), "set PREVIOUS_BINARY")
    sold = sell(rig.boot(nodes)[0])
    standby, = start([standby_of(rig, nodes)])
    await_words(standby, "a node that runs this release")
    never_forgets([standby], sold, 2)
    for n in nodes:
        n.binary = None
        serving(restart([n]))
    await_words(standby, "tidemark upgrade finish")
    require(not rig.attempt("standby", "add", "s1", "--endpoints", endpoints(nodes)), "a cluster of version 11 stores an admission")
    control(until(lambda: rig.attempt("upgrade", "finish", "--endpoints", endpoints(nodes)), 60), "the upgrade does not finish")
    still_shows([standby], sold)
    return "it followed after the finish"


def other_history(rig: Rig, how: str, is_trimmed: bool, loses: str | None = None) -> str:
    """A cluster goes back to before some sales, by a rollback, a recovery or a restore, and sells the slots again. Its log may then move far
    on. A standby that has the first sales must show nothing else, halt, and still make a seed that has them."""
    nodes = n, = rig.cluster(1)
    standby = started(rig, nodes)
    backup = rig.backup(nodes)
    n.stop(signal.SIGTERM)
    sh("cp", "-a", n.dir, rig.root / "old")
    serving(start(nodes))
    sold = sell(standby)
    still_shows([standby], sold)
    stop([n, standby], signal.SIGTERM)
    if loses:
        sh("rm", "-rf", standby.dir / loses)
    n.wipe()
    if how == "restore":
        control(rig.restore(n, backup), n.says)
    else:
        sh("cp", "-aT", rig.root / "old", n.dir)
        control(rig.recover(n, "--adopt" if how == "rollback" else "--accept-loss"), "recover refused")
    serving(start(nodes)) if how == "rollback" else rig.boot(nodes)
    for i in range(80):
        insist(n.etcd.put, f"slot/{i}", "bob")
    if is_trimmed:
        outrun(nodes)
    standby.start()
    never_forgets([standby], sold, 5)
    await_words(standby, "has halted")
    said = standby.says()
    if loses == "state":
        return said
    n.stop()
    control(rig.recover(standby), "recover refused")
    standby.among([standby]).flags["standby_of"] = None
    still_shows(rig.boot([standby]), sold)
    return said


for how in ("rollback", "recovery", "restore"):
    case(f"standby-after-{how}", how=how, is_trimmed=False)(other_history)
    case(f"standby-long-after-{how}", how=how, is_trimmed=True)(other_history)
for how, loses in (("rollback", "log"), ("restore", "log"), ("restore", "state")):
    case(f"standby-without-{loses}-after-{how}", how=how, is_trimmed=False, loses=loses)(other_history)


@case("standby-without-log-in-quiet-cluster")
def without_log(rig: Rig) -> str:
    """A standby loses its log while nobody writes, so its source has no later state to give. It must serve again, and then follow."""
    nodes = rig.cluster(1)
    standby = started(rig, nodes)
    sold = sell(standby)
    still_shows([standby], sold)
    standby.stop(signal.SIGTERM)
    sh("rm", "-rf", standby.dir / "log")
    still_shows(start([standby]), sold)
    still_shows(restart([standby]), sold)
    require(status(standby)["fetched_bytes"] == 0, "it fetches at every start")
    still_shows([standby], sell(nodes[0], 60))
    return "it serves"


@case("standby-backups")
def backups(rig: Rig) -> str:
    """A backup from a standby must have every acknowledged write. So one that has lost its source must give none."""
    nodes = by_role(rig.cluster(3))
    standby = started(rig, nodes[-1:])
    sold, restored = sell(nodes[0]), Node(rig, "restored")
    require(rig.restore(restored.among([restored]), rig.backup([standby])), restored.says)
    still_shows(rig.boot([restored]), sold)
    nodes.pop().stop()
    sold = sell(nodes[0], 60)
    require(not rig.attempt("backup", "--endpoints", standby.address, rig.root / "stale"), "a standby without a source gives a backup")
    snapshot = standby.etcd.call("Maintenance/Snapshot", b"", 30)
    require(not snapshot and "has no source" in snapshot.text, f"a standby without a source answers a snapshot with {snapshot}")
    require(rig.restore(restored, rig.backup([standby, *nodes], "mixed")), restored.says)
    still_shows(rig.boot([restored]), sold)
    return "both backups are whole"


@case("standby-certificates")
def certificates(rig: Rig) -> str:
    """With TLS between peers, a chain loses its admission link by link. A standby that was removed or never admitted gets no later write,
    from a member or a standby, and passes none on. Its certificate does not serve another name, or a member's seat."""
    nodes = rig.cluster(3, tls=True)
    def change(*words: object) -> None:
        control(rig.attempt("standby", *words, "--endpoints", endpoints(nodes)), f"{words} failed")
    first = standby_of(rig, nodes)
    second, stranger = standby_of(rig, [first], "s2"), standby_of(rig, [first, *nodes], "s3")
    for n in (first, second, stranger):
        n.flags |= rig.certificate(n)
    for n in (first, second):
        change("add", n, "--peer-cert", n.flags["peer_cert_file"])
    serving(start([first, second, stranger])[:2])
    def gets_nothing(n: Node) -> None:
        insist(nodes[0].etcd.put, "secret", secret := os.urandom(2000))
        require(not n.etcd.put(f"by/{n}", "x", 3) and not insist(nodes[0].etcd.get, f"by/{n}").rows(), f"{n} has written")
        n.stop(signal.SIGTERM)
        require(not any(secret[:50] in f.read_bytes() for f in n.dir.rglob("*") if f.is_file()), f"{n} has a later write")
    await_words(stranger, "s3 is not admitted")
    gets_nothing(stranger)
    stranger.flags["name"] = "s2"
    await_words(*start([stranger]), "not admitted with this certificate")
    gets_nothing(stranger)
    change("remove", second)
    gets_nothing(second)
    second.wipe()
    await_words(*start([second]), "s2 is not admitted")
    gets_nothing(second)
    change("add", second, "--peer-cert", second.flags["peer_cert_file"])
    serving(start([second]), 40, require)
    change("remove", first)
    gets_nothing(second)
    gets_nothing(first)
    # A member's machine is set up again with a standby's certificate.
    member = by_role(nodes)[-1]
    nodes.remove(member)
    member.wipe()
    member.flags |= {name: first.flags[name] for name in ("peer_cert_file", "peer_key_file")}
    member.start()
    time.sleep(5)
    gets_nothing(member)
    return "none got anything"


@case("standby-certificate-speaks-as-member")
def speaks_as_member(rig: Rig) -> str:
    """A standby's certificate is valid for a member's host too, as a wildcard would be. The standby is removed. An empty node with that
    certificate then starts in the member's place, and must not get the ledger, even once the others have been killed. Nor may a renewal
    with a new key. The member's own certificate must get the seat."""
    nodes = by_role(rig.cluster(3, tls=True))
    member, standby = nodes.pop(), standby_of(rig, nodes)
    own_ip, standby.ip = standby.ip, member.ip if rig.armed else standby.ip
    member.stop()
    def issue(name: str) -> dict[str, str]:
        flags = rig.certificate(standby)
        return flags | {it: shutil.copy(flags[it], f"{flags[it]}.{name}") for it in ("peer_cert_file", "peer_key_file")}
    # The admitted certificate has a name that the cluster never hears of, so only its key gives it away.
    renewed, standby.name = issue("renewed"), "wildcard"
    certificate, standby.name, standby.ip = issue("admitted"), "s1", own_ip
    standby.flags |= certificate
    at = ["--endpoints", endpoints(nodes)]
    control(rig.attempt("standby", "add", standby, "--peer-cert", certificate["peer_cert_file"], *at), "it is not admitted")
    serving(start([standby]))
    control(rig.attempt("standby", "remove", standby, *at), "it is not removed")
    insist(nodes[0].etcd.put, "secret", "x")
    def gets_ledger(flags: dict[str, str], seconds: int) -> bool:
        member.wipe()
        member.flags |= flags
        member.start()
        return bool(until(lambda: member.etcd.get("secret", LOCAL, timeout=2), seconds))
    require(not gets_ledger(certificate, 30), "a removed standby's certificate has taken a member's seat")
    for n in nodes:
        n.stop(signal.SIGKILL)
    def refusals() -> int:
        return nodes[0].log.read_text().count("belongs to the standby s1")
    before = refusals()
    start(nodes[:1])
    require(not rig.armed or until(lambda: refusals() > before, 20), "a member that has restarted without a majority accepts it")
    serving(nodes[:1] + start(nodes[1:]))
    require(not gets_ledger(renewed, 15), "a renewed certificate has taken a member's seat")
    require(gets_ledger(rig.certificate(member), 40), "the member's own certificate is refused")
    return "it got nothing"


@case("standby-locks")
def locks(rig: Rig) -> str:
    """Clients take one lock through a chain of standbys and at a member, while sources are killed, stopped and paused. Each adds one to a
    counter, by a read at any node and a write. No two may hold the lock at once, and the counter must never go back."""
    nodes = rig.cluster(3)
    first = started(rig, nodes)
    second = started(rig, [first, *nodes], "s2")
    holds: list[tuple[float, float, int]] = []
    end = now() + 40
    def contend(n: Node, other: Node) -> None:
        etcd, reader = Client(n.address), Client(other.address)
        while now() < end:
            granted = now()
            if not (lease := etcd.call("Lease/LeaseGrant", encode((1, 10)), 1)):
                time.sleep(0.1)
                continue
            try:
                etcd.channel.unary_unary("/v3lockpb.Lock/Lock")(encode((1, "door"), (2, lease.one(2))), timeout=3)
                began, read = now(), reader.get("counter", timeout=1)
                if read and etcd.put("counter", str(count := int(read.rows().get("counter", 0)) + 1), 1) and now() < granted + 10:
                    holds.append((began, now(), count))
            except grpc.RpcError:
                pass
            until(lambda: any((it := m.etcd.call("Lease/LeaseRevoke", encode((1, lease.one(2))), 1)) or it.code == "NOT_FOUND" for m in nodes), 10)  # noqa: B023
    contenders = [background(contend, n, other) for n, other in [(first, second), (second, first), (second, second), (nodes[0], second)]]
    for turn in itertools.takewhile(lambda _: now() < end, itertools.count()):
        time.sleep(1.5)
        victim = [first, *nodes][turn % 4]
        if rig.armed and turn % 3:
            victim.stop(signal.SIGKILL if turn % 3 == 1 else signal.SIGTERM)
            victim.start()
        elif rig.armed:
            victim.pause()
            time.sleep(2.5)
            victim.resume()
    for thread in contenders:
        thread.join()
    control(len(holds) > 50, f"only {len(holds)} holds")
    for earlier, later in itertools.pairwise(sorted(holds)):
        require(earlier[1] < later[0], f"two holds overlap: {earlier}, {later}")
        require(earlier[2] < later[2], f"the counter went back: {earlier}, {later}")
    return f"{len(holds)} holds"
