"""Faults soon after a move, forced promotions beside a cluster that lives, and standbys that miss a move."""
import re
import signal
import subprocess
import time
from rig import (
    Node,
    Rig,
    control,
    each,
    endpoints,
    flip,
    insist,
    outrun,
    remove,
    require,
    restart,
    sell,
    serving,
    sh,
    start,
    still_shows,
    stop,
    until,
)
from cases import case
from .promotions import FORCED, interrupt, must_promote, promote, regions, sell_to_all
from .record_promotions import follow
from .standbys import status


def must_recover(rig: Rig, n: Node, sold: dict[str, bytes]) -> None:
    """The runbook's steps 3, 4 and 7, with whichever flags step 3 asks for."""
    at = ("recover", n.dir, "--runtime-dir", n.runtime)
    asked = re.findall(r"--accept-loss((?: --[a-z-]+ \d+)+)", rig.tool(*at, keep=2000)[1])
    code, words = rig.tool(*at, "--accept-loss", *(asked[-1].split() if asked else []), keep=330)
    require(code == 0, f"recover refuses {n}'s sound disk, which has {len(sold)} sales: {words}")
    n.among([n]).flags["standby_of"] = None
    still_shows(rig.boot([n]), sold)


@case("regions-recover-after-a-move")
def recover_after_move(rig: Rig) -> str:
    """The ledger moves and sells more. The new region loses its power, and two of its three disks. The third must make a seed with every
    sale. Disarmed, its node is stopped in order before the power fails."""
    old, new = regions(rig, 3)
    sell_to_all(old, new)
    must_promote(rig, new)
    stop(old)
    still_shows(new, sold := sell(new[0], 80))
    if not rig.armed:
        new[0].stop(signal.SIGTERM)
    stop(new)
    each(Node.power_off, new)
    must_recover(rig, new[0], sold)
    return "the seed has every sale"


@case("regions-recover-after-half-a-move")
def recover_after_half_a_move(rig: Rig) -> str:
    """Two standbys of three are lost just before the last entry, and the old region just after it. The manual then says to recover from one
    standby's directory, so the third must make a seed. Disarmed, the last entry is never written."""
    old, new = regions(rig, 3)
    sold = sell_to_all(old, new)
    [order] = interrupt(rig, new, "HandOver", []).values()
    stop(new[1:])
    if rig.armed:
        new[0].etcd.channel.unary_unary("/tidemark.Promotion/Order").future(order, timeout=5).exception()
        control(until(lambda: status(new[0]).get("role") not in (None, "standby"), 30), new[0].says)
    stop(old)
    new[0].stop(signal.SIGTERM)
    must_recover(rig, new[0], sold)
    return "the seed has every sale"


def shows(nodes: list[Node], sold: dict[str, bytes]) -> bool:
    """Whether any of them serves, and each that does has just those sales."""
    reads = [it for it in each(lambda n: n.etcd.get("slot/", timeout=2), nodes) if it]
    return bool(reads) and all(it.rows() == sold for it in reads)


def false_alarm(rig: Rig, order: str, reaches: int, is_trimmed: bool) -> tuple[list[Node], list[Node], dict[str, bytes]]:
    """The old region seems lost, and a forced promotion is interrupted at that order. The region then returns, and sells more."""
    old, new = regions(rig, 3)
    sell_to_all(old, new)
    stop(old)
    interrupt(rig, new, order, new[:reaches], FORCED)
    serving(start(old))
    if is_trimmed:
        outrun(old)
    sold = sell(old[0], 80)
    time.sleep(5)  # the standbys dial the members again
    return old, new, sold


