"""Rolling upgrades. They go from the last release in PREVIOUS_BINARY to this build. Without that, they go from this build to
the one in NEXT_BINARY, which has the made-up next version."""
import json
import os
import signal
import subprocess

from etcd import encode
from rig import *

from cases import case

from .record import ALL_FAULTS, CRASHES, Machine
from .record_features import AllFeatures

REFUSALS = ("A newer release", "an upgrade has been finished")


def programs(rig):
    """Returns the old program and the new one. The operator's commands use the new one from now on."""
    if previous := os.environ.get("PREVIOUS_BINARY"):
        return os.path.abspath(previous), rig.binary
    new = os.path.abspath(control(os.environ.get("NEXT_BINARY"), "neither PREVIOUS_BINARY nor NEXT_BINARY is set"))
    old, rig.binary = rig.binary, new
    return old, new


def version(n):
    code, text = n.http("/status")
    return code == 200 and json.loads(text)["cluster_version"]


def has_refused(n):
    return n.exited() and any(words in n.log.read_text(errors="replace")[-2000:] for words in REFUSALS)


def old_cluster(rig, old, count, **flags):
    nodes = rig.nodes(count, **flags)
    for n in nodes:
        n.binary = old
    return rig.boot(nodes)


def roll(nodes, program):
    for n in nodes:
        n.binary = program
        serving(restart([n]), check=require)


def finish(rig, nodes):
    return rig.attempt("upgrade", "finish", "--endpoints", endpoints(nodes))


class EitherProgram(Machine):
    def start(self, *command):
        self.binary = self.draw_program()
        super().start(*command)

    def exited(self):
        """The operator answers the old program's refusal with the new program."""
        if super().exited() and self.binary != self.rig.binary and self.may_be_finished():
            if any(words in self.log.read_text(errors="replace")[-2000:] for words in REFUSALS):
                self.binary = self.rig.binary
                super().start()
        return super().exited()


class Upgrading(AllFeatures):
    machine = EitherProgram

    def terminate(self, victims):
        """The old program may be refusing just then, which is no clean exit."""
        self.kill([n for n in victims if n.may_be_finished() and n.binary != self.rig.binary])
        super().terminate(victims)


@case("record-rolling-upgrade")
@case("record-rolling-upgrade-relaxed", mode="relaxed")
@case("record-rolling-upgrade-3", count=3)
def rolling_upgrade(rig, count=5, mode="strict"):
    """As record-all-features, and each start of a node draws the old program or the new one. From half time on, a careless operator
    keeps running `upgrade finish` as well. Besides the other checks, no old program may refuse a disk before that, and every node
    must end at the new version."""
    old, new = programs(rig)
    run, finishers = Upgrading(rig, count, mode, memory_limit="256MiB"), []
    seconds = int(os.environ.get("RECORD_SECONDS", 80))

    def draw_program():
        return old if not run.benches or run.rng.random() < (0.2 if finishers else 0.5) else new

    def keep_finishing():
        until(lambda: finish(rig, run.nodes), 200, 0.5)

    def operate():
        if not finishers and now() > run.began + seconds / 2:
            finishers.append(background(keep_finishing))
        for n in [n for n in run.nodes if n.binary == old] if finishers else run.rng.sample(run.nodes, 2):
            with run.change("restart", n):
                run.restart([n])
            run.heal()
            run.crossed["rolls to the old program" if n.binary == old else "rolls to the new program"] += 1
        run.crossed["rounds at the new version"] += bool(finishers) and not finishers[0].is_alive()

    def end_upgrade(read_everything=run.read_everything):
        run.require(until(lambda: operate() or finishers and not finishers[0].is_alive(), 60), "the upgrade cannot be finished")
        run.require(until(lambda: all((s := n.status()) and s["cluster_version"] == s["program_version"] and n.binary == new
                                      for n in run.nodes) or operate(), 60), "a node stays at the old version")
        read_everything()

    for n in run.nodes:
        n.draw_program, n.may_be_finished = draw_program, lambda: bool(finishers)
    run.read_everything = end_upgrade
    # A relaxed cluster keeps its power, because it could lose a grant.
    faults = ALL_FAULTS if mode == "strict" else [it for it in CRASHES if it != "crash_loop"]
    run.play(faults, "--rate=1000 --keys=5000 --connections=15", seconds=seconds, between=operate)
    return run.verdict()


