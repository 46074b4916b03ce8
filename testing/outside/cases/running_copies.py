"""Volumes that run on a second machine while their first process is alive."""
import signal
import subprocess
import time
from pathlib import Path
from cases import case
from etcd import Client
from rig import CLIENT, HTTP, PEER, Node, Rig, by_role, control, each, now, premise, require, sell, serving, sh, start, stop, until


class Host(Node):
    """A machine with its own network namespace, boot id, runtime directory, record and ext4 volume."""

    def __init__(self, rig: Rig, name: str, number: int, is_formatted: bool = True, **flags: object) -> None:
        super().__init__(rig, name, **flags)
        self.link, self.ip, self.image = f"m{number}", f"10.92.0.{number}", rig.root / f"m{number}.img"
        self.address, self.peer, self.etcd = f"{self.ip}:{CLIENT}", f"{name}.test:{PEER}", Client(f"{self.ip}:{CLIENT}")
        self.flags |= dict(listen_client=self.address, listen_peer=f"{self.ip}:{PEER}", listen_http=f"{self.ip}:{HTTP}")
        sh("ip", "netns", "add", self.link)
        sh(*f"ip link add {self.link} type veth peer name eth0 netns {self.link}".split())
        sh("ip", "link", "set", self.link, "master", "br0", "up")
        enter = ["nsenter", f"--net=/run/netns/{self.link}"]
        for line in ("link set lo up", f"addr add {self.ip}/24 dev eth0", "link set eth0 up"):
            sh(*enter, "ip", *line.split())
        self.boot_id = rig.root / f"{self.link}.boot"
        self.new_boot()
        script = f'mount --bind {self.boot_id} /proc/sys/kernel/random/boot_id && exec "$@"'
        self.wrapper = [*enter, "env", f"XDG_STATE_HOME={rig.root}/{self.link}.record", "unshare", "--mount", "--propagation=slave", "sh", "-c", script, "-"]
        if is_formatted:
            sh("mkfs.ext4", "-q", self.image, "400M")
            self.mount()
            self.dir.mkdir()

    def new_boot(self) -> None:
        self.boot_id.write_text(Path("/proc/sys/kernel/random/uuid").read_text())

    def mount(self) -> None:
        sh("mount", "-oloop", self.image, self.disk)


def network(rig: Rig) -> None:
    sh("mount", "--make-rshared", rig.root)
    for line in ("link add br0 type bridge", "addr add 10.92.0.254/24 dev br0", "link set br0 up"):
        sh("ip", *line.split())
    (rig.root / "hosts").touch()
    sh("mount", "--bind", rig.root / "hosts", "/etc/hosts")


def name_servers_say(rig: Rig, hosts: list[Host]) -> None:
    with open(rig.root / "hosts", "r+") as file:
        file.write("".join(f"{n.ip} {n}.test\n" for n in hosts).ljust(400) + "\n")


def partition(*sides: list[Host]) -> None:
    """Clients reach every machine."""
    pairs = [(a, b) for one in sides for other in sides if one is not other for a in one for b in other]
    drops = "".join(f'iifname "{a.link}" oifname "{b.link}" ether type ip drop\n' for a, b in pairs)
    rules = f"table bridge t\ndelete table bridge t\ntable bridge t {{ chain c {{ type filter hook forward priority 0;\n{drops}}}\n}}\n"
    control(subprocess.run(["nft", "-f", "-"], input=rules, text=True).returncode == 0, "nft failed")


def attach_snapshot(original: Host, other: Host) -> None:
    sh("fsfreeze", "-f", original.disk)
    sh("cp", "--sparse=always", original.image, other.image)
    sh("fsfreeze", "-u", original.disk)
    other.mount()


def buys(n: Host, buyer: str, seconds: float) -> bool:
    """It first waits until a write commits, so that no earlier try of its own takes the slot."""
    reply = until(lambda: n.etcd.put(f"probe/{buyer}", "x", 2), seconds) and n.etcd.claim("slot/last", buyer)
    return bool(reply and reply.one(2))


