"""A start that accepts a loss is interrupted and repeated, while another member has accepted the loss already.

The operator names all others as fenced, so only their meeting keeps the two clusters apart."""

import signal

from cases import case
from cases.library_embedding import Network, fenced, found_openraft, write
from rig import Rig, premise, require, until


@case("openraft-repeated-acceptance-forgets-the-old-members")
def openraft_repeats(rig: Rig) -> str:
    """B has accepted a loss, and sold a slot. A accepts it too, and is killed while it waits for B's answer, before any campaign. The operator
    repeats that start (disarmed: restarts A). A can reach B, so it must not sell the slot."""
    a, b, c = members = found_openraft(rig)
    premise(until(lambda: b.state() and c.state(), 10), "the followers lack the first write")
    for member in members:
        member.stop()
    premise(write([b.start("accept-loss", fenced=fenced(a, c))], "slot-7=alice"), "B does not lead")
    b.proc.send_signal(signal.SIGSTOP)
    a.start("accept-loss").stop()
    b.proc.send_signal(signal.SIGCONT)
    a.start("accept-loss" if rig.armed else "restart", fenced=fenced(b, c))
    require(not write([a], "slot-7=bob", 5), lambda: f"B applied {b.state()}, and A applied {a.state()}")
    return "only B takes writes"


@case("raft-rs-repeated-acceptance-stops-the-writer")
def raft_rs_repeats(rig: Rig) -> str:
    """B has accepted a loss, and sold a slot. A accepts it too, and is killed before it sends anything. The operator repeats that start
    (disarmed: restarts A). A has no writes, so it must be the one that stops. Generations are random, so there are 20 tries."""
    root = rig.root
    for attempt in range(20):
        rig.root = root / str(attempt)
        rig.root.mkdir()
        network = Network(rig)
        a, b, c = members = network.found()
        for member in members:
            member.stop()
        premise(b.start("accept-loss", fenced=fenced(a, c)).lead(), "B does not lead")
        b.do("propose", "slot-7=alice")
        sold = b.state()
        a.start("accept-loss").stop()
        network.queue.clear()
        a.start("accept-loss" if rig.armed else "restart", fenced=fenced(b, c))
        network.tick(60)
        a.do("propose", "slot-7=bob")
        require(b.proc and not a.state(), f"in try {attempt}, B applied {sold} and said {b.said.get('error')!r}, and A applied {a.state()}")
        a.stop()
        b.stop()
    rig.root = root
    return "the member without writes stops"
