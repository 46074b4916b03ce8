"""Full disks at their floor, a quota that `df` hides, small segments through power cuts, and a last copy that is set aside."""
import random
from cases import case
from cases.record import FS_SHUTDOWN, NO_LOG_FLUSH, ioctl, retry
from cases.room import room, starts
from etcd import *
from rig import *


def long_keys(i):
    return [f"gone/{hashlib.shake_128(b'%d/%d' % (i, j)).hexdigest(50)}" for j in range(100)]


def put_long_keys(n, batches):
    each(lambda i: insist(n.etcd.call, "KV/Txn", txn(*(put_op(key, "v") for key in long_keys(i)))), range(batches))


@case("floor-stops-deletes-2", left=2)
def floor_stops_deletes(rig, left):
    """Another program takes all free space of three disks, and gives a few MiB back. C is paused while 600 KB of deletes commit
    (disarmed: 60 KB), and B then stops. A and C have room for those, so deletes must go on (C17)."""
    nodes = rig.nodes(3)
    for n in nodes:
        n.resize(384)
    sold = sell(rig.boot(nodes)[0])
    put_long_keys(nodes[0], 60)
    fill(nodes[0], 12)
    each(lambda n: n.squeeze(0), nodes)
    for n in nodes:
        os.truncate(other := n.disk / "other", other.stat().st_size - left * MB)
    a, b, c = by_role(serving(nodes))
    insist(a.etcd.delete, "x")
    c.stop(signal.SIGTERM)
    for i in range(60 if rig.armed else 6):
        insist(a.etcd.call, "KV/Txn", txn(*(encode((3, span(key))) for key in long_keys(i))))
    b.stop(signal.SIGTERM)
    c.squeeze(left)
    print(list(map(room, nodes)))
    c.start()
    c.squeeze(left)
    t0 = now()
    require(until(lambda: a.etcd.delete(row(0)[0], 2), 30), lambda: f"no delete for 30 s, with {room(c)} KiB of free space and ballast: {c.says()}")
    words = f"a delete after {now() - t0:.1f} s, with {room(c)} KiB and {starts(c)} starts"
    each(Node.unsqueeze, nodes)
    b.start()
    still_shows(nodes, sold)
    return words


@case("floor-counts-the-memtable")
def floor_counts_the_memtable(rig):
    """Three nodes hold 200,000 new short rows in memory. Another program leaves 8 MiB on each disk. C is cut off while 1 MB of deletes
    commit (disarmed: 60 KB), and B then stops. A and C have room for those, so deletes must go on (C17)."""
    nodes = rig.nodes(3, segment_size=None, log_retain=None)
    for n in nodes:
        n.resize(512)
    sold = sell(rig.boot(nodes)[0])
    each(lambda first: insist(nodes[0].etcd.call, "KV/Txn", txn(*(put_op(f"k/{first + i:09}", "v" * 110) for i in range(125)))), range(0, 200_000, 125))
    put_long_keys(nodes[0], 200)
    each(lambda n: n.squeeze(2), nodes)
    a, b, c = by_role(serving(nodes))
    insist(a.etcd.delete, "x")
    print(list(map(room, nodes)))
    c.pause()
    time.sleep(4)
    for i in range(200 if rig.armed else 6):
        insist(a.etcd.call, "KV/Txn", txn(*(encode((3, span(key))) for key in long_keys(i))))
    b.stop()
    c.resume()
    t0 = now()
    require(until(lambda: a.etcd.delete("k/000000001", 2), 30), lambda: f"no delete for 30 s, with {room(c)} KiB of free space and ballast: {c.says()}")
    words = f"a delete after {now() - t0:.1f} s, with {room(c)} KiB and {starts(c)} starts"
    each(Node.unsqueeze, nodes)
    b.start()
    still_shows(nodes, sold)
    return words


@case("hidden-quota-keeps-the-ballast", seconds=0)
@case("hidden-quota-refuses-puts", seconds=20)
def quota_keeps_ballast(rig, seconds):
    """A cluster of one has a quota of 200 MiB, while `df` shows 64 GiB free (disarmed: the truth). Puts fill it. If they go on for some
    seconds, it must raise the alarm, after one restart at most. A delete of all rows must then go through, and puts after it (C17).
    `strace` only changes what `statfs` answers."""
    nodes = [n] = rig.nodes(1, history_retention="0s")
    n.resize(200)
    if rig.armed:
        shown = struct.pack("5Q", 0x01021994, 4096, 1 << 25, 1 << 24, 1 << 24).hex()
        n.wrapper = ["strace", "-fqq", "--seccomp-bpf", "-o/dev/null", "-etrace=statfs", f"-einject=statfs:poke_exit=@arg2={shown}"]
    sold = sell(rig.boot(nodes)[0])
    count = next(i for i in itertools.count() if not n.etcd.put(*row(i), 2))
    t0 = now()
    def words():
        return f"{count} rows, {room(n)} KiB of quota and ballast, {starts(n)} starts, {now() - t0:.0f} s: {n.http('/readyz')[1]}"
    while now() < t0 + seconds:
        count += bool(n.etcd.put(*row(count), 2))
    require(not seconds or starts(n) <= 2 and json.loads(n.http("/status")[1])["nospace_alarm"], lambda: f"no alarm in time: {words()}")
    require(until(lambda: n.etcd.delete("row/", 2), 45), lambda: f"no delete: {words()}")
    require(until(lambda: n.etcd.put("a", "b", 2), 30), lambda: f"no put: {words()}")
    until(lambda: n.used() < 100, 20)
    still_shows(nodes, sold)
    return words()


