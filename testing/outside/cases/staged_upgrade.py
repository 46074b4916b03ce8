"""One whole upgrade in the manual's order, with every feature in use and the same faults at each stage."""
import os
import re
import time

from etcd import encode
from rig import background, churn, control, endpoints, insist, until

from cases import case

from .locks import Contenders
from .next_version import programs
from .record import HEALING_LIMIT, SERVICE_LIMIT
from .record_features import AllFeatures

# What a program logs when it cannot read what it is sent or finds on its disk.
CANNOT_READ = r".*(?:A newer release|it has version|cannot be decoded|malformed|unknown (?:entry|kind|variant|field)).*"


class Stages(AllFeatures):
    is_finished, rate = False, int(os.environ.get("UPGRADE_RATE", 1000))

    def start_clients(self, *options):
        super().start_clients(*options)
        self.contenders = Contenders(self.nodes, self.seed)

    def read_everything(self):
        self.require(until(self.contenders.have_ended, 60), "a client never gets the lock")
        # A grant whose call had timed out may have come after its revocation.
        left = {lease.one(1) for lease in insist(self.nodes[0].etcd.call, "Lease/LeaseLeases", b"").subs(2)}
        for lease in left & {turn[2] for turn in self.contenders.turns}:
            self.contenders.call(self.rng, "Lease/LeaseRevoke", encode((1, lease)), "NOT_FOUND")
        super().read_everything()
        self.require_equal_hashes()

    def require_equal_hashes(self):
        revision = self.require(until(lambda: self.nodes[0].etcd.put("probe", "x"), SERVICE_LIMIT), "no last write").revision()
        def hash_at(n):
            reply = until(lambda: n.etcd.call("Maintenance/HashKV", encode((1, revision)), 60), SERVICE_LIMIT)
            return self.require(reply, lambda: f"{n} gives no hash: {reply}").one(2)
        hashes = {n: hash_at(n) for n in self.nodes}
        self.require(len(set(hashes.values())) == 1, f"the hashes of the rows differ: {hashes}")

    def lead_from(self, n):
        def leads():
            self.leader_first()[0].etcd.call("Maintenance/MoveLeader", encode((1, self.ids[n])), 1)
            return n.status().get("role") == "leader"
        self.require(until(leads, SERVICE_LIMIT, 0.3), f"{n} does not take the lead")

    def roll(self, nodes, program):
        for n in nodes:
            with self.change("roll", n, program):
                self.rng.choice((self.kill, self.terminate))([n])
                n.binary = program
                n.start()
            self.heal()

    def return_from_behind_the_log(self, n):
        others = [it for it in self.nodes if it is not n]
        with self.change("kill", n):
            n.stop()
        last = max(it.status().get("committed_index", 0) for it in others)
        def are_trimmed():
            churn(others[0], 2 if self.rate <= 5000 else 32)  # the load alone may take too long
            return all(it.has_trimmed(last + 1) for it in others)
        control(until(are_trimmed, HEALING_LIMIT), "the logs are not trimmed")
        self.heal()

    def strike(self, leader, victim):
        """`victim` returns from behind the log and gets a new disk while `leader` leads, which is then killed."""
        if not self.rig.armed:
            return
        self.lead_from(leader)
        self.return_from_behind_the_log(victim)
        with self.change("wipe", victim):
            self.wipe([victim])
        self.heal()
        with self.change("restart", leader, victim):
            self.restart([leader, victim])
        self.heal()
        self.crossed["faults"] += 3

    def finish(self):
        """Followers are killed meanwhile, so the operator may have to repeat it."""
        finishing = background(until, lambda: self.rig.attempt("upgrade", "finish", "--endpoints", endpoints(self.nodes)), 100)
        for n in self.leader_first()[:2 * self.rig.armed]:
            time.sleep(self.rng.uniform(0, 0.3))
            with self.change("restart", n):
                self.restart([n])
        finishing.join()
        self.heal()
        self.require(until(lambda: all((s := n.status()) and s["cluster_version"] == s["program_version"] for n in self.nodes), SERVICE_LIMIT),
                     "the upgrade cannot be finished")
        self.is_finished = True

    def upgrade(self, old, new):
        a, b, c, d, e = self.nodes
        self.roll([a, b], new)
        self.strike(leader=a, victim=c)
        self.strike(leader=d, victim=b)
        self.roll([c, d, e], new)
        self.strike(leader=e, victim=a)
        self.roll([a, b, c], old)
        self.strike(leader=d, victim=a)
        self.roll([d, e], old)
        self.roll([e, d, c, b], new)
        self.strike(leader=a, victim=e)
        self.roll([a], new)
        self.finish()
        self.strike(leader=b, victim=c)


@case("record-staged-upgrade", waits=600 if Stages.rate <= 5000 else 1500)
def staged_upgrade(rig):
    """Five nodes roll from the old program to the new one, back, on again, and to `upgrade finish`, under the clients of
    record-all-features and locks-under-faults, and UPGRADE_RATE writes/s (default 1,000). At each stage one node returns from behind
    the log and gets a new disk, and the leader is killed. No program may meet bytes that it cannot read, every answer must be right,
    and all five must end with the same rows."""
    old, new = programs(rig)
    rate = Stages.rate
    sizes = dict(segment_size=None, log_retain="256MiB", history_retention="10s") if rate > 5000 else dict(segment_size="2MiB", log_retain="4MiB")
    run = Stages(rig, 5, "strict", megabytes=None, background_rate=None, election_timeout=None, **sizes)
    for n in run.nodes:
        n.binary = old
        n.resize(2000 + rate // 20)

    def keep_loading():
        while run.benches[-1][1].wait() is not None and run.is_loaded:
            run.bench(run.nodes, 20, load)

    def upgrade():
        if not run.is_finished:
            background(keep_loading)
            run.upgrade(old, new)

    load = f"--rate={rate} --keys={5000 + rate} --connections={50 if rate > 5000 else 15} --threads={1 + rate // 15000}"
    if rate > 5000:  # ten minutes of the usual mix would add 19 GB to each disk, and the disks are in memory
        load += " --workload=small --mix=claims=1,hot=9"
    run.play([], load, seconds=20, pause=0.05, between=upgrade, is_calm=False)
    for n in run.nodes:
        for line in re.findall(CANNOT_READ, n.log.read_text(errors="replace")):
            run.require(False, f"{n} cannot read something: {line}")
    run.crossed["turns at the lock"] = run.contenders.judge(run.seed)
    reports = "".join(path.read_text() for path, _ in run.benches)
    run.crossed["most writes acknowledged in a second"] = max(map(int, re.findall(r" s +(\d+) writes", reports)), default=0)
    return run.verdict()
