"""Looks for a sound relaxed node that sets its data aside, or halts, because of its record of who opened each term."""
import collections
import itertools
import json
import os
import random
import re
import signal
import time

from etcd import Client
from rig import background, control, each, endpoints, now, sh, until

from cases import case

from .record import CRASHES, Machine, Run

COMPLAINTS = r".*(?:aside to rejoin|has halted|had another entry|lacks that entry|another entry than).*"


class EitherProgram(Machine):
    def start(self, *command):
        self.binary = self.draw_program()
        super().start(*command)


@case("relaxed-openings-3", count=3)
@case("relaxed-openings-5", count=5)
@case("relaxed-openings-2", count=2)
def walk(rig, count):
    """Relaxed voters lose power, crash, fetch states, run version 0.1 for a while, and are recovered and restored, in random order.
    None may set its data aside or halt. Every sale outside `possible_loss` must stand on every node, and no slot may be sold twice."""
    class Walk(Run):
        machine = EitherProgram
    run = Walk(rig, count, "relaxed", megabytes=700, memory_limit="256MiB", segment_size="2MiB", log_retain="4MiB")
    rng, nodes, old = run.rng, run.nodes, control(os.environ.get("RELEASED_BINARY"), "RELEASED_BINARY is not set")
    rig.expects_differing_rows = True  # version 0.1 can miss rows
    may_go_back, sales, done, slots = [True], [], collections.Counter(), itertools.count()
    for n in nodes:
        n.draw_program = lambda: old if may_go_back[0] and rng.random() < 0.3 else None
    draw, nodes[0].draw_program = nodes[0].draw_program, lambda: old  # otherwise the cluster may begin at the new version
    rig.boot(nodes)
    nodes[0].draw_program = draw
    run.heal()

    def buy(number):
        clients, own = [Client(n.address) for n in nodes], random.Random(number)
        while run.is_running:
            key, buyer = f"slot/{next(slots) // 2:07}", f"{number}-{now()}"
            if (reply := own.choice(clients).claim(key, buyer, 1)) and reply.one(2):
                sales.append((key, buyer.encode(), reply.revision()))
            own.choice(clients).put(f"churn/{own.randrange(20)}", own.randbytes(30000), 1)
            time.sleep(0.02)

    def check():
        losses = max(run.heal(), key=lambda it: it[-1:])
        kept = [it for it in sales[:] if not any(first <= it[2] <= last for first, last in losses)]
        run.require(len({key for key, *_ in kept}) == len(kept), "a slot was sold twice")
        for n in nodes:
            lines = re.findall(COMPLAINTS, n.log.read_text(errors="replace"))
            run.require(not lines, lambda: f"{n}: {lines[0]}")
            rows = run.require(until(lambda: n.etcd.get("slot/"), 30), n.says).rows()
            missing = [it for it in kept if rows.get(it[0]) != it[1]]
            run.require(not missing, lambda: f"{n} lacks {len(missing)} sales, such as {missing[0]}, beside {losses}")
        done["sales"] = len(kept)

    def refound(seed):
        for n in nodes:
            if n is not seed:
                control(rig.recover(n, "--rejoin"), "--rejoin was refused")
            n.flags["join"] = None
        for n in nodes:
            n.start()
        control(rig.attempt("init", "--from-seed", "--endpoints", endpoints(nodes)), "init was refused")
        for n in nodes:
            sh("bash", "-c", f"rm -rf {n.dir}/log/aside* {n.dir}/state/aside*")

    def recover():
        run.cut_power(nodes) if rng.random() < 0.5 else run.kill(nodes)
        control(rig.recover(seed := rng.choice(nodes)), "recover was refused")
        refound(seed)

    def restore():
        backup = rig.backup(nodes, f"backup-{now()}")
        run.move_leader(nodes)
        run.kill(nodes)
        seed, draw = (n := rng.choice(nodes)), n.draw_program
        seed.draw_program = lambda: None
        control(rig.restore(seed, backup), seed.says)
        seed.draw_program = draw
        sh("rm", "-rf", backup)
        refound(seed)

    def elections():
        for _ in range(rng.randint(3, 12)):
            run.move_leader(nodes)
            time.sleep(rng.uniform(0, 0.1))

    def lose_log():
        (n := rng.choice(nodes)).stop(rng.choice((signal.SIGKILL, signal.SIGTERM)))
        sh("rm", "-rf", n.dir / "log")
        n.start()

    def absence():
        (n := rng.choice(nodes)).stop()
        elections()
        time.sleep(2)
        run.crash_loop([n])

    def blackout():
        for _ in range(rng.randint(1, 3)):
            run.cut_power(nodes)
            run.revive(nodes)
            time.sleep(rng.uniform(0.2, 2.5))

    def episode():
        run.episode(CRASHES + ["cut_power"] * 5) if count > 2 else blackout()

    def finish():
        if now() > run.began + 100:
            may_go_back[0] = False
            for n in nodes:
                run.restart([n])
                run.heal()
            done["finished"] += rig.attempt("upgrade", "finish", "--endpoints", endpoints(nodes))

    for number in range(4):
        background(buy, number)
    steps = [recover, restore, elections, absence, blackout, blackout, episode, episode, episode, finish] + [lose_log] * (count > 2)
    while now() < run.began + 200:
        step = rng.choice(steps) if rig.armed else elections
        run.note(step.__name__, [json.dumps(n.binary) for n in nodes])
        step()
        done[step.__name__] += 1
        check()
    run.is_running = False
    done["transfers"] = sum(each(lambda n: n.log.read_text(errors="replace").count("installed a checkpoint"), nodes))
    return f"seed {run.seed}: {dict(done)}"
