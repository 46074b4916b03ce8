"""One rolled-back disk under the raft-rs adapter, which "protects against one old or emptied disk at a time". Disarmed, that member only reboots."""
from cases import case
from cases.library_embedding import Network, RaftRs, contents, forgets
from rig import *


def change(leader, word):
    leader.do("change", word), leader.network.tick(5)


def sells_once(sold, members):
    members[0].network.tick(60)
    for member in members:
        member.said.get("leads") and "slot-7=alice" not in member.state().values() and member.do("propose", "slot-7=bob")
    for member in members:
        require("slot-7=bob" not in member.state().values(), f"{sold} was committed and applied, and member {member.id} then applied {member.state()}")
    return "the slot is not sold again"


@case("raft-rs-old-disk-after-a-replacement", count=3)
@case("raft-rs-old-disk-after-a-replacement-of-five", count=5)
def after_a_replacement(rig, count):
    """A member is removed, and a new one is added. A stops once it has stored the addition. The others commit a sale. B then boots on a disk from before
    that sale, the other holders are away, and A comes back. A bare majority that needs B must not sell the slot again."""
    b, a, *others, lost = (network := Network(rig)).found(count)
    network.tick(5), lost.stop(), change(b, f"-{lost.id}")
    new = RaftRs(network, count + 1, founders=count).start("new")
    change(b, f"~{new.id}"), network.tick(10)
    late, holders = [a, *others[:1]], [new, *others[1:]]
    b.tell("change", f"+{new.id}")
    while new.id not in b.said["voters"]:
        network.carry(*network.queue.pop(0))
    for member in late:
        member.stop()
    network.tick(5)
    old = contents(b.dir)
    b.do("propose", "slot-7=alice"), network.tick(3)
    sold = control("slot-7=alice" in new.state().values() and new.state(), "no sale")
    for member in [b, *holders]:
        member.stop()
    return sells_once(sold, [forgets(rig, b, "restart", old), *(member.start() for member in late)])


@case("raft-rs-old-disk-of-a-sole-voter")
def sole_voter(rig):
    """A is the only voter, with two learners, which are then promoted. All three commit a sale. A boots on a disk from before the promotions, and
    cannot reach the others. It must not sell the slot again."""
    a, = (network := Network(rig)).found(1)
    for id in (2, 3):
        RaftRs(network, id, founders=1).start("new"), change(a, f"~{id}")
    old = contents(a.dir)
    change(a, "+2"), change(a, "+3")
    a.do("propose", "slot-7=alice"), network.tick(3)
    sold = control(len(a.said["voters"]) == 3 and network.members[3].state(), "no sale")
    a.stop()
    network.cut_off = {a.id}
    return sells_once(sold, [forgets(rig, a, "restart", old)])


@case("raft-rs-vote-outlives-its-disk")
def vote_outlives(rig):
    """Of five members, L leads. B votes for A, which is paused before its other requests leave. B boots on a disk from before that vote, and L confirms it.
    A wakes, on one side of a partition with D, whose vote elects it. L sells a slot with B and E. Once the partition has healed, all must have that sale."""
    lead, a, b, d, e = members = (network := Network(rig)).found(5)
    lead.do("propose", "first"), network.tick(5)
    old = contents(b.dir)
    lead.tell("transfer", a.id)
    while not any(kind == "MsgRequestVote" for _, _, kind, _ in network.queue):
        network.carry(*network.queue.pop(0))
    requests, network.queue = {message[1]: message for message in network.queue}, []
    network.carry(*requests[b.id]), network.deliver()
    control(b.said["vote"] == a.id, "B has not voted")
    del network.members[a.id]
    b.stop(), forgets(rig, b, "restart", old), network.tick(60)
    network.cut_off = {d.id}
    network.tick(60)
    leader = control(next((it for it in (lead, b, e) if it.said["leads"]), None), "no leader")
    leader.do("propose", "slot-7=alice"), network.tick(3)
    sold = control("slot-7=alice" in e.state().values() and e.state(), "no sale")
    network.members[a.id], network.cut_off = a, {lead.id, b.id, e.id}
    network.carry(*requests[d.id]), network.deliver()
    network.cut_off = set()
    network.tick(5)
    a.said.get("leads") and (a.do("propose", "slot-7=bob"), network.tick(5))
    network.tick(60)
    for member in members:
        require(sold.items() <= member.state().items(), f"{sold} was committed, and the members have applied {[it.state() or it.said for it in members]}")
    return "every member has the sale"


@case("raft-rs-old-disk-leads-a-term-twice")
def leads_twice(rig):
    """Of five members, A is elected, and its first entries reach only E. A boots on a disk from before its election, and campaigns again while E is
    away. It sells a slot. E must then apply that sale, and not the entry that it had at the same index and term."""
    lead, a, b, c, e = members = (network := Network(rig)).found(5)
    lead.do("propose", "first"), network.tick(5)
    old = contents(a.dir)
    lead.tell("transfer", a.id)
    while not a.said["leads"]:
        network.carry(*network.queue.pop(0))
    network.cut_off = {lead.id, b.id, c.id}
    a.do("propose", "slot-7=bob")
    a.stop(), forgets(rig, a, "restart", old)
    network.cut_off = {e.id}
    control(a.lead(), "A does not lead")
    a.do("propose", "slot-7=alice"), network.tick(3)
    sold = control("slot-7=alice" in b.state().values() and b.state(), "no sale")
    network.cut_off = set()
    network.tick(30)
    require(all(member.state() == sold for member in members), f"B applied {sold}, and E applied {e.state()}")
    return "every member has the sale"
