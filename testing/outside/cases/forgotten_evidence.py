"""The archive's evidence and the operator's word against it, through later restarts."""
import re
import time

from rig import Node, Rig, control, each, insist, require, restart, sell, serving, sh, start, stop, until

from cases import case

from .archive_evidence import sells_nothing_twice
from .archives import archived
from .consensus import Volumes


@case("restored-sole-voter-forgets-the-archive-at-a-restart")
def restored_with_memory(rig: Rig) -> str:
    """A sole voter's VM is restored with its memory: one process is paused, while a second sells on a snapshot of its volume and ends. The first
    wakes, and waits because of the archive. It is then restarted (disarmed: it is not), and must still sell no slot again."""
    rig.keeps_commits = True
    [n] = rig.nodes(1, archive=(url := rig.root / "archive"))
    later = Node(rig, "n1", archive=url)
    later.disguise = n.peer
    volumes = Volumes(rig, [n])
    archived(rig, url, insist(rig.boot([n])[0].etcd.put, "first", "x").revision())
    time.sleep(2)
    n.pause()
    volumes.snapshot([n])
    sh("mount", "-oloop", f"{volumes.image(n)}.old", later.disk)
    sell(serving(start([later.among([later])]))[0])
    archived(rig, url, insist(later.etcd.get, "slot/").revision())
    later.stop()
    n.resume()
    control(until(lambda: "the archive has revision" in n.says(), 10), n.says)
    return sells_nothing_twice(restart([n]) if rig.armed else [n])


def rolled_back(rig: Rig, count: int) -> list[Node]:
    volumes = Volumes(rig, nodes := rig.nodes(count, archive=(url := rig.root / "archive")))
    insist(rig.boot(nodes)[0].etcd.put, "first", "x")
    time.sleep(1)
    volumes.snapshot(nodes)
    sell(nodes[0], 200)
    archived(rig, url, insist(nodes[0].etcd.get, "slot/").revision())
    stop(nodes)
    volumes.roll_back(nodes)
    return nodes


@case("adoption-does-not-waive-the-archive")
def adopted(rig: Rig) -> str:
    """A sole voter's volume is rolled back on purpose (disarmed: it is not), and adopted. It serves, and must go on after a pause of 2 s."""
    [n] = rolled_back(rig, 1)
    control(rig.recover(n, "--adopt"), "it was not adopted")
    insist(serving(start([n]))[0].etcd.put, "a", "b")
    n.pause()
    time.sleep(2.5)
    n.resume()
    time.sleep(1)
    require(until(lambda: n.etcd.put("a", "c", 1), 20), n.says)
    return "it goes on"


@case("the-third-member-keeps-the-archives-evidence")
def vouched(rig: Rig) -> str:
    """All three volumes are rolled back on purpose (disarmed: none is). The operator vouches for each node that asks for it, and all serve.
    They must serve again after a power cut (F4)."""
    nodes = start(rolled_back(rig, 3))
    for n in nodes:
        if not until(lambda: all(it.serves() for it in nodes), 5) and (asked := re.search(r"--process (\w{8})", n.http("/readyz")[1])):
            control(rig.attempt("vouch", "--endpoints", n.address, "--process", asked[1]), n.says)
    stop(serving(nodes))
    each(Node.power_off, nodes)
    start(nodes)
    require(until(lambda: all(n.serves() for n in nodes), 25), lambda: [n.says()[:100] for n in nodes])
    return "all serve"
