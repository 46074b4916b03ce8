"""A bit flips in a value that a node has in memory. Its disk has the right bytes."""

import contextlib
import os
import signal

from cases import case
from rig import Bystanders, Node, Rig, by_role, control, insist, now, premise, require, serving, start, until

PIECE, MAPPING_MAX = 1 << 24, 1 << 29


def flip_in_memory(node: Node, marker: bytes, mask: int) -> int:
    """Changes the first byte of each copy of `marker` on the node's heap, and returns how many there are."""
    count = 0
    with open(f"/proc/{node.proc.pid}/mem", "r+b", 0) as memory, open(f"/proc/{node.proc.pid}/maps") as maps:
        for addresses, rights, *rest in map(str.split, maps.readlines()):
            if rights != "rw-p" or rest[-1].startswith("/"):
                continue
            first, end = (int(it, 16) for it in addresses.split("-"))
            with contextlib.suppress(OSError):
                for offset in range(first, min(end, first + MAPPING_MAX), PIECE):
                    piece, at = os.pread(memory.fileno(), min(PIECE, end - offset), offset), -1
                    while (at := piece.find(marker, at + 1)) >= 0:
                        count += os.pwrite(memory.fileno(), bytes([piece[at] ^ mask]), offset + at)
    return count


@case("leader-resends-a-corrupt-entry", is_other_killed=False)
@case("corrupt-entry-in-memory-stops-a-majority", is_other_killed=True)
def corrupt_entry(rig: Rig, is_other_killed: bool) -> str:
    """A follower restarts, and misses one put. A bit of that value flips in the leader's memory (disarmed: none).
    The follower must catch up within two minutes, and take a write, also if the third node is killed."""
    leader, other, away = nodes = by_role(rig.cluster(3))
    marker = os.urandom(16)
    value = b"a" * 300 + marker + b"b" * 300
    away.stop(signal.SIGTERM)
    insist(leader.etcd.put, "booking", value)
    control(flip_in_memory(leader, marker, int(rig.armed)), "the value is not in the leader's memory")
    premise(by_role(nodes[:2])[0] is leader, "the leader changed")
    away.start()
    control(until(away.has_started, 30), away.says)
    if is_other_killed:
        other.stop()
    began = now()
    with Bystanders([leader]) as clients:
        has_healed = until(lambda: away.serves() and away.etcd.put("later", ""), 120)
    require(has_healed, lambda: f"not healed after 120 s, with the writes {dict(clients.outcomes)}: {away.says()}")
    require(insist(away.etcd.get, "booking").rows() == {"booking": value}, "a wrong value")
    return f"healed after {now() - began:.1f} s"


@case("short-value-rots-in-the-cache")
def corrupt_row(rig: Rig) -> str:
    """A bit of a short value flips in the only node's block cache (disarmed: none). The node must not serve that, and must have the
    right value after a restart."""
    [node] = rig.cluster(1)
    value = os.urandom(32)
    insist(node.etcd.put, "booking", value)
    node.stop(signal.SIGTERM)
    serving(start([node]))
    insist(node.etcd.get, "booking")
    control(flip_in_memory(node, value, int(rig.armed)), "the value is not in the node's memory")
    reply = node.etcd.get("booking")
    require(not reply or reply.rows() == {"booking": value}, "a wrong value")
    require(reply or until(lambda: node.proc.poll() is not None, 30), lambda: f"it neither serves nor stops: {node.says()}")
    node.stop()
    serving(start([node]), 30, require)
    require(insist(node.etcd.get, "booking").rows() == {"booking": value}, "a wrong value after the restart")
    return "it served the right value" if reply else "it stopped, and then served the right value"
