"""Members are stopped and then removed, while other voters have yet to fetch their state."""
import signal, time
from cases import case
from etcd import encode
from rig import by_role, control, fill, insist, outrun, require, serving, start, stop, until


@case("stopped-members-removal-leaves-one-copy")
def shrink(rig):
    """As shrink-during-fetch-leaves-one-copy, but the operator stops each machine before removing it. One disk is then lost, which must
    lose no write. Disarmed, the fetches end first."""
    leader, *others = nodes = by_role(rig.cluster(5, election_timeout=None, memory_limit="256MiB", background_rate="4MiB"))
    retired, fetchers = others[:2], others[2:]
    stop(fetchers, signal.SIGTERM)
    insist(leader.etcd.put, "slot", sale := b"sold to alice")
    fill(leader, 96)
    outrun([leader, *retired])
    for n in start(fetchers):
        control(until(lambda: "fetching the state" in n.log.read_text(), 20), n.says)
    rig.armed or serving(nodes, 120)
    ids = insist(leader.etcd.members)
    for n in retired:
        n.stop(signal.SIGTERM)
        time.sleep(2)
        print("remove", n, reply := leader.etcd.call("Cluster/MemberRemove", encode((1, ids[n.name][0])), 8))
        n.wipe() if reply else n.start()
    time.sleep(1)
    leader.wipe()
    leader.start()
    def copies():
        return [n for n in nodes if any(f.is_file() and sale in f.read_bytes() for f in n.dir.rglob("*"))]
    for n in fetchers:
        require(until(lambda: (r := n.etcd.get("slot")) and r.rows() == {"slot": sale}, 90), lambda: f"disks with the sale: {copies()}. {n.says()}")
    return "the sale survived"