@case("regions-planned-command-finishes-a-forced-one")
def planned_finishes_forced(rig: Rig) -> str:
    """A forced promotion is interrupted once one standby of three has joined. It never serves, and the old region returns and sells more.
    `promote` without --accept-loss may refuse, but must lose nothing. Disarmed, no standby has joined."""
    old, new, sold = false_alarm(rig, "Begin", int(rig.armed), False)
    code, words = promote(rig, new)
    require(until(lambda: shows(old + new, sold), 15), lambda: f"30 sales are lost without --accept-loss ({code}): {words[:170]}. {old[0].says()}")
    return words[:100]


@case("regions-held-standbys-are-forced-beside-a-leader")
def held_and_forced(rig: Rig) -> str:
    """A forced promotion is interrupted after its pledges. The old region returns, and its logs move on. The standbys reach its leader, so a
    forced promotion must be refused. Disarmed, the logs still have the standbys' next entry."""
    old, new, sold = false_alarm(rig, "Pledge", 3, rig.armed)
    code, words = promote(rig, new, FORCED)
    require(code == 1 and until(lambda: shows(old, sold), 15), lambda: f"it is not refused: {words[:170]}. {old[0].says()}")
    return words[:100]


@case("regions-held-standbys-are-never-released")
def held_for_ever(rig: Rig) -> str:
    """The same, but the next promotion is a planned one, which the manual says ends the hold. It must move the ledger."""
    _, new, sold = false_alarm(rig, "Pledge", 3, rig.armed)
    must_promote(rig, new)
    still_shows(new, sold)
    return "the ledger has moved"


@case("regions-refused-standby-stops-its-cluster")
def refused_standby(rig: Rig) -> str:
    """Users are turned on before a standby is admitted, so the members refuse it each second. Somebody without a login forces its promotion.
    The members must go on. Disarmed, the standby is admitted first."""
    old, [standby] = regions(rig, 1)
    sell_to_all(old, [standby])
    def etcdctl(words: str) -> bool:
        return subprocess.run(["etcdctl", "--endpoints", old[0].address, *words.split()], capture_output=True, timeout=30, check=False).returncode == 0
    if not rig.armed:
        control(rig.attempt("standby", "add", standby, "--endpoints", old[0].address), "not admitted")
    for words in ("user add root:secret", "user grant-role root root", "auth enable", "--user root:secret put later x"):
        control(etcdctl(words), words)
    time.sleep(4)
    code, words = promote(rig, [standby], FORCED)
    time.sleep(2)
    require(code == 1 and etcdctl("--user root:secret get later"), lambda: f"no login was needed: {words[:60]}. {old[0].says()}")
    return words[-100:]


@case("regions-move-with-names-that-members-refuse")
def certificate_names(rig: Rig) -> str:
    """Each standby is admitted with a certificate for its own host. Its common name is that of a member in the other region, which standbys
    do not mind. A move may be refused, but one region must then sell. Disarmed, the common name is the standby's own."""
    old = rig.cluster(3, tls=True)
    new = follow([Node(rig, f"s{i + 1}") for i in range(3)], old)
    for n, twin in zip(new, old):
        name, n.name = n.name, twin.name if rig.armed else n.name
        n.flags |= rig.certificate(n)
        n.name = name
        control(rig.attempt("standby", "add", n, "--peer-cert", n.flags["peer_cert_file"], "--endpoints", endpoints(old)), "not admitted")
    sold = sell_to_all(old, serving(start(new)))
    rig.tool("promote", "--endpoints", endpoints(new), "--timeout", 15)
    require(until(lambda: shows(old + new, sold), 15), lambda: f"neither region serves: {status(new[0]).get('waiting')}")
    return "one region serves"


def with_bystander(rig: Rig) -> tuple[list[Node], list[Node], Node]:
    """One more standby lists both regions, and is never promoted."""
    old, new = regions(rig, 3)
    return old, new, serving(start(follow([Node(rig, "b1")], old + new)))[0]


