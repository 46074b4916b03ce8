"""Members of the raft-rs adapter that have applied different entries, although none has accepted a loss."""

from cases import case
from rig import Rig, control, require

from .library_embedding import Network, contents, roll_back


@case("raft-rs-two-histories-in-one-generation")
def two_histories(rig: Rig) -> str:
    """All three sell a slot. Two go back to before that, with their runtime directories (disarmed: they only restart), write again
    and trim their logs. The third returns. It may stop, but must not give up the last copy of that sale."""
    network = Network(rig)
    holder, *others = network.found()
    for member in others:
        member.stop()
    earlier = {path: contents(path) for member in others for path in (member.dir, member.runtime)}
    for member in others:
        member.start()
    holder.do("propose", "slot-7=alice")
    network.tick(5)
    control("slot-7=alice" in holder.state().values(), "no sale")
    for member in holder, *others:
        member.stop()
    for path, old in earlier.items() if rig.armed else ():
        roll_back(path, old)
    leader, _ = (member.start() for member in others)
    control(leader.lead(), "the two elect no leader")
    leader.do("propose", "slot-7=bob")
    leader.do("compact", 0)
    holder.start()
    network.tick(30)
    require("error" in holder.said or "slot-7=alice" in holder.state().values(), f"the last holder goes on with {holder.state()}")
    return "the sale is not overwritten"
