"""A cluster that is still being made from a seed."""

import json

from cases import case
from etcd import encode
from rig import Node, Rig, background, control, each, endpoints, fill, premise, require, serving, start, stop, until


def members(node: Node) -> list[dict]:
    code, text = node.http("/status")
    return json.loads(text)["members"] if code == 200 else []


@case("unfinished-seed-removes-no-member")
def unfinished_seed(rig: Rig) -> str:
    """Three of five machines fail while they copy a seed's state (disarmed: one, after it has copied that). The operator must be
    able to remove one of them."""
    nodes = seed, _, *failing = rig.cluster(5)
    fill(seed, 16)
    backup = rig.backup(nodes)
    each(Node.wipe, nodes)
    control(rig.restore(seed, backup), "no restore")
    if rig.armed:
        seed.flags["background_rate"] = "4MiB"
    start(nodes)
    control(until(lambda: all(it.has_started() for it in nodes), 20), "the nodes do not start")
    background(rig.tool, "init", "--from-seed", "--endpoints", endpoints(nodes))
    control(until(lambda: members(seed), 30), "no cluster")
    if rig.armed:
        stop(failing)
        premise(not seed.serves(), "a majority has the state already")
    else:
        serving(nodes)[-1].stop()
    [id] = [it["id"] for it in members(seed) if it["name"] == failing[-1].name]
    reply = until(lambda: seed.etcd.call("Cluster/MemberRemove", encode((1, id)), 10), 20)
    require(reply, f"the member is not removed: {reply}")
    return "the member is removed"
