"""Every buffer that clients can grow, all at once."""
import base64, contextlib, http.client, json, os, struct, threading, time
from cases import case
from cases.large_replies import post, text
from cases.heavy_use import Wire, charged, gauge, within
from etcd import *
from rig import *

KV, WATCH = "/etcdserverpb.KV/", "/etcdserverpb.Watch/Watch"


@case("all-buffers-at-once", limit=256)
@case("all-buffers-at-once-512", limit=512)
@case("all-buffers-at-once-at-defaults", limit=2048)
def all_buffers(rig, limit):
    """Three nodes fill their caches. Then the leader gets as many watches as it takes, and nearly as many connections. For a minute, those
    ask for large replies and events that they never read, and begin large requests that they never end. Other clients fill and delete
    130,000 keys, scan them, and put large values, while one follower is paused now and then. Anything may be refused or closed, but no node
    may pass its limit. Disarmed, the caches are only filled."""
    nodes = by_role(rig.cluster(3, memory_limit=f"{limit}MiB", segment_size=None, log_retain="64MiB", history_retention="5s", election_timeout="3s"))
    n, over, value = nodes[0], threading.Event(), os.urandom(60_000)
    for _ in range(limit // 2):
        n.etcd.flood("KV/Txn", [bundle([put_op(b"z" + os.urandom(12) + b"k" * 988, "v") for _ in range(1000)])], 20)
    def read_all(node):
        for first in range(256):
            node.etcd.call("KV/Range", encode((1, bytes([122, first])), (2, bytes([122, first, 255, 255])), (3, 1), (10, 2**62), LOCAL))
    each(read_all, nodes)
    for i in range(28):
        insist(n.etcd.put, f"large/{i:02}", os.urandom(MB))
    print(f"with full caches: {[m.peak_memory() for m in nodes]} MiB")
    if not rig.armed:
        return within(nodes, limit)

    def idle_watches(i):
        wire = Wire(n, reads=True)
        background(lambda: [None for _ in iter(lambda: wire.file.read1(MB), b"")])
        for stream in range(100):
            first, *rest = (encode((1, span(f"idle/{i}/{stream}/{k}"))) for k in range(12))
            wire.call(WATCH, [first], ends=False)
            wire.socket.sendall(wire.messages(rest, False))
        return wire
    def unread(path, request, calls):
        (wire := Wire(n)).call(path, [request] * calls, ends=path != WATCH)
        return wire.socket
    def unfinished():
        (wire := Wire(n)).call(KV + "Put", [b""], ends=False)
        wire.socket.sendall(wire.frame(0, 0, wire.last, struct.pack(">BI", 0, MB)) + wire.frame(0, 0, wire.last, bytes(16_000)) * 33)
        return wire.socket
    feed = {"key": text("feed/"), "range_end": text("feed0")}
    def stall(open_one):
        held = []
        while not over.wait(20 / limit):
            with contextlib.suppress(OSError, Control):
                held = [*held[-(limit // 5):], open_one()]
    def repeat(step):
        client = Client(n.address)
        while not over.wait(0.02):
            step(client)
    fills = [bundle([put_op(b"a" + i.to_bytes(3, "big"), "v" * 120) for i in range(at, at + 3900)]) for at in range(0, 128_000, 3900)]
    def fill_and_delete(client):
        for fill in fills:
            until(lambda: over.is_set() or client.call("KV/Txn", fill, 20), 20)
        print("delete:", client.flood("KV/DeleteRange", [encode((1, "a"), (2, "b"), (3, 1))], 20))
    def pause_follower(_):
        nodes[2].pause()
        over.wait(4)
        nodes[2].resume()
        over.wait(4)
    stalls = [lambda: unread(KV + "Range", span("large/00"), 2), lambda: unread(KV + "Range", span("feed/0"), 500), unfinished,
              lambda: unread(WATCH, encode((1, span("feed/", (6, 1)))), 2), lambda: post(n, "kv/range", feed),
              lambda: post(n, "watch", {"create_request": feed}), lambda: unread(WATCH, encode((1, encode((1, "a"), (2, "b"), (6, 1)))), 2)]
    steps = [fill_and_delete, pause_follower, lambda client: client.flood("KV/Put", [encode((1, f"feed/{i}"), (2, value)) for i in range(4)], 20),
             lambda client: client.flood("KV/Range", [encode((1, "a"), (2, "b"))] * 2, 20), lambda client: client.flood("KV/Range", [span("large/")] * 2, 20)]
    _watching = [idle_watches(i) for i in range(limit // 22)]
    threads = [background(repeat, it) for it in steps]
    time.sleep(10)
    threads += [background(stall, it) for it in stalls]
    for _ in range(12):
        time.sleep(5)
        print(f"{[m.peak_memory() for m in nodes]} MiB. {gauge(n, 'client_connections')} connections hold {charged(n)} MiB")
    over.set()
    each(threading.Thread.join, threads)
    return within(nodes, limit)


@case("prompt-watchers-share-scarce-memory")
def prompt_watchers(rig):
    """On a node of 256 MiB, 30 gRPC watchers on ten connections and ten JSON watchers ask for `prev_kv`, and read promptly. Twelve values of
    1 MB are put twice and deleted at once, which is far more than the node has for unsent events. Each must get every event, in order,
    on the stream that it began with. Disarmed, the values have 1 KB."""
    n, = rig.cluster(1, memory_limit="256MiB", log_retain="256MiB")
    size, first = 10**6 if rig.armed else 1000, insist(n.etcd.put, "start", "x").revision()
    clients, got = [Client(n.address) for _ in range(10)], [[] for _ in range(40)]
    def by_grpc(client, events):
        for reply in client.channel.stream_stream(WATCH)(iter([encode((1, span("w/", (3, first), (6, 1))))])):
            events += [it.sub(2).one(1) for it in Message(reply).subs(11)]
    def by_json(events):
        create = {"key": text("w/"), "range_end": text("w0"), "start_revision": first, "prev_kv": True}
        (response := http.client.HTTPResponse(post(n, "watch", {"create_request": create}))).begin()
        for line in response:
            events += [base64.b64decode(it["kv"]["key"]) for it in json.loads(line)["result"].get("events", [])]
    for i, events in enumerate(got):
        background(by_grpc, clients[i % 10], events) if i < 30 else background(by_json, events)
    keys = [b"w/%02d" % i for i in range(12)]
    for key in keys * 2:
        require(n.etcd.put(key, os.urandom(size)), "a put was refused")
    insist(n.etcd.delete, "w/")
    require(until(lambda: all(it == keys * 3 for it in got), 120), lambda: f"of 36 events, they got {[len(it) for it in got]}. The node counts {charged(n)} MiB")
    return within([n], 256)
