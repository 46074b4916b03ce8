"""The gate that keeps a rebooted openraft member out of quorums."""

import itertools
import random
import shutil
import time

from cases import case
from cases.library_embedding import Network, OpenRaft, found_openraft, write
from rig import background, control, require, until


def image(member):
    return {path: path.read_bytes() for path in member.dir.iterdir() if path.is_file()}


def boot_on(member, old):
    """Reboots it. If the case is armed, its disk has gone back to that image."""
    member.reboot()
    if member.rig.armed:
        for path in image(member).keys() - old.keys():
            path.unlink()
        for path, data in old.items():
            path.write_bytes(data)
    member.start()


def brief(members):
    return [{key: m.status().get(key) for key in ("vote", "last", "leads", "doubt")} for m in members]


@case("openraft-damaged-log-is-the-longest")
def damaged_log_is_the_longest(rig):
    """Three members lose power, the leader last, so that it has a few entries more. Its last one is damaged (disarmed: it is not).
    All three start again. The other two cannot tell that from a commit which one of them has forgotten, so they must wait. Once the operator
    has vouched for them, the cluster must take writes."""
    members = a, b, c = found_openraft(rig)
    b.reboot(), c.reboot()
    for i in range(3):
        a.call("write", f"unanswered-{i}".ljust(200), 0.05)
    a.reboot()
    if rig.armed:
        a.spoil("unanswered-2")
    for m in members:
        m.start()
    if rig.armed:
        require(not write(members, "early", 5), lambda: f"a leader was elected without what the damaged log may have acknowledged: {brief(members)}")
        b.call("vouch"), c.call("vouch")
    require(write(members, "after", 20), lambda: f"no write in 20 s, with all three up: {brief(members)}")
    return "the cluster takes writes"


@case("openraft-back-on-the-old-host")
def back_on_the_old_host(rig):
    """B's directory is copied to another machine, where it starts as moved, and sells a slot with A. The move is undone: B starts on its first
    machine, on the original directory. That has not rebooted (disarmed: it has). While A is away, B and C must not forget the sale."""
    a, b, c = found_openraft(rig)
    time.sleep(0.3)
    b.stop()
    moved = OpenRaft(rig, b.id)
    moved.dir, moved.runtime = rig.root / "elsewhere/log", rig.root / "runtime-elsewhere"
    shutil.copytree(b.dir, moved.dir)
    moved.start("moved")
    control(write([a, c, moved], "moved") and until(lambda: "moved" in moved.state().values(), 10), "the moved member does not follow")
    if c.status().get("leads"):
        a, c = c, a
    c.stop()
    control(write([a, moved], "slot-7=alice") and until(lambda: "slot-7=alice" in a.state().values(), 10), "no sale")
    sold = a.state()
    a.stop(), moved.stop()
    if not rig.armed:
        b.reboot()
    if write([b.start(), c.start()], "slot-7=bob", 8):
        shown = max(b.state(), c.state(), key=len)
        require(sold.items() <= shown.items(), f"A acknowledged {sold}, and B and C then applied {shown}")
    return "the sale stands"


@case("openraft-rollbacks-3", count=3)
@case("openraft-rollbacks-5", count=5)
def rollbacks(rig, count):
    """Under writes, members are killed and rebooted, and in each round one boots on an old disk. No acknowledged write may be lost."""
    seed = random.randrange(1 << 30)
    members, rng, acked, end = found_openraft(rig, count), random.Random(seed), {}, time.monotonic() + 60

    def client(member):
        for i in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
            if index := member.call("write", text := f"{member.id}-{i}", 0.3):
                acked[text] = index
            time.sleep(0.02)

    def have(wanted):
        return all(wanted <= m.state().items() for m in members)

    for m in members:
        background(client, m)
    rounds = 0
    while time.monotonic() < end:
        rounds += 1
        victim, *others = rng.sample(members, rng.randint(1, count))
        victim.stop()
        old = image(victim)
        victim.start(), time.sleep(rng.random() * 1.5)
        for m in others:
            rng.choice([m.stop, m.reboot])(), time.sleep(rng.random() / 3)
        boot_on(victim, old)
        for m in others:
            m.start(), time.sleep(rng.choice([0, 1.2]))
        require(write(members, "mark", 20), lambda: f"seed {seed}: no write: {brief(members)}")
        wanted = {(index, text) for text, index in dict(acked).items()}
        require(until(lambda wanted=wanted: have(wanted), 20), lambda: f"seed {seed}: writes are missing: {brief(members)}")
    return f"seed {seed}: {rounds} rollbacks, {len(acked)} writes"


@case("raft-rs-back-on-the-old-host")
def raft_rs_back_on_the_old_host(rig):
    """As openraft-back-on-the-old-host, under raft-rs."""
    network = Network(rig)
    a, b, c = network.found()
    a.do("propose", "first"), network.tick(30)
    b.stop()
    first_host = b.dir, b.runtime
    b.dir, b.runtime = shutil.copytree(b.dir, rig.root / "elsewhere/log"), rig.root / "runtime-elsewhere"
    b.start("moved"), a.do("propose", "moved"), network.tick(30)
    control(until(lambda: network.tick() or any(m.said["leads"] for m in (a, b, c)), 10, 0), "no leader after the move")
    next(m for m in (a, b, c) if m.said["leads"]).do("transfer", a.id), network.tick(3)
    c.stop()
    a.do("propose", "slot-7=alice"), network.tick(3)
    control("slot-7=alice" in (sold := a.state()).values(), "no sale")
    a.stop(), b.stop()
    b.dir, b.runtime = first_host
    if not rig.armed:
        b.reboot()
    b.start(), c.start()
    if c.lead():
        c.do("propose", "slot-7=bob"), network.tick(3)
        require(sold.items() <= c.state().items(), f"A acknowledged {sold}, and B and C then applied {c.state()}")
    return "the sale stands"


@case("openraft-sole-voter-awaits-the-operator")
def sole_voter_awaits_the_operator(rig):
    """The only voter reboots while its learner is down (disarmed: up). It must say that it needs the operator's word, and then take writes."""
    a, = found_openraft(rig, 1)
    learner = OpenRaft(rig, 2).start("new")
    control(a.call("learner", learner.id), "no learner")
    if rig.armed:
        learner.stop()
    a.reboot()
    require(not write([a.start()], "early", 3) and "vouch" in a.status()["awaited"], a.status)
    a.call("vouch")
    require(write([a], "after", 15), lambda: f"no write in 15 s: {brief([a])}")
    return "it takes writes"
