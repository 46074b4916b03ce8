"""Reads that a node cannot serve from one view: ranges in pieces, and watches of trimmed log."""

import itertools
import threading

from cases import case
from etcd import Client, Watch, put_op, tally, txn
from rig import (
    ROWS_PER_MB,
    background,
    by_role,
    control,
    fill,
    insist,
    outrun,
    require,
    row,
    serving,
    until,
)

RANGE_MEGABYTES = 80
ENDS = ("row/-first", "row/last")


def ending_of(node, watch, events):
    """How a watch ends that should show these events. It may stop short only as compacted."""
    until(lambda: watch.ended or watch.events == events, 20)
    ended, shown = watch.ended, list(watch.events)
    is_cut_short = ended == "compacted" and shown == events[: len(shown)]
    require(shown == events or is_cut_short, f"{node} shows {shown} of {events}, and ends: {ended}")
    return "compacted" if is_cut_short else "whole"


@case("watch-behind-the-log")
def watch_behind_the_log(rig):
    """Slots are sold, and the log is trimmed. One node has served a watch meanwhile, and so knows
    which keys the trimmed entries had. A watch from before must show every sale or end as
    compacted. At a node that has served no watch, it must end so. Disarmed, nothing is trimmed."""
    watched, unwatched, _ = nodes = rig.cluster(3)
    live = Watch(watched.etcd, "other/")
    first = insist(watched.etcd.put, "start", "").revision()
    sales = {"early/": [], "late/": []}

    def sell(prefix):
        sale = (f"{prefix}{len(sales[prefix])}", b"alice")
        insist(watched.etcd.claim, *sale)
        sales[prefix].append(sale)

    for _ in range(3):
        sell("early/")
        if rig.armed:
            outrun(nodes)
    control(not live.ended, f"the live watch has ended: {live.ended}")
    places = list(itertools.product((watched, unwatched), sales))
    watches = [Watch(node.etcd, prefix, first) for node, prefix in places]
    until(lambda: all(watch.ended for watch in watches), 2)
    for prefix in sales:
        sell(prefix)
    ends = {
        f"{prefix} at {node}": ending_of(node, watch, sales[prefix])
        for (node, prefix), watch in zip(places, watches, strict=True)
    }
    require(not rig.armed or ends[f"late/ at {unwatched}"] == "compacted", ends)
    return ends


@case("long-range-is-of-one-revision")
def long_range_is_of_one_revision(rig):
    """A range of 80 MB is read again and again at each node, while transactions put one number at
    both of its ends, and leaders are killed. A reply must have every row, and at both ends the
    number of its revision. Disarmed, no leader is killed."""
    nodes = rig.cluster(3)
    fill(nodes[0], RANGE_MEGABYTES)
    bulk = dict(map(row, range(RANGE_MEGABYTES * ROWS_PER_MB)))
    is_done, written, replies = threading.Event(), [], []

    def write(number):
        request = txn(*(put_op(end, str(number)) for end in ENDS))
        if reply := nodes[number % len(nodes)].etcd.call("KV/Txn", request):
            written.append(reply.revision())
        return reply

    def read(node):
        client = Client(node.address)
        while not is_done.wait(0.2):
            reply = client.get("row/", timeout=30)
            replies.append(reply and (node, reply.revision(), *summary_of(reply, bulk)))

    insist(write, 0)
    threads = [background(read, node) for node in nodes]
    background(lambda: any(write(n) and is_done.is_set() for n in itertools.count(1)))
    for _ in range(4):
        count = sum(map(bool, replies)) + 4
        until(lambda count=count: sum(map(bool, replies)) >= count, 30)
        if rig.armed:
            leader = by_role(nodes)[0]
            leader.stop()
            leader.start()
            serving(nodes, check=require)
    is_done.set()
    for thread in threads:
        thread.join()
    for node, revision, is_whole, ends in filter(None, replies):
        require(is_whole, f"{node} shows wrong rows or a wrong count at {revision}")
        require(ends[0] == ends[1], f"{node} shows half of a transaction at {revision}: {ends}")
        latest = max(it for it in written if it <= revision)
        require(latest <= ends[0][0] <= revision, f"{node} shows {ends} at {revision}")
    require(sum(map(bool, replies)) >= 8, lambda: f"too few were served: {tally(replies)}")
    return dict(tally(replies))


def summary_of(reply, bulk):
    """Whether it has the rows in order and counts them, and the revision and value of each end."""
    rows = reply.subs(2)
    between = [(it.one(1).decode(), it.one(5, b"")) for it in rows[1:-1]]
    is_whole = between == list(bulk.items()) and reply.one(4) == len(rows) and not reply.one(3)
    return is_whole, [(it.one(3), it.one(5)) for it in rows[:1] + rows[-1:]]
