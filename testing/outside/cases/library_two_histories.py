"""Members of the raft-rs adapter that apply different entries at one index."""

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


@case("raft-rs-two-accepted-losses-apart")
def two_accepted_losses_apart(rig: Rig) -> str:
    """A and B both start with `AcceptLoss`, and cannot reach each other (disarmed: they can). Only one may sell the slot."""
    network = Network(rig)
    members = a, b, c = network.found()
    for member in members:
        member.stop()
    network.cut_off = {b.id} if rig.armed else set()
    for member in a, b:
        member.start("accept-loss", fenced=c.id)
    network.tick(60)
    a.do("propose", "slot-7=alice")
    b.do("propose", "slot-7=bob")
    network.tick(60)
    require(not (a.state() and b.state()), f"A applied {a.state()}, and B applied {b.state()}")
    require(rig.armed or a.state() or b.state(), f"neither takes writes: {a.said}, {b.said}")
    return "at most one cluster takes writes"
