"""A relaxed witness of a term that was opened twice, whose record does not show that."""

import signal
import time

from cases import case
from etcd import encode
from rig import Rig, control, insist, outrun, premise, require, serving, sh, start, stop, term, until


@case("relaxed-witness-crashes-soon-after-an-election")
def unrecorded_opening(rig: Rig) -> str:
    """Four of five relaxed voters go back to copies from an orderly stop, open a term again, sell the slots again, get new disks and trim
    their logs. The fifth has the first sales. It was killed just after them (disarmed: it was stopped).
    When it returns, it must set them aside or halt."""
    *voters, x = nodes = rig.nodes(5, durability="relaxed", election_timeout=None)
    rig.boot(nodes)
    stop(nodes, signal.SIGTERM)
    for n in voters:
        sh("cp", "-a", n.dir, n.disk / "copy")
    serving(start(nodes))
    for i in range(50):
        insist(x.etcd.claim, f"slot/{i}", "alice" * 100)
    first_term = term(nodes)
    if rig.armed:
        time.sleep(0.3)
        x.stop()
    stop(nodes, signal.SIGTERM)
    for n in voters:
        n.power_off()
        sh("rm", "-r", n.dir)
        sh("mv", n.disk / "copy", n.dir)
        control(rig.recover(n, "--adopt"), "not adopted")
    serving(start(voters))
    premise(term(voters) == first_term, "another term was opened")
    for i in range(50):
        insist(voters[0].etcd.claim, f"slot/{i}", "bobby" * 100)
    for n in voters:
        n.wipe()
        serving(start([n]))
        insist(lambda n=n: len(members := n.etcd.members()) == 5 and not any(it[1] for it in members.values()))
    outrun(voters)
    insist(voters[0].etcd.call, "KV/Compact", encode((1, insist(voters[0].etcd.put, "x", "x").revision())))
    time.sleep(3)
    x.start()
    serves = until(x.serves, 20)
    time.sleep(2)
    rig.expects_differing_rows = True
    keeps = any(b"alice" * 100 in path.read_bytes() for path in x.dir.rglob("*") if path.is_file() and "aside" in str(path))
    require(keeps or not serves, f"it has set none of the first sales aside, and reports the loss {x.reported_loss()}")
    return "it has set the first sales aside" if keeps else x.says()
