"""Every log's last segment has bad sectors, and every entry still has a good copy."""

import random
import time

from cases import case
from rig import Rig, control, insist, require, serving, start, stop, until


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
