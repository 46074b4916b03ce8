"""`init` beside an archive that becomes readable while it waits."""
import os
import time

from rig import Node, Rig, background, control, each, insist, sell, sh, start, stop, until

from cases import case

from .archive_evidence import sells_nothing_twice
from .archives import archived


@case("init-looks-at-the-archive-only-once")
def looks_once(rig: Rig) -> str:
    """Three new machines start without their volumes, and a script runs `init`. The archive of their old cluster is mounted 2 s later
    (disarmed: before), and the third machine comes after 10 s. No empty cluster may be made."""
    nodes = rig.cluster(3, archive=(url := rig.root / "archive"))
    sell(nodes[0])
    archived(rig, url, insist(nodes[0].etcd.get, "slot/").revision())
    stop(nodes)
    each(Node.wipe, nodes)
    sh("rm", "-r", os.environ["XDG_STATE_HOME"])
    share = url.rename(rig.root / "share")
    url.mkdir()
    if not rig.armed:
        sh("mount", "--bind", share, url)
    control(until(start(nodes[:2])[0].has_started, 20), nodes[0].says)
    init = background(rig.attempt, "init", "--endpoints", nodes[0].address)
    time.sleep(2)
    if rig.armed:
        sh("mount", "--bind", share, url)
    time.sleep(8)
    nodes[2].start()
    init.join()
    return sells_nothing_twice(nodes)
