"""Records the clients of two regions while the ledger moves between them under faults, and checks them as one ledger.

RECORD_SEED fixes the faults, but not their timing. RECORD_SECONDS says for how long the ledger keeps moving."""
import itertools
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable
from typing import NamedTuple

import grpc
from etcd import Client, Message, encode, span
from rig import Node, Rig, background, by_role, control, each, endpoints, insist, now, require, restart, serving, start, until

from cases import case

from .record import Machine, Run

LEASES = 1500


class Ack(NamedTuple):
    """An acknowledged sale of a slot, or revocation of a lease."""

    key: str | int
    buyer: str
    revision: int


def follow(nodes: list[Node], sources: list[Node]) -> list[Node]:
    for n in nodes:
        n.flags |= {"initial_cluster": None, "standby_of": ",".join(it.peer for it in sources)}
    return nodes


def renew(client: Client, lease: int) -> int | None:
    """The lease's TTL, if the node answers."""
    try:
        return Message(next(client.channel.stream_stream("/etcdserverpb.Lease/LeaseKeepAlive")(iter([encode((1, lease))]), timeout=2))).one(3)
    except (grpc.RpcError, StopIteration):
        return None


class Clients:
    """At every node, one client buys contested slots, and one looks for the latest sale and renews the lease that was last revoked."""

    def __init__(self, nodes: list[Machine]) -> None:
        self.nodes, self.is_on, self.began = nodes, True, now()
        self.sales: list[Ack] = []
        self.revocations: list[Ack] = []
        self.denied: list[tuple[Ack, str]] = []  # an answer that was asked for after that acknowledgement, and contradicts it
        self.not_applied: set[str] = set()
        self.events: list[Ack] = []
        self.was_compacted = False
        each(lambda id: insist(nodes[0].etcd.call, "Lease/LeaseGrant", encode((1, 3000), (2, id))), range(1, LEASES))
        self.watch_from = insist(nodes[0].etcd.put, "start", "x").revision()
        self.threads = [background(work, n) for n in nodes for work in (self.buy, self.look)] + [background(self.revoke)]
        background(self.watch)

    def buy(self, n: Machine) -> None:
        for attempt in itertools.takewhile(lambda _: self.is_on, itertools.count()):
            slot, buyer = f"slot/{int((now() - self.began) * 40) + random.randrange(20):06}", f"{n}-{attempt}"
            reply = n.etcd.claim(slot, buyer, 2)
            if reply and reply.one(2):
                self.sales.append(Ack(slot, buyer, reply.revision()))
            elif not reply and "not applied" in reply.text:
                self.not_applied.add(buyer)
            time.sleep(0.04)

    def look(self, n: Machine) -> None:
        while self.is_on:
            for sale in self.sales[-1:]:
                if (reply := n.etcd.get(sale.key, timeout=2)) and reply.rows().get(sale.key) != sale.buyer.encode():
                    self.denied.append((sale, f"{n} shows {reply.rows()} at {reply.revision()}"))
            for revocation in self.revocations[-1:]:
                if renew(n.etcd, revocation.key):
                    self.denied.append((revocation, f"{n} renews it"))
            time.sleep(0.05)

    def revoke(self) -> None:
        for lease in itertools.takewhile(lambda _: self.is_on, range(1, LEASES)):
            if reply := random.choice(self.nodes).etcd.call("Lease/LeaseRevoke", encode((1, lease)), 0.5):
                self.revocations.append(Ack(lease, "", reply.revision()))
            time.sleep(0.15)

    def watch(self) -> None:
        """Resumes at another node every two seconds."""
        while not self.was_compacted:
            request = encode((1, span("slot/", (3, self.events[-1].revision + 1 if self.events else self.watch_from))))
            stream = random.choice(self.nodes).etcd.channel.stream_stream("/etcdserverpb.Watch/Watch")
            try:
                for reply in map(Message, stream(iter([request]), timeout=2)):
                    self.events += [Ack(it.one(1).decode(), it.one(5).decode(), it.one(3)) for it in (e.sub(2) for e in reply.subs(11))]
                    self.was_compacted |= bool(reply.one(5))
            except grpc.RpcError:
                time.sleep(0.05)

    def await_sales(self) -> None:
        count = len(self.sales)
        require(until(lambda: len(self.sales) > count + 10, 60), lambda: f"nothing is sold: {[n.says() for n in self.nodes]}")

    def check(self, nodes: list[Machine]) -> str:
        self.is_on = False
        for thread in self.threads:
            thread.join()
        losses = nodes[0].reported_loss()
        def is_owed(ack: Ack) -> bool:
            return not any(first <= ack.revision <= last for first, last in losses)
        ledgers = [{Ack(it.one(1).decode(), it.one(5).decode(), it.one(3)) for it in insist(n.etcd.get, "slot/").subs(2)} for n in nodes]
        ledger, owed = ledgers[0], list(filter(is_owed, self.sales))
        require(all(it == ledger for it in ledgers), "the nodes show different ledgers")
        require(not (missing := sorted({*filter(is_owed, self.sales + self.events)} - ledger)), f"lost, or sold twice: {missing[:5]}, beside {losses}")
        require(len({it.revision for it in self.sales}) == len(self.sales), "two sales have one revision")
        require(not (wrong := [it for it in self.denied if is_owed(it[0])]), f"stale answers: {wrong[:5]}")
        require(not (ghosts := [it for it in ledger if it.buyer in self.not_applied]), f'"not applied", and applied: {ghosts[:5]}')
        seen = {*self.events}
        gaps = [it for it in ledger if self.events and it.revision < self.events[-1].revision and it not in seen]
        require(len(seen) == len(self.events) and not gaps, f"the watch repeats an event, or skips {gaps[:5]}")
        control(len(owed) > 100 and self.revocations, "too few sales")
        return f"{len(owed)} sales kept, {len({*self.sales} - ledger)} in the named loss, {len(self.events)} events, {len(self.revocations)} revocations"


