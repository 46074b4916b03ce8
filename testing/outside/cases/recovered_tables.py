"""A table is damaged in a cluster that was made from a seed."""
import signal, time
from cases import case
from etcd import *
from rig import *


def flipped_table(rig, mode, pick, keeps_log=True):
    """A cluster was recovered. One bit flips in one table's first block on a stopped follower. It must start and heal (D13, D17, D18)."""
    nodes = rig.cluster(3, durability=mode); sold = sell(nodes[0]); fill_small(nodes[0], 2000); time.sleep(1)
    stop(nodes, signal.SIGTERM); control(rig.recover(nodes[0]), "recover")
    for n in nodes[1:]: n.wipe()
    start(nodes); control(rig.attempt("init", "--from-seed", "--endpoints", endpoints(nodes)), "init")
    serving(nodes); n = nodes[2]; insist(lambda: not any(m[1] for m in n.etcd.members().values()))
    insist(nodes[0].etcd.put, "z", "x"); serving([n]); time.sleep(0.5); n.stop(signal.SIGTERM)
    tables = sorted((n.dir / "state").glob("db-*/*.sst")); seen = [(t.name, t.stat().st_size) for t in tables]
    if rig.armed: flip(tables[pick % len(tables)], 24)
    if not keeps_log: sh("rm", "-r", n.dir / "log")
    exits = []
    for _ in range(3):
        n.start(); until(lambda: n.exited() or n.serves(), 20)
        if not n.exited(): break
        exits.append(n.says()); n.stop()
    require(not exits, f"{seen}: {len(exits)} of 3 starts exited: {exits[-1:]}")
    still_shows([n], sold)
    return f"it started; {seen}"


for pick in range(4):
    case(f"recovered-flipped-table-{pick}", mode="strict", pick=pick)(flipped_table)
    case(f"recovered-flipped-table-no-log-{pick}", mode="strict", pick=pick, keeps_log=False)(flipped_table)
case("recovered-flipped-table-relaxed", mode="relaxed", pick=1)(flipped_table)
