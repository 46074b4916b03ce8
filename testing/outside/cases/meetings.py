"""A member that returns behind the log halts if its leader has forgotten their last meeting. No ordinary fault may look like that."""

import os
import signal
from collections.abc import Callable

from cases import case
from cases.checkpoint_forks import change_identity, identity
from etcd import encode
from rig import (Node, Rig, add, by_role, control, endpoints, flip, insist, outrun, premise, remove, require, restart, sell, serving, sh,
                 start, still_shows, stop, term, until, vouch_for)

FORGOTTEN = "has forgotten that it saw this node"


def saved(n: Node, field: str) -> dict:
    return identity(n.dir / "log/meta.a").get(field, {})


def await_meeting(nodes: list[Node], away: Node) -> None:
    """Waits until `away` has saved that every other member has seen it commit the last write."""
    revision = insist(nodes[0].etcd.get, "slot/").revision()
    def has_been_told() -> bool:
        try:
            told = saved(away, "meetings").get("told", {}).values()
        except ValueError:  # the record is being written
            return False
        return sum(it["met_at"] >= revision for it in told) == len(nodes) - 1
    control(until(has_been_told, 40), "the meeting was never saved")


def meet(nodes: list[Node], away: Node) -> dict[str, bytes]:
    sold = sell(nodes[0])
    await_meeting(nodes, away)
    return sold


def power_cuts(rig: Rig, nodes: list[Node]) -> None:
    for n in nodes:
        n.power_off()
        serving(start([n]))


def damaged_records(rig: Rig, nodes: list[Node]) -> None:
    for number, n in enumerate(nodes):
        n.power_off()
        flip(n.dir / f"log/meta.{'ab'[number % 2]}", 100)
        serving(start([n]))


def new_disks(rig: Rig, nodes: list[Node]) -> None:
    for n in nodes[:2]:
        n.wipe()
        serving(start([n]))
        control(until(lambda: [learns for _, learns in nodes[-1].etcd.members().values()] == [0] * 5, 40), "it does not vote")


def adopted_disks(rig: Rig, nodes: list[Node]) -> None:
    stop(nodes, signal.SIGTERM)
    for n in nodes:
        sh("cp", "-a", n.dir, n.disk / "copy")
        sh("rm", "-r", n.dir)
        sh("mv", n.disk / "copy", n.dir)
        control(rig.recover(n, "--adopt"), "not adopted")
    start(nodes)


def added_again(rig: Rig, nodes: list[Node]) -> None:
    remove(nodes[0], nodes[1])
    nodes[0].stop()
    add(nodes[0], nodes[1])


FAULTS = {it.__name__.replace("_", "-"): it for it in (power_cuts, damaged_records, new_disks, adopted_disks, added_again)}


def returns_unharmed(away: Node, sold: dict[str, bytes]) -> str:
    start([away])
    until(lambda: away.serves() or FORGOTTEN in away.log.read_text(), 60)
    require(FORGOTTEN not in away.log.read_text() and not (away.dir / "log/aside").exists(), f"a false alarm: {away.says()}")
    still_shows([away], sold)
    return "it has caught up"


def ordinary_faults(rig: Rig, fault: Callable[[Rig, list[Node]], None], durability: str) -> str:
    """One of five is away, while the others have an ordinary fault and trim their logs. The first that had it then leads.
    The one that returns must neither halt nor set its data aside."""
    *others, away = nodes = by_role(rig.cluster(5, durability=durability))
    sold = meet(nodes, away)
    away.stop()
    if rig.armed:
        fault(rig, others)
    outrun(serving(others))
    lead(others[0], others)
    return returns_unharmed(away, sold)


def lead(n: Node, nodes: list[Node]) -> None:
    def leads() -> bool:
        if (leader := by_role(nodes)[0]) is not n:
            leader.etcd.call("Maintenance/MoveLeader", encode((1, insist(leader.etcd.members)[n.name][0])))
        return leader is n
    control(until(leads, 40, 1), f"{n} does not lead")


for name, fault in FAULTS.items():
    for durability in "strict", "relaxed":
        case(f"meeting-outlasts-{name}-{durability}", fault=fault, durability=durability)(ordinary_faults)