@case("regions-standby-misses-a-move-and-the-move-back")
def misses_two_moves(rig: Rig) -> str:
    """A standby is down while the ledger moves there and back, and while the logs move on. It must follow by itself. Disarmed, it misses one move."""
    old, new, bystander = with_bystander(rig)
    sold = sell_to_all(old, [*new, bystander])
    bystander.stop(signal.SIGTERM)
    must_promote(rig, new)
    serving(restart(follow(old, new)))
    if rig.armed:
        must_promote(rig, old)
        control(until(lambda: all(status(n).get("role") == "standby" for n in new), 30), "the region does not follow")
    outrun(serving(old + new))
    still_shows(start([bystander]), sold)
    return "it follows"


@case("regions-standby-is-damaged-after-a-move")
def damaged_after_move(rig: Rig) -> str:
    """A standby follows the ledger through a move. At its next start its state is damaged, and it must fetch another. Disarmed, nothing moves."""
    old, new, bystander = with_bystander(rig)
    sell_to_all(old, [*new, bystander])
    if rig.armed:
        must_promote(rig, new)
    still_shows([bystander], sold := sell(bystander, 60))
    bystander.stop(signal.SIGTERM)
    manifest = next(bystander.dir.glob("state/**/MANIFEST*"))
    flip(manifest, manifest.stat().st_size // 2)
    still_shows(start([bystander]), sold)
    return "it has fetched a state"


@case("regions-voter-loses-its-log-after-a-move")
def loses_log(rig: Rig) -> str:
    """After a move, one voter is killed and loses its log. It must come to vote again, so that the cluster outlasts another's failure.
    Disarmed, it is stopped in order."""
    old, new = regions(rig, 3)
    sell_to_all(old, new)
    must_promote(rig, new)
    still_shows(new, sell(new[0], 60))
    new[0].stop(signal.SIGKILL if rig.armed else signal.SIGTERM)
    sh("rm", "-rf", new[0].dir / "log")
    start(new[:1])
    def votes() -> bool:
        return status(new[0]).get("role") in ("follower", "leader") and new[0].serves()
    require(until(votes, 30), lambda: f"it is a {status(new[0]).get('role')}, and its seat stays empty: {new[0].says()}")
    return "it votes"


@case("regions-log-volumes-mount-late-after-a-move")
def late_log_volumes(rig: Rig) -> str:
    """After a move, the new region loses its power, and its nodes start once without their logs' volumes. Once those are mounted, it must
    serve every sale, with either command line. Disarmed, the nodes are stopped in order before the power fails."""
    old = rig.cluster(3)
    new = follow([Node(rig, f"s{i + 1}") for i in range(3)], old)
    def mount(n: Node) -> None:
        sh("mkdir", "-p", n.disk / "volume", n.dir / "log")
        sh("mount", "--bind", n.disk / "volume", n.dir / "log")
    each(mount, new)
    sell_to_all(old, serving(start(new)))
    must_promote(rig, new)
    stop(old)
    still_shows(new, sold := sell(new[0], 80))
    stop(new, signal.SIGKILL if rig.armed else signal.SIGTERM)
    for n in new:
        n.power_off()
        sh("umount", n.dir / "log")
    control(all(until(lambda n=n: n.exited() or n.has_started(), 20) for n in start(new)), new[0].says)
    time.sleep(8)
    stop(new, signal.SIGTERM)
    each(mount, new)
    start(new)
    if not until(lambda: shows(new, sold), 15):
        said = new[0].says()
        for n in new:
            n.among(new).flags["standby_of"] = None
        restart(new)
        require(until(lambda: shows(new, sold), 15), lambda: f"as it was: {said[-105:]}. With --initial-cluster: {new[0].says()[-95:]}")
    return "it serves"


@case("regions-removed-voter-is-still-admitted")
def removed_voter(rig: Rig) -> str:
    """With TLS, the ledger moves as the runbook says, and a voter of the new cluster is then removed. Its certificate must neither read nor
    write, as that of any removed member. Disarmed, the operator also runs `standby remove`."""
    old = rig.cluster(3, tls=True)
    new = follow([Node(rig, f"s{i + 1}") for i in range(3)], old)
    for n in new:
        n.flags |= rig.certificate(n)
        control(rig.attempt("standby", "add", n, "--peer-cert", n.flags["peer_cert_file"], "--endpoints", endpoints(old)), "not admitted")
    sell_to_all(old, serving(start(new)))
    must_promote(rig, new)
    stop(old)
    remove(gone := new.pop(), new[0])
    if not rig.armed:
        control(rig.attempt("standby", "remove", gone, "--endpoints", endpoints(new)), "not removed")
    insist(new[0].etcd.put, "secret", "x")
    gone.wipe()
    start(follow([gone], new))
    has_read, has_written = bool(until(lambda: gone.etcd.get("secret", timeout=2), 12)), bool(gone.etcd.put("secret", "y"))
    require(not has_read and not has_written, f"the removed member reads a later write: {has_read}, and writes: {has_written}")
    return gone.says()


def power_cut_at_the_seat(rig: Rig, flags: tuple[str, ...]) -> str:
    """The standbys of a strict cluster have slow disks, and lose their power just after their logs have taken a voter's identity. No disk
    loses anything. Once all three are back, they must serve every sale. Disarmed, the power fails just after they have restarted as voters."""
    old = rig.cluster(3)
    new = follow([Node(rig, f"s{i + 1}") for i in range(3)], old)
    for n in new:
        n.shimmed = True
    sold = sell_to_all(old, serving(start(new)))
    stop(old if flags else [])
    def cut_power(n: Node) -> None:
        def has_identity() -> bool:
            return any(f'"{n}"'.encode() in it.read_bytes() for it in n.dir.glob("log/meta*"))
        def has_restarted() -> bool:
            return "opened " in n.log.read_text().partition("becomes a voter")[2]
        n.fault(f"slow:{n.dir}/log")
        control(until(has_identity if rig.armed else has_restarted, 60, 0.001), n.says)
        n.power_off()
        n.fault_link.unlink()
    with subprocess.Popen([rig.binary, "promote", "--endpoints", endpoints(new), *flags]) as command:
        each(cut_power, new)
        command.kill()
    start(new)
    rig.tool("promote", "--endpoints", endpoints(new), "--timeout", 15, *flags)
    require(until(lambda: shows(new, sold), 15), lambda: f"nothing serves: {new[0].says()}")
    return "the successor serves"


case("regions-power-cut-at-the-seat-planned", flags=())(power_cut_at_the_seat)
case("regions-power-cut-at-the-seat-forced", flags=(FORCED,))(power_cut_at_the_seat)


@case("regions-forced-by-the-role-root")
def forced_by_role(rig: Rig) -> str:
    """A user with the role root forces a promotion. If the command makes a cluster, it must say so and succeed. Disarmed, the user is root."""
    old, new = regions(rig, 3)
    def etcdctl(n: Node, words: str) -> bool:
        return subprocess.run(["etcdctl", "--endpoints", n.address, *words.split()], capture_output=True, timeout=30, check=False).returncode == 0
    for n in new:
        control(rig.attempt("standby", "add", n, "--endpoints", old[0].address), "not admitted")
    for words in ("user add root:secret", "user grant-role root root", "user add ops:secret", "user grant-role ops root", "auth enable"):
        control(etcdctl(old[0], words), words)
    control(all(until(lambda n=n: etcdctl(n, "--user ops:secret get any"), 20) for n in new), "ops cannot read")
    stop(old)
    code, words = promote(rig, new, FORCED, "--user", "ops:secret" if rig.armed else "root:secret")
    has_begun = until(lambda: any(status(n).get("role") == "leader" for n in new), 10)
    require((code == 0) == has_begun, f"the successor has a leader: {has_begun}, and the command ends with {code}: {words[-260:]}")
    return words[:60]
