"""The cases about staging clusters, with copies that do serve. Without a disguise, each ends as soon as its copies are refused."""

from cases import CASES, case, late_answers, moved_disks, staging  # noqa: F401 (they register their cases)
from rig import Rig

NAMES = """
    clone-heard-at-start-loses-sales clone-control-does-not-dial copy-of-new-member-sells-twice staging-of-one staging-takes-empty-disk
    staging-newcomer-sells-twice staging-newcomer-restart staging-newcomer-pause staging-newcomer-pause-unlisted staging-newcomer-powercut
    staging-newcomer-wipe staging-volume-1 staging-volume-3 staging-volume-5 staging-volume-live-1 staging-volume-live-3 staging-volume-live-5
    staging-volume-live-3-idle staging-volume-down-1 staging-volume-down-3 staging-volume-down-5
"""


@case("staging-captures-an-empty-disk", original="staging-takes-empty-disk", copies=4, leader_stalls=True)
@case("staging-volume-stops-production", original="staging-volume-3", copies=4)
def disguised(rig: Rig, original: str, **params: int) -> str:
    """As the original case, but each copy gives its original's address as its own, and listens at another. Four copies of five need not wait."""
    rig.disguises_copies = True
    return CASES[original](rig, **params)


for name in NAMES.split():
    case(f"{name}-disguised", waits=340, original=name)(disguised)
