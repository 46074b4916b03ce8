"""Evidence that the status hides."""
import re
import time

from rig import Rig, control, remove, require, sell, serving, until

from cases import case

from .consensus import Volumes


@case("advice-to-vouch-hides-the-known-commit")
def hidden(rig: Rig) -> str:
    """A cluster has shrunk to one, whose settings still name a removed member (disarmed: they do not). Its volume is rolled back. A status that
    advises a vouch must name the commit which that would give up."""
    rig.keeps_commits = True
    nodes = n, removed = rig.nodes(2)
    volumes = Volumes(rig, [n])
    remove(rig.boot(nodes)[1], n)
    removed.stop()
    time.sleep(2)
    volumes.snapshot(serving([n]))
    sell(n)
    time.sleep(3)
    if not rig.armed:
        n.among([n])
    rig.armed = True
    volumes.roll_back([n])
    n.start()
    time.sleep(8)
    words = n.http("/readyz")[1]
    asked = control(re.search(r"--process (\w{8})", words), words)
    if "has recorded revision" in words:
        return "the status names the commit"
    status, said = rig.tool("vouch", "--endpoints", n.address, "--process", asked[1])
    resold = until(lambda: (reply := n.etcd.claim("slot/0", "bob", 1)) and reply.one(2), 10)
    require(not resold, f"a slot is sold again. The status said: {words} The vouch said: {said}")
    return said
