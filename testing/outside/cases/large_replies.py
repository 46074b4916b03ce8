"""Large replies on a node with little memory."""

import base64
import http.client
import json
import os
import socket
import time

from cases import case
from etcd import bundle, put_op, span
from rig import CLIENT, MB, each, insist, require, serving

LIMIT_MB = 256


def text(key):
    return base64.b64encode(key.encode()).decode()


def post(node, path, request):
    """Returns the connection, of which nothing has been read."""
    body, connection = json.dumps(request), socket.create_connection((node.ip, CLIENT), 60)
    head = f"POST /v3/{path} HTTP/1.1\r\nHost: node\r\nContent-Length: {len(body)}\r\n\r\n"
    connection.sendall((head + body).encode())
    return connection


def within_limit(node):
    require(node.peak_memory() <= LIMIT_MB, f"the node took {node.peak_memory()} MiB")
    serving([node], 40, require)
    return f"the node took at most {node.peak_memory()} MiB"


@case("burst-of-large-gets", as_json=False)
@case("burst-of-large-json-gets", as_json=True)
def large_gets(rig, as_json):
    """A node of 256 MiB is asked for a value of 1 MiB 400 times at once, in ten bursts. It may refuse, but must stay
    within its limit. Disarmed, a burst has four calls."""
    (node,) = rig.cluster(1, memory_limit=f"{LIMIT_MB}MiB")
    insist(node.etcd.put, "manifest", os.urandom(MB))
    calls = 400 if rig.armed else 4
    for _ in range(10):
        if as_json:
            connections = [post(node, "kv/range", {"key": text("manifest")}) for _ in range(calls)]
            time.sleep(1)
            for connection in connections:
                connection.close()
            time.sleep(0.5)
        else:
            print(node.etcd.flood("KV/Range", [span("manifest")] * calls, 30))
    return within_limit(node)


def fill_long_keys(node, count):
    def write(first):
        puts = [put_op(f"k/{number:01000}", "") for number in range(first, first + 1000)]
        insist(node.etcd.call, "KV/Txn", bundle(puts))

    each(write, range(0, count, 1000), 2)


def watch_as_json(node):
    create = {"key": text("k/"), "range_end": text("k0"), "prev_kv": True}
    response = http.client.HTTPResponse(post(node, "watch", {"create_request": create}))
    response.begin()
    response.readline()
    return response


@case("json-watch-of-a-large-delete")
def json_watch(rig):
    """The events of one delete take 280 MB as JSON. A node of 256 MiB must send them all, within its limit.
    Disarmed, they take 3 MB."""
    (node,) = rig.cluster(1, memory_limit=f"{LIMIT_MB}MiB")
    fill_long_keys(node, count := 100_000 if rig.armed else 1000)
    watch = watch_as_json(node)
    insist(node.etcd.delete, "k/")
    try:
        events = json.loads(watch.readline())["result"]["events"]
    except (OSError, ValueError, http.client.HTTPException):
        events = []
    require(len(events) == count, f"the watcher got {len(events)} of {count} events")
    return within_limit(node)


@case("idle-watchers-of-a-large-delete")
def idle_watchers(rig):
    """400 watchers read nothing of a delete whose events take 28 MB. A node of 256 MiB must stay within its limit.
    Disarmed, there is one."""
    (node,) = rig.cluster(1, memory_limit=f"{LIMIT_MB}MiB")
    fill_long_keys(node, 10_000)
    watches = [watch_as_json(node) for _ in range(400 if rig.armed else 1)]
    insist(node.etcd.delete, "k/")
    time.sleep(30)
    for watch in watches:
        watch.close()
    return within_limit(node)
