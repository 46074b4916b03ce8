"""States that an earlier build wrote."""

import hashlib
import os
import signal

from cases import case
from cases.repair import flip_value
from etcd import put_op, txn
from rig import control, each, insist, outrun, require, serving, start, stop, until, vouch_for

GROUPS, GROUP_KEYS = 800, 100


def seats(group, buyer):
    keys = (f"seat/{group:03}/{i:02}" for i in range(GROUP_KEYS))
    return {key: hashlib.shake_128(f"{key} {buyer}".encode()).digest(300) for key in keys}


def sell_seats(node, group, buyer):
    puts = (put_op(*seat) for seat in seats(group, buyer).items())
    insist(node.etcd.call, "KV/Txn", txn(*puts))


def has_rows_without_hashes(node):
    """The file begins like `tidemark state 3`, and rows have had their hashes since version 4."""
    return int((node.dir / "state" / "FORMAT").read_text().split()[2]) < 4


def require_backfill(node):
    has_finished = until(lambda: "old rows has finished" in node.log.read_text(), 120)
    require(has_finished, f"{node} has not finished its backfill")


@case("upgrade-with-rotten-values")
def upgrade_with_rotten_values(rig):
    """Under OLD_BINARY, Alice buys 80,000 seats. Another value rots on each member, and all are
    upgraded. While the old rows get any hashes that they lack, Bob buys half of the seats and a
    member is killed. Every member must then show every seat, and pass `verify`. Disarmed, nothing
    rots."""
    new, rig.binary = rig.binary, control(os.environ.get("OLD_BINARY"), "no OLD_BINARY")
    nodes = rig.cluster(3)
    each(lambda group: sell_seats(nodes[0], group, "alice"), range(GROUPS))
    outrun(nodes)
    stop(nodes, signal.SIGTERM)
    for number, node in enumerate(nodes * rig.armed):
        flip_value(node, min(seats(200 * number, "alice").values()))
    needs_backfill = any(map(has_rows_without_hashes, nodes))
    rig.binary = new
    serving(vouch_for(rig, start(nodes)), check=require)
    for group in range(1, GROUPS, 2):
        sell_seats(nodes[0], group, "bob")
        if group == GROUPS // 2 + 1:
            nodes[2].stop()
            nodes[2].start()
    for node in serving(nodes, check=require):
        if needs_backfill:
            require_backfill(node)
        for group in range(GROUPS):
            shown = insist(node.etcd.get, f"seat/{group:03}/").rows()
            buyer = ["alice", "bob"][group % 2]
            require(shown == seats(group, buyer), f"{node} shows wrong seats in group {group}")
    stop(nodes, signal.SIGTERM)
    for node in nodes:
        status, words = rig.tool("verify", node.dir)
        require(status == 0, f"{node} is not repaired: {words}")
    return "every member shows every seat, and has repaired its value"
