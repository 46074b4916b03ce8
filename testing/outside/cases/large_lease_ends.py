"""What clients see of the end of a large lease: its time, and its effect on watchers."""

import base64
import json
import random
import signal
import socket
import subprocess
import time

from cases import case
from etcd import Client, Message, bundle, encode, put_op, tally, txn
from rig import CLIENT, Node, Rig, background, by_role, churn, control, endpoints, insist, now, require, serving, start, until

LEASE = 1


def hold(n: Node, keys: list[str], ttl: int, value: str = "v", step: int = 2000) -> float:
    """Puts the keys with one new lease, and returns when that was last renewed."""
    insist(n.etcd.call, "Lease/LeaseGrant", encode((1, ttl), (2, LEASE)))
    renew = n.etcd.channel.stream_stream("/etcdserverpb.Lease/LeaseKeepAlive")
    for first in range(0, len(keys), step):
        puts = [encode((2, encode((1, key), (2, value), (3, LEASE)))) for key in keys[first : first + step]]
        insist(n.etcd.call, "KV/Txn", bundle(puts))
        next(renew(iter([encode((1, LEASE))]), timeout=10))
    return now()


def revoke(n: Node) -> Message:
    return insist(n.etcd.call, "Lease/LeaseRevoke", encode((1, LEASE)))


@case("confirmations-keep-a-large-lease", count=120000, size=16000, batch=5, pause=0.005)
@case("small-confirmations-keep-a-large-lease", count=600000, size=200, batch=100, pause=0.03)
def confirmations(rig: Rig, count: int, size: int, batch: int, pause: float) -> str:
    """A lease with over 100,000 holds expires, while six buyers confirm some of them by puts without a lease (disarmed: they put other
    keys). A hold that nobody has confirmed must be gone within 10 s of the TTL."""
    n = by_role(rig.cluster(3, history_retention="2s"))[1]
    keys = [f"hold/{i:07}" for i in range(count)]
    due = hold(n, keys, 5) + 5
    time.sleep(4)
    replies, is_over = [], False

    def confirm() -> None:
        client = Client(n.address)
        while not is_over:
            puts = [put_op(keys[i] if rig.armed else f"other/{i}", "x" * size) for i in random.sample(range(1, count), batch)]
            replies.append(client.call("KV/Txn", txn(*puts)))
            time.sleep(pause)

    for _ in range(6):
        background(confirm)
    is_gone = until(lambda: (read := n.etcd.get(keys[0])) and not read.rows(), 16)
    late, is_over = now() - due, True
    require(is_gone and late < 10, f"a hold {'went' if is_gone else 'is still there'} {late:.1f} s after its TTL; confirmations: {tally(replies[:])}")
    return f"{late:.1f} s late, beside {tally(replies[:])}"


@case("others-deletes-keep-a-large-lease")
def others_deletes(rig: Rig, count: int = 120000, clients: int = 4) -> str:
    """A lease of 120,000 holds expires, while four clients keep filling and deleting prefixes of 4,000 short keys, which have no lease
    (disarmed: they delete each in two parts, which are no large deletes). The holds must be gone within 10 s of the TTL."""
    n = by_role(rig.cluster(3, history_retention="2s"))[1]
    keys = [f"hold/{i:07}" for i in range(count)]
    fills = [[bundle([put_op(f"t{c}/{b}/{i:07}", "x") for i in range(2000)]) for b in range(2)] for c in range(clients)]
    due, deletes = hold(n, keys, 5) + 5, []

    def fill_and_delete(number: int) -> None:
        client = Client(n.address)
        while True:
            for request in fills[number]:
                client.call("KV/Txn", request)
            for prefix in [f"t{number}/"] if rig.armed else [f"t{number}/{b}/" for b in range(2)]:
                deletes.append(client.delete(prefix))

    for number in range(clients):
        background(fill_and_delete, number)
    is_gone = until(lambda: (read := n.etcd.get(keys[0])) and not read.rows(), 25)
    late = now() - due
    require(is_gone and late < 10, f"a hold {'went' if is_gone else 'is still there'} {late:.1f} s after its TTL; deletes: {tally(deletes[:])}")
    return f"{late:.1f} s late, beside {tally(deletes[:])}"


@case("others-lease-cancels-a-mirror")
def others_lease(rig: Rig) -> str:
    """`etcdctl make-mirror` copies the quiet prefix m/. A lease with 30,000 keys under a/ and one under z/ is revoked (disarmed: that one is
    under b/). The history expires, and the nodes are restarted one at a time. The log is whole, and no key of m/ was touched, so the
    mirror must go on."""
    nodes = rig.cluster(3, history_retention="3s", log_retain=None)
    first = insist(nodes[0].etcd.put, "m/1", "x").revision()
    argv = ["etcdctl", "--endpoints", endpoints(nodes), "make-mirror", "--prefix", "m/", "--dest-prefix", "copy/", nodes[0].address]
    mirror = subprocess.Popen(argv, stderr=subprocess.PIPE, text=True)

    def has_copy(key: str) -> object:
        return (read := nodes[0].etcd.get(key)) and read.rows()

    insist(has_copy, "copy/1")
    hold(nodes[0], [*(f"a/{i:07}" for i in range(30000)), "z/1" if rig.armed else "b/1"], 600)
    ended = revoke(nodes[0]).revision()

    def has_expired() -> bool:
        churn(nodes[0], 1)
        return all("compacted" in repr(n.etcd.get("m/1", (4, ended))) for n in nodes)

    control(until(has_expired, 60, 1), "the history never expired")
    control(mirror.poll() is None, "the mirror ended early")
    for n in nodes:
        n.stop(signal.SIGTERM)
        serving(start([n]))
    control(not any(n.has_trimmed(first) for n in nodes), "the log was trimmed")
    insist(nodes[0].etcd.put, "m/2", "x")
    require(until(lambda: has_copy("copy/2"), 10), lambda: f"the mirror has stopped: {mirror.poll() and mirror.stderr.read()[-200:]}")
    return "the mirror goes on"


@case("json-line-of-a-large-lease-is-split", memory="2GiB")
@case("json-line-outgrows-its-memory", memory="256MiB")
def json_line(rig: Rig, memory: str) -> str:
    """One prompt JSON watcher asks for `prev_kv`, and a lease of 8,000 values of 1 KB is revoked (disarmed: 4,000). As in etcd, each chunk
    must be whole JSON, or the watches of Python's etcd3gw fall silent for good."""
    [n] = rig.cluster(1, memory_limit=memory)
    keys = [f"h/{i:07}" for i in range(8000 if rig.armed else 4000)]
    hold(n, keys, 600, "v" * 1000, 1000)
    key, end = (base64.b64encode(it).decode() for it in (b"h/", b"h0"))
    body = json.dumps({"create_request": {"key": key, "range_end": end, "prev_kv": True}})
    connection = socket.create_connection((n.ip, CLIENT), 30)
    connection.sendall(f"POST /v3/watch HTTP/1.1\r\nHost: n\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
    reply = connection.makefile("rb")
    while reply.readline().strip():
        pass

    def chunk() -> bytes:
        return reply.read(int(reply.readline(), 16) + 2)[:-2]

    control(b"created" in chunk(), "no watch")
    revoke(n)
    line = chunk()
    require(line.endswith(b"\n"), f"a chunk ends within a message, after {len(line)} bytes")
    require(len(json.loads(line)["result"]["events"]) == len(keys), "events are missing")
    return f"one chunk of {len(line)} bytes"
