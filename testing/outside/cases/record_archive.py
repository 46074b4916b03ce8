"""The recorder with an archive, whose restores are judged by the record."""

from rig import Node, Rig, control

from cases import case

from .archives import archived
from .record import ALL_FAULTS
from .record_features import AllFeatures
from .record_model import MARKED

PAST_RESTORES = 3


class Archived(AllFeatures):
    def __init__(self, rig: Rig, count: int, mode: str) -> None:
        self.url = rig.root / "archive"
        super().__init__(rig, count, mode, memory_limit="256MiB", log_retain="64MiB", archive=self.url)

    def read_everything(self) -> None:
        super().read_everything()
        self.revisions = sorted({marker[1] for marker in self.record.markers.values()})
        self.covered = archived(self.rig, self.url, self.revisions[-1])

    def read_backups(self) -> None:
        super().read_backups()
        gaps = [range(it["first_revision"], (it["last_revision"] or 1 << 62) + 1) for it in self.covered["gaps"]]
        kept = [it for it in self.revisions if it >= self.covered["first_revision"] and not any(it in gap for gap in gaps)]
        control(2 * len(kept) > len(self.revisions), f"the archive has little of the run: {self.covered}")
        self.judge_restore(self.revisions[-1])
        for revision in self.rng.sample(kept, PAST_RESTORES):
            self.judge_restore(revision, "--until", revision)

    def judge_restore(self, revision: int, *options: object) -> None:
        n = Node(self.rig, "restored")
        self.require(self.rig.restore(n.among([n]), self.url, *options), lambda: f"no restore {options}: {n.says()}")
        self.rig.boot([n])
        markers = self.read_markers(n)
        expected = {name: marker for name, marker in self.record.markers.items() if marker[1] <= revision}
        self.require(markers == expected, f"a restore {options} has {len(markers)} writes, and not the {len(expected)} up to {revision}")
        self.record.backups.append((0, markers, {zone: self.read_rows(n, zone) for zone in MARKED}))
        self.crossed["restores of the archive"] += 1
        n.wipe()


@case("record-archive-strict", count=5, mode="strict")
@case("record-archive-relaxed", count=3, mode="relaxed")
def record_archive(rig: Rig, count: int, mode: str) -> str:
    """As record-all-features, with an archive. It is then restored whole, and up to three revisions that are drawn at random. Each
    restore must have exactly the surviving writes up to its revision, and the rows that a replay of the record has there."""
    run = Archived(rig, count, mode)
    run.play(ALL_FAULTS, "--rate=1000 --keys=5000 --connections=15")
    return run.verdict()
