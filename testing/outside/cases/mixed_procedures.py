"""The operator's procedures in an unfinished upgrade from the last release (PREVIOUS_BINARY), with either program as node and as tool."""
import os, shutil, signal, subprocess
from pathlib import Path

from cases import case
from cases.procedure_walk import Walk
from cases.returns_and_full_disks import busy_slots, put_slots, sell_during_an_absence
from cases.upkeep import go_client
from rig import *


class MixedWalk(Walk):
    """A restore or a recovery finishes the upgrade, since the new program's seeds have its version."""

    def __init__(self, rig, **flags):
        self.programs = self.released, self.current = os.environ["PREVIOUS_BINARY"], rig.binary
        rig.binary, self.is_finished = self.released, False
        self.new_seed = None  # the directory that the new program has begun to make a seed
        super().__init__(rig, **flags)
        self.doing = "the first roll"
        self.run_old_on(self.nodes[:1])

    def any_program(self):
        return self.current if self.is_finished else self.rng.choice(self.programs)

    def assign(self, n, program):
        n.binary = program
        self.say(n, "gets the", "old" if program == self.released else "new", "program")

    def draw_for(self, n):
        self.assign(n, self.any_program())

    def run_old_on(self, old):
        for n in sorted(self.nodes, key=lambda it: it in old):
            if n.binary != (program := self.released if n in old else self.current):
                n.stop(self.rng.choice([signal.SIGTERM, signal.SIGKILL]))
                self.assign(n, program)
                serving(start([n]), 90, self.need)

    def tool(self, *argv):
        self.rig.binary = self.any_program()
        self.say("the tool is", "old" if self.rig.binary == self.released else "new")
        if self.rig.binary == self.released and self.new_seed in argv:
            self.old_verify_changes_nothing(self.new_seed)
            self.rig.binary = self.current
        self.note_seed(argv)
        return super().tool(*argv)

    def interrupt(self, *argv, **options):
        self.note_seed(argv)
        return super().interrupt(*argv, **options)

    def note_seed(self, argv: tuple) -> None:
        if self.rig.binary == self.current and "--accept-loss" in argv:
            self.new_seed = argv[1]

    def old_verify_changes_nothing(self, seed: Path) -> None:
        """There is no way back from the new program's `recover`. The old one may refuse its seed, but only for its version."""
        before = contents(seed)
        status, words = super().tool("verify", seed)
        self.need(status == 0 or (status == 1 and "version" in words), f"the old verify ended with {status}: {words[-400:]}")
        self.need(contents(seed) == before, "the old verify changed a new seed")

    def roll(self):
        with self.load():
            self.run_old_on([] if self.is_finished else [self.rng.choice(self.nodes)])

    def all_go_back(self):
        if not self.is_finished:
            self.run_old_on(serving(self.nodes))
            for _ in range(30):
                self.write()
            self.check(self.nodes)
            self.run_old_on(self.nodes[:1])

    def finish(self):
        """A backup is under way meanwhile, and is resumed afterwards."""
        if self.is_finished or not self.backups:
            return self.backup()
        path = self.path("across")
        argv = ["backup", "--resume", *self.login, "--endpoints", endpoints(self.nodes), path]
        with self.load():
            self.run_old_on([])
            p = subprocess.Popen([self.any_program(), *map(str, argv)])
            until(lambda: p.poll() is not None or list(self.rig.root.glob(f"{path.name}.partial/incoming/*/*.slots")), 20, 0.002)
            p.kill()
            p.wait()
            self.is_finished = True
            self.need(until(lambda: self.tool("upgrade", "finish", *self.login, "--endpoints", endpoints(self.nodes))[0] == 0, 20), "cannot finish")
        shutil.rmtree(path, ignore_errors=True)
        self.must(*argv)
        self.backups.append((path, [self.state], dict(self.revisions), (self.token, self.login)))

    def serve_apart(self, n, *rest):
        self.assign(n, self.current)
        super().serve_apart(n, *rest)

    def refound(self, *rest):
        self.is_finished = True
        for n in self.nodes:
            n.binary = self.current
        super().refound(*rest)

    def torn_return(self):
        """A node returns from behind the log, is stopped in the middle of that, and goes on with the other program."""
        n, r, everybody = self.rng.choice(self.nodes), self.rng, self.nodes
        self.run_old_on([it for it in self.nodes if it.binary == self.released and (it is n or r.random() < .4)])
        serving([n])[0].stop(r.choice([signal.SIGTERM, signal.SIGKILL]))
        self.nodes = [it for it in everybody if it is not n]
        if r.random() < .2:
            n.wipe()
        for _ in range(r.choice([100, 200])):
            self.write()
        with self.load():
            for _ in range(r.choice([1, 3, 6])):
                n.flags["background_rate"] = r.choice([None, "8MiB"])
                self.draw_for(n)
                n.start()
                until(n.has_started, 20, 0.01)
                time.sleep(r.random() * 2)
                self.need(not n.exited(), n.says)
                n.stop(r.choice([signal.SIGTERM, signal.SIGKILL]))
            n.flags["background_rate"] = None
            self.draw_for(n)
            serving(start([n]), 90, self.need)
        self.nodes = everybody


