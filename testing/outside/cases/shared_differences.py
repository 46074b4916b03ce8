"""What an alarmed node lets others answer for it. RELEASED_BINARY is version 0.1."""

import signal
import time

from cases import case
from etcd import Client, encode, get_op, tally, txn
from rig import Rig, background, by_role, control, insist, premise, require, serving, until

from .differing_rows import differing_rows, list_of
from .known_differences import damaged_by_the_release, upgrade
from .returns_and_full_disks import hand_over


@case("alarmed-node-passes-a-read-on")
def alarmed_node_reads(rig: Rig) -> str:
    """The two sound followers are upgraded first, and raise the alarm. The leader is last, and lacks sales. One follower misses
    5,000 writes in a pause or a restart. At no time may it say that a slot on its list is free. Disarmed, version 0.1 does no damage."""
    nodes, sold, wrong, lost = damaged_by_the_release(rig, 1)
    follower, leader, key = nodes[0], nodes[2], lost[0]
    hand_over(nodes, leader)
    upgrade(nodes, nodes[:2])
    premise(by_role(nodes)[0] is leader, "the leader changed")
    control(not rig.armed or key in list_of(follower).read_text(), "the key is not listed")
    past = insist(leader.etcd.put, "other", "x").revision()
    insist(leader.etcd.put, "other", "y")
    phase, replies, free = ["idle"], [], []
    def ask():
        client = Client(follower.address)
        while now := phase[0]:
            plain, earlier, nested = client.get(key), client.get(key, (4, past)), client.call("KV/Txn", txn(get_op(key), if_absent=key))
            replies.extend([plain, earlier, nested])
            free.extend((now, kind) for kind, says in dict(get=plain and not plain.rows(), past=earlier and not earlier.rows(), txn=nested and nested.one(2)).items() if says)
    threads = [background(ask) for _ in range(3)]
    time.sleep(2)
    def write():
        for _ in range(10):
            leader.etcd.flood("KV/Put", [encode((1, f"other/{i}"), (2, "x")) for i in range(500)], 10)
    for _ in range(3):
        phase[0] = "pause"
        follower.pause()
        write()
        follower.resume()
        time.sleep(1)
        phase[0] = "restart"
        follower.stop(signal.SIGTERM)
        write()
        follower.start()
        serving([follower])
    phase[0] = ""
    for thread in threads:
        thread.join()
    print(tally(replies))
    require(not free, f"{follower} lists {key}, has its sale, and called it free: { {it: free.count(it) for it in set(free)} }")
    return str(dict(tally(replies)))


@case("leader-is-told-by-an-equally-wrong-member")
def told_by_an_equal(rig: Rig) -> str:
    """Two members lack the same sales. One of them and the sound one are upgraded, and raise the alarm. The sound one goes down (disarmed:
    version 0.1 does no damage), and the third is upgraded and leads. It must not sell a slot that its only follower lists."""
    nodes, sold, wrong, lost = damaged_by_the_release(rig, 2)
    sound, follower, leader = nodes
    upgrade(nodes, [sound, follower])
    control(not rig.armed or all(it in list_of(follower).read_text() for it in lost[:10]), "the keys are not listed")
    leader.stop(signal.SIGTERM)
    sound.stop()
    leader.start()
    hand_over(serving([follower, leader], 60), leader)
    until(lambda: differing_rows(leader) >= differing_rows(follower), 20)
    resold = [it for it in lost[:10] if (reply := leader.etcd.claim(it, "bob")) and reply.one(2)]
    require(not resold, f"its follower lists {differing_rows(follower)} rows. The leader lists {differing_rows(leader)}, and sold {len(resold)} of 10 again")
    return "no listed slot was sold again"
