"""Ordinary restarts must cost no disk its id, and the operator's word must do what the runbook says."""
import json
import os
import re
import signal
import socket
import subprocess

from cases import case
from etcd import *
from rig import *


def status(n):
    return json.loads(require(until(lambda: (reply := n.http("/status"))[0] == 200 and reply[1], 20), n.says))


def ids(nodes):
    return [status(n)["member_id"] for n in nodes]


def require_unchanged(nodes, before, sold):
    still_shows(nodes, sold)
    require(ids(nodes) == before, "a disk has another id")
    require(not any(n.reported_loss() for n in nodes), "a loss is reported")


def skip_time(nodes, seconds):
    for n in nodes:
        n.wrapper = ["unshare", "--time", f"--boottime={seconds}", f"--monotonic={seconds}"]


def vouch(rig, nodes, *processes):
    named = ["--process", ",".join(processes)] * bool(processes)
    return rig.tool("vouch", "--endpoints", endpoints(nodes), *named, keep=2000)


@case("ids-outlast-spellings-1", count=1)
@case("ids-outlast-spellings-3", count=3)
def spellings(rig, count):
    """All nodes are restarted together with their addresses spelt in other ways, and listening on all interfaces.
    Each must keep its id and every sale."""
    nodes = rig.nodes(count)
    def spell(form, listener):
        for port, n in enumerate(nodes, 3000):
            n.peer, n.flags["listen_peer"] = (it.format(ip=n.ip, port=port) for it in (form, listener))
        return [n.among(nodes[::-1]) for n in nodes]
    sold, before = sell(rig.boot(spell("{ip}:{port}", "{ip}:{port}"))[0]), ids(nodes)
    forms = {"http://{ip}:{port}": "0.0.0.0:{port}", "[::ffff:{ip}]:{port}": "[::]:{port}", "{ip}:0{port}": "{ip}:{port}"}
    for form in forms.items() if rig.armed else ():
        require_unchanged(restart(spell(*form)), before, sold)
    return "every id is kept"


@case("ids-outlast-new-ip-addresses")
def new_ip_addresses(rig):
    """The members have host names. All are rebooted, and each name gets another IP address and another spelling.
    Each must keep its id and every sale."""
    nodes, hosts = rig.nodes(3), rig.root / "hosts"
    hosts.touch()
    sh("mount", "--bind", hosts, "/etc/hosts")
    def place(subnet, form):
        hosts.write_text("".join(f"127.0.{subnet}.{i} {n}.pods.test {n}.pods.test.\n" for i, n in enumerate(nodes, 1)))
        for n in nodes:
            n.peer, n.flags["listen_peer"] = form.format(n, PEER), None
        return [n.among(nodes) for n in nodes]
    sold, before = sell(rig.boot(place(1, "{}.pods.test:{}"))[0]), ids(nodes)
    for n in nodes:
        n.power_off()
    require_unchanged(start(place(2, "{}.PODS.test.:{}") if rig.armed else nodes), before, sold)
    return "every id is kept"


@case("id-outlasts-a-failed-start")
def failed_start(rig):
    """A sole member is given a peer port that is taken, and exits. At its own address it must then serve unaided."""
    [n] = nodes = rig.cluster(1, listen_peer=None)
    sold, before, own = sell(n), ids(nodes), n.peer
    n.stop(signal.SIGTERM)
    if rig.armed:
        with socket.create_server((n.ip, 2390)):
            n.peer = f"{n.ip}:2390"
            n.among(nodes).start()
            control(until(n.exited, 20), n.says)
    n.peer = own
    require_unchanged(start([n.among(nodes)]), before, sold)
    return "its id is kept"


def long_stop(rig, count, durability):
    """A whole cluster is stopped for an hour, and later killed for another. Each time it must serve unaided,
    with its ids and every sale, and report no loss. Of five nodes, four must be enough."""
    nodes = rig.cluster(count, durability=durability)
    before = ids(nodes)
    for turn, how in enumerate((signal.SIGTERM, signal.SIGKILL), 1):
        sold = sell(nodes[0], 50 * turn)
        stop(nodes, how)
        skip_time(nodes, 3600 * turn * rig.armed)
        require_unchanged(start(nodes[:4]), before[:4], sold)
        require_unchanged(start(nodes[4:]), before[4:], sold)
    return "it serves unaided"


for count in (1, 2, 5):
    for durability in ("strict", "relaxed"):
        case(f"long-stop-{count}-{durability}", count=count, durability=durability)(long_stop)