@case("mixed-walk")
@case("mixed-walk-relaxed", durability="relaxed")
def walk(rig, **flags):
    """As tools-walk, on a cluster of the last release. Each tool and each start of a node draws either program, until the upgrade is finished."""
    w = MixedWalk(rig, **flags)
    end = now() + int(os.environ.get("WALK_SECONDS", 200))
    if w.rng.random() < .5:
        w.turn_users_on()
    mixed = "backup backup move_one rehearse lagging roll roll all_go_back" + " torn_return" * 4
    while now() < end:
        steps = mixed + " restore recover move_all lose_part finish finish" * (now() > end - 80)
        w.do(w.rng.choice(os.environ.get("WALK_STEPS", steps).split()) if rig.armed else "backup")
    return f"seed {w.seed}: {dict(w.done)}"


@case("go-client-through-an-upgrade")
def go_client_through_an_upgrade(rig):
    """Five nodes of the last release are upgraded as the manual says, go back, and are upgraded for good. No write may fail at a client that
    knows all five addresses."""
    old, new = os.environ["PREVIOUS_BINARY"], rig.binary
    rig.binary = old
    nodes = rig.cluster(5, log_retain="1GiB")
    fill(nodes[0], 16)
    rig.binary = new
    with go_client(nodes) as writes:
        for program in (new, old, new) * rig.armed:
            for n in by_role(nodes):
                n.binary = program
                serving(restart([n]), 90)
        if rig.armed:
            require(until(lambda: rig.attempt("upgrade", "finish", "--endpoints", endpoints(nodes)), 20), "it cannot be finished")
        time.sleep(2)
    return f"none of {len(writes)} writes failed"


@case("released-node-returns-from-a-new-donor", is_donor_new=True)
@case("new-node-returns-from-a-released-donor", is_donor_new=False)
def mixed_return(rig, is_donor_new):
    """As return-misses-changed-rows, on the last release. Just before each return, either the absent node or the others get the new program,
    and afterwards all go back. No sale may be missing. Disarmed, the node is not absent."""
    old, new = os.environ["PREVIOUS_BINARY"], rig.binary
    rig.binary = old
    leader, other, absent = nodes = by_role(rig.cluster(3, memory_limit="256MiB"))
    put_slots(leader, 300_000)
    for _ in range(4):
        outrun(nodes)
    def start_beside_the_other_program():
        upgraded = [leader, other] if is_donor_new else [absent]
        for n in upgraded:
            n.binary = new
        serving(restart([n for n in upgraded if n.proc]), 60)
        Node.start(absent)
    for first in (20_000, 40_000, 60_000):
        absent.start = start_beside_the_other_program
        sold = sell_during_an_absence(rig, nodes, range(first, first + 20_000, 4))
        del absent.start
        for n in nodes:
            n.binary = old
            serving(restart([n]), 60, require)
        wanted = busy_slots(leader)
        require(sold.items() <= wanted.items() and all(busy_slots(n) == wanted for n in nodes), "the members' rows differ")
    return "three returns missed no sale"


def contents(*paths):
    return {it: it.read_bytes() for path in paths for it in path.rglob("*") if it.is_file()}


@case("released-tools-after-the-finish", program="RELEASED_BINARY")
@case("previous-tools-after-the-finish", program="PREVIOUS_BINARY")
def released_tools(rig, program):
    """After `upgrade finish`, the tools of version 0.1, or of the last release, must make no backup, and must refuse a backup and a disk, and change nothing
    in them. That includes a disk that has lost its log, its state, its identity or its FORMAT. Disarmed, those tools do not run."""
    old, new = os.environ[program], rig.binary
    rig.binary = old
    nodes = rig.cluster(3)
    fill(nodes[0], 8)
    rig.binary = new
    insist(lambda: rig.attempt("upgrade", "finish", "--endpoints", endpoints(serving(restart(nodes)))))
    sold, backup = sell(nodes[0]), rig.backup(nodes)
    outrun(nodes)
    faults = []
    def refuses(what, paths, *argv):
        before, rig.binary = contents(*paths), old
        if rig.armed and rig.attempt(*argv):
            faults.append(f"{what} succeeded")
        if contents(*paths) != before:
            faults.append(f"{what} changed files")
        rig.binary = new
    for number, flags in enumerate(([], ["--local"], ["--resume"], ["--base", backup])):
        refuses(f"backup {flags}", [backup], "backup", *flags, "--endpoints", endpoints(nodes), rig.root / f"old{number}")
    refuses("verify of the backup", [backup], "verify", backup)
    stop(nodes)
    for lost in ([], ["log"], ["state"], ["log/meta.a", "log/meta.b"], ["state/FORMAT"]):
        for flags in (["--accept-loss"], ["--rejoin"], ["--adopt"]):
            sh("rm", "-rf", copy := rig.root / "copy")
            sh("cp", "-a", nodes[0].dir, copy)
            sh("rm", "-rf", rig.root / "nothing", *(copy / it for it in lost))
            refuses(f"recover {flags} without {lost}", [copy], "recover", copy, "--runtime-dir", rig.root / "copy-run", *flags)
    require(not faults, faults)
    still_shows(start(nodes), sold)
    return "all were refused"
