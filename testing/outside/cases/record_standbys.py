"""The recorder, with standbys among the nodes that its clients use and its faults strike."""
import contextlib
import itertools
import re
import time
from collections.abc import Iterator
from typing import Any

from rig import Rig, control, each, now, serving, sh, until

from cases import case

from .record import ALL_FAULTS, HEALING_LIMIT, Machine, Run
from .record_features import AllFeatures
from .record_model import Checker, Range, is_local
from .record_past import PastReaders

MEMBERS, STANDBYS, STALENESS = 3, 3, 1.0
FAULTS_OF_A_DISK = ["wipe", "old_copy", "lose_state", "damage_tail", "rot"]


class Standbys(Run):
    """Three members and three standbys. Those form a fixed chain, or else all have the same list."""

    def __init__(self, rig: Rig, mode: str, is_chain: bool, **flags: Any) -> None:
        super().__init__(rig, MEMBERS + STANDBYS, mode, megabytes=700, memory_limit="256MiB", **flags)
        self.members, self.standbys = self.nodes[:MEMBERS], self.nodes[MEMBERS:]
        self.majority = MEMBERS // 2 + 1
        for n in self.members:
            n.among(self.members)
        for at, n in enumerate(self.standbys):
            sources = (self.standbys[at - 1:at] or self.members) if is_chain else self.standbys + self.members
            n.flags |= dict(initial_cluster=None, standby_of=",".join(it.peer for it in sources), max_staleness=f"{STALENESS:.0f}s")

    @contextlib.contextmanager
    def only_members(self) -> Iterator[None]:
        everybody, self.nodes = self.nodes, self.members
        try:
            yield
        finally:
            self.nodes = everybody

    def boot(self) -> None:
        self.rig.boot(self.members)
        for n in self.standbys:
            control(self.rig.attempt("standby", "add", n.name, "--endpoints", self.members[0].address), f"{n} is not admitted")
            n.start()
        serving(self.standbys)

    def observe(self, n: Machine) -> None:
        """A standby's term is that of its last entry, which it may lose."""
        if n in self.members:
            super().observe(n)

    @contextlib.contextmanager
    def change(self, *words: object) -> Iterator[None]:
        """A node is isolated if no path leads from it to a majority of the members."""
        with super().change(*words):
            yield
        up = [n for n in self.nodes if n.proc and not n.is_paused]
        def circle(found: set[Machine]) -> set[Machine]:
            more = {b for a in found for b in up if not {(a, b), (b, a)} <= self.blocked} | found
            return found if more == found else circle(more)
        self.isolated = {i: now() for i, n in enumerate(self.nodes) if len(circle({n}) & set(self.members)) < self.majority}

    def heal(self) -> list[Any]:
        def is_well(n: Machine) -> bool:
            self.check_exits()
            return bool(n.status().get("ready") and n.etcd.put("probe", "x", 2))
        self.lift_faults()
        reported = self.heal_members(self.members)
        self.require(until(lambda: all(each(is_well, self.standbys)), HEALING_LIMIT, 0.2), lambda: f"not healed: {[n.says() for n in self.standbys]}")
        return reported

    def end_episode(self, began: float) -> None:
        self.heal()
        if self.mode == "relaxed" and len(self.unpowered & set(self.members)) >= self.majority:
            self.record.blackouts.append((began, now()))

    def depose_beside_standbys(self, _: list[Machine]) -> None:
        """The standbys can reach only the leader, which then loses the other members."""
        leader = self.leader_first()[0]
        self.blocked |= {pair for a in self.standbys for b in self.members if b is not leader for pair in ((a, b), (b, a))}
        self.set_firewall()
        time.sleep(3)
        self.cut_off([leader, *self.standbys])

    def old_copy(self, victims: list[Machine]) -> None:
        self.kill(victims)
        for n in victims:
            sh("cp", "-aL", n.dir, self.rig.root / f"copy-{n}")
            n.start()
        time.sleep(self.rng.uniform(0.5, 2))
        for n in victims:
            n.wipe()
            sh("bash", "-c", f"cp -a {self.rig.root}/copy-{n}/state/. {n.dir}/state/ && cd {self.rig.root}/copy-{n} && rm -r state && cp -a . {n.dir} && rm -r $PWD")
            sh("sync", "-f", n.disk, n.state_disk or n.disk)
            self.record.wipes.append((self.nodes.index(n), now()))
            n.start()

    def episode(self, faults: list[str]) -> None:
        """Only standbys' disks are harmed, so no operator is ever needed."""
        began, self.unpowered = now(), set()
        first = self.rng.choice([*FAULTS_OF_A_DISK, "depose_beside_standbys", "depose_beside_standbys", "cut_off", "pause"])
        plan = [(first, self.rng.sample(self.standbys, self.rng.randint(1, 2)))]
        for fault in self.rng.choices(faults, k=self.rng.randint(1, 4)):
            group = self.rng.choice((self.members, self.standbys, self.nodes))
            plan.append((fault, self.rng.sample(group, self.rng.choice((1, 1, 2, len(group))))))
        if self.mode == "relaxed":  # one member and the standbys outlive the others' power
            plan.insert(self.rng.randint(0, 1), ("cut_power", self.rng.sample(self.members, self.rng.randint(2, 3))))
        for fault, victims in plan:
            with self.change(fault, victims):
                getattr(self, fault)(victims)
            self.crossed["faults"] += 1
            time.sleep(self.rng.choice((0.05, 0.8, 2.5)) * self.rng.uniform(0.5, 1.5))
            self.check_exits()
        self.end_episode(began)

    def compare_rows(self) -> None:
        with self.only_members():
            self.standbys, standbys = [], self.standbys
            super().compare_rows()
        self.standbys = standbys

    def broken_promises(self, staleness: float) -> Iterator[str]:
        """Those that only a standby makes."""
        checker = Checker(self.record)
        for c in (c for c in checker.answered if c.node >= MEMBERS and not c.marked):
            if is_local(c.request) and c.revision < (floor := checker.acknowledged_before(c.sent - staleness)):
                yield f"revision {floor} had been acknowledged {staleness} s before {c}"
            if type(c.request) is Range and not c.at and any(checker.is_void(row[2]) for row in c.answer[0]):
                yield f"a lost write was read: {c}"
        for w in (w for w in self.record.watches if w.node >= MEMBERS):
            for event in itertools.chain.from_iterable(reply[2] for reply in w.replies):
                if checker.is_void(event[2]):
                    yield f"a lost write was watched at node {w.node}: {event}"

    def verdict(self) -> str:
        broken = list(self.broken_promises(STALENESS))
        self.require(not broken, lambda: f"{len(broken)} violations: {broken[0]}")
        control(any(self.broken_promises(-STALENESS)), "no serializable read of a standby was judged")
        self.crossed["standbys' fetches"] = sum(len(re.findall("fetching the state from", n.log.read_text(errors="replace"))) for n in self.standbys)
        self.crossed["standbys' answers"] = sum(c.node >= MEMBERS and c.answer is not None for c in self.record.calls)
        return super().verdict()


