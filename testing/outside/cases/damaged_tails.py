"""Every log's last segment has bad sectors, and every entry still has a good copy."""

import random
import time
from pathlib import Path

from cases import case
from rig import Node, Rig, control, fill_small, insist, require, serving, start, stop, until


@case("bad-sectors-in-each-last-segment")
@case("bad-sectors-in-each-last-segment-rebooted", reboots=True)
@case("bad-sectors-in-each-last-segment-relaxed", mode="relaxed")
def bad_sectors(rig: Rig, mode: str = "strict", reboots: bool = False) -> str:
    """Five nodes crash. Three sectors of each log turn to noise (disarmed: none), in other entries than those of the
    other logs. The cluster must serve every sale."""
    nodes = rig.cluster(5, log_retain=None, election_timeout=None, segment_size=None, durability=mode)
    time.sleep(4)  # A young log leaves its first segment once the second is filled with zeroes.
    sold = {f"sale/{i:02}": random.randbytes(3000) for i in range(40)}
    for key, value in sold.items():
        insist(nodes[0].etcd.put, key, value)
    for n in nodes:
        insist(n.etcd.get, "sale/")
    stop(serving(nodes))
    spoiled = random.sample(list(sold.values())[:-1], 15 * rig.armed)
    for n, value in zip(nodes * 3, spoiled, strict=False):
        path, at = control([(f, at) for f, data in n.log_files().items() if (at := data.find(value)) >= 0], "no copy")[0]
        with open(path, "r+b") as file:
            file.seek((at // 512 + 1) * 512)
            file.write(random.randbytes(512))
    for n in nodes * reboots:
        n.power_off()
    start(nodes)
    require(until(lambda: all(n.serves() for n in nodes), 60), lambda: [n.says() for n in nodes])
    for n in nodes:
        require(insist(n.etcd.get, "sale/").rows() == sold, f"{n} lacks a sale")
    return f"{sum('the log has its entries' in n.log.read_text() for n in nodes)} nodes took their tails back"


def spoil(n: Node, value: bytes) -> Path:
    """Turns one sector of that value to noise, and returns its segment."""
    path, at = control([(f, at) for f, data in n.log_files().items() if (at := data.find(value)) >= 0], "no copy")[0]
    with open(path, "r+b") as file:
        file.seek((at // 512 + 1) * 512)
        file.write(random.randbytes(512))
    return path


def sell_and_crash(nodes: list[Node], restarts_at: int | None = None, size: int = 3000) -> dict[str, bytes]:
    """Forty sales. Before the one that is named, the first node's process is killed and started, which ends its segment."""
    time.sleep(4)
    sold = {f"sale/{i:02}": random.randbytes(size) for i in range(40)}
    for i, (key, value) in enumerate(sold.items()):
        if i == restarts_at:
            stop(serving(nodes)[:1])
            serving(start(nodes[:1]))
        insist(nodes[1].etcd.put, key, value)
    stop(serving(nodes))
    return sold


def require_all_sales(nodes: list[Node], sold: dict[str, bytes]) -> str:
    require(until(lambda: all(n.serves() for n in nodes), 60), lambda: [n.says() for n in nodes])
    for n in nodes:
        require(insist(n.etcd.get, "sale/").rows() == sold, f"{n} lacks a sale")
    return "every sale is served"


@case("a-damaged-leader-keeps-the-tails-out")
@case("a-damaged-leader-keeps-the-tails-out-relaxed", mode="relaxed")
def damaged_leader(rig: Rig, mode: str = "strict") -> str:
    """Three nodes crash, and each log has one bad sector, in a different sale. The first node's is the latest, and a restart has since
    ended that segment (disarmed: there was none), so that node is not in doubt. The cluster must serve every sale."""
    nodes = rig.cluster(3, log_retain=None, election_timeout=None, segment_size=None, durability=mode)
    sold = sell_and_crash(nodes, 30 if rig.armed else None)
    for n, sale in zip(nodes, (20, 5, 10), strict=True):
        spoil(n, sold[f"sale/{sale:02}"])
    return require_all_sales(start(nodes), sold)


@case("a-damaged-leader-spoils-the-tails")
def spoiled_tails(rig: Rig) -> str:
    """As a-damaged-leader-keeps-the-tails-out, but the leader has much to replay, so it sends the entries before its bad one.
    Stopping it must then let the other two heal."""
    nodes = rig.cluster(3, log_retain=None, election_timeout=None, segment_size=None)
    fill_small(nodes[0], 200_000)
    sold = sell_and_crash(nodes, 36 if rig.armed else None, 60_000)
    for n, sale in zip(nodes, (34, 1, 2), strict=True):
        spoil(n, sold[f"sale/{sale:02}"])
    start(nodes[1:])
    control(until(lambda: all(n.has_started() for n in nodes[1:]), 30, 0.01), "no start")
    nodes[0].start()
    time.sleep(15)
    nodes[0].stop()
    return require_all_sales(nodes[1:], sold)


@case("bad-entries-beside-a-bad-mark-block")
def bad_mark_block(rig: Rig) -> str:
    """Three nodes lose power. Each last segment has a different bad entry, and one bad mark block of its two (disarmed: none).
    The cluster must serve every sale."""
    nodes = rig.cluster(3, log_retain=None, election_timeout=None, segment_size=None)
    sold = sell_and_crash(nodes)
    for i, n in enumerate(nodes):
        with open(spoil(n, sold[f"sale/{5 + 5 * i:02}"]), "r+b") as file:
            file.seek(4096 * (i % 2))
            file.write(random.randbytes(512 * rig.armed))
        n.power_off()
    return require_all_sales(start(nodes), sold)
