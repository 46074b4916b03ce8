"""A node that is short of threads, memory or disk, or whose disk fails."""
import collections, contextlib, os, queue, re, shutil, signal, subprocess, threading, time
import grpc
from cases import case
from etcd import *
from rig import *
from .api import SLOW_FSYNC, preload, steady
from .repair import complaint

NO_THREADS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <unistd.h>
int pthread_create(void *thread, void *attributes, void *body, void *argument) {
    if (!access(getenv("BROKEN"), F_OK)) return EAGAIN;
    return ((int (*)(void *, void *, void *, void *))dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, body, argument);
}
"""


def crash_in(text):
    return next((line for line in text.splitlines() if "panicked" in line or "terminate called" in line), None)


@case("refused-thread-panics")
def refused_thread_panics(rig):
    """A follower falls behind the leader's log. While it is to fetch the state, the machine refuses it any new thread for 10 s.
    It may fail that attempt, or exit with advice. It must not panic or abort, and must catch up afterwards."""
    leader, other, n = nodes = by_role(rig.boot(preload(rig, rig.nodes(3), NO_THREADS)))
    n.stop()
    outrun([leader, other])
    for donor in (leader, other):
        donor.pause()
    n.start()
    control(until(lambda: n.has_started(), 30), n.says)
    time.sleep(1)
    if rig.armed:
        n.broken.touch()
    for donor in (leader, other):
        donor.resume()
    until(lambda: n.exited() or crash_in(n.log.read_text()) or n.serves(), 10)
    n.broken.unlink(missing_ok=True)
    require(not (crash := crash_in(n.log.read_text())), crash)
    if n.exited():
        require(n.proc.returncode == 1 and "thread" in n.log.read_text()[-1000:], n.says)
        n.start()
    serving(nodes, 60, require)
    return "it caught up"


@case("refused-thread-aborts-recover")
def refused_thread_aborts_recover(rig):
    """The machine refuses `recover` any new thread. It may fail and say why, but it must not panic or abort."""
    n, = rig.boot(preload(rig, rig.nodes(1), NO_THREADS))
    sell(n)
    n.stop(signal.SIGTERM)
    if rig.armed:
        n.broken.touch()
    status, words = rig.tool("recover", n.dir, "--runtime-dir", n.runtime, "--accept-loss", wrapper=n.wrapper, keep=4000)
    require(status in (0, 1) and not crash_in(words), f"it ended with {status}: {crash_in(words) or words[-200:]}")
    return words[-200:]


@case("small-memory-limit-is-not-kept")
def small_memory_limit_is_not_kept(rig):
    """Three nodes are given a `--memory-limit` of 64 MiB, and take 3,000 writes/s for 15 s. If they refuse that limit, it is doubled.
    They must keep the first that they accept."""
    nodes = rig.nodes(3)
    for limit in (64, 128, 256, 512) if rig.armed else (512,):
        for n in nodes:
            n.flags["memory_limit"] = f"{limit}MiB"
        start(nodes)
        control(until(lambda: all(n.exited() or n.has_started() for n in nodes), 30), nodes[0].says)
        if not nodes[0].exited():
            break
        control("memory-limit" in nodes[0].log.read_text(), nodes[0].says)
    rig.found(nodes)
    rig.tool("bench", "--endpoints", endpoints(serving(nodes)), *"--rate=3000 --seconds=15 --big=0.2 --burst=4 --scans=0.1 --keys=3000 --connections=60".split())
    require((peak := max(n.peak_memory() for n in nodes)) <= limit, f"a node took {peak} MiB, with a limit of {limit} MiB")
    return f"the most was {peak} MiB, with a limit of {limit} MiB"


@case("default-reserve-wedges")
def default_reserve_wedges(rig):
    """DIR/state has a 500 MB disk of its own, and the node has the default sizes. Puts of 60 KB fill it until they are refused.
    No other program uses the disk. Deleting three quarters of the keys must then work, and the node must take puts again."""
    n, = nodes = rig.nodes(1, segment_size=None, log_retain=None)
    n.resize(4000)
    (n.dir / "state").mkdir()
    sh("mount", "-ttmpfs", f"-osize={500 if rig.armed else 3000}m", "tmpfs", n.dir / "state")
    rig.boot(nodes)
    def words():
        return f"{shutil.disk_usage(n.dir / 'state').free >> 10} KiB are free. {complaint(n)} {n.says()}"
    value = os.urandom(60000)
    for batch in range(700):
        puts = txn(*(put_op(f"k{i % 4}/{batch // 20}/{batch % 20}.{i // 4}", value) for i in range(16)))
        if not until(lambda: n.etcd.call("KV/Txn", puts, 5), 4, 0.5):
            break
    for prefix in (f"k{quarter}/{group}/" for quarter in (1, 2, 3) for group in range(batch // 20 + 1)):
        require(until(lambda: n.etcd.delete(prefix), 30), lambda: f"no deletes for 30 s: {words()}")
    require(until(lambda: n.serves() and n.etcd.put("c", "1"), 30), lambda: f"no puts for 30 s: {words()}")
    return "it takes puts again"


@case("shedding-refuses-in-failover")
def shedding_refuses_in_failover(rig):
    """A burst makes a follower shed writes. The burst ends, and the leader is killed. The 300 writes/s that go on through that follower
    are far fewer than it may queue during a change of leader, so none that is sent after the kill may be refused as overload."""
    leader, follower, _ = by_role(rig.boot(preload(rig, rig.nodes(3, election_timeout="300ms"), SLOW_FSYNC)))
    slow_links([follower, leader], 40)
    burst = subprocess.Popen([rig.binary, "bench", f"--endpoints={follower.address}", "--seconds=60", "--reads=0", "--connections=20",
                              f"--rate={5000 if rig.armed else 100}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(10)
    def fail_over():
        time.sleep(1)
        burst.kill()
        time.sleep(0.3)
        leader.stop()
    background(fail_over)
    calls = steady(follower, [txn(put_op(f"slot/{i}", "x")) for i in range(1500)], 300)
    late = [sent for sent, reply in calls if not reply and reply.code == "RESOURCE_EXHAUSTED" and sent > 1.4]
    require(not late, lambda: f"{len(late)} writes were refused as overload, until {max(late) - 1.3:.1f} s after the kill")
    return dict(tally(reply for _, reply in calls))


@case("failed-fsync-gives-no-advice")
def failed_fsync_gives_no_advice(rig):
    """A node's fsync fails with EIO, and it exits. The runbook promises that its last line says what to do."""
    n, = rig.nodes(1)
    n.shimmed = True
    rig.boot([n])
    if not rig.armed:
        return "it serves"
    n.fault(f"fail:{n.dir}/log")
    n.etcd.put("slot/1", "alice")
    control(until(n.exited, 30), n.says)
    last = n.log.read_text().splitlines()[-1]
    require(re.search(r"(?i)check|replace|start|runbook", last), f"its last line is: {last}")
    return last