class WithHistory(Standbys, PastReaders):
    pass


class WithAllFeatures(Standbys, AllFeatures):
    pass


def standbys(rig: Rig, run_type: type[Standbys], mode: str, is_chain: bool, has_bursts: bool = False) -> str:
    """As record-3-strict, with three standbys that clients use and faults strike like the members. Besides the other checks, a
    serializable read of a standby is no older than its --max-staleness, and no standby shows a write that a power cut undoes."""
    run = run_type(rig, mode, is_chain)
    def burst() -> None:
        if has_bursts and (len(run.benches) == 1 or run.benches[-1][1].poll() is not None):
            options = "--rate=2500 --reads=4 --burst=4 --workload=small --keys=3000 --connections=8" + " --stream" * (len(run.benches) % 2)
            run.bench([run.rng.choice(run.standbys)], 5, options)
    run.play(ALL_FAULTS, "--rate=500 --keys=5000 --connections=6", pause=0.04, between=burst)
    return run.verdict()


case("record-standbys-strict", run_type=WithHistory, mode="strict", is_chain=False)(standbys)
case("record-standbys-relaxed", run_type=Standbys, mode="relaxed", is_chain=False)(standbys)
case("record-standbys-all-features", run_type=WithAllFeatures, mode="strict", is_chain=True)(standbys)
case("record-standbys-busy", run_type=Standbys, mode="strict", is_chain=True, has_bursts=True)(standbys)
