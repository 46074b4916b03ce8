"""Clients that speak only JSON take turns at one lock, and write, while nodes fail."""

import base64
import contextlib
import http.client
import itertools
import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cases import case
from cases.rights import harm
from rig import CLIENT, Node, Rig, control, insist, now, require, until

OK, NOT_FOUND, NO_ANSWER = 200, 404, 0
MAY_HAVE_HAPPENED = (500, NO_ANSWER)


def encoded(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def post(node: Node, path: str, deadline_ms: int = 1000, login: dict[str, str] | None = None, **request: Any) -> tuple[int, Any]:
    connection = http.client.HTTPConnection(node.ip, CLIENT, timeout=deadline_ms / 1000 + 0.5)
    headers = {"Grpc-Timeout": f"{deadline_ms}m"} | (login or {})
    try:
        with contextlib.closing(connection):
            connection.request("POST", f"/v3/{path}", json.dumps(request), headers)
            reply = connection.getresponse()
            return reply.status, json.loads(reply.read())
    except (OSError, http.client.HTTPException):
        return NO_ANSWER, {}


class Record:
    def __init__(self, nodes: list[Node]) -> None:
        self.nodes, self.over = nodes, threading.Event()
        # When the lock was won, when its release began, and whether its key was there until then.
        self.turns: list[tuple[float, float, bool]] = []
        self.given_up: list[int] = []
        self.puts: dict[str, int] = {}

    def insist(self, path: str, **request: Any) -> Any:
        """Asks any node until one has a result. A repeated revocation finds no lease."""

        def attempt() -> Any:
            status, reply = post(random.choice(self.nodes), path, **request)
            return status in (OK, NOT_FOUND) and reply

        return require(until(attempt, 60), f"no node served {path} for 60 s")

    def contend(self, draw: random.Random) -> None:
        """Each turn has a lease of its own, so that a late unlock cannot end a later turn."""
        while not self.over.is_set():
            lease = self.insist("lease/grant", TTL=600)["ID"]
            if key := self.win(lease, draw):
                won = now()
                time.sleep(draw.choice((0, 0.02, 0.3)))
                is_there = "kvs" in self.insist("kv/range", key=key)
                self.turns.append((won, now(), is_there))
                self.insist("lock/unlock", key=key)
            self.insist("lease/revoke", ID=lease)

    def win(self, lease: str, draw: random.Random) -> str | None:
        while not self.over.is_set():
            node, deadline_ms = draw.choice(self.nodes), draw.choice((20, 200, 2000))
            status, reply = post(node, "lock/lock", deadline_ms, name=encoded("berth"), lease=lease)
            if status == OK:
                return str(reply["key"])
            self.given_up.append(status)
        return None

    def write(self, node: Node) -> None:
        numbers = itertools.count()
        while not self.over.wait(0.02):
            key = f"slot/{node}/{next(numbers)}"
            self.puts[key] = post(node, "kv/put", key=encoded(key), value=encoded(key))[0]

    def judge(self) -> str:
        for earlier, later in itertools.pairwise(sorted(self.turns)):
            require(earlier[1] < later[0], f"two clients held the lock: {earlier} and {later}")
        require(all(is_there for *_, is_there in self.turns), "a holder's key was deleted")
        stored = insist(self.nodes[0].etcd.get, "slot/").rows()
        known = {key: it for key, it in self.puts.items() if it not in MAY_HAVE_HAPPENED}
        for key, status in known.items():
            value = key.encode() if status == OK else None
            require(stored.get(key) == value, f"{key} got {status}, and is {stored.get(key)}")
        refused = sum(status != OK for status in known.values())
        counts = (
            f"{len(self.turns)} turns, {len(self.given_up)} calls gave up, "
            f"{len(known)} puts were judged, {refused} of them refused"
        )
        control(min(len(self.turns), len(self.given_up), len(known) - refused) > 30, counts)
        return counts


@case("json-locks-under-faults")
def json_locks(rig: Rig) -> str:
    """Five nodes are killed, paused, cut off and wiped in turn. Over JSON, six clients ask for one
    lock, give up, and ask another node with the same lease. No two may hold it at once, and no
    holder may lose its key. A put that got 200 must be stored, and one that got any other status
    but 500 must not. `RECORD_SEED` repeats the faults. Disarmed, there are none."""
    seed = int(os.environ.get("RECORD_SEED") or random.randrange(1 << 30))
    print("seed", seed)
    nodes, draw = rig.cluster(5), random.Random(seed)
    record, pool = Record(nodes), ThreadPoolExecutor(16)
    clients = [pool.submit(record.contend, random.Random(draw.random())) for _ in range(6)]
    clients += [pool.submit(record.write, node) for node in nodes]
    for fault in draw.sample(["kill", "pause", "cut", "wipe"] * 2, 8):
        time.sleep(3)
        if rig.armed:
            harm(nodes, fault, draw)
    record.over.set()
    for client in clients:
        client.result()
    return f"seed {seed}: {record.judge()}"
