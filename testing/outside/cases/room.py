"""A full node frees itself or asks for an amount that is enough, and keeps the room for its vote."""
import grpc
from cases import case
from cases.locks_and_streams import grant
from etcd import *
from rig import *


def starts(n):
    return n.log.read_text().count(" opened ")


def room(n):
    """Its free space and its ballast, in KiB."""
    return shutil.disk_usage(n.disk).free >> 10, (n.dir / "ballast").stat().st_size >> 10


def give_room_until_it_serves(n):
    """In small steps, so that it cannot reserve another segment."""
    other = n.disk / "other"
    for _ in range(12):
        if until(n.serves, 2):
            return
        os.truncate(other, other.stat().st_size - 8 * MB)
    serving([n])


@case("heavy-renewals-on-taken-disks")
def heavy_renewals(rig):
    """Another program takes all free space of three disks for 3 s, and keeps it, while 2,000 leases are renewed as fast as possible.
    Renewals must go on after at most one restart of each node. Disarmed, no disk is full."""
    nodes = rig.nodes(3)
    for n in nodes:
        n.resize(384)
    rig.boot(nodes)
    leases, renewed, is_on = each(lambda _: grant(nodes[0], 900), range(2000)), [0], True
    def renew(n):
        while is_on:
            with contextlib.suppress(grpc.RpcError):
                for _ in Client(n.address).channel.stream_stream("/etcdserverpb.Lease/LeaseKeepAlive")((encode((1, it)) for it in leases * 5), timeout=10):
                    renewed[0] += 1
            time.sleep(0.05)
    for n in nodes * 2:
        background(renew, n)
    time.sleep(3)
    each(lambda n: n.squeeze(0), nodes * rig.armed)
    premise(all((n.disk / "other").stat().st_size > 340 * MB for n in nodes * rig.armed), "the other program did not get a disk's space")
    for _ in range(6):
        before = renewed[0]
        time.sleep(10)
        print(renewed, list(map(starts, nodes)), list(map(room, nodes)))
    words = f"{renewed[0]} renewals, {list(map(starts, nodes))} starts, and {list(map(room, nodes))} KiB of free space and ballast"
    require(max(map(starts, nodes)) <= 2 and renewed[0] > before, words)
    each(Node.unsqueeze, nodes)
    serving(nodes, 30, require)
    is_on = False
    return words


@case("backlog-takes-the-room-for-a-vote", write=fill, megabytes=100)
@case("overwrites-take-the-room-for-a-vote", write=churn, megabytes=50)
def backlog_near_the_limit(rig, write, megabytes):
    """C's disk is full, and it has missed new values or overwrites. Those are less than two segments, and do not fit. It is needed
    while B is down for a minute, and then the leader reboots. The two with room must serve, and C must not have run out of space.
    Disarmed, no disk is full."""
    nodes = rig.nodes(3, segment_size="64MiB", log_retain="1GiB", disk_reserve="16MiB", election_timeout=None)
    a, b, c = by_role(rig.boot(nodes))
    sold = sell(a)
    if rig.armed:
        c.squeeze(2)
        serving(restart([c]))
        for _ in range(4):  # It uses up the segments that it has reserved, and the other program takes them.
            c.squeeze(24)
            churn(a, 36)
            give_room_until_it_serves(c)
        c.squeeze(2)
    before = starts(c)
    write(a, megabytes)
    b.stop(signal.SIGTERM)
    for _ in range(30):
        a.etcd.delete("slot/x", 1)
        time.sleep(1)
        print(room(c), starts(c), c.says())
    words = f"C has {room(c)} KiB of free space and ballast after {starts(c) - before} restarts"
    serving([a, *start([b])], 40, require)
    a.power_off()
    serving([*start([a]), b], 30, require)
    require(starts(c) == before, words)
    c.unsqueeze()
    still_shows(nodes, sold)
    return words


@case("hidden-quota-raises-the-alarm")
def hidden_quota(rig):
    """A follower's writes fail for lack of space, although `df` shows plenty. It must raise the alarm and name an amount, and serve
    again once it can write. Disarmed, `df` shows the lack."""
    nodes = rig.nodes(3)
    for n in nodes:
        n.shimmed = True
    a, _, c = by_role(rig.boot(nodes))
    sold = sell(a)
    c.fault(f"room:{c.dir}") if rig.armed else c.squeeze(0)
    fill(a, 8)
    def is_alarmed():
        code, status = c.http("/status")
        return code == 200 and json.loads(status)["nospace_alarm"] and "more bytes" in status
    require(until(is_alarmed, 30), c.says)
    c.fault_link.unlink() if rig.armed else c.unsqueeze()
    still_shows(nodes, sold)
    require(until(lambda: not is_alarmed(), 10), c.says)
    return "the alarm began and ended"


