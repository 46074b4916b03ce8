"""More ways for one rolled-back disk to pass the raft-rs adapter's gate. Disarmed, that member only reboots."""
import time
from cases import case
from cases.library_embedding import Network, RaftRs, contents, forgets
from cases.library_old_disks import change, sells_once
from rig import control, require

RECOUNT = b"tidemark: recount".hex()


@case("raft-rs-recount-spans-a-rollback", count=5)
@case("raft-rs-recount-spans-a-rollback-of-three", count=3)
def recount_spans_a_rollback(rig, count):
    """X has enough votes, and is paused when only its recount to D has left. B and D (and E) elect a later leader, and sell a slot. B boots on a disk
    from before all that. X wakes, cut off from D and E, and its other recounts leave. It must not sell the slot again. Of three, X has rebooted first."""
    d, x, b, *rest = (network := Network(rig)).found(count)
    beside_x, beside_d = rest[:1], rest[1:]
    d.do("propose", "first"), network.tick(5)
    old = contents(b.dir)
    if count == 3:
        x.reboot(), x.start()
        for member in (b, d):
            member.stop(), member.start()
        x.tell("campaign")
    else:
        d.tell("transfer", x.id)
    unsent = {}
    while network.queue:
        network.queue.sort(key=lambda it: it[1] not in (d.id, x.id, b.id))
        _, to, _, body = message = network.queue.pop(0)
        if RECOUNT in body and to != d.id:
            unsent[to] = message
        else:
            network.carry(*message)
    control(b.id in unsent and not x.said["leads"], "X has not begun a recount")
    del network.members[x.id]
    network.cut_off = {it.id for it in beside_x}
    control(d.lead(), "no later leader")
    d.do("propose", "slot-7=alice"), network.tick(3)
    sold = control("slot-7=alice" in b.state().values() and b.state(), "no sale")
    network.members[x.id], network.cut_off = x, {it.id for it in [d, *beside_d]}
    b.stop(), forgets(rig, b, "restart", old)
    network.queue += [unsent[it.id] for it in [b, *beside_x] if it.id in unsent]
    network.deliver()
    return sells_once(sold, [x, b, *beside_x])


@case("raft-rs-restarted-learner-drops-a-sale", is_new_term=False)
@case("raft-rs-sole-voter-leads-a-term-twice", is_new_term=True)
def restarted_learner(rig, is_new_term):
    """A is the only voter, and sells a slot, which its learner applies. The learner's process restarts, and A boots on a disk from before the sale, or
    from before its term too. Nobody is cut off. A must not sell the slot again, and the two must not apply different entries."""
    a, = (network := Network(rig)).found(1)
    learner = RaftRs(network, 2, founders=1).start("new")
    change(a, "~2"), network.tick(5)
    old = contents(a.dir)
    if is_new_term:
        a.stop(), a.start()
        control(a.lead(), "no second term")
    a.do("propose", "slot-7=alice"), network.tick(30)
    sold = control("slot-7=alice" in learner.state().values() and learner.state(), "no sale")
    a.stop(), learner.stop(), learner.start(), forgets(rig, a, "restart", old)
    if a.lead() and "slot-7=alice" not in a.state().values():
        a.do("propose", "slot-7=bob"), network.tick(30)
    require("slot-7=bob" not in a.state().values(), f"both had applied {sold}. Now A has applied {a.state()}, and its learner {learner.state()}")
    return "the slot is not sold again"


@case("raft-rs-old-disk-from-before-any-learner")
def before_any_learner(rig):
    """A founds a cluster alone, which grows to three voters and sells a slot. A boots on a disk from when it was alone, and is cut off for a while."""
    a, = (network := Network(rig)).found(1)
    time.sleep(1)  # so that the copy does not meet the making of spare segments
    old = contents(a.dir)
    for id in (2, 3):
        RaftRs(network, id, founders=1).start("new"), change(a, f"~{id}"), change(a, f"+{id}")
    a.do("propose", "slot-7=alice"), network.tick(3)
    sold = control(network.members[3].state(), "no sale")
    a.stop()
    network.cut_off = {a.id}
    return sells_once(sold, [forgets(rig, a, "restart", old)])
