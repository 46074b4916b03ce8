"""Members that still run an earlier program, in a cluster of version 10. RELEASED_BINARY is version 0.1."""

import os
import signal
import time

from cases import case
from etcd import encode
from rig import Rig, by_role, control, insist, remove, require, sell, serving, start, still_shows, stop, until


@case("released-node-cannot-join", program="RELEASED_BINARY", words="0.1 cannot run beside")
@case("previous-node-holds-version-10", program="PREVIOUS_BINARY", words="still runs a program of version 11")
def earlier_program(rig: Rig, program: str, words: str) -> str:
    """Two nodes of version 0.1 get the new program, and the third keeps an earlier one (disarmed: it does not). The two must sell
    nothing and say why. All must then go back to 0.1, and serve again once all have the new program."""
    new, rig.binary = rig.binary, control(os.environ.get("RELEASED_BINARY"), "RELEASED_BINARY is not set")
    *upgraded, last = nodes = by_role(rig.cluster(3))
    sold = sell(last)
    if rig.armed:
        stop(nodes, signal.SIGTERM)
        for node in upgraded:
            node.binary = new
        last.binary = os.environ[program]
        start(upgraded)
        control(until(lambda: all("nothing is served" in it.http("/readyz")[1] for it in upgraded), 30), upgraded[0].says)
        last.start()
        require(until(lambda: all(words in it.http("/status")[1] for it in upgraded), 30), lambda: upgraded[0].http("/status")[1])
        sellers = [it for it in nodes if it.etcd.claim("another", "bob")]
        require(not sellers, f"{sellers} sold a slot")
        stop(nodes, signal.SIGTERM)
        for node in nodes:
            node.binary = None
        still_shows(start(nodes), sold)
    stop(nodes, signal.SIGTERM)
    rig.binary = new
    still_shows(serving(start(nodes), 60, require), sold)
    return "nothing was sold beside it"


@case("leases-outlast-the-wait-at-version-10")
def waiting_leases(rig: Rig) -> str:
    """A lease has 8 s left when a cluster of version 0.1 stops. Two members wait 15 s for the third (disarmed: no time), which is then
    removed. The lease must still have its key, and then end."""
    new, rig.binary = rig.binary, control(os.environ.get("RELEASED_BINARY"), "RELEASED_BINARY is not set")
    *kept, gone = nodes = rig.cluster(3)
    insist(gone.etcd.call, "Lease/LeaseGrant", encode((1, 8), (2, 7)))
    insist(gone.etcd.call, "KV/Put", encode((1, "hold"), (2, "ada"), (3, 7)))
    stop(nodes, signal.SIGTERM)
    rig.binary = new
    start(kept)
    time.sleep(15 * rig.armed)
    remove(gone, kept[0])
    require(insist(serving(kept, 60, require)[0].etcd.get, "hold").rows(), "the lease has ended while nobody could renew it")
    require(until(lambda: not insist(kept[0].etcd.get, "hold").rows(), 20), "the lease never ends")
    return "the lease waited"
