"""Pruning beside a base that has rotted, and beside a sole member's clock that jumps."""

import os
import re
import time

from cases import case
from cases.archive_surroundings import S3, alarms
from cases.archives import Sales, export, run, status
from cases.small_s3 import Door, Store
from rig import Rig, control, flip, premise, require, until


@case("archive-is-pruned-for-a-rotten-base")
def rotten_base(rig: Rig) -> str:
    """The archive keeps 30 s. A bit rots (disarmed: not) in an object that only the second of three bases has. A sale from just before
    the third is still restorable, from the first. It must stay so for as long as it is younger than 30 s."""
    url = rig.root / "archive"
    nodes = rig.cluster(1, archive=url, archive_keep="30s")
    sales = Sales(nodes)
    control(until(lambda: len(status(rig, url).get("bases", [])) == 3, 60), "too few bases")
    _, second, third = (it["revision"] for it in status(rig, url)["bases"])
    sold_at, revision = max(it for it in list(sales.acknowledged.values()) if it[1] < third)
    for path in sorted(min(url.glob("bases/*")).iterdir(), key=lambda it: -it.stat().st_size) * rig.armed:
        flip(path, path.stat().st_size // 2)
        named = set(re.findall(r"the base of revision (\d+):", run(rig, "archive", "verify", url).stdout))
        if named == {str(second)} and all(it.get("is_whole", True) for it in status(rig, url)["bases"]):
            break
        flip(path, path.stat().st_size // 2)
    else:
        premise(not rig.armed, "the second base has no object of its own")
    export(rig, url, "sale/", revision)
    premise(until(lambda: status(rig, url)["first_revision"] >= second, 40), "it is not pruned")
    done, age = run(rig, "export", url, "--prefix", "sale/", "--until", revision, "--work-dir", rig.root), time.time() - sold_at
    sales.end()
    premise(age < 30, "the sale has grown old")
    require(done.returncode == 0, f"a sale of {age:.0f} s ago is lost, with the alarms {alarms(nodes)} and {status(rig, url)}: {done.stderr}")
    return f"a sale of {age:.0f} s ago is restorable"


@case("sole-members-clock-prunes-at-once")
def jump(rig: Rig) -> str:
    """A cluster of one keeps 40 s in a store that is 100 ms away. Its clock jumps a year ahead (disarmed: not), and is set right after 3 s.
    The sales of the last 40 s must still be restorable."""
    Door(Store(), 0.1).use()
    (clock := rig.root / "clock").write_text("+0")
    [node] = rig.nodes(1, archive=S3, archive_keep="40s")
    node.wrapper = ["env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_NO_CACHE=1", f"FAKETIME_TIMESTAMP_FILE={clock}",
                    "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1"]
    def set_clock(text: str) -> None:
        (new := rig.root / "new").write_text(text)
        os.replace(new, clock)
    sales = Sales(rig.boot([node]))
    control(until(lambda: len(status(rig, S3).get("bases", [])) == 3, 70, 0.5), "too few bases")
    time.sleep(3)
    set_clock("+365d" if rig.armed else "+0")
    time.sleep(3)
    set_clock("+0")
    time.sleep(2)
    first, now = status(rig, S3)["first_revision"], time.time()
    sales.end()
    lost = [now - at for at, revision in sales.acknowledged.values() if revision < first and now - at < 40]
    require(not lost, lambda: f"{len(lost)} revisions are pruned, of which the youngest is {min(lost):.0f} s old")
    return "all is kept"
