"""A standby that a move has left out, and that the new cluster later refuses."""
import subprocess
import time

from rig import Node, Rig, control, require, start, stop

from cases import case

from .promotions import FORCED, interrupt, must_promote, regions, sell_to_all
from .record_promotions import follow


def etcdctl(n: Node, words: str) -> bool:
    return subprocess.run(["etcdctl", "--endpoints", n.address, *words.split()], capture_output=True, timeout=30, check=False).returncode == 0


@case("promotion-left-out-standby-is-refused")
def left_out(rig: Rig) -> str:
    """A move of four standbys is interrupted after its pledges, and three are then moved. The fourth follows them, until they turn users on
    and so refuse it. A forced run without a login must not promote it beside that live cluster. Disarmed, the first run is left out."""
    old, new = regions(rig, 4)
    sell_to_all(old, new)
    if rig.armed:
        interrupt(rig, new, "Follow", new)
    voters, spare = new[:3], new[3]
    must_promote(rig, voters)
    sell_to_all(voters, [spare])
    stop([*old, spare])
    for words in ("user add root:secret", "user grant-role root root", "auth enable", "--user root:secret put slot/late alice"):
        control(etcdctl(voters[0], words), words)
    start(follow([spare], voters))
    time.sleep(5)
    control("not admitted" in spare.says(), spare.says)
    status, words = rig.tool("promote", "--endpoints", spare.address, "--timeout", 15, FORCED)
    time.sleep(3)
    sold_again = (reply := spare.etcd.claim("slot/late", "bob")) and reply.one(2)
    require(status and not sold_again, lambda: f"it was forced without a login, and bob's claim of alice's slot gives {sold_again}. {voters[0].says()}")
    require(etcdctl(voters[0], "--user root:secret put probe x"), voters[0].says)
    return words
