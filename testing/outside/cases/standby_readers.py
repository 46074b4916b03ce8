"""The watchers of a full standby, and large reads that a standby passes on."""
import os
from etcd import Client, Watch, tally
from rig import (
    Bystanders,
    Node,
    Rig,
    churn,
    control,
    each,
    fill,
    insist,
    require,
    serving,
    start,
    until,
)
from cases import case
from .record_promotions import follow


@case("regions-full-standby-keeps-its-watchers")
def full_standby(rig: Rig) -> str:
    """A standby's disk fills while the members go on. A watch there must get the next event or end, as it does at such a member."""
    nodes = rig.cluster(1, log_retain="1GiB")
    standby, = follow([Node(rig, "s1", disk_reserve="256MiB")], nodes)
    standby.resize(400)
    serving(start([standby]))
    watch = Watch(standby.etcd, "slot/", require_leader=True)
    insist(standby.etcd.put, "slot/0", "alice")
    control(until(lambda: watch.events, 10), "the watch has no event")
    if rig.armed:
        standby.squeeze(60)
    churn(nodes[0], 40, os.urandom(64000))
    insist(nodes[0].etcd.put, "slot/1", "alice")
    require(until(lambda: watch.ended or len(watch.events) == 2, 40), lambda: f"the watch is open and silent after 40 s: {standby.says()}")
    return watch.ended or "it got the event"


@case("regions-past-reads-break-a-standbys-link")
def large_past_reads(rig: Rig) -> str:
    """Six clients of a new standby each read 28 MB at a revision from before its start, which it passes on. Nothing fails, so no other
    client's write there may end with an unknown outcome. Disarmed, the clients take turns."""
    nodes = rig.cluster(1, log_retain="1GiB")
    fill(nodes[0], 28)
    revision = insist(nodes[0].etcd.put, "mark", "x").revision()
    insist(nodes[0].etcd.delete, "row/")
    standby, = serving(start(follow([Node(rig, "s1")], nodes)))
    with Bystanders([standby, standby]) as load:
        reads = tally(each(lambda _: Client(standby.address).get("row/", (4, revision), timeout=30), range(18), 6 if rig.armed else 1))
    drops = standby.log.read_text().count("following ") - 1
    require(not load.outcomes["UNKNOWN"], f"others' puts: {dict(load.outcomes)}; the link was dropped {drops} times; the reads: {dict(reads)}")
    return f"{dict(load.outcomes)}, {dict(reads)}"