@case("meeting-is-forgotten-by-old-disks-strict", durability="strict")
@case("meeting-is-forgotten-by-old-disks-relaxed", durability="relaxed")
@case("meeting-a-leader-that-has-forked-in-its-term", durability="strict", keeps_samples=True)
def forgotten(rig: Rig, durability: str, keeps_samples: bool = False) -> str:
    """Two of three go back to disks from before some sales (disarmed: they keep theirs), and trim their logs. No process can be restored
    with its memory here, so the third is made to forget every other sign of that. It must halt, or set its data aside if it is relaxed.
    If the others keep their round samples and their term, only the third can see the fork, and must say so."""
    *others, witness = nodes = by_role(rig.cluster(3, durability=durability))
    insist(witness.etcd.put, "earlier", "x")
    witness.stop(signal.SIGTERM)
    stop(others, signal.SIGTERM)
    for n in others:
        sh("cp", "-a", n.dir, n.disk / "before")
    serving(start(others))
    sold = meet(serving([*others, *start([witness])]), witness)
    first_term = term(nodes)
    witness.stop(signal.SIGTERM)
    if not rig.armed:
        outrun(others)
        return returns_unharmed(witness, sold)
    stop(others)
    for n in others:
        n.power_off()
        sh("rm", "-r", n.dir)
        sh("mv", n.disk / "before", n.dir)
        control(rig.recover(n, "--adopt"), "not adopted")
    premise(term(serving(start(others))) == first_term, "another term was opened")
    for i in range(60):
        insist(others[0].etcd.claim, f"slot/{i}", "bobby")
    outrun(others)
    change_identity(witness, witnessed={}, openings=saved(others[0], "openings"))
    if keeps_samples:
        start([witness])
        require(until(lambda: "only copies" in witness.http("/readyz")[1], 40), witness.says)
        return witness.says()
    stop(others, signal.SIGTERM)
    for n in others:
        change_identity(n, round_samples={"departures": {}, "samples": {}})
    serving(start(others))
    start([witness])
    require(until(lambda: FORGOTTEN in witness.log.read_text(), 40), witness.says)
    if durability == "relaxed":
        require(until((witness.dir / "log/aside").exists, 30), "nothing is set aside")
        return "it has set its data aside"
    restart([witness])
    require(until(lambda: FORGOTTEN in witness.http("/readyz")[1], 30), witness.says)
    return witness.says()


@case("meetings-begin-after-an-upgrade-strict", durability="strict")
@case("meetings-begin-after-an-upgrade-relaxed", durability="relaxed")
def upgrade(rig: Rig, durability: str) -> str:
    """A cluster of PREVIOUS_BINARY rolls to this build, back and forth again, and finishes the upgrade. After each step a member returns
    behind the log, and must neither halt nor set its data aside."""
    new, old = rig.binary, control(os.environ.get("PREVIOUS_BINARY"), "no PREVIOUS_BINARY")
    rig.binary = old
    sold = sell((nodes := rig.cluster(3, durability=durability))[0])
    for program in new, old, new, None:
        if program:
            rig.binary = program
            for n in nodes:
                serving(restart([n]), check=require)
        else:
            control(until(lambda: rig.attempt("upgrade", "finish", "--endpoints", endpoints(nodes)), 20), "not finished")
            meet(nodes, nodes[2])
        nodes[2].stop()
        outrun(serving(nodes[:2]))
        returns_unharmed(nodes[2], sold)
    return "it has caught up each time"


@case("meetings-end-with-a-recovery")
def recovery(rig: Rig) -> str:
    """A cluster is made again from one of its disks. A member then returns behind the log, and must not halt."""
    nodes = rig.cluster(3)
    sold = meet(nodes, nodes[2])
    stop(nodes, signal.SIGTERM)
    for n in nodes:
        control(rig.recover(n, "--accept-loss" if n is nodes[2] else "--rejoin"), "not recovered")
    control(rig.attempt("init", "--from-seed", "--endpoints", endpoints(start(nodes))), "no init")
    control(until(lambda: [learns for _, learns in nodes[2].etcd.members().values()] == [0] * 3, 40), "they do not all vote")
    serving(nodes)[2].stop()
    outrun(serving(nodes[:2]))
    return returns_unharmed(nodes[2], sold)


@case("meeting-is-forgotten-by-one-disk")
def one_disk(rig: Rig) -> str:
    """Only the leader's disk goes back (disarmed: it does not), to just after the last write, so nothing is lost. It leads again, and
    trims its log. The member that has been away since then should catch up."""
    leader, other, away = nodes = by_role(rig.cluster(3))
    sold = sell(leader)
    records = {file: file.read_bytes() for file in leader.dir.glob("log/meta.?")}
    await_meeting(nodes, away)
    away.stop()
    leader.stop(signal.SIGTERM)
    leader.power_off()
    for file, record in records.items() if rig.armed else []:
        file.write_bytes(record)  # in place, as in a snapshot of the volume
    outrun(serving(vouch_for(rig, [*start([leader]), other])))
    lead(leader, [leader, other])
    return returns_unharmed(away, sold)
