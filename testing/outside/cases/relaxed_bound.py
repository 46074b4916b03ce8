"""How much a relaxed cluster may lose in a power cut."""

import itertools
import threading
import time

from cases import case
from cases.record import FS_FREEZE, Machine, Run, ioctl
from rig import Rig, background, by_role, each, insist, premise, require, until

WRITES_LOST_MAX = 32_768


class Evidence:
    """Writes numbered keys, and reads every node's tidemark, until the power fails."""

    def __init__(self, leader: Machine, nodes: list[Machine]) -> None:
        self.revisions: dict[str, int] = {}
        self.tidemarks = [0]
        self.is_over = threading.Event()
        self.threads = [background(self.write, leader), *(background(self.sample, n) for n in nodes)]

    def write(self, leader: Machine) -> None:
        for number in itertools.takewhile(lambda _: not self.is_over.is_set(), itertools.count()):
            if reply := leader.etcd.put(key := f"sale/{number}", "x", 1):
                self.revisions[key] = reply.revision()

    def sample(self, n: Machine) -> None:
        while not self.is_over.wait(0.005):
            self.tidemarks.append(n.status().get("tidemark_index", 0))

    def close(self) -> None:
        self.is_over.set()
        for thread in self.threads:
            thread.join()


@case("relaxed-loss-is-bounded", hangs_for=15)
@case("relaxed-loss-spares-the-tidemark", hangs_for=0.5)
def relaxed_loss(rig: Rig, hangs_for: float) -> str:
    """Three relaxed nodes take 10,000 writes/s, and lose power (disarmed: they are killed). Their drives first stop flushing, for a moment or for long enough to
    exceed the bound. At most the last 32,768 writes may be lost, and none at or below a tidemark. Each must be reported, and its revision never used again."""
    run = Run(rig, 3, "relaxed", election_timeout="10s", segment_size=None, log_retain=None, background_rate=None)
    leader = by_role(rig.boot(nodes := run.nodes))[0]
    run.bench([leader], 60, "--rate=10000 --keys=5000 --workload=small")
    evidence = Evidence(leader, nodes)
    premise(until(lambda: max(evidence.tidemarks) > 20_000, 30), "the load has not begun")
    each(lambda n: ioctl(n.layers[0][1], FS_FREEZE), nodes * rig.armed)
    time.sleep(hangs_for)
    for n in nodes:
        n.proc.kill()
    each(Machine.drop_unflushed_writes, nodes * rig.armed)
    each(Machine.reboot if rig.armed else Machine.stop, nodes)
    run.benches[0][1].kill()
    evidence.close()

    reports = run.heal()
    kept = insist(leader.etcd.get, "sale/").rows()
    lost = [revision for key, revision in evidence.revisions.items() if key not in kept]
    last, tidemark = max(evidence.revisions.values()), max(evidence.tidemarks)
    if not rig.armed:
        require(not lost, f"crashes have lost {len(lost)} writes")
        return "nothing is lost"
    premise(lost, "the power cut has lost nothing")
    words = f"the {last - min(lost) + 1} revisions from {min(lost)} on are lost; the tidemark was {tidemark}; the nodes report {reports}"
    require(min(lost) > tidemark and last - min(lost) < WRITES_LOST_MAX, words)
    require(len(lost) == sum(it >= min(lost) for it in evidence.revisions.values()), f"a later write is kept, although {words}")
    require(all(any(first <= min(lost) and last <= end for first, end in report) for report in reports), words)
    require(insist(leader.etcd.put, "later", "x").revision() > last, f"a revision is used again, although {words}")
    return words
