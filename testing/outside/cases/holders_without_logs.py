"""A relaxed cluster whose last writes are only in the state of one node."""

import json
import signal
import subprocess

from cases import case
from rig import Node, Rig, by_role, insist, never_forgets, now, premise, require, sell, serving, sh, start, still_shows, stop

from .record import Run


def last_index(rig: Rig, node: Node) -> int:
    return int(json.loads(subprocess.check_output([rig.binary, "inspect", node.dir, "--json"]))["last_index"])


@case("relaxed-holder-loses-its-log")
def holder_loses_its_log(rig: Rig) -> str:
    """D and E are stopped while A, B and C sell slots. A and B lose power. C stops with every sale in its state, and loses its log
    (disarmed: it does not). All five start. They may wait for an operator, but must show no sold slot as free.
    If they wait, they must name C, and a recovery from C must keep every sale."""
    run = Run(rig, 5, "relaxed", megabytes=400, election_timeout="1s")
    sold = sell(rig.boot(run.nodes)[0], 20)
    a, b, c, d, e = by_role(run.nodes)
    stop([d, e], signal.SIGTERM)
    serving([a, b, c])
    end = now() + 0.5
    while now() < end:
        revision = insist(c.etcd.claim, slot := f"slot/{len(sold)}", "alice").revision()
        sold[slot] = b"alice"
    stop([a, b])  # before their next sync
    run.cut_power([a, b])
    c.stop(signal.SIGTERM)
    premise(max(last_index(rig, a), last_index(rig, b)) < revision, "the power cut took nothing")
    if rig.armed:
        sh("rm", "-r", c.dir / "log")
        c.power_off()
        preview = rig.tool("recover", c.dir, "--runtime-dir", c.runtime, keep=1 << 20)[1]
        premise(f"up to index {revision} " in preview, "C's state lacks the last sale")
    never_forgets(start([c, a, b, d, e]), sold, 20)
    if rig.armed:
        require(f"{c}'s disk has lost its id" in a.says(), a.says)
        stop(run.nodes, signal.SIGTERM)
        require(rig.recover(c) and rig.complete(c, old=[a, b, d, e]), c.says)
        still_shows(run.nodes, sold)
    return "no sale was given up"
