"""A recovery from a disk that its cluster has exposed as an old copy."""
from cases import case
from rig import *


def roll_back(node, old):
    """The files keep their inodes, as when a block device is rolled back."""
    node.power_off()
    for path in node.log_files().keys() - old.keys():
        path.unlink()
    for path, data in old.items():
        path.write_bytes(data)
    sh("rm", "-r", node.dir / "state"), sh("mv", node.disk / "old-state", node.dir / "state")


@case("outdated-seed-reports-too-small-a-loss")
def outdated_seed(rig):
    """Two disks of three are rolled back, and go on without Alice's sales. The third node returns, and exposes them. The operator follows "After a
    disaster" with one of the two as the seed (disarmed: with the third). Each acknowledged write must be there, or within `possible_loss`."""
    holder, *others = nodes = rig.cluster(3)
    insist(holder.etcd.put, "first", "x")
    stop(nodes, signal.SIGTERM)
    old = {n: n.log_files() for n in others}
    for n in others:
        sh("cp", "-a", n.dir / "state", n.disk / "old-state")
    serving(start(nodes))
    sold = {f"slot/alice/{i}": insist(holder.etcd.put, f"slot/alice/{i}", "x").revision() for i in range(20)}
    stop(serving(nodes), signal.SIGTERM)
    for n in others:
        roll_back(n, old[n])
    serving(vouch_for(rig, start(others)))
    sold |= {f"slot/bob/{i}": insist(others[0].etcd.put, f"slot/bob/{i}", "x").revision() for i in range(40)}
    holder.start()
    time.sleep(6)
    rig.tool("status", "--endpoints", endpoints(nodes))
    premise(not others[0].serves(), "the two go on, and need no recovery")
    stop(nodes, signal.SIGTERM)
    seed = others[0] if rig.armed else holder
    for n in nodes:
        rig.tool("recover", n.dir, "--runtime-dir", n.runtime)
        control(rig.recover(n, "--accept-loss" if n is seed else "--rejoin"), "the recovery was refused")
    rig.boot(nodes)
    rows, loss = insist(seed.etcd.get, "slot/").rows(), seed.reported_loss()
    silent = [revision for key, revision in sold.items() if key not in rows and not any(first <= revision <= last for first, last in loss)]
    require(not silent, f"the sales of revisions {silent} are gone, and the possible loss is {loss}")
    return f"the possible loss is {loss}"
