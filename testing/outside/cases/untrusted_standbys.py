"""Standbys whose certificates a live cluster refuses."""
import signal
import time
from pathlib import Path

from rig import Node, Rig, control, endpoints, require, restart, sell, serving, start, stop

from cases import case

from .promotions import FORCED, promote, sell_to_all
from .record_promotions import follow


@case("promotion-of-standbys-with-refused-certificates")
def untrusted(rig: Rig) -> str:
    """The members change to a new authority, and stop trusting the old one. The standbys trust both, but still have certificates of the old.
    The live cluster refuses them, so a forced run must be refused. Disarmed, the members remove their admissions instead."""
    old = rig.cluster(3, tls=True)
    new = follow([Node(rig, f"s{i}") for i in (1, 2, 3)], old)
    for n in new:
        n.flags |= rig.certificate(n)
        control(rig.attempt("standby", "add", n, "--peer-cert", n.flags["peer_cert_file"], "--endpoints", endpoints(old)), f"{n} is not admitted")
    sell_to_all(old, start(new))
    stop(new, signal.SIGTERM)
    if rig.armed:
        stop(old, signal.SIGTERM)
        for n in old:
            n.flags |= rig.certificate(n, "next")
        (both := rig.root / "both.pem").write_text("".join(Path(n.flags["peer_ca_file"]).read_text() for n in (old[0], new[0])))
        for n in new:
            n.flags["peer_ca_file"] = both
        serving(restart(old))
    else:
        for n in new:
            control(rig.attempt("standby", "remove", n, "--endpoints", endpoints(old)), f"{n} is not removed")
    sell(old[0], 60)
    start(new)
    time.sleep(5)
    said = new[0].http("/readyz")[1][:250]
    status, words = promote(rig, new, FORCED)
    time.sleep(3)
    winners = [n for n in (old[0], new[0]) if (reply := n.etcd.claim("slot/last", n.name)) and reply.one(2)]
    require(status and winners == old[:1], f"it is forced, and one slot is sold by {winners}. Before, s1 said: {said}")
    return words[-200:]
