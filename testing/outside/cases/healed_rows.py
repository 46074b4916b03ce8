"""What rows that version 0.1 has missed leave behind, once ordinary writes have replaced them. RELEASED_BINARY is that version."""

from cases import case
from etcd import COUNT_ONLY, KEYS_ONLY, encode
from rig import Node, Rig, control, insist, outrun, premise, require, restart, serving

from .differing_rows import differing_rows, replace_disk
from .known_differences import damaged_by_the_release, rehearse, upgrade
from .returns_and_full_disks import hand_over, put_all, slot


def count_and_keys(node: Node) -> tuple[int, int]:
    span = (1, slot(0)), (2, slot(100_000))
    count = insist(node.etcd.call, "KV/Range", encode(*span, COUNT_ONLY)).one(4)
    return count, len(insist(node.etcd.call, "KV/Range", encode(*span, KEYS_ONLY), 20).fields[2])


@case("overwritten-rows-leave-wrong-counts", does_wrong_node_lead=False)
@case("a-wrong-leader-leaves-wrong-counts", does_wrong_node_lead=True)
def wrong_counts(rig: Rig, does_wrong_node_lead: bool) -> str:
    """A node of version 0.1 returns without some bookings (disarmed: it is never away). Each booking is then updated, so all members
    have the same rows again. After the upgrade, a cluster that raises no alarm must count its keys rightly, and so must its backup."""
    nodes, sold, _, _ = damaged_by_the_release(rig, 1)
    if does_wrong_node_lead:
        hand_over(nodes, nodes[2])
    put_all(nodes[0], dict.fromkeys(sold, b"alice, paid"))
    outrun(nodes)
    at = insist(nodes[0].etcd.put, "tick", "").revision()
    hashes = {insist(node.etcd.call, "Maintenance/HashKV", encode((1, at)), 20).one(2) for node in serving(nodes)}
    premise(len(hashes) == 1, "version 0.1 has missed other rows too")
    upgrade(nodes, nodes)
    status, words = rig.tool("upgrade", "finish", "--endpoints", nodes[0].address)
    control(status == 0 or "rows differ" in words, f"the upgrade was not finished: {words}")
    serving(restart(nodes))
    if any(map(differing_rows, nodes)):
        return "the alarm was raised"
    seen = {node.name: count_and_keys(node) for node in nodes}
    seen["restored"] = count_and_keys(control(rehearse(rig, rig.backup(nodes[:1] if does_wrong_node_lead else nodes[2:])), "no restore"))
    replace_disk(nodes, nodes[1])
    seen["new disk"] = count_and_keys(nodes[1])
    require(all(count == keys for count, keys in seen.values()), f"no alarm, and (count, keys listed) is {seen}")
    return str(seen)
