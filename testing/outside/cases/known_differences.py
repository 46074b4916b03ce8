"""What the tools and requests do with rows that are known to differ. RELEASED_BINARY is version 0.1.
PREVIOUS_BINARY is the build after it, which could reach cluster version 11 without a comparison."""

import json
import os
import re
import signal
import time

from cases import case
from rig import Node, Rig, by_role, control, endpoints, outrun, premise, require, serving, start, stop, until

from .differing_rows import differing_rows, has_compared, list_of, replace_disk
from .returns_and_full_disks import busy_slots, hand_over, sell_during_absences


def damaged_by_the_release(rig: Rig, wrong_count: int):
    """Returns the nodes, which have reached version 11 too early, the sales, and the nodes that lack some. `rig.binary` is the new one again."""
    new, rig.binary = rig.binary, control(os.environ.get("RELEASED_BINARY"), "RELEASED_BINARY is not set")
    rig.expects_differing_rows = rig.armed
    nodes, sold = sell_during_absences(rig, 300_000, memory_limit="256MiB")
    hand_over(nodes, nodes[0])
    if wrong_count == 2:
        replace_disk(nodes, nodes[1])
    wrong = [it for it in nodes if sold.keys() - busy_slots(it).keys()]
    premise(len(wrong) == wrong_count * rig.armed, f"version 0.1 damaged {wrong}")
    lost = sorted(sold.keys() - busy_slots(nodes[2]).keys()) or sorted(sold)
    finish_too_early(rig, nodes)
    rig.binary = new
    return nodes, sold, wrong, lost


def finish_too_early(rig: Rig, nodes: list[Node]) -> None:
    """Leaves the nodes at version 11, led by the first, under the previous program. That compares no rows until it is restarted."""
    rig.binary = control(os.environ.get("PREVIOUS_BINARY"), "PREVIOUS_BINARY is not set")
    stop(nodes, signal.SIGTERM)
    for node in nodes:
        flags, node.flags = node.flags, node.flags | {"scrub_rate": "0"}
        node.start()
        node.flags = flags
    serving(nodes, 60)
    control(until(lambda: rig.attempt("upgrade", "finish", "--endpoints", endpoints(nodes)), 20), "not finished")
    hand_over(nodes, nodes[0])


def upgrade(nodes: list[Node], some: list[Node]) -> None:
    for node in some:
        node.stop(signal.SIGTERM)
        node.start()
        serving(nodes, 60)
    control(until(lambda: all(map(has_compared, some)), 90), "the members did not finish comparing their rows")


def rehearse(rig: Rig, backup) -> Node | None:
    node = rig.nodes(1)[0]
    if not rig.restore(node, backup):
        return None
    node.start()
    rig.tool("init", "--from-seed", "--endpoints", node.address)
    return serving([node])[0]


@case("backup-of-rows-known-to-differ", is_tool_old=False)
@case("old-tool-backs-up-rows-known-to-differ", is_tool_old=True)
def backup_of_differing_rows(rig: Rig, is_tool_old: bool) -> str:
    """Every node has raised the alarm. The nightly backup lists all of them. It may fail, or its restore may refuse the slots,
    but no sold slot may be sold again. Disarmed, version 0.1 does no damage."""
    nodes, sold, wrong, lost = damaged_by_the_release(rig, 1)
    upgrade(nodes, nodes)
    control(all(map(differing_rows, nodes)) == rig.armed, "the alarm is missing")
    hand_over(nodes, nodes[0])
    time.sleep(2)
    for night, order in enumerate((nodes, nodes[::-1])):
        new = rig.binary
        rig.binary = os.environ["PREVIOUS_BINARY"] if is_tool_old else new
        status, words = rig.tool("backup", "--endpoints", endpoints(order), backup := rig.root / f"night{night}", keep=400)
        rig.binary = new
        if status == 0 and rig.attempt("verify", backup) and (copy := rehearse(rig, backup)):
            resold = [it for it in lost[:10] if (reply := copy.etcd.claim(it, "bob")) and reply.one(2)]
            require(not resold, lambda: f"while the nodes knew of {list(map(differing_rows, nodes))} differing rows, a backup lacked "
                    f"{len(sold.items() - busy_slots(copy).items())} of {len(sold)} sales. Its restore has {differing_rows(copy)} differing rows, "
                    f"and sold {len(resold)} of 10 again. The backup said: {words}")
            copy.wipe()
    return "no backup sold a slot again"


