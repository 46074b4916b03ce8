"""The guide's own commands, while the node that has a buyer's first attempt is paused or cut off."""
import os
import subprocess
import time

from rig import Node, Rig, by_role, control, insist, require, restart, serving, sh

from cases import case
from cases.misled_buyers import MARKED, REPOSITORY, cut_off

BLOCKS = [it.partition("```")[0] for it in (REPOSITORY / "docs/applications.md").read_text().split("```sh\n")[1:]]
# An order, words of its recipe, and the key that is in its way, with what that holds then and afterwards.
RECIPES = [("order/41", "put order/41 booked", "voyage/7/leg-2", "ben", None), ("order/42", "request_add", "voyage/7/tonnes", "10", "100"),
           ("order/43", "put order/43 held", "voyage/7/leg-3", "ben", None)]


def block(words: str) -> str:
    return next(it for it in BLOCKS if words in it)


def paste(n: Node, script: str, seconds: float) -> str:
    """`etcdctl txn` has no deadline of its own."""
    command = ["timeout", str(seconds), "bash", "-c", script.replace("localhost:2379", n.address)]
    return subprocess.run(command, env=os.environ | dict(ETCDCTL_ENDPOINTS=n.address), capture_output=True, text=True).stdout


@case("guide-refuses-for-good-beside-a-pause", is_pause=True)
@case("guide-refuses-for-good-beside-a-partition", is_pause=False)
def refuses_for_good(rig: Rig, is_pause: bool) -> str:
    """Each recipe times out at a follower, is refused at the leader, and has its order closed. What was in its way then goes, and the follower
    returns. The buyer must have nothing. Disarmed, there is no fault."""
    nodes = rig.cluster(3)
    follower = by_role(nodes)[1]
    follower.wrapper = MARKED
    for order, words, key, taken, freed in RECIPES:
        serving(restart([follower]))
        other = next(n for n in serving(nodes) if n is not follower)
        insist(other.etcd.put, key, taken)
        lease = insist(lambda: paste(other, "etcdctl lease grant 600", 10)).split()[1]
        recipe = block(words).replace("$(etcdctl lease grant 600 | cut -d' ' -f2)", lease)
        if rig.armed:
            follower.pause() if is_pause else cut_off(follower)
        paste(follower, recipe, 0.5)
        said = paste(other, recipe, 10)
        control("FAILURE" in said or "out of bounds" in said, f"{order} is not refused: {said}")
        control("SUCCESS" in paste(other, block("refused").replace("order/41", order), 10), f"{order} is not closed")
        insist(other.etcd.put, key, freed) if freed else insist(other.etcd.delete, key)
        before = insist(other.etcd.get, "voyage/").rows()
        follower.resume() if is_pause else sh("nft", "flush ruleset")
        serving(nodes)
        time.sleep(1)
        require((after := insist(other.etcd.get, "voyage/").rows()) == before, f"{order} was refused, and the voyage has gone from {before} to {after}")
    return "no refused buyer has anything"