@case("killed-trial-keeps-no-room")
def killed_trial(rig):
    """The log of a cluster of one is refused a write on a disk with much room, so the node looks for a quota. It is killed meanwhile
    (disarmed: it is not). The room that it took for that must be free again."""
    nodes = [n] = rig.nodes(1, segment_size=None)
    n.shimmed = True
    sold = sell(rig.boot(nodes)[0])
    time.sleep(2)
    before = n.used()
    n.fault(f"room:{n.dir}/log")
    background(n.etcd.put, "a", "b")
    premise(until(lambda: n.used() > before + 200, 5, 0.001), "no trial was seen")
    if rig.armed:
        n.stop()
    n.fault_link.unlink()
    still_shows(start(nodes * rig.armed) or nodes, sold)
    require(until(lambda: n.used() < before + 100, 10), lambda: f"it uses {n.used()} MiB, and used {before}")
    return f"it uses {n.used()} MiB"


@case("delete-frees-a-disk-with-unsealed-values")
def unsealed_values(rig):
    """A cluster of one has 40 MB of values in its last segment, which a snapshot would have to copy, and 250 MB before those. Another
    program takes all free space (disarmed: it does not). A delete of all rows must make room for puts (C17)."""
    nodes = [n] = rig.nodes(1, segment_size=None, log_retain=None, disk_reserve="24MiB", history_retention="0s")
    sold = sell(rig.boot(nodes)[0])
    fill(n, 250)
    numbers = itertools.count(250 * ROWS_PER_MB)
    def holds_enough():
        insist(n.etcd.put, *row(next(numbers)))
        return 40 * MB < json.loads(n.http("/status")[1])["state_unwritten_bytes"] < 48 * MB
    premise(until(holds_enough, 30, 0.005), "the values were written")
    if rig.armed:
        with open(n.disk / "other", "ab") as other:
            n.pause()
            os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(n.disk).free - 2 * MB)
            n.resume()
        n.squeeze(2)
    require(until(lambda: n.etcd.delete("row/"), 30), n.says)
    require(until(lambda: n.etcd.put("a", "b"), 30), lambda: f"the delete left {room(n)} KiB of free space and ballast")
    still_shows(nodes, sold)
    return f"{room(n)} KiB of free space and ballast after {starts(n)} starts"