@case("alarmed-node-passes-a-sale-on")
def alarmed_node_forwards(rig: Rig) -> str:
    """The two sound followers are upgraded first, and raise the alarm. The leader is last, and lacks sales.
    A node that has raised the alarm must refuse to write a listed key. Disarmed, version 0.1 does no damage."""
    nodes, sold, wrong, lost = damaged_by_the_release(rig, 1)
    hand_over(nodes, nodes[2])
    upgrade(nodes, nodes[:2])
    premise(by_role(nodes)[0] is nodes[2], "the leader changed")
    control(not rig.armed or all(it in list_of(nodes[0]).read_text() for it in lost[:10]), "the keys are not listed")
    resold = [it for it in lost[:10] if (reply := nodes[0].etcd.claim(it, "bob")) and reply.one(2)]
    control(rig.attempt("backup", "--local", "--endpoints", nodes[0].address, rig.root / "sound"), "no backup")
    kept = busy_slots(rehearse(rig, rig.root / "sound"))
    require(not resold, f"{nodes[0]}, which lists {differing_rows(nodes[0])} differing rows, sold {len(resold)} of 10 of them again. "
            f"Its own sound rows now have {sum(kept[it] == b'bob' for it in sold)} for bob")
    return "no listed slot was sold again"


@case("alarm-leaves-only-the-wrong-donor")
def only_the_wrong_donor(rig: Rig) -> str:
    """A sound node is upgraded, and raises the alarm. The other sound one falls behind the log while it is upgraded.
    It may wait, but must not lose its sales to the third, which still runs the previous program. Disarmed, version 0.1 does no damage."""
    nodes, sold, wrong, lost = damaged_by_the_release(rig, 1)
    first, second, last = nodes
    upgrade(nodes, [first])
    control(bool(differing_rows(first)) == rig.armed, "the alarm is missing")
    hand_over(nodes, last)
    second.stop(signal.SIGTERM)
    outrun([last, first])
    second.start()
    if not until(second.serves, 40):
        return f"it waits: {second.says()}"
    missing = sold.keys() - busy_slots(second).keys()
    require(not missing, f"after {first} had found {differing_rows(first)} differing rows, the sound {second} lost {len(missing)} sales to {last}")
    return "it kept every sale"


@case("runbook-awaits-a-comparison-for-ever")
def awaits_for_ever(rig: Rig) -> str:
    """One member is down, and behind the log, when the others raise the alarm. The runbook's first step is to start it,
    and wait until all have compared their rows. That must end, or it must say that it cannot be compared, and keep its sales.
    Disarmed, version 0.1 does no damage."""
    nodes, sold, wrong, lost = damaged_by_the_release(rig, 1)
    first, away, last = nodes
    away.stop(signal.SIGTERM)
    outrun([first, last])
    stop([first, last], signal.SIGTERM)
    serving(start([first, last]))
    control(not rig.armed or until(lambda: differing_rows(first) and differing_rows(last), 60), "the alarm is missing")
    away.start()
    def gives_up():
        return rig.armed and "cannot be compared, so stop it and keep its disk" in away.http("/readyz")[1]
    require(until(lambda: gives_up() or all(map(has_compared, nodes)), 70),
            lambda: f"no member has finished: {[has_compared(it) for it in nodes]}. {away.http('/readyz')}")
    if not gives_up():
        return "all have compared"
    away.stop(signal.SIGTERM)
    require(until(lambda: all(b.name in json.loads(a.http("/status")[1])["rows_compared_at"] for a, b in ((first, last), (last, first))), 70),
            "the other two have not finished")
    stop(nodes, signal.SIGTERM)
    recover = ("recover", away.dir, "--runtime-dir", away.runtime, "--accept-loss")
    if consent := re.search(r"--after (\d+)", rig.tool(*recover)[1]):
        control(rig.attempt(*recover, "--after", consent[1]), "its disk makes no seed")
    list_of(away).unlink(missing_ok=True)
    away.among([away]).start()
    rig.tool("init", "--from-seed", "--endpoints", away.address)
    require(not sold.items() - busy_slots(serving([away])[0]).items(), "its disk has lost sales")
    return "it says so, and has kept its sales"


