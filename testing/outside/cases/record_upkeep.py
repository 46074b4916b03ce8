"""The recorder, while new disks pass calls to the leader, and while nodes are restarted as the manual says."""
import collections
import re
import signal
import time

from rig import background, control, fill, now, until

from cases import case

from .record import CRASHES, HEALING_LIMIT, Run
from .record_leases import Leases

LAG_MAX = 10000  # entries, as in docs/operating.md


class NewDisks(Leases):
    """Each episode empties a minority's disks, and strikes while those catch up."""
    more_roles = ("past",)

    def start_clients(self, *options):
        fill(self.nodes[0], 48)
        self.unseated = []
        for n in self.nodes:
            background(self.watch_seat, n)
        super().start_clients(*options)

    def watch_seat(self, n):
        """Notes (node, from, until) for each time in which a disk was certainly without its seat."""
        last = None
        while self.is_running:
            asked, status = now(), n.status()
            is_voter = any(m["id"] == status["member_id"] and not m["learner"] for m in status.get("members") or ())
            disk = not is_voter and status.get("process")
            if disk and last and last[0] == disk:
                self.unseated.append((self.nodes.index(n), last[1], asked))
            last = disk, now()
            time.sleep(0.2)

    def trap(self, script):
        """All the time goes to the episodes."""

    def episode(self, faults):
        began, new = now(), self.rng.sample(self.nodes, self.rng.randint(1, self.majority - 1))
        with self.change("wipe", new):
            self.wipe(new)
        for fault in self.rng.choices(faults, k=3):
            time.sleep(self.rng.uniform(0.7, 1.5))
            victims = self.rng.choice((self.leader_first()[:1], self.leader_first()[:1], new, list({*new, self.leader_first()[0]})))
            with self.change(fault, victims):
                getattr(self, fault)(victims)
            self.crossed["faults"] += 1
            time.sleep(self.rng.uniform(0, 1))
            self.lift_faults()
        self.end_episode(began)

    def verdict(self):
        summary = super().verdict()
        answered = [c for c in self.record.calls if c.answer is not None]
        passed_on = sum(any(c.node == i and since < c.sent < c.returned < end for i, since, end in self.unseated) for c in answered)
        control(passed_on > 50, f"only {passed_on} answers came through a new disk: {summary}")
        return f"{passed_on} answers came through new disks; {summary}"


@case("record-new-disks-5-strict", count=5, mode="strict")
@case("record-new-disks-3-relaxed", count=3, mode="relaxed")
def new_disks(rig, count, mode):
    """As record-leases-3-strict, with past reads too. Disks are emptied and catch up slowly, while they and the leader crash,
    pause and are cut off. What they answer meanwhile must pass every check."""
    run = (NewDisks if rig.armed else Leases)(rig, count, mode, megabytes=None, memory_limit="256MiB", background_rate="12MiB")
    run.play(CRASHES, "--rate=300 --keys=3000 --connections=15")
    return run.verdict()


@case("record-rolling-restart-3", count=3)
@case("record-rolling-restart-5", count=5)
def rolling_restart(rig, count):
    """Under 8,000 writes/s, one node after another is stopped for 3 s, and awaited by its /readyz. Besides the other checks, none may
    be ready while 10,000 entries behind, and no node may answer that a write's outcome is unknown."""
    run, lags = Run(rig, count, "strict", megabytes=None, election_timeout=None, background_rate=None, log_retain="128MiB"), [0]
    def restart_one():
        n, other = run.rng.sample(run.leader_first()[:2], 2)
        with run.change("terminate", n):
            n.stop(signal.SIGTERM)
        time.sleep(3)
        with run.change("revive", n):
            n.start()
        def is_ready():
            committed = other.status().get("committed_index", 0)
            if n.http("/readyz")[0] == 200 and (status := n.status()):
                lags.append(committed - status["applied_index"])
                return True
        run.require(until(is_ready, HEALING_LIMIT, 0.01), n.says)
        run.require(lags[-1] < LAG_MAX, f"{n} is ready while {lags[-1]} entries behind")
    run.play([], "--rate=8000 --workload=small --keys=5000 --connections=15", between=lambda: rig.armed and restart_one(), is_calm=False)
    unknown = collections.Counter(re.sub(r"\d+", "N", c.error[1]) for c in run.record.calls if c.error and "outcome unknown" in c.error[1])
    summary = run.verdict()
    run.require(not unknown, f"writes were left undecided: {unknown}")
    return f"{len(lags) - 1} restarts, at most {max(lags)} entries behind when ready; {summary}"