@case("ids-outlast-the-upgrade-strict", durability="strict")
@case("ids-outlast-the-upgrade-relaxed", durability="relaxed")
def upgrade(rig, durability):
    """A cluster is killed under OLD_BINARY. Under this build it must keep its ids and report no loss,
    and a bare majority must then get through a restart."""
    new = rig.binary
    rig.binary = control(os.environ.get("OLD_BINARY"), "no OLD_BINARY") if rig.armed else new
    nodes = rig.cluster(3, durability=durability)
    sold, before = sell(nodes[0]), ids(nodes)
    stop(nodes)
    rig.binary = new
    require_unchanged(start(nodes), before, sold)
    require(until(lambda: not any(status(n)["unconfirmed"] for n in nodes), 10), "a node stays unconfirmed")
    stop(nodes, signal.SIGTERM)
    require_unchanged(start(nodes[:2]), before[:2], sold)
    return "every id is kept"


@case("vouch-names-one-start-strict", durability="strict")
@case("vouch-names-one-start-relaxed", durability="relaxed")
def vouch_names_one_start(rig, durability):
    """Three of five nodes return from a long stop, and then from a reboot. Each time they must sell nothing until all three
    are vouched for. To list them, or to repeat the earlier command, must change nothing."""
    nodes = rig.cluster(5, durability=durability, election_timeout=None)
    sold, three, earlier = sell(nodes[0]), nodes[:3], ["0badc0de"]
    before = ids(three)
    stop(nodes)
    skip_time(nodes, 400)
    for _ in range(2 * rig.armed):
        for n in start(three):
            require(until(lambda: "tidemark vouch --endpoints" in n.http("/readyz")[1], 20), n.says)
        code, words = vouch(rig, nodes)
        processes = require(code == 1 and re.search(r"--process (\S+)", words), words)[1].split(",")
        require(len(processes) == 3 and vouch(rig, nodes, *processes, *earlier)[0] == 1, "an earlier process is accepted")
        require(all(status(n)["unconfirmed"] for n in three), "a refused command has confirmed a node")
        require(vouch(rig, nodes, *processes[:2])[0] == 0, "the operator's word is refused")
        require(not until(lambda: any(each(lambda n: n.etcd.put("probe", "x", 1), three)), 4), "two confirmed voters are enough")
        require(vouch(rig, nodes, *processes)[0] == 0, "the operator's word is refused")
        require_unchanged(three, before, sold)
        sold, earlier = sell(three[0], len(sold) + 10), processes
        stop(three, signal.SIGTERM)
        for n in three:
            n.power_off()
    still_shows(start(nodes), sold)
    return "only the named processes are confirmed"


@case("vouch-overrules-no-witness")
def vouch_overrules_no_witness(rig):
    """B is down while A and C sell. A is then away, and C starts on an old copy, and later on an empty disk.
    The operator vouches for each. Both must be refused, and no sale may be forgotten."""
    a, b, c = nodes = rig.cluster(3, election_timeout=None)
    sell(a, 20)
    stop([b, c], signal.SIGTERM)
    sh("cp", "-a", c.dir, rig.root / "old")
    sold = sell(serving([*start([c]), a])[0], 40)
    stop(nodes)
    b.start()
    for is_copy in [True, False] * rig.armed:
        c.wipe()
        if is_copy:
            sh("cp", "-aT", rig.root / "old", c.dir)
        require(vouch(rig, start([c]), status(c)["process"])[0] == 1, "the operator's word is taken")
        never_forgets([b, c], sold, 4)
    still_shows([*start([n for n in nodes if not n.proc]), b, c], sold)
    return "every sale stands"


@case("dev-on-other-ports")
def dev_on_other_ports(rig):
    """`tidemark dev` sells slots, and is run again on its directory: an hour later, without its `--base-port`, and with it.
    Without it, it may refuse and name that port. Otherwise it must show every sale."""
    def dev(port, *wrapper):
        argv = [*wrapper, rig.binary, "dev", "--nodes=3", f"--data-dir={rig.root}/dev", "--segment-size=4MiB", "--log-retain=16MiB"]
        with open(log := rig.out / f"dev-{next(rig.numbers)}.log", "w") as out:
            process = subprocess.Popen(argv + [f"--base-port={port}"] * (port != CLIENT), stdout=out, stderr=out)
        until(lambda: "is ready" in log.read_text() or process.poll() is not None, 30)
        said, etcd = log.read_text(), Client(f"127.0.0.1:{port}")
        was_free = "is ready" in said and insist(etcd.claim, "slot/0", "alice").one(2)
        process.terminate()
        process.wait(30)
        return said, was_free
    control(dev(4000)[1], "nothing was sold")
    later = ["unshare", "--time", "--boottime=3600", "--monotonic=3600"]
    for port in (4000, CLIENT, 4000) if rig.armed else (4000,):
        said, was_free = dev(port, *later)
        require("is ready" in said or port != 4000 and "--base-port 4000" in said, f"on port {port}: {said[-300:]}")
        require(not was_free, "the slot is sold twice")
    return "the sale stands"