@case("finish-while-one-goes-back", going_back=1, mode="strict")
@case("finish-while-most-go-back", going_back=3, mode="strict")
@case("finish-while-all-go-back", going_back=4, mode="strict")
@case("finish-while-all-go-back-relaxed", going_back=4, mode="relaxed")
def finish_while_going_back(rig, going_back, mode):
    """Followers freeze just before `upgrade finish`, so that the leader's check passes. All five nodes are killed, and those followers
    start first, with the old program. Whether the upgrade then ends up finished or not, all must agree on that and keep every sale.
    If it is not finished, every node must be able to go back."""
    old, new = programs(rig)
    nodes = old_cluster(rig, old, 5, durability=mode, election_timeout="3s")
    sold, before = sell(nodes[0]), version(nodes[0])
    roll(nodes, new)
    leader, *followers = by_role(nodes)
    back = followers[:going_back * rig.armed]
    for n in back:
        n.pause()
    finishing = subprocess.Popen([new, "upgrade", "finish", "--endpoints", leader.address], stderr=subprocess.PIPE, text=True)
    until(lambda: finishing.poll() is not None, 2)
    stop(nodes)
    words = finishing.communicate(timeout=60)[1]
    premise(finishing.returncode == 0 or "may or may not" in words, f"the leader's check refused: {words}")
    for n in back:
        n.binary = old
    start(back)
    if len(back) > 2:
        sold = sell(serving(back, check=require)[0], 70)
    start(n for n in nodes if not n.proc)
    require(until(lambda: all(has_refused(n) or n.serves() for n in nodes), 60), lambda: [n.says() for n in nodes])
    roll(refused := list(filter(has_refused, nodes)), new)
    still_shows(nodes, sold)
    require(until(lambda: len(set(map(version, nodes))) == 1, 20), "the nodes disagree on the version")
    if version(leader) > before:
        return f"it was finished, and {len(refused)} old programs said so"
    require(finishing.returncode != 0, "a finished upgrade was undone")
    roll(nodes, old)
    still_shows(nodes, sold)
    return "it was not finished, and all went back"


@case("finish-waits-for-every-member")
def finish_waits_for_every_member(rig):
    """`upgrade finish` must be refused beside a member that is down, a learner that has never started, a learner with the old program,
    and an empty disk with the old program. It must then go through, and leave every sale in place."""
    old, new = programs(rig)
    nodes = old_cluster(rig, old, 3)
    sold, before = sell(nodes[0]), version(nodes[0])
    roll(nodes, new)
    leader, follower, _ = by_role(nodes)

    def require_refusal(why):
        require(not finish(rig, nodes) and version(leader) == before, f"the upgrade was finished beside {why}")

    def await_silence():
        insist(lambda: any(m.get("program_version") is None for m in json.loads(leader.http("/status")[1])["members"]))

    follower.stop()
    await_silence()
    require_refusal("a member that is down")
    follower.wipe()
    follower.binary = old
    follower.start()
    insist(lambda: require_refusal("an empty disk with the old program") or follower.serves())
    roll([follower], new)
    learner = Node(rig, "n4", join="true")
    insist(leader.etcd.call, "Cluster/MemberAdd", encode((1, f"http://{learner.peer}"), (2, 1)))
    require_refusal("a learner that has never started")
    nodes.append(learner)
    learner.among(nodes).binary = old
    learner.start()
    insist(lambda: "n4" in leader.etcd.members())
    require_refusal("a learner with the old program")
    learner.binary = new
    restart([learner])
    require(until(lambda: finish(rig, nodes), 30), "the upgrade cannot be finished")
    insist(leader.etcd.call, "Cluster/MemberPromote", encode((1, insist(leader.etcd.members)["n4"][0])))
    still_shows(nodes, sold)
    require(all(version(n) > before for n in nodes), "a node stays at the old version")
    return "it was refused four times, and then went through"


@case("go-back-by-an-earlier-backup")
def go_back_by_an_earlier_backup(rig):
    """Once the upgrade is finished, the old program must refuse the disks, and still restore the backup that the new one took before that."""
    old, new = programs(rig)
    seed, *_ = nodes = old_cluster(rig, old, 3)
    roll(nodes, new)
    sold, backup = sell(seed, 70), rig.backup(nodes)
    insist(finish, rig, nodes)
    stop(serving(nodes), signal.SIGTERM)
    rig.binary = old
    for n in nodes:
        n.binary = old
        n.start()
        require(until(lambda: has_refused(n), 20), lambda: f"the old program takes a finished disk: {n.says()}")
        n.wipe()
    require(rig.restore(seed, backup), seed.says)
    still_shows(rig.boot(nodes), sold)
    return "the old program served the earlier backup"
