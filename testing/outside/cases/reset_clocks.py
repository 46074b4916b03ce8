"""A second recovery on a machine whose clock is twenty years behind."""

from cases import case
from cases.consensus import lost_but_unreported, sell_to_bob, set_clock
from rig import Rig, control, require, sell, until


@case("restore-on-a-reset-clock", restores_on_it=True)
@case("seed-on-a-reset-clock", restores_on_it=False)
def reset_clock(rig: Rig, restores_on_it: bool) -> str:
    """A sole node is restored, and sells slots. It is restored again, and its clock is reset before or after that (disarmed:
    never). The restore or the start may be refused. Otherwise the lost sales must be reported."""
    [n] = rig.cluster(1)
    sell(n, 20)
    backup = rig.backup([n])
    n.stop()
    control(rig.restore(n, backup) and rig.complete(n), n.says)
    revisions = sell_to_bob(n)
    n.stop()
    set_clock(rig, n, -20 * 365 * 86400 * rig.armed * restores_on_it)
    if not rig.restore(n, backup):
        control("set the clock right" in n.log.read_text(), "the restore failed")
        return "the restore is refused"
    set_clock(rig, n, -20 * 365 * 86400 * rig.armed)
    n.start()
    until(lambda: n.has_started() or n.exited(), 20)
    if n.exited():
        control("set the clock right" in n.log.read_text(), n.says)
        return "the start is refused"
    control(rig.complete(n), n.says)
    hidden = lost_but_unreported(n, revisions)
    require(not hidden, f"{len(hidden)} lost sales are not reported")
    return "the loss is reported"
