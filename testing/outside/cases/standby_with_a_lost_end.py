"""`recover` on a standby whose log has lost its very end."""
import os
import signal

from rig import Node, Rig, control, insist, require, serving, start, stop, until

from cases import case

from .record_promotions import follow


@case("recover-of-a-standby-with-a-zeroed-end-needs-no-consent", damage="zeroes")
@case("recover-of-a-standby-with-a-truncated-end-needs-no-consent", damage="truncation")
@case("recover-of-a-standby-with-a-bad-last-record-needs-no-consent", damage="record")
def lost_end(rig: Rig, damage: str) -> str:
    """A standby's disk is all that is left (disarmed: a member's is). Its log is damaged from one of its last sales to its end, and `recover`
    asks for `--after`. The node is started and stopped. A bare `--accept-loss` must still be refused, or keep the last sale."""
    first, member = nodes = rig.cluster(2)
    [standby] = serving(start(follow([Node(rig, "s1")], nodes)))
    n, values = standby if rig.armed else member, [os.urandom(40) for _ in range(20)]
    for i, value in enumerate(values):
        insist(first.etcd.put, f"slot/{i}", value)
    stop(serving([standby, *nodes]))
    bad = values[-1 if damage == "record" else 9]
    segment, at = next((it, at) for it in n.dir.glob("log/*.seg") if (at := it.read_bytes().find(bad)) > 0)
    with open(segment, "r+b") as file:
        if damage == "truncation":
            file.truncate(at)
        else:
            os.pwrite(file.fileno(), bytes(8 if damage == "record" else segment.stat().st_size - at), at)
    command = ["recover", n.dir, "--runtime-dir", n.runtime]
    control("--after" in rig.tool(*command)[1], "the first preview asks for no consent")
    control(until(start([n])[0].has_started, 20), n.says)
    n.stop(signal.SIGTERM)
    rig.tool(*command)
    if not rig.attempt(*command, "--accept-loss"):
        return "it asks for --after"
    n.among([n]).flags["standby_of"] = None
    kept = insist(rig.boot([n])[0].etcd.get, "slot/").rows()
    require(len(kept) == len(values), f"{len(values) - len(kept)} sales were given up without --after")
    return "it keeps every sale"