def promote_in_pieces(run: Run, standbys: list[Machine], *flags: str) -> int:
    """Kills the command a little later each time, until it ends by itself. Returns the number of runs."""
    limit, deadline = 0.01, now() + 100
    for runs in itertools.count(1):
        named = run.rng.sample(standbys, len(standbys))
        argv = [run.rig.binary, "promote", "--endpoints", endpoints(named), "--timeout", "20", *flags]
        try:
            done = subprocess.run(argv, capture_output=True, text=True, timeout=limit, check=False)
        except subprocess.TimeoutExpired:
            limit *= run.rng.uniform(1.1, 1.6)
            continue
        run.note("promote", named, "->", done.stdout, done.stderr)
        if done.returncode == 0:
            return runs
        require(now() < deadline, lambda: f"{done.stderr[-250:]} {[n.says() for n in standbys]}")  # noqa: B023
        time.sleep(0.2)


def disturb(run: Run, old: list[Machine], new: list[Machine]) -> None:
    """Three faults in a row, which are all lifted by the end."""
    faults: list[Callable[[list[Machine]], None]] = [run.kill, run.pause, run.cut_off, run.cut_some_links, run.cut_power]
    for _ in range(3):
        time.sleep(run.rng.uniform(0, 0.7))
        leader = [n for n in old if n.proc and n.status().get("role") == "leader"]
        victims = run.rng.choice([leader or old, leader or new, old, new, run.rng.sample(old + new, 1), run.rng.sample(old + new, 3)])
        fault = run.rng.choice(faults)
        run.note(fault.__name__, victims)
        if run.rig.armed:
            fault(victims)
        time.sleep(run.rng.uniform(0, 2))
        run.blocked = set()
        run.set_firewall()
        run.revive(victims)


def await_following(run: Run, nodes: list[Machine], members: list[Machine]) -> None:
    def follows(n: Machine) -> bool:
        status = n.status()
        return status.get("role") == "standby" and status["ready"] and status["cluster_id"] == members[0].status().get("cluster_id")
    for n in nodes:
        require(until(lambda: follows(n), 60), lambda: f"it does not follow: {n.says()}")  # noqa: B023


