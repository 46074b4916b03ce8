"""Upkeep that must end under load: the scrub, and a standby's fetch."""
import re
import subprocess
import time
from pathlib import Path
from rig import (MB, Node, Rig, by_role, control, each, endpoints, fill, fill_small, now, premise, require,
                 restart, serving, start, until)
from cases import case
from .record_promotions import follow


def scrub_thread(n: Node) -> Path:
    return next(it for it in Path(f"/proc/{n.proc.pid}/task").iterdir() if it.exists() and "scrub" in (it / "comm").read_text())


def scrubbed_bytes(n: Node) -> int:
    return int((scrub_thread(n) / "io").read_text().split()[1])


def awake_seconds(n: Node) -> float:
    """For how long the scrub has run, or has waited for a core."""
    return sum(map(int, (scrub_thread(n) / "schedstat").read_text().split()[:2])) / 1e9


@case("scrub-starves-under-load")
def scrub_starves(rig: Rig) -> str:
    """Five nodes get the `scrub-rate` that reads 2 TB in 12 hours, and 2,000 small writes a second (disarmed: none). While its pass lasts, each
    must read at least half as fast."""
    nodes = rig.cluster(5, scrub_rate="48MiB", election_timeout="3s")
    fill(nodes[0], 256)
    serving(restart(nodes))  # a pass begins 30 s after a start
    command = [rig.binary, "bench", "--endpoints", endpoints(nodes), "--rate", "2000", "--seconds", "100", "--workload", "small"]
    load = subprocess.Popen(command) if rig.armed else None
    def rate(n: Node) -> float:
        before = scrubbed_bytes(n)
        control(until(lambda: scrubbed_bytes(n) > before + MB, 60), "no pass begins")
        began, before, awake = now(), scrubbed_bytes(n), awake_seconds(n)
        until(lambda: scrubbed_bytes(n) > before + 200 * MB, 40)
        print(n, "is awake for", share := (awake_seconds(n) - awake) / (now() - began), "of the time")
        control(not rig.armed or share < 0.8, "the scrub is short of cores")
        return round((scrubbed_bytes(n) - before) / MB / (now() - began), 1)
    rates = each(rate, nodes)
    if load:
        control(load.poll() is None, "the load has ended")
        load.kill()
    require(min(rates) >= 24, f"the scrub reads {rates} MiB/s, at which 2 TB take up to {2e12 / MB / min(rates) / 3600:.0f} hours")
    return f"the scrub reads {rates} MiB/s"


@case("standby-fetches-for-ever-under-load")
def fetches_for_ever(rig: Rig) -> str:
    """A million rows take longer to compare than the members' logs last under 3,000 writes a second. A standby returns from behind those logs
    (disarmed: a member does). It must catch up while the writes go on."""
    nodes = by_role(rig.cluster(3, background_rate="8MiB", election_timeout="3s"))
    away = serving(start(follow([Node(rig, "s1")], nodes)))[0] if rig.armed else nodes.pop()
    away.stop()
    fill_small(nodes[0], 1_000_000)
    load = subprocess.Popen([rig.binary, "bench", "--endpoints", endpoints(nodes), "--rate", "3000", "--seconds", "200", "--mix", "hot"])
    time.sleep(5)
    start([away])
    is_ready = until(lambda: away.http("/readyz")[0] == 200, 120)
    control(load.poll() is None, "the load has ended")
    load.kill()
    fetches = len(re.findall("fetching the state from .*, as of", away.log.read_text())) - rig.armed
    premise(is_ready or fetches > 3, "the machine is too slow")
    require(is_ready, f"it has begun {fetches} fetches in 120 s, and is still not ready")
    return f"it is ready after {fetches} fetches"
