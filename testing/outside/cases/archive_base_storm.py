"""Bases beside a leader whose clock is fast."""

import os
import time

from cases import case
from cases.archive_surroundings import alarms
from cases.archives import Sales, archived, status
from rig import Rig, by_role, premise, require


@case("archive-bases-beside-a-fast-leader")
def fast_leader(rig: Rig) -> str:
    """A base is due every 10 s. The leader's clock is set two days ahead (disarmed: not). In 35 s there must be at most eight more bases."""
    url = rig.root / "archive"
    nodes = rig.nodes(3, archive=url, archive_keep="20s")
    for node in nodes:
        (clock := rig.root / f"clock-{node}").write_text("+0")
        node.wrapper = ["env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_CACHE_DURATION=1", f"FAKETIME_TIMESTAMP_FILE={clock}",
                        "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1"]
    sales = Sales(rig.boot(nodes))
    archived(rig, url, 300)
    leader = by_role(nodes)[0]
    (new := rig.root / "new").write_text("+2d" if rig.armed else "+0")
    os.replace(new, rig.root / f"clock-{leader}")
    time.sleep(35)
    sales.end()
    premise(by_role(nodes)[0] is leader, "another member leads")
    taken = sum(node.log.read_text().count("has been uploaded to the archive") for node in nodes)
    size = sum(it.stat().st_size for it in url.glob("bases/*/*")) >> 20
    words = f"{taken} bases were taken, and {len(status(rig, url)['bases'])} with {size} MiB are kept. Alarms: {alarms(nodes)}"
    require(taken <= 8, words)
    return words
