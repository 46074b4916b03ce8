"""Looks for a sound relaxed node that sets its data aside, or halts, because of its record of who opened each term."""
import collections
import itertools
import random
import re
import signal
import time

from etcd import Client
from rig import background, control, each, endpoints, now, sh, until

from cases import case

from .record import CRASHES, Run

COMPLAINTS = r".*(?:aside to rejoin|has halted|had another entry|lacks that entry|another entry than).*"


@case("relaxed-openings-3", count=3)
@case("relaxed-openings-5", count=5)
@case("relaxed-openings-2", count=2)
def walk(rig, count):
    """Relaxed voters lose power, crash, fetch states, and are recovered and restored, in random order.
    None may set its data aside or halt. Every sale outside `possible_loss` must stand on every node, and no slot may be sold twice."""
    run = Run(rig, count, "relaxed", megabytes=700, memory_limit="256MiB", segment_size="2MiB", log_retain="4MiB")
    rng, nodes = run.rng, run.nodes
    sales, done, slots = [], collections.Counter(), itertools.count()
    rig.boot(nodes)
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
        control(rig.restore(seed := rng.choice(nodes), backup), seed.says)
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

    for number in range(4):
        background(buy, number)
    steps = [recover, restore, elections, absence, blackout, blackout, episode, episode, episode] + [lose_log] * (count > 2)
    while now() < run.began + 200:
        step = rng.choice(steps) if rig.armed else elections
        run.note(step.__name__)
        step()
        done[step.__name__] += 1
        check()
    run.is_running = False
    done["transfers"] = sum(each(lambda n: n.log.read_text(errors="replace").count("installed a checkpoint"), nodes))
    return f"seed {run.seed}: {dict(done)}"
