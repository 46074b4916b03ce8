"""What clients and probes see while members are restarted and replaced. etcd's Go client never resends a write."""
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time

from etcd import LOCAL, Watch
from rig import PEER, by_role, control, endpoints, fill, require, sell, serving, sh, start, until

from cases import case


@contextlib.contextmanager
def go_client(nodes):
    """Requires that no write fails meanwhile at a client that knows all addresses. Its writes are then in the list that it yields."""
    writes = []
    with tempfile.TemporaryFile() as said:
        command = [os.environ["GO_CLIENT"], "0", *endpoints(nodes).split(",")]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=said, stderr=subprocess.DEVNULL):
            time.sleep(1)
            yield writes
        said.seek(0)
        # The first clients know one address each.
        writes += [w for w in map(json.loads, said) if int(w["ID"].split(".")[1]) >= len(nodes)]
    control(len(writes) > 100, "the client hardly wrote")
    failed = [w["Words"] for w in writes if not w["Revision"]]
    require(not failed, lambda: f"{len(failed)} of {len(writes)} writes failed: {sorted(set(failed))[:3]}")


@case("go-client-through-upkeep")
def go_client_through_upkeep(rig):
    """Each of five nodes is restarted as the manual says. One then gets an empty disk, and catches up slowly.
    No write may fail at a client that knows all five addresses."""
    nodes = rig.cluster(5, background_rate="10MiB")
    fill(nodes[0], 64)
    with go_client(nodes) as writes:
        for turn, n in enumerate([*nodes, nodes[0]] if rig.armed else []):
            n.stop(signal.SIGTERM)
            if turn == len(nodes):
                n.wipe()
            serving(start([n]), 90)
    return f"none of {len(writes)} writes failed"


@case("go-client-beside-an-unadmitted-disk")
def go_client_beside_an_unadmitted_disk(rig):
    """One of three nodes gets an empty disk, and for ten seconds a firewall lets no new connection between members through.
    No write may fail at a client that knows all three addresses."""
    *_, n = nodes = by_role(rig.cluster(3))
    with go_client(nodes) as writes:
        n.stop(signal.SIGTERM)
        n.wipe()
        rule = f"tcp dport {PEER} tcp flags syn drop;" * rig.armed
        sh("nft", f"table ip t {{ chain c {{ type filter hook input priority 0; {rule} }}; }}")
        n.start()
        control(bool(until(n.serves, 10)) != rig.armed, "the firewall does not keep it out")
        sh("nft", "delete table ip t")
        serving([n], check=require)
    return f"none of {len(writes)} writes failed"


def is_healthy(n):
    argv = ["etcdctl", f"--endpoints={n.address}", "endpoint", "health"]
    return subprocess.run(argv, capture_output=True, env=os.environ | dict(ETCDCTL_API="3", no_proxy="*")).returncode == 0


@case("new-disk-is-not-healthy")
def new_disk_is_not_healthy(rig):
    """An empty disk needs half a minute to catch up. Meanwhile it must show every sale, even to a serializable read, and take writes.
    But no probe may call it healthy, and it must refuse watches and the list of members."""
    a, _, n = by_role(rig.cluster(3, background_rate="2MiB"))
    fill(a, 64 * rig.armed)
    sold = sell(a)
    if rig.armed:
        n.wipe()
        n.start()
        require(until(lambda: n.etcd.put("probe", "x", 1), 20), n.says)
        require((read := n.etcd.get("slot/", LOCAL)) and read.rows() == sold, "it does not show the sales")
        watch = Watch(n.etcd, "slot/")
        signs = dict(readyz=n.http("/readyz")[0] == 200, health=is_healthy(n), members=n.etcd.members(), watch=not until(lambda: watch.ended, 3))
        control(any(m["learner"] for m in json.loads(a.http("/status")[1])["members"]), "it has caught up too soon")
        require(not any(signs.values()), f"it looks well: {signs}")
    require(is_healthy(serving([n], 120, require)[0]), "it stays unhealthy")
    return "it passes calls on, and fails every probe"


@case("needed-voter-is-not-throttled")
def needed_voter_is_not_throttled(rig):
    """A follower returns with 96 MiB to fetch at 1 MiB/s, and must not be ready. The other follower is then killed (disarmed: not).
    Writes must go on long before that rate would allow."""
    a, b, c = by_role(rig.cluster(3, background_rate="1MiB", log_retain="256MiB"))
    c.stop(signal.SIGTERM)
    fill(a, 96)
    c.start()
    require(not until(lambda: c.http("/readyz")[0] == 200, 4, 0.01), "it is ready while far behind")
    if rig.armed:
        b.stop()
    require(until(lambda: a.etcd.put("probe", "x", 1), 30), a.says)
    return "writes go on"