@case("last-copy-aside-is-called-lost", check="word")
@case("last-copy-aside-comes-back", check="return")
@case("last-copy-aside-comes-back-unaided", check="wait")
def last_copy_aside(rig, check):
    """C falls behind the log. One value rots on A and B, and C's copy gives EIO while C returns (disarmed: it does not). No read may call
    the value lost, and no backup may end without it, since C may still have it. Once the error ends, the value must be served,
    also after a restart."""
    nodes = a, b, c = by_role(rig.cluster(3))
    sold = sell(a)
    fill(a, 12)
    outrun(nodes)
    c.stop(signal.SIGTERM)
    key, value = row(70)
    outrun([a, b])
    for n in a, b:
        n.stop(signal.SIGTERM)
        for place in n.find(70):
            flip(*place)
    serving(start([a, b]))
    path, at = c.find(70)[0]
    os.truncate(path, max(at + 2 * ROW, path.stat().st_size // 2))  # So the file cannot simply be linked.
    c.shimmed = True
    if rig.armed:
        c.fault(f"eio:{path.stat().st_ino}:{at // 4096 * 4096}")
    c.start()
    t0 = now()
    print("serves", bool(until(c.serves, 50)), now() - t0, list((c.dir / "state").iterdir()))
    def read(n):
        try:
            return Message(n.etcd.channel.unary_unary("/etcdserverpb.KV/Range")(span(key), timeout=8)).rows() == {key: value}
        except grpc.RpcError as e:
            return f"{e.code().name}: {e.details()}"
    answers = [each(read, nodes) for _ in range(2)][-1]
    print(answers, [n.http("/status") for n in nodes])
    if check == "word":
        status, words = rig.tool("backup", "--endpoints", endpoints(nodes), rig.root / "backup", wrapper=["timeout", "20"], keep=300)
        require(not any("DATA_LOSS" in str(it) for it in answers) and (status == 124 or not rig.armed or not (rig.root / "backup").exists()), f"a read says {answers[0]}; the backup ends with {status}: {words}")
    elif check != "wait":
        churn(a, 60)
        c.stop(signal.SIGTERM)
        rig.tool("verify", c.dir)
    c.fault_link.unlink(missing_ok=True)
    if check == "return":
        c.start()
    t0 = now()
    require(until(lambda: each(read, nodes) == [True] * 3, 60), lambda: each(read, nodes))
    still_shows(nodes, sold)
    return f"the value is back after {now() - t0:.0f} s; before, a read said {answers[0]}"


@case("small-segments-through-power-cuts")
def small_segments(rig):
    """Three ext4 disks keep 3 MiB free, so their logs have small segments. Clients delete keys while the power fails on one node or all
    (disarmed: on none). Every acknowledged delete must last, and no other key may go."""
    nodes = rig.nodes(3, segment_size="16MiB", log_retain=None)
    def mount(n):
        sh("mount", "-oloop", rig.root / f"image-{n}", n.disk)
    for n in nodes:
        sh("truncate", "-s", "400M", rig.root / f"image-{n}")
        sh("mkfs.ext4", "-qm0", "-b4096", rig.root / f"image-{n}")
        mount(n)
        n.dir.mkdir()
    fill_small(rig.boot(nodes)[0], 50_000)
    each(lambda n: n.squeeze(3), nodes)
    serving(restart(nodes))
    each(lambda n: n.squeeze(3), nodes)
    numbers, sent, done, end = itertools.count(), set(), set(), now() + 60
    def delete(n):
        while now() < end and (i := next(numbers)) < 49_000:
            sent.add(key := f"k/booking/2027/{i:09}")
            if n.etcd.call("KV/Txn", txn(encode((3, span(key))), encode((3, span("p" * 6000)))), 2):
                done.add(key)
            time.sleep(0.02)
    threads, cuts = [background(delete, n) for n in nodes * 2], 0
    while now() < end:
        time.sleep(random.uniform(1, 4))
        victims = random.choice([nodes, [random.choice(nodes)], by_role(nodes)[:1]]) * rig.armed
        each(lambda n: ioctl(n.disk, FS_SHUTDOWN, NO_LOG_FLUSH), victims)
        for n in victims:
            n.power_off()
            retry("umount", n.disk)
            mount(n)
        time.sleep(random.choice([0, 3]))
        cuts += len(start(victims))
        serving(nodes, 30, require)
        print(victims, len(done), list(map(room, nodes)), [sorted(f.stat().st_size >> 10 for f in (n.dir / "log").iterdir())[-4:] for n in nodes])
        each(lambda n: n.squeeze(3), victims)
    for thread in threads:
        thread.join()
    every = {f"k/booking/2027/{i:09}" for i in range(50_000)}
    for n in serving(nodes, 30, require):
        left = set(insist(n.etcd.get, "k/", LOCAL, KEYS_ONLY).rows())
        require(not left & done and every - sent <= left, f"{n} has {len(left & done)} deleted keys, and lacks {len(every - sent - left)} others")
    return f"{len(done)} deletes lasted through {cuts} power cuts"


@case("full-leader-trims-6-stopped", left=6, batches=250, is_hung=False)
@case("full-leader-trims-10-stopped", left=10, batches=550, is_hung=False)
@case("full-leader-trims-10-hung", left=10, batches=550, is_hung=True)
def full_leader_trims(rig, left, batches, is_hung):
    """Three disks have a few MiB free beside 20 MB of tables. C restarts, or its log hangs, while deletes commit that would fit its disk
    (disarmed: few). B then stops. Deletes must go on (C17)."""
    nodes = rig.nodes(3, segment_size="16MiB")
    for n in nodes:
        n.resize(512)
        n.shimmed = is_hung
    sold = sell(rig.boot(nodes)[0])
    put_long_keys(nodes[0], 2000)
    outrun(nodes)
    for _ in range(2):
        each(lambda n: n.squeeze(left), nodes)
        serving(restart(nodes))
    each(lambda n: n.squeeze(left), nodes)
    a, b, c = by_role(serving(nodes))
    c.fault(f"hang:{c.dir}/log") if is_hung else c.stop(signal.SIGTERM)
    for i in range(batches if rig.armed else 6):
        insist(a.etcd.call, "KV/Txn", txn(*(encode((3, span(key))) for key in long_keys(i))))
        time.sleep(0.02)
    time.sleep(12)
    print(list(map(room, nodes)), a.http("/status"))
    b.stop(signal.SIGTERM)
    c.fault_link.unlink() if is_hung else c.start()
    t0 = now()
    require(until(lambda: a.etcd.delete(long_keys(1999)[0], 2) and c.serves(), 30), lambda: f"delete: {bool(a.etcd.delete(long_keys(1999)[1], 2))}, with {room(c)} KiB: {c.http('/readyz')}")
    words = f"a delete after {now() - t0:.1f} s, with {room(c)} KiB, {starts(c)} starts and {c.log.read_text().count('installed a')} fetches"
    each(Node.unsqueeze, nodes)
    b.start()
    still_shows(nodes, sold)
    return words
