"""One old disk passes openraft's gate while the leader removes itself."""

import contextlib
import json
import socket
import time
from collections.abc import Callable
from typing import Any

from cases import case
from cases.library_embedding import OpenRaft, contents, forgets, write
from rig import Rig, background, premise, require, until


class Links:
    """A proxy before each member. It drops the requests that `passes` refuses, and changes none."""

    def __init__(self, rig: Rig, count: int) -> None:
        self.passes: Callable[[OpenRaft, str, Any], bool] = lambda to, name, body: True
        self.members = [OpenRaft(rig, number, port=100 + number).start("new") for number in range(1, count + 1)]
        for m in self.members:
            background(self.accept, socket.create_server(("127.0.0.1", 7000 + m.id)), m)

    def accept(self, listener: socket.socket, member: OpenRaft) -> None:
        while True:
            background(self.carry, listener.accept()[0], member)

    def carry(self, stream: socket.socket, member: OpenRaft) -> None:
        with stream, contextlib.suppress(OSError, ValueError):
            name, body = json.loads(stream.makefile().readline())
            if self.passes(member, name, body) and (answer := member.call(name, body)) is not None:
                stream.sendall(json.dumps({"ok": answer}).encode() + b"\n")


@case("openraft-old-disk-beside-a-leaving-leader")
def leaving_leader(rig: Rig) -> str:
    """A leads, and removes itself from four voters. Only B gets that entry, and then a sale. B boots on a disk from between the two (disarmed:
    on its own), and A cannot reach it. A reaches C again, and acknowledges the sale. A and C are then stopped. B and D must not forget it."""
    links = Links(rig, 4)
    a, b, c, d = links.members
    a.call("init", [m.id for m in links.members])
    premise(write([a], "first", 5), "the founder does not lead")
    last = a.status()["last"] + 1

    def is_early(name: str, body: dict[str, Any]) -> bool:
        return name == "testify" or (name == "append" and all(it["log_id"]["index"] < last for it in body["entries"]))

    links.passes = lambda to, name, body: is_early(name, body) or (to, name) == (b, "append")
    background(a.call, "voters", [b.id, c.id, d.id], 30)
    premise(until(lambda: b.status()["last"] == last, 5), f"B lacks entry {last}")
    time.sleep(0.2)
    old = contents(b.dir)
    answers: list[int | None] = []
    background(lambda: answers.append(a.call("write", "slot-7=alice", 30)))
    premise(until(lambda: b.status()["last"] == last + 1, 5), "B lacks the sale")
    time.sleep(0.2)
    links.passes = lambda to, name, body: to is not b and is_early(name, body)
    forgets(rig, b, "restart", old)
    time.sleep(0.3)
    links.passes = lambda to, name, body: (to, name) == (c, "append")
    premise(until(lambda: answers, 10) and answers[0], "the sale is not acknowledged")
    sold = a.state()
    a.stop()
    c.stop()
    links.passes = lambda to, name, body: True
    if write([b, d], "slot-7=bob", 10):
        shown = max(b.state(), d.state(), key=len)
        require(sold.items() <= shown.items(), f"A acknowledged {sold}, and B and D then applied {shown}")
    return "the sale stands"
