"""A cluster whose seed cannot say which cluster it came from."""

import signal

from cases import case
from rig import Node, Rig, control, flip, require, sell, sh, start, stop, until

from .guarded_spans import in_tables
from .rescue import make_seed


@case("rootless-seed-halts-a-stranger")
def rootless_seed(rig: Rig) -> str:
    """A cluster is recovered from a disk that has lost its log and its membership (disarmed: neither). It runs at the address of a
    stopped member of an unrelated cluster. The other two members of that one must not halt."""
    *strangers, gone = rig.cluster(3)
    gone.stop(signal.SIGTERM)
    seed = Node(rig, "other")
    sell(rig.boot([seed.among([seed])])[0], 300)
    seed.stop(signal.SIGTERM)
    if rig.armed:
        sh("rm", "-r", seed.dir / "log")
        for table, offset in in_tables(seed, seed.peer.encode()):
            flip(table, offset)
    make_seed(rig, seed)
    stop(strangers, signal.SIGTERM)
    seed.peer = seed.flags["listen_peer"] = gone.peer
    rig.boot([seed.among([seed])])
    start(strangers)
    control(until(lambda: all(it.has_started() for it in strangers), 30), "the unrelated nodes do not start")
    halted = until(lambda: [it for it in strangers if "replaced by a recovered one" in it.http("/readyz")[1]], 15)
    require(not halted, f"{halted} of the unrelated cluster have halted")
    return "the unrelated cluster goes on"