@case("cut-off-original-beside-its-snapshot", durability="strict")
@case("cut-off-original-beside-its-snapshot-relaxed", durability="relaxed")
def cut_off_original(rig: Rig, durability: str) -> str:
    """Five members are in three zones: A and C, B, and D and E. The first zone is cut off. C is started in the third zone from a snapshot
    of its volume, and its host name moves there. Nobody vouches or adopts. B's zone then reaches the first again, and later loses the third.
    At most one side may sell a slot. Disarmed, C's new machine begins with an empty disk."""
    network(rig)
    hosts = [Host(rig, f"n{i}", i, durability=durability, election_timeout=None) for i in range(1, 6)]
    name_servers_say(rig, hosts)
    sell(rig.boot([n.among(hosts) for n in hosts])[0], 20)
    b, d, e, a, c = by_role(hosts)
    time.sleep(3)
    moved = Host(rig, c.name, 6, is_formatted=not rig.armed, durability=durability, election_timeout=None).among(hosts)
    partition([a, c], [b, d, e, moved])
    sell(d, 40)
    time.sleep(3)
    if rig.armed:
        attach_snapshot(c, moved)
    name_servers_say(rig, [a, b, d, e, moved])
    moved.start()
    serving([moved, b, d, e], 60)
    control(until(lambda: sorted(learns for _, learns in d.etcd.members().values()) == [0] * 5, 30), "C does not vote")
    time.sleep(3)
    premise(by_role([b, d, e, moved])[0] is b, "B no longer leads")
    partition([a, c], [d, e, moved])
    serving([a])
    time.sleep(3)
    partition([a, b, c], [d, e, moved])
    alice, bob = each(lambda it: buys(*it, 25), [(d, "alice"), (b, "bob")])
    shown = [n.etcd.get("slot/last", timeout=2) for n in (d, b)]
    shown = [it and it.rows() for it in shown]
    partition()
    time.sleep(10)
    after = each(lambda n: (read := n.etcd.get("slot/last", timeout=2)) and read.rows().get("slot/last") or "refuses", [a, b, moved, d, e])
    print(*(n.says() for n in [*hosts, moved]), sep="\n")
    require(not (alice and bob), f"both sides have sold the slot, and showed {shown}. After the network has healed: {after}")
    return f"alice has bought: {alice}, bob has: {bob}"


@case("hung-original-wakes-beside-its-adopted-copy", waits=330)
def hung_original(rig: Rig) -> str:
    """C's disk hangs, and the link between A's zone and that of B and C fails. C's volume is attached to a machine beside A, and adopted. It sits
    out the five minutes in which its original's lease should end, and sells a slot with A. The first disk then wakes. The original is never started again.
    B and that original must not sell the slot too. Disarmed, the original is killed as its disk hangs, and started when that wakes."""
    network(rig)
    hosts = [Host(rig, f"n{i}", i, election_timeout=None) for i in range(1, 4)]
    name_servers_say(rig, hosts)
    for n in hosts:
        n.shimmed = True
    sell(rig.boot([n.among(hosts) for n in hosts])[0], 20)
    a, b, c = by_role(hosts)
    time.sleep(3)
    c.fault(f"hang:{c.dir}")
    sell(a, 21)
    control(until(c.fault_met.exists, 10), "nothing waits for C's disk")
    if not rig.armed:
        c.stop()
    moved = Host(rig, c.name, 6, is_formatted=False, election_timeout=None).among(hosts)
    partition([a, moved], [b, c])
    attach_snapshot(c, moved)
    control(rig.tool("recover", moved.dir, "--runtime-dir", moved.runtime, "--adopt", wrapper=moved.wrapper)[0] == 0, "not adopted")
    name_servers_say(rig, [a, b, moved])
    moved.start()
    started = now()
    alice = buys(a, "alice", 340)
    waited = now() - started
    c.fault_link.unlink()
    if not rig.armed:
        name_servers_say(rig, hosts)
        c.start()
    bob = buys(b, "bob", 20)
    shown = [(read := n.etcd.get("slot/last", timeout=2)) and read.rows() for n in (a, b)]
    require(not (alice and bob), f"the copy served after {waited:.0f} s, and both sides have sold the slot: {shown}")
    return f"alice has bought: {alice}, after {waited:.0f} s; bob has: {bob}"


@case("original-outlives-its-witness-by-restarts")
def restarting_original(rig: Rig) -> str:
    """C moves to another machine on a snapshot of its volume, while nothing is written. Nobody vouches or adopts. B sees it start, and is stopped.
    A and C sell a slot. C's first machine keeps restarting its node, 40 times (disarmed: 4). A and the new machine then fail, C's name goes back,
    and B starts. B and the original must not sell the slot again."""
    network(rig)
    def host(name: str, number: int, is_formatted: bool = True) -> Host:
        return Host(rig, name, number, is_formatted, election_timeout=None, advertise_client=f"{name}.test:{CLIENT}")
    hosts = [host(f"n{i}", i) for i in range(1, 4)]
    name_servers_say(rig, hosts)
    sell(rig.boot([n.among(hosts) for n in hosts])[0], 20)
    a, b, c = by_role(hosts)
    time.sleep(3)
    c.stop(signal.SIGTERM)
    attach_snapshot(c, moved := host(c.name, 6, False).among(hosts))
    name_servers_say(rig, [a, b, moved])
    moved.start()
    serving([moved])
    b.stop(signal.SIGTERM)
    control(buys(a, "alice", 20), "A and C do not sell")
    for _ in range(40 if rig.armed else 4):
        c.start()
        control(until(c.has_started, 20, 0.02), c.says)
        c.stop()
    stop([a, moved])
    name_servers_say(rig, hosts)
    start([b, c])
    require(not buys(b, "bob", 15), "B and the original have sold alice's slot to bob")
    return c.says()
