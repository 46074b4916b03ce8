"""Every database fails to open, twice."""

import signal
import time

from cases import case
from cases.repair import largest_table
from rig import Rig, control, flip, outrun, require, sell, serving, start, still_shows, stop, until


@case("second-mend-takes-the-older-database", pause=0)
@case("second-mend-takes-the-older-database-later", pause=40)
def second_mend(rig: Rig, pause: int) -> str:
    """A bit flips in a table's footer on every node, and they mend. After more sales, that happens again (disarmed: only then). They must mend again."""
    nodes = rig.cluster(3)
    for slots in (50, 100):
        time.sleep(pause * (slots == 100))
        sold = sell(nodes[0], slots)
        outrun(nodes)
        stop(serving(nodes), signal.SIGTERM)
        kept = [n for n in nodes if (n.dir / "state/damaged").exists()]
        if rig.armed or slots == 100:
            for table in map(largest_table, nodes):
                flip(table, table.stat().st_size - 1)
        start(nodes)
        is_mended = until(lambda: all(n.serves() for n in nodes), 30)
        (require if slots == 100 else control)(is_mended, f"{kept} still had the first damaged database. {nodes[0].says()}")
        still_shows(nodes, sold)
    return f"they mend. {kept} still had the first damaged database"
