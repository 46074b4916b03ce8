"""The recorder, with reads at past revisions and watches that ask for `prev_kv`."""

from rig import control

from cases import case

from .record import ALL_FAULTS, Run
from .record_model import MARKED, Checker, Range

HARMLESS_TO_HISTORY = ["kill", "kill", "restart", "terminate", "pause", "revive", "revive", "cut_off", "move_leader"]


class PastReaders(Run):
    more_roles = ("past",)

    def verdict(self):
        """As a control of the checker, a wrong past read and a missing previous row must each be named."""
        summary = super().verdict()
        reads = [c for c in self.record.calls if c.at and c.zone in MARKED and type(c.request) is Range and c.answer]
        for call in reads:
            call.at = call.revision
        for watch in self.record.watches:
            watch.previous = watch.previous and dict.fromkeys(watch.previous, ())
        named = dict(Checker(self.record).violations)
        control({"wrong-answer", "wrong-event"} <= set(named), f"too little history was judged: {summary}")
        return summary


def past(rig, count, mode):
    """As record-3-strict, with three seconds of history, so that old values are collected beside the reads. Each past read
    and previous row must be the model's, or else be refused as compacted."""
    run = PastReaders(rig, count, mode, memory_limit="256MiB", history_retention="3s")
    run.play(ALL_FAULTS, "--rate=3000 --keys=20000 --connections=15 --scans=0.02")
    return run.verdict()


for count, mode in ((5, "strict"), (3, "relaxed")):
    case(f"record-past-{count}-{mode}", count=count, mode=mode)(past)


class SoundDisks(PastReaders):
    def episode(self, faults):
        """The usual episode may empty or damage a disk."""
        self.trap([(self.rng.choice(faults), 0, 0.5)])


@case("record-past-kept")
def kept(rig):
    """With the default history and log, nodes crash, pause and are cut off, and leaders change. Besides the other checks, no read
    or watch may be told "compacted"."""
    run = SoundDisks(rig, 3, "strict", megabytes=None, memory_limit="256MiB", log_retain=None)
    run.record.keeps_history = True
    run.play(HARMLESS_TO_HISTORY, "--rate=500 --keys=5000 --connections=9")
    return run.verdict()