@case("asked-room-is-enough-for-short-rows")
def asked_room(rig):
    """C misses the overwrites of 400,000 short values, and returns with a nearly full disk. It gets what it asks for, once, and
    must then catch up. Disarmed, it gets all the room."""
    nodes = a, b, c = by_role(rig.cluster(3, disk_reserve="8MiB", history_retention="0s"))
    def write(value):
        each(lambda first: insist(a.etcd.call, "KV/Txn", txn(*(put_op(f"k/{first + i:09}", value) for i in range(125)))), range(0, 400_000, 125))
    write("a" * 120)
    outrun(nodes)
    c.squeeze(14)
    c.stop(signal.SIGTERM)
    write("b" * 120)
    fill(a, 8)
    outrun([a, b])
    c.squeeze(4)
    c.start()
    premise(until(lambda: "bytes still to come" in c.log.read_text(), 30), "the state fitted")
    asked = int(require(until(lambda: re.search(r"(\d+) more bytes", c.http("/readyz")[1]), 20), c.says)[1])
    os.truncate(other := c.disk / "other", other.stat().st_size - asked if rig.armed else 0)
    require(until(c.serves, 40), lambda: f"it got the {asked} bytes that it asked for: {c.http('/readyz')[1]}")
    return f"{asked} bytes were enough"


@case("full-btrfs")
def full_btrfs(rig):
    """Another program fills the Btrfs of a cluster of one. Deletes must go on, also after a restart, and puts must resume with the
    room. Disarmed, the disk is not filled."""
    nodes = [n] = rig.nodes(1)
    sh("truncate", "-s", "512M", image := n.disk.with_name("image"))
    sh("mkfs.btrfs", "-q", image)
    sh("mount", "-oloop", image, n.disk)
    n.dir.mkdir()
    rig.boot(nodes)
    sold = sell(n)
    fill(n, 60)
    churn(n, 60)
    if rig.armed:
        subprocess.run(["dd", "if=/dev/zero", f"of={n.disk}/other", "bs=64k", "conv=fsync"], capture_output=True)
    for step in "at first", "after a restart":
        time.sleep(2)
        print(room(n), n.says())
        require(until(lambda: all(n.etcd.delete(row(i + len(step) * 8)[0]) for i in range(8)), 30), lambda: f"no delete {step}: {n.says()}")
        n.stop()
        n.start()
    require(until(lambda: n.etcd.delete("row/"), 30), n.says)
    require(until(lambda: n.etcd.put("a", "b"), 40), lambda: f"the deletes left {room(n)} KiB: {n.says()}")
    still_shows(nodes, sold)
    return f"{room(n)} KiB of free space and ballast are left"


@case("btrfs-quota-is-used-up")
def btrfs_quota(rig):
    """Another program uses up the Btrfs quota of a cluster of one, which `df` does not show (disarmed: it does not). A client keeps
    deleting all rows, and puts must resume with that room (C17)."""
    nodes = [n] = rig.nodes(1, history_retention="0s")
    sh("truncate", "-s", "1500M", image := n.disk.with_name("image"))
    sh("mkfs.btrfs", "-q", image)
    sh("mount", "-oloop", image, n.disk)
    sh("btrfs", "quota", "enable", n.disk)
    sh("btrfs", "qgroup", "limit", "450M", n.disk)
    n.dir.mkdir()
    sold = sell(rig.boot(nodes)[0])
    fill(n, 120)
    n.pause()
    for i in range(4 * rig.armed):
        sh("sync", "-f", n.disk)
        subprocess.run(["dd", "if=/dev/zero", f"of={n.disk}/other-{i}", "bs=4k", "conv=fsync"], capture_output=True)
    n.resume()
    require(until(lambda: n.etcd.delete("row/", 2) and all(n.etcd.put(f"churn/{i % 8}", row(0)[1], 2) for i in range(300)), 60), n.says)
    still_shows(nodes, sold)
    return f"puts go on after {starts(n)} starts"