@case("leader-is-told-of-a-difference")
def leader_is_told(rig: Rig) -> str:
    """The leader lacks sales, and its own comparison never gets there, since it is turned off. Once the followers know, the leader
    must refuse those slots too. Disarmed, version 0.1 does no damage."""
    nodes, sold, wrong, lost = damaged_by_the_release(rig, 1)
    upgrade(nodes, nodes[:2])
    leader = nodes[2]
    leader.stop(signal.SIGTERM)
    leader.flags = leader.flags | {"scrub_rate": "0"}
    leader.start()
    hand_over(serving(nodes, 60), leader)
    until(lambda: differing_rows(leader) >= differing_rows(nodes[0]), 30)
    resold = [it for it in lost[:5] + lost[-5:] if (reply := leader.etcd.claim(it, "bob")) and reply.one(2)]
    require(not resold, f"the followers list {differing_rows(nodes[0])} differing rows, and the leader sold {len(resold)} of 10 again")
    require(all("DATA_LOSS" in str(leader.etcd.claim(it, "bob")) for it in lost[:5] + lost[-5:]) == rig.armed, "the refusal is not DATA_LOSS")
    return f"the leader lists {differing_rows(leader)} differing rows"


def restore_in_place(rig: Rig, nodes: list[Node], backup, key: str) -> str:
    stop(nodes, signal.SIGTERM)
    for node in nodes:
        control(rig.recover(node, "--rejoin"), f"{node} was not emptied")
    nodes[0].start("restore", backup)
    status, words = nodes[0].proc.wait(60), nodes[0].log.read_text()[-330:]
    nodes[0].stop()
    if status:
        require("DIFFERENCES" in words, f"a sound backup is refused, and the cause is not named: {words[-160:]}")
        return "the restore names the file"
    start(nodes)
    until(lambda: all(it.has_started() for it in nodes), 20)
    said = rig.tool("init", "--from-seed", "--endpoints", endpoints(nodes))
    if not until(nodes[0].serves, 15):
        print(nodes[0].says())
        for node in nodes:
            list_of(node).unlink(missing_ok=True)
    require(until(nodes[0].serves, 30), lambda: f"restore said: {words} init said: {said} {nodes[0].says()}")
    reply = nodes[0].etcd.claim(key, "bob")
    require(not (reply and reply.one(2)), f"the restored ledger sold a slot again. restore said: {words} init said: {said}")
    return "the restored ledger has the sale"


@case("restore-after-an-alarm")
def restore_after_an_alarm(rig: Rig) -> str:
    """After the alarm, the operator empties every member, and restores the sound one's backup. It must give
    the backup's sales, or name the file that is in its way. Disarmed, version 0.1 does no damage."""
    nodes, sold, wrong, lost = damaged_by_the_release(rig, 1)
    upgrade(nodes, nodes)
    control(rig.attempt("backup", "--local", "--endpoints", nodes[0].address, rig.root / "sound"), "no backup")
    return restore_in_place(rig, nodes, rig.root / "sound", lost[0])


@case("return-from-a-wrong-donor")
def return_from_a_wrong_donor(rig: Rig) -> str:
    """The first node to be upgraded falls behind the log. Its donor has missed sales, which no comparison has found.
    It must serve again, keep its old state, and call none of them free once it has compared its rows. Disarmed, version 0.1 does no damage, and there must be no alarm."""
    nodes, _, _, lost = damaged_by_the_release(rig, 1)
    leader, away, donor = nodes
    away.stop(signal.SIGTERM)
    outrun([leader, donor])
    away.start()
    require(until(away.serves, 60), away.says)
    control(f"fetching the state from {donor.name}" in away.log.read_text(), "it had another donor")
    is_kept = (away.dir / "state/aside").exists()
    control(until(lambda: has_compared(away), 60), "it has not compared its rows")
    require(is_kept >= bool(differing_rows(away)) == rig.armed, f"{differing_rows(away)} rows differ. The old state is kept: {is_kept}")
    answered = [key for key in lost[::20] if away.etcd.get(key)]
    require(not (rig.armed and answered), f"it answers for {len(answered)} of the lost sales")
    return f"it serves, and {differing_rows(away)} rows differ"
