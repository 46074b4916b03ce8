"""Clients that never stop reading, while the memory for unsent events is short."""
import base64
import grpc
from cases import case
from etcd import *
from rig import *


def one_node(rig, **flags):
    return rig.cluster(1, log_retain=None, segment_size=None, **flags)[0]


def evictions(n):
    return n.log.read_text().count("memory is short")


def json_watch(n, prefix, **options):
    """The response to a watch, after the line that says it was created."""
    key, end = (base64.b64encode(it.encode()).decode() for it in (prefix, prefix[:-1] + "0"))
    connection = http.client.HTTPConnection(n.ip, CLIENT, timeout=60)
    connection.request("POST", "/v3/watch", json.dumps({"create_request": dict(key=key, range_end=end, **options)}))
    response = connection.getresponse()
    control(b"created" in next_chunk(response), "the watch was not created")
    return response


def next_chunk(response):
    return response.fp.read(int(response.fp.readline(), 16) + 2)[:-2]


def grpc_watch(client, prefix, *options):
    call = client.channel.stream_stream("/etcdserverpb.Watch/Watch")(iter([encode((1, span(prefix, *options)))]))
    control(Message(next(call)).one(3), "the watch was not created")
    return call


def publish(n, megabytes):
    for _ in range(megabytes * 10):
        insist(n.etcd.call, "KV/Txn", txn(*(put_op(f"fare/{i}", "v" * 1000) for i in range(100))))


@case("steady-watchers-are-closed", is_json=False)
@case("steady-json-watchers-are-closed", is_json=True)
def steady_watchers(rig, is_json):
    """With default memory, 120 watchers on their own connections each handle 300 events of 1 KB a second, and 12,000 are written
    at once. None may be closed (A13). Disarmed, there are 20."""
    n, ends = one_node(rig), []
    def follow(stream):
        left = 12_000_000
        try:
            for data in iter(lambda: stream.read(30_000), b"") if is_json else stream:
                time.sleep(len(data) / 300_000)
                if (left := left - len(data)) <= 0:
                    return ends.append("OK")
            ends.append("closed")
        except grpc.RpcError as e:
            ends.append(Refusal(e).code)
        except (OSError, http.client.HTTPException) as e:
            ends.append(type(e).__name__)
    clients = [Client(n.address) for _ in range(120 if rig.armed else 20)]
    threads = [background(follow, json_watch(n, "fare/") if is_json else grpc_watch(c, "fare/")) for c in clients]
    publish(n, 12)
    until(lambda: len(ends) == len(threads), 70)
    require(ends == ["OK"] * len(threads), f"{collections.Counter(ends)}, and {evictions(n)} evictions were logged")
    return "every watcher got its events"


@case("watchers-on-a-slow-link-are-closed")
def slow_link(rig):
    """With default memory, one client with 100 watch streams reads all that its link of 8 Mbit/s carries, and 500 KB are written.
    It must get them (A13). Disarmed, it has 25 streams."""
    n, ends = one_node(rig), []
    capped_classes(1, 8)
    sh(*f"tc filter add dev lo parent 1: protocol ip u32 match ip src {n.ip} match ip sport {CLIENT} 0xffff flowid 1:1".split())
    def follow(stream):
        count = 0
        try:
            while count < 2:
                count += len(Message(next(stream)).fields.get(11, []))
            ends.append("OK")
        except grpc.RpcError as e:
            ends.append(f"{Refusal(e).code} after {count} events")
    client = Client(n.address)
    threads = [background(follow, grpc_watch(client, "fare/")) for _ in range(100 if rig.armed else 25)]
    each(lambda i: insist(n.etcd.put, f"fare/{i}", "v" * 250_000), range(2))
    until(lambda: len(ends) == len(threads), 90)
    require(ends == ["OK"] * len(threads), f"{collections.Counter(ends)}, and {evictions(n)} evictions were logged")
    return "every stream got its events"


@case("json-watch-lines-are-split")
def split_lines(rig):
    """With default memory, 60 JSON watchers read at full speed, and values of 1 MB are put, one a second. Each line must be one
    chunk, since etcd3gw parses each chunk by itself. Disarmed, there are 10."""
    n, whole = one_node(rig), []
    def follow(response):
        for _ in range(5):
            whole.append(is_end := next_chunk(response).endswith(b"\n"))
            while not is_end:
                is_end = next_chunk(response).endswith(b"\n")
    threads = [background(follow, json_watch(n, "fare/")) for _ in range(60 if rig.armed else 10)]
    for i in range(1, 6):
        insist(n.etcd.put, "fare/table", "v" * 1_000_000)
        control(until(lambda i=i: len(whole) == i * len(threads), 30), "the events did not arrive")
        time.sleep(1)
    require(all(whole), f"{whole.count(False)} of {len(whole)} lines came in several chunks")
    return "every line was one chunk"


@case("paused-watchers-silence-a-prompt-one")
def paused_watchers(rig):
    """With default memory, 1,500 watchers stop reading, and 8 values of 1 MB are put. A watcher of another key, with values of 10 KB,
    must not wait for them for over 30 s, which is more than an eviction takes (A15). Disarmed, there are 5."""
    n = one_node(rig)
    paused = [json_watch(n, "fare/") for _ in range(1500 if rig.armed else 5)]
    prompt = Watch(Client(n.address), "own/", insist(n.etcd.put, "start", "").revision())
    for _ in range(8):
        insist(n.etcd.put, "fare/table", "v" * 1_000_000)
    waits = []
    for count in (1, 2):
        insist(n.etcd.put, "own/key", "v" * 10_000)
        began = now()
        until(lambda count=count: len(prompt.events) >= count or prompt.ended, 70)
        waits.append(round(now() - began, 1))
    words = f"its events took {waits} s, with {evictions(n)} of {len(paused)} closed"
    require(max(waits) < 30 and not prompt.ended, f"{words}; it ended with {prompt.ended}")
    return words
