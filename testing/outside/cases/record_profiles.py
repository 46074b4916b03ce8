"""The recorder, with etcd's Go client, with delayed links, with deadlines in a minority, and at the full rate."""
import re, subprocess, time
from pathlib import Path
from cases import case
from rig import control, sh, until
from .record import ALL_FAULTS, CRASHES, Machine, Run, retry


class GoClients(Run):
    more_roles = ("go",)

    def break_disk(self, victims, fault, folder, has_noticed):
        victims = [n for n in victims if n.proc and not n.is_paused and not n.fault_link.is_symlink()]
        for n in victims:
            n.fault(f"{fault}:{n.dir / folder}")
        until(lambda: all(map(has_noticed, victims)), 2 if fault == "fail" else 15, 0.01)
        for n in victims:
            n.fault_link.unlink()
        return victims

    def fail_fsync(self, victims):
        """A node may exit for it, and is then started again, as by its supervisor."""
        victims = self.break_disk(victims, "fail", "log", Machine.exited)
        self.crossed["exits for a failed fsync"] += sum(n.exited() for n in victims)
        self.restart(victims)

    def restart_in_place(self, victims):
        """Its writes find no room until it has given up waiting, and then there is room again."""
        lengths = {n: n.log.stat().st_size for n in victims}
        def has_said(n, words):
            return words in n.log.read_bytes()[lengths[n]:]
        for n in self.break_disk(victims, "room", "", lambda n: has_said(n, b"will resume by itself")):
            self.crossed["restarts in place"] += until(lambda: has_said(n, b"reopening the log"), 6)

    def stop_and_start(self, victims):
        self.terminate(victims)
        self.revive(victims)


def go_clients(rig, count):
    """As record-3-strict, with etcd's Go client and its own retries, while nodes are stopped, fail their fsyncs and restart in place.
    No write may be applied twice, or after an error that says it was not."""
    run = GoClients(rig, count, "strict", megabytes=None, memory_limit="256MiB")
    def stop_each_way():
        for fault in ("stop_and_start", "fail_fsync", "restart_in_place") * rig.armed:
            run.trap([(fault, 1, 0.3)] if run.rng.random() < 0.5 else [("move_leader", 0, 0), (fault, 1, 0.3)])
    run.play(CRASHES + ["stop_and_start", "fail_fsync"] * 8, "--rate=500 --keys=5000 --connections=9", seconds=60, between=stop_each_way)
    run.crossed["writes of the Go client"] = sum(c.node < 0 and not c.error for c in run.record.calls)
    verdict = run.verdict()
    control(not rig.armed or all(run.crossed[what] for what in ("writes of the Go client", "exits for a failed fsync", "restarts in place")), verdict)
    return verdict


for count in (3, 5):
    case(f"record-go-{count}", count=count)(go_clients)


class DistantMachine(Machine):
    def lay_cable(self):
        if not (cable := self.rig.root / "cable").exists():
            sh("gcc", "-O1", "-o", cable, Path(__file__).parent.parent / "cable.c")
        self.distance = self.rig.root / f"distance-{self}"
        subprocess.Popen([cable, self.name, "eth0", self.distance])
        retry("ip", "link", "set", "eth0", "netns", self.name)

    def delay(self, milliseconds, jitter=0, lost_in_a_thousand=0):
        sh("ln", "-sfn", f"{milliseconds} {jitter} {lost_in_a_thousand}", self.distance)


class Distances(Run):
    machine = DistantMachine

    def delay_link(self, victims):
        """By up to several election timeouts, so that votes and acknowledgements arrive in a later term."""
        for n in victims:
            n.delay(self.rng.choice((20, 60, 150, 400, 900)), self.rng.choice((0, 10, 100)), self.rng.choice((0, 0, 10)))
            self.undo.append(lambda n=n: n.delay(2, 2))


def delayed(rig, count, mode):
    """As record-3-strict, with 4 to 8 ms between any two nodes, and links that at times delay every packet by up to a second."""
    run = Distances(rig, count, mode, megabytes=None, memory_limit="256MiB")
    for n in run.nodes:
        n.delay(2, 2)
    run.play(CRASHES + ["delay_link"] * 12, "--rate=1000 --keys=5000 --connections=15",
             between=lambda: rig.armed and run.trap([("delay_link", run.rng.choice((0, 1, None)), 2)]))
    return run.verdict()


for count, mode in ((5, "strict"), (3, "relaxed")):
    case(f"record-delayed-{count}-{mode}", count=count, mode=mode)(delayed)


class Probes(Run):
    more_roles = ("probe",)


@case("record-minority", runs_alone=True)
def minority(rig):
    """As record-5-strict, with no node paused, and some cut off for longer than any call may wait. Each call must end within five ticks
    of its deadline, which its client leaves to the node. A node that is cut off must refuse calls and end watches that require a leader."""
    run = Probes(rig, 5, "strict", megabytes=None, memory_limit="256MiB", election_timeout=None)
    def cut_off_for_long():
        victims = run.leader_first()[run.rng.randrange(2):][:run.rng.randint(1, 2)]
        with run.change("cut_off", victims):
            run.cut_off(victims)
        run.crossed["faults"] += 1
        time.sleep(12)
        run.heal()
    run.play("kill restart terminate revive cut_off cut_some_links move_leader reset_connections hang_files".split(),
             "--rate=500 --keys=5000 --connections=15", between=lambda: rig.armed and cut_off_for_long())
    return run.verdict()


@case("record-full-rate", runs_alone=True)
def full_rate(rig, kind=Run):
    """As record-5-strict, with the default sizes of memory and segments, while 40,000 writes/s are offered. The cluster need not keep up.
    It needs 16 cores and 30 GB, and says nothing unless the load was sent on time."""
    run = kind(rig, 5, "strict", megabytes=1700, segment_size=None, log_retain="256MiB", background_rate=None)
    run.play(ALL_FAULTS, "--rate=40000 --keys=50000 --connections=50 --threads=3", between=lambda: time.sleep(3))
    totals = re.search(r"for (\d+) s\n +writes +(\d+)/s.*\n(?: +of (\d+),)?", run.benches[0][0].read_text())
    seconds, run.crossed["writes/s acknowledged"], writes = map(int, totals.groups(0)) if totals else (1, 0, 0)
    offered = run.crossed["writes/s offered"] = writes // seconds or run.crossed["writes/s acknowledged"]  # no total is given if none failed
    verdict = run.verdict()
    control(offered > 39000, f"the load was not offered: {verdict}")
    late = float(re.search(r"late by p50 ([\d.]+)", run.benches[0][0].read_text())[1])
    verdict = f"the sender was {late} ms late at p50; {verdict}"
    control(late < 100, f"the machine is too slow: {verdict}")
    return verdict
