"""Clusters whose rows version 0.1 has damaged, through the upgrade and the runbook's remedies. RELEASED_BINARY is that version."""

import json
import os
import signal
from pathlib import Path

from cases import case
from rig import Node, Rig, control, endpoints, insist, premise, require, serving, start, stop, until

from .returns_and_full_disks import busy_slots, hand_over, sell_during_absences


def differing_rows(node: Node) -> int:
    code, text = node.http("/status")
    return int(json.loads(text)["differing_rows"]) if code == 200 else 0


def has_compared(node: Node) -> bool:
    code, text = node.http("/status")
    return bool(code == 200 and len(json.loads(text)["rows_compared_at"]) == 2)


def list_of(node: Node) -> Path:
    return Path(node.dir) / "state/DIFFERENCES"


def replace_disk(nodes: list[Node], replaced: Node) -> None:
    replaced.wipe()
    replaced.start()
    serving(nodes, 60, require)
    insist(lambda: len(members := replaced.etcd.members()) == 3 and not any(it[1] for it in members.values()))


@case("upgrade-finds-a-wrong-minority", wrong_count=1)
@case("upgrade-finds-a-wrong-majority", wrong_count=2)
def upgrade_finds_wrong_rows(rig: Rig, wrong_count: int) -> str:
    """A node of version 0.1 returns without some sales, and may pass that on to a new disk. After the upgrade, every node
    must name those slots, and serve nothing. After the remedy, every node must show every sale.
    Disarmed, no node is away, and none may raise the alarm."""
    new, rig.binary = rig.binary, control(os.environ.get("RELEASED_BINARY"), "RELEASED_BINARY is not set")
    rig.expects_differing_rows = rig.armed
    nodes, sold = sell_during_absences(rig, 300_000, memory_limit="256MiB")
    if wrong_count == 2:
        hand_over(nodes, nodes[0])
        replace_disk(nodes, nodes[1])
    missing = {node: sold.keys() - busy_slots(node).keys() for node in nodes}
    sound, wrong = [it for it in nodes if not missing[it]], [it for it in nodes if missing[it]]
    premise(len(wrong) == wrong_count * rig.armed, f"version 0.1 damaged {wrong}")

    rig.binary = new
    stop(nodes, signal.SIGTERM)
    start(nodes)
    require(until(lambda: all(map(has_compared, nodes)), 90), "the members did not finish comparing their rows")
    if not rig.armed:
        require(not any(map(differing_rows, nodes)), "a node raised a false alarm")
        serving(nodes, 60, require)
        return "no alarm"

    lost = sorted(missing[wrong[0]])
    for node in nodes:
        named = {line.split('"')[1] for line in list_of(node).read_text().splitlines()} if differing_rows(node) else set()
        require(named >= set(lost), f"{node} names {len(named)} keys, and {len(lost)} sales are missing")
        for reply in (node.etcd.get(lost[0]), node.etcd.claim(lost[-1], "bob")):
            require("different rows" in repr(reply), f"at {node}, a slot that differs got {reply!r}")
        require("nothing is served" in repr(reply := node.etcd.claim("other", "bob")), f"at {node}, another slot got {reply!r}")
    control(rig.attempt("backup", "--local", "--endpoints", sound[0].address, rig.root / "sound"), "no backup")

    stop(wrong if wrong_count == 1 else nodes, signal.SIGTERM)
    for node in wrong:
        require(rig.recover(node, "--rejoin"), f"{node} was not emptied")
    for node in nodes:
        list_of(node).unlink(missing_ok=True)
    if wrong_count == 1:
        start(wrong)
    else:
        rig.recover(sound[0])
        start(nodes)
        require(until(lambda: all(it.has_started() for it in nodes), 30), "the nodes did not start")
        rig.tool("init", "--from-seed", "--endpoints", endpoints(nodes))
    serving(nodes, 90, require)
    require(until(lambda: all(map(has_compared, nodes)), 90), "the members did not compare their rows again")
    require(not any(map(differing_rows, nodes)), "the alarm outlasted the remedy")
    require(all(sold.items() <= busy_slots(node).items() for node in nodes), "a node lacks a sale after the remedy")
    return f"{len(lost)} missing sales were named, refused and brought back"
