"""Ordinary procedures need no operator, whatever has become of the machines' records."""

import os
import re
import signal
from pathlib import Path

from cases import case
from rig import Node, Rig, add, control, grow, insist, remove, require, sell, serving, sh, start, still_shows, stop, until
from etcd import encode


def state_home() -> Path:
    return Path(os.environ["XDG_STATE_HOME"])


def reboot(nodes: list[Node]) -> list[Node]:
    stop(nodes)
    for n in nodes:
        n.power_off()
    return start(nodes)


def replace_disk(n: Node) -> None:
    n.swap_disk()
    n.start()


@case("machine-record-is-damaged")
def damaged(rig: Rig) -> None:
    """A sole voter with a learner reboots again and again, each time with other damage to its machine's record (disarmed: none). It must serve."""
    [a] = rig.cluster(1)
    [file] = control(until(lambda: list(state_home().glob("tidemark/volume-*")), 20), "no record")
    b = Node(rig, "n2", join="true")
    insist(a.etcd.call, "Cluster/MemberAdd", encode((1, f"http://{b.peer}"), (2, 1)))
    serving(start([b.among([a, b])]))
    sold = sell(a, 5)
    for damage in [lambda it: b"", lambda it: it[:3], lambda it: it[:len(it) // 2], lambda it: bytes(len(it)),
                   lambda it: re.sub(rb'(},"index":)', rb"\g<1>9", it)]:
        control(until(lambda: b'"n2"' in file.read_bytes(), 20), "the record was not written again")
        a.power_off()
        if rig.armed:
            file.write_bytes(damage(file.read_bytes()))
        still_shows(start([a]), sold)


@case("machine-records-on-a-full-disk", options="size=4k")
@case("machine-records-on-a-read-only-disk", options="ro")
@case("machine-records-through-upkeep", options="size=1m")
def upkeep(rig: Rig, options: str) -> None:
    """A founder keeps its first settings. Its cluster grows, its disk is replaced, it shrinks to one and reboots, and it is restored from a backup.
    The machines are then wiped, and make a new cluster. Every step must work as the manual says."""
    state_home().mkdir(exist_ok=True)
    sh("mount", "-ttmpfs", f"-o{options if rig.armed else 'size=1m'}", "tmpfs", state_home())
    if options != "ro":
        (state_home() / "other").write_bytes(b"x")
    [a] = nodes = rig.cluster(1)
    grow(rig, nodes, 3)
    sold = sell(a, 5)
    replace_disk(a)
    still_shows(nodes, sold)
    require(until(lambda: (it := a.etcd.members()) and not any(learns for _, learns in it.values()), 40), "the new disk never votes")
    still_shows(reboot(nodes), sold)
    for n in nodes[1:]:
        remove(n, a)
        n.wipe()
    still_shows(reboot([a]), sold)
    require(rig.restore(a, rig.backup([a])), a.says)
    rig.boot([a])
    for n in nodes[1:]:
        add(n.among([a, *nodes[1:nodes.index(n) + 1]]), a)
    still_shows(reboot(nodes), sold)
    for count in [3, 1]:
        for n in nodes:
            n.wipe()
            n.among(nodes[:count]).flags["join"] = None
        sold = sell(rig.boot(nodes[:count])[0], count)
        still_shows(reboot(nodes[:count]), sold)


@case("machine-records-through-a-roll-back")
def roll_back(rig: Rig) -> None:
    """A founder with its first settings rolls from PREVIOUS_BINARY to this build and back. All other members are replaced meanwhile.
    It must then join on a new disk under this build."""
    previous = control(os.environ.get("PREVIOUS_BINARY"), "set PREVIOUS_BINARY")
    def roll(binary: str | None) -> None:
        for n in nodes:
            n.stop(signal.SIGTERM)
            n.binary = binary
            still_shows(start([n]), sold)
    [a] = nodes = rig.nodes(1)
    a.binary = previous
    sold = sell(rig.boot(nodes)[0], 5)
    grow(rig, nodes, 3)
    roll(None)
    roll(previous)
    for old in nodes[1:]:
        nodes.append(new := Node(rig, f"{old}b"))
        add(new.among(nodes), a)
        remove(old, a)
        nodes.remove(old)
        old.stop()
    a.binary = None
    replace_disk(a)
    still_shows(nodes, sold)
