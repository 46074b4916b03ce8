"""A recovery from a disk that returned after another had exposed a rollback."""

import signal
import time

from cases import case
from rig import Node, Rig, control, each, endpoints, premise, require, serving, stop, until

from .backups_of_other_histories import roll_back, tickets


@case("second-holder-reports-too-small-a-loss")
def second_holder(rig: Rig) -> str:
    """Three of five disks are rolled back, and sell Alice's slots to Bob. The other two return one after the other, and the cluster is
    recovered from the second (disarmed: the first). Bob's sales must lie within `possible_loss`."""
    nodes = first, second, *others = rig.cluster(5)

    def sell_and_stop() -> None:
        tickets(first, "alice", 40)
        stop(serving([first, second]), signal.SIGTERM)

    roll_back(rig, others, sell_and_stop)
    sales = tickets(others[0], "bob")
    for holder in first, second:
        holder.start()
        control(until(holder.has_started, 30), holder.says)
        time.sleep(8)
    rig.tool("status", "--endpoints", endpoints(nodes))
    premise(not any(it.serves() for it in nodes), "the cluster needs no recovery")
    seed = second if rig.armed else first
    each(Node.wipe, [it for it in nodes if it is not seed])
    control(rig.recover(seed), "no seed")
    loss = rig.boot(nodes)[0].reported_loss()
    hidden = [it for it in sales if not any(low <= it <= high for low, high in loss)]
    require(not hidden, f"{len(hidden)} lost sales are outside possible_loss {loss}")
    return f"possible_loss is {loss}"
