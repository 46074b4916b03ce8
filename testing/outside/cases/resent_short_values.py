"""One bit flips in a short value that a leader has committed and applied long ago, and has yet to send to one follower."""

import contextlib
import os
import re
import signal
import time

from cases import case
from etcd import LOCAL
from rig import Node, Rig, by_role, control, each, insist, now, premise, require, start, until

from .leaders_memory import MAPPING_MAX, PIECE

KEY = "booking"
ENTRY_START = rb"\x07.{8}\x30.{12}\x01\x07booking."  # a link, the length and the hash of the list, and a put up to its value


def flip_in_entry(node: Node, value: bytes, mask: int) -> int:
    """Changes the copies of `value` on the node's heap that are in a log entry, and returns how many there are."""
    count = 0
    with open(f"/proc/{node.proc.pid}/mem", "r+b", 0) as memory, open(f"/proc/{node.proc.pid}/maps") as maps:
        for addresses, rights, *rest in map(str.split, maps.readlines()):
            if rights != "rw-p" or rest[-1].startswith("/"):
                continue
            first, end = (int(it, 16) for it in addresses.split("-"))
            with contextlib.suppress(OSError):
                for offset in range(first, min(end, first + MAPPING_MAX), PIECE):
                    piece = os.pread(memory.fileno(), min(PIECE, end - offset), offset)
                    for found in re.finditer(ENTRY_START + b"(?=%b)" % value, piece, re.DOTALL):
                        count += os.pwrite(memory.fileno(), bytes([value[0] ^ mask]), offset + found.end())
    return count


@case("leader-resends-a-corrupt-short-value", count=3, mode="strict", later=0)
@case("leader-resends-a-corrupt-short-value-relaxed", count=3, mode="relaxed", later=0)
@case("follower-serves-its-leaders-corrupt-short-value", count=5, mode="strict", later=20)
@case("follower-keeps-its-leaders-corrupt-short-value", count=3, mode="strict", later=20, stops_third=True)
def corrupt_short_value(rig: Rig, count: int, mode: str, later: int, stops_third: bool = False) -> str:
    """A follower restarts, and misses a put of a short value, and perhaps later ones. A bit of that value flips in the leader's memory
    (disarmed: none). The third node may be stopped next. No node may show the wrong value, halt or set its data aside, and the cluster must take writes."""
    leader, *_, away = nodes = by_role(rig.cluster(count, durability=mode))
    rig.has_corrupt_row = leader if rig.armed else None  # it stops if it is asked for that row, as the runbook says
    value = b"alice-" + os.urandom(8).hex().encode()
    away.stop(signal.SIGTERM)
    insist(leader.etcd.put, KEY, value)
    for i in range(later):
        insist(leader.etcd.put, f"other/{i}", "x")
    time.sleep(3)
    print(control(flip_in_entry(leader, value, int(rig.armed)), "the value is not in the leader's memory"), "copies")
    premise(by_role(nodes[:-1])[0] is leader, "the leader changed")
    if stops_third:
        nodes[1].stop(signal.SIGTERM)
    start([away])
    wrong, times, end = set(), [], now() + 15

    def read(options):
        while now() < end:
            if (reply := away.etcd.get(KEY, *options, timeout=1)) and reply.rows().get(KEY, value) != value:
                wrong.add(("serializable" if options else "linearizable", reply.rows()[KEY]))
                times.append(now())
            time.sleep(0.005)
    each(read, ((), (LOCAL,)))
    require(not wrong, lambda: f"for {max(times) - min(times):.1f} s, {away}, whose memory is sound, answers {sorted(wrong)} for {value}")
    start(n for n in nodes if n.exited())
    withdrawn = [n for n in nodes if re.search("has stopped serving|aside to rejoin", n.log.read_text())]
    takes_writes = until(lambda: any(n.etcd.put("later", "", 1) for n in nodes), 30)
    require(takes_writes and not withdrawn, f"{withdrawn} have halted or set their data aside, and writes {'go on' if takes_writes else 'fail'}")
    return "all show the right value"