@case("bulk-deletes-pass-memory-limit", cached_mb=0)
@case("bulk-deletes-pass-memory-limit-full-caches", cached_mb=200)
@case("bulk-deletes-pass-memory-limit-busy", cached_mb=200, scanners=4, writers=2)
def bulk_deletes_pass_memory_limit(rig, cached_mb, scanners=1, writers=0):
    """Three nodes have the smallest `--memory-limit`, and may first fill their caches. One client fills a prefix with 130,000 keys, and
    deletes them with one call that returns them (disarmed: 2,000 at a time), ten times. Four watchers replay the history, and one client
    lists the prefix (busy: four do, and two more put values of 60 KB). No node may pass its limit."""
    LIMIT, KEYS = 256, 130000
    nodes = rig.boot(rig.nodes(3, memory_limit=f"{LIMIT}MiB", segment_size=None, log_retain="256MiB"))
    n, over = by_role(nodes)[0], threading.Event()
    cached = [bundle([put_op(b"z" + os.urandom(1000), "v") for _ in range(1000)]) for _ in range(cached_mb)]
    for puts in cached * 2:  # the second round reads every row
        n.etcd.flood("KV/Txn", [puts], 20)
    first = insist(n.etcd.put, "start", "x").revision()
    def key(i):
        return b"a" + i.to_bytes(3, "big")
    def watch():
        while not over.is_set():
            client, requests = Client(n.address), queue.Queue()
            requests.put(encode((1, encode((1, "a"), (2, "b"), (3, first)))))
            with contextlib.suppress(grpc.RpcError):
                collections.deque(client.channel.stream_stream("/etcdserverpb.Watch/Watch")(iter(requests.get, None), timeout=4), 0)
            requests.put(None)
            client.channel.close()
    def scan():
        client = Client(n.address)
        while not over.is_set():
            client.flood("KV/Range", [encode((1, "a"), (2, "b"))], 20)
    def write():
        client, value = Client(n.address), os.urandom(60000)
        while not over.wait(0.01):
            client.flood("KV/Put", [encode((1, b"zz" + os.urandom(1)), (2, value)) for _ in range(8)], 20)
    threads = [background(f) for f in [watch] * 4 + [scan] * scanners + [write] * writers]
    fills = [bundle([put_op(key(i), "v" * 120) for i in range(at, min(KEYS, at + 3900))]) for at in range(0, KEYS, 3900)]
    step, answers = KEYS if rig.armed else 2000, collections.Counter()
    for _ in range(10):
        for fill in fills:
            n.etcd.flood("KV/Txn", [fill], 20)
        for at in range(0, KEYS, step):
            answers += n.etcd.flood("KV/DeleteRange", [encode((1, key(at)), (2, key(at + step)), (3, 1))], 20)
    over.set()
    each(threading.Thread.join, threads)
    peaks = [m.peak_memory() for m in nodes]
    require(max(peaks) <= LIMIT, f"the nodes took {peaks} MiB, with a limit of {LIMIT} MiB")
    return f"the nodes took {peaks} MiB; the deletes got {dict(answers)}"