def moves(rig: Rig, mode: str, size: int) -> str:
    """The ledger moves back and forth, and is then promoted by force. Meanwhile nodes are killed, paused, cut off and lose their power,
    and the command is killed at ever later moments. One more standby is never named. Only the named loss may be missing, no answer
    may contradict an earlier one, and every node must follow the successor."""
    archive = rig.root / "archive"
    run = Run(rig, 2 * size + 1, mode, megabytes=400, election_timeout=None, archive=archive)
    old, new, bystander = run.nodes[:size], run.nodes[size:-1], run.nodes[-1:]
    rig.boot([n.among(old) for n in old])
    serving(start(follow(new, old) + follow(bystander, old + new)))
    clients, runs, end = Clients(run.nodes), [], now() + int(os.environ.get("RECORD_SECONDS", 40))
    while now() < end:
        clients.await_sales()
        faults = background(disturb, run, old, new)
        time.sleep(run.rng.uniform(0, 1))
        runs.append(promote_in_pieces(run, new))
        faults.join()
        serving(new, 60, require)
        clients.await_sales()
        if len(runs) == 1:
            for n in old:
                require(until(lambda: "has handed over" in (n.status().get("waiting") or ""), 30), n.says)  # noqa: B023
            restart(follow(old, new))
        await_following(run, old + bystander, new)
        old, new = new, old
    run.note("the region is lost")
    for n in run.rng.sample(new, size - 1):
        run.cut_off([n])
        time.sleep(0.4)
    run.cut_power(old)
    run.kill(bystander)
    run.blocked = set()
    run.set_firewall()
    faults = background(disturb, run, new, new) if size == 5 else background(int)
    runs.append(promote_in_pieces(run, new, "--accept-loss"))
    faults.join()
    serving(new, 60, require)
    clients.await_sales()
    start(old)
    for n in old:
        require(until(lambda: "standbys have been promoted" in (n.status().get("waiting") or ""), 30), n.says)  # noqa: B023
    verdict = clients.check(new)
    for n in old:
        n.stop(signal.SIGTERM)
        require(rig.recover(n, "--rejoin"), f"{n} may not rejoin")
    await_following(run, start(old), new)
    return f"seed {run.seed}: {len(runs) - 1} moves, {sum(runs)} runs of the command, {verdict}"


for mode, size in itertools.product(("strict", "relaxed"), (3, 5)):
    case(f"record-promotions-{mode}-{size}", mode=mode, size=size)(moves)


def unheralded(rig: Rig, mode: str) -> str:
    """There is no archive, and the successor never calls. The old leader and one more of five are cut off with one standby, and the other
    three hand over and lose their power at once. One of those returns to the two, and then all. None may answer a write, a read or a renewal."""
    run = Run(rig, 7, mode, megabytes=400, election_timeout=None)
    old, [new, bystander] = run.nodes[:5], run.nodes[5:]
    rig.boot([n.among(old) for n in old])
    old = by_role(old)
    serving(start(follow([new], old[2:]) + follow([bystander], old[:2])))
    insist(old[0].etcd.call, "Lease/LeaseGrant", encode((1, 600), (2, 7)))
    run.cut_off([*old[:2], bystander])
    serving([*old[2:], new])
    with subprocess.Popen([rig.binary, "promote", "--endpoints", new.address]) as command:
        control(until(lambda: "becomes a voter" in new.log.read_text(), 40, 0.002), new.says)
        new.pause()
        command.kill()
    run.cut_power(old[2:])
    run.blocked = set()
    run.cut_off([new])
    new.resume()
    control(insist(new.etcd.claim, "slot/1", "alice").one(2), "it is not sold")
    def answers(n: Machine) -> bool:
        return bool(n.etcd.claim("slot/1", "bob", 1) or n.etcd.get("slot/1", timeout=1) or renew(n.etcd, 7) is not None)
    for returning in ([], old[2:3], old[3:]):
        start(returning)
        asked = [*old, bystander]
        require(not until(lambda: any(each(answers, asked)), 6), f"the old cluster answers, with {returning} back")  # noqa: B023
    return old[0].says()


for mode in ("strict", "relaxed"):
    case(f"promotion-unheralded-{mode}", mode=mode)(unheralded)
