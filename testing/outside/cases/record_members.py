"""The recorder, while operators change the members through every node."""

import random
import time

from cases import case
from cases.record import ALL_FAULTS, HEALING_LIMIT, Machine, Run
from etcd import Message, Refusal, encode
from rig import Rig, background, now, until

ABSENT_HOSTS = "10.91.0.20"
UNDECIDED = ("UNKNOWN", "DEADLINE_EXCEEDED", "CANCELLED", "INTERNAL")


class Member(Machine):
    def status(self) -> dict:
        """Without the seats at which no node runs."""
        status = super().status()
        if status:
            status["members"] = [it for it in status.get("members") or [] if ABSENT_HOSTS not in str(it)]
        return status


def may_happen(refusal: Refusal) -> bool:
    is_from_node = refusal.text.startswith(("tidemark", "etcdserver"))
    return "not applied" not in refusal.text and (refusal.code in UNDECIDED or not is_from_node)


class Operator:
    """Adds, lists and removes one address, a call at a time. Each addition gets a new id, by which the answers are judged."""

    def __init__(self, run: Run, number: int) -> None:
        self.run, self.url, self.rng = run, f"http://{ABSENT_HOSTS}{number}:2380", random.Random(run.seed + number)
        self.seated, self.may_be_removed, self.open_additions = 0, False, 0
        self.removed: set[int] = set()
        self.answers: list[tuple[int, float, float]] = []
        self.violations: list[str] = []

    def call(self, node: int, method: str, *fields: tuple) -> Message | Refusal:
        sent = now()
        reply = self.run.nodes[node].etcd.call(f"Cluster/Member{method}", encode(*fields), 2)
        self.run.note(self.url, f"n{node + 1}", method, fields, reply and "OK")
        if fields and (reply or "not found" in reply.text or "exists" in reply.text):
            self.answers.append((node, sent, now()))
        return reply

    def expect(self, ok: object, why: str) -> None:
        if not ok:
            self.violations.append(f"{now():.2f} {self.url}: {why}")

    def id_in(self, listing: Message) -> int:
        return next((m.one(1) for m in listing.subs(2) if m.one(3) == self.url.encode()), 0)

    def note_seated(self, member: int) -> None:
        if member == self.seated:
            return
        self.expect(not self.seated or self.may_be_removed, "an addition was undone")
        self.expect(not member or member not in self.removed, "a removal was undone")
        self.expect(not member or self.open_additions > 0, "a refused addition has happened")
        self.open_additions -= bool(member)
        self.removed.add(self.seated)
        self.seated, self.may_be_removed = member, False

    def step(self) -> None:
        node, choice = self.rng.randrange(len(self.run.nodes)), self.rng.random()
        if choice < 0.5:
            if listing := self.call(node, "List", (1, 1)):
                self.note_seated(self.id_in(listing))
        elif choice < 0.6 or not self.seated:
            reply = self.call(node, "Add", (1, self.url), (2, self.rng.randrange(2)))
            self.open_additions += bool(reply or may_happen(reply))
            if reply:
                self.note_seated(reply.sub(2).one(1))
                listing = self.call(node, "List")
                self.expect(not listing or self.id_in(listing) == self.seated, "a node does not list its own addition")
            elif "exists" in reply.text:
                self.expect(self.seated or self.open_additions, "a removed member is said to exist")
        else:
            reply = self.call(node, "Remove", (1, self.seated))
            self.may_be_removed |= bool(reply or may_happen(reply))
            if reply or "not found" in reply.text:
                self.note_seated(0)

    def work(self) -> None:
        until(lambda: self.run.benches, 60)
        while self.run.is_loaded:
            self.step()
            time.sleep(self.rng.choice((0, 0.02, 0.2)))


class MemberRun(Run):
    machine = Member

    def insist_on(self, n: Machine, method: str, request: bytes, done: str) -> None:
        def attempt() -> bool:
            self.check_exits()
            reply = self.rng.choice([it for it in self.nodes if it is not n]).etcd.call(f"Cluster/Member{method}", request, 2)
            return bool(reply) or done in reply.text

        self.lift_faults()
        self.require(until(attempt, HEALING_LIMIT / 2), lambda: f"{method} of {n} does not go through: {[it.says() for it in self.nodes]}")

    def strike(self) -> None:
        fault = self.rng.choice(("cut_power", "cut_power", "kill", "cut_off", "pause", "crash_loop", "cut_some_links"))
        victims = self.leader_first()[: self.rng.choice((1, self.majority - 1, len(self.nodes)))]
        with self.change(fault, victims):
            getattr(self, fault)(victims)
        self.crossed["faults"] += 1
        time.sleep(self.rng.uniform(0, 0.8))

    def cycle(self) -> None:
        """A voter is removed, added as a learner on its old disk, and promoted. A fault strikes during each change."""
        began, self.unpowered = now(), set()
        n = self.rng.choice(self.leader_first()[:2])
        via = self.rng.choice([it for it in self.nodes if it is not n])

        def seat() -> int:
            listing = via.etcd.call("Cluster/MemberList", encode((1, 1)), 2)
            return listing and next((m.one(1) for m in listing.subs(2) if n.peer.encode() in m.one(3)), 0)

        for method, done in (("Remove", "not found"), ("Add", "exists"), ("Promote", "\0")):
            request = encode((1, f"http://{n.peer}"), (2, 1)) if method == "Add" else encode((1, self.require(until(seat, 60), via.says)))
            call = background(lambda m=method, r=request: (time.sleep(random.uniform(0, 0.02)), via.etcd.call(f"Cluster/Member{m}", r, 2)))
            time.sleep(0.01)
            self.strike()
            call.join()
            if method != "Promote":
                self.insist_on(n, method, request, done)
                until(n.serves, 2 * (method == "Add"))

        def is_voter() -> bool:
            reply = via.etcd.call("Cluster/MemberPromote", request, 2)
            return bool(reply) or reply.text.endswith("a learner member")

        self.lift_faults()
        self.require(until(is_voter, HEALING_LIMIT / 2), lambda: f"{n} is not promoted: {[it.says() for it in self.nodes]}")
        self.crossed["voters removed, added and promoted"] += 1
        self.end_episode(began)


@case("record-members-5-strict", count=5, mode="strict")
@case("record-members-5-relaxed", count=5, mode="relaxed")
@case("record-members-3-strict", count=3, mode="strict")
@case("record-members-3-relaxed", count=3, mode="relaxed")
def members(rig: Rig, count: int, mode: str) -> str:
    """As record-5-strict, while members are added, promoted and removed. No change may be answered without a majority, be undone, or happen although it was refused."""
    run = MemberRun(rig, count, mode, memory_limit="256MiB")
    operators = [Operator(run, number) for number in range(3)]
    for operator in operators:
        background(operator.work)
    run.play(ALL_FAULTS, "--rate=2000 --keys=20000 --connections=15", between=lambda: rig.armed and run.cycle())
    for operator in operators:
        run.require(not operator.violations, operator.violations[:3])
        for node, sent, returned in operator.answers:
            is_alone = any(node == it and since < sent and returned < end for it, since, end in run.record.isolations)
            run.require(not is_alone, f"n{node + 1} has answered without a majority at {returned:.2f}")
        run.crossed["answers about members"] += len(operator.answers)
    return run.verdict()
