"""Writes with large replies at standbys."""
import collections
import os
import time

from etcd import encode, get_op, put_op, txn
from rig import Rig, background, control, each, insist, now, require, serving, start

from cases import case
from cases.narrow_fetches import narrow_link
from cases.standbys import MARKED, standby_of, started


def swap(n, key, value):
    return n.etcd.call("KV/Put", encode((1, key), (2, value), (4, 1)), 10)


@case("far-standbys-reply-refuses-a-near-ones-writes")
def far_reply(rig: Rig) -> str:
    """One client of a standby behind 8 Mbit/s (disarmed: 8,000) sends one transaction that writes a key and reads 15 MB, and another client does the same.
    Meanwhile a client of a standby on a fast link overwrites a value of 200 KB with `prev_kv`, and one sends that transaction. None may be refused."""
    [source] = rig.cluster(1)
    for i in range(15):
        insist(source.etcd.put, f"scan/{i}", os.urandom(1_000_000))
    insist(source.etcd.put, "manifest", value := os.urandom(200_000))
    narrow_link(8 if rig.armed else 8000)
    far, near = standby_of(rig, [source], "far"), started(rig, [source], "near")
    far.wrapper = MARKED
    serving(start([far]), 90)
    report, answers, told = txn(put_op("report", "x"), get_op("scan/")), [], collections.Counter()
    control(near.etcd.call("KV/Txn", report, 20), "no report")
    def keep_asking():
        while now() < end:
            answers.append(far.etcd.call("KV/Txn", report, 30))
    end = now() + 15
    for _ in range(2):
        background(keep_asking)
    while now() < end:
        for name, reply in ("put", swap(near, "manifest", value)), ("report", near.etcd.call("KV/Txn", report, 10)):
            told[name, "OK" if reply else str(reply)[:70]] += 1
        time.sleep(0.3)
    words = f"near: {dict(told)}; far: {collections.Counter('OK' if it else str(it)[:50] for it in answers)}"
    require(all(it == "OK" for _, it in told), words)
    return words


@case("swaps-at-a-standby")
def swaps(rig: Rig) -> str:
    """32 clients of a standby overwrite values of 1 MB with `prev_kv`. Each reply must have that client's last value."""
    nodes = rig.cluster(3)
    standby, told = started(rig, nodes), collections.Counter()
    def client(me):
        last = None
        for _ in range(6):
            reply = swap(standby, f"k{me}", value := os.urandom(1_000_000))
            told["OK" if reply else str(reply)[:70]] += 1
            if reply:
                require(last is None or reply.sub(2).one(5) == last, "a wrong previous value")
                last = value
            elif "UNKNOWN" in str(reply) or "DEADLINE" in str(reply):
                last = None
    each(client, range(32), 32)
    return str(dict(told))


@case("far-swaps-refuse-a-near-standbys-puts", is_paused=False)
@case("paused-standby-refuses-a-near-ones-puts", is_paused=True)
def far_swaps(rig: Rig, is_paused: bool) -> str:
    """40 clients of a standby behind 20 Mbit/s (disarmed: 4) each overwrite a value of 1 MB with `prev_kv`. In one case that standby is then paused. Meanwhile one
    client of a standby on a fast link does the same, twice a second. None of its puts may be refused."""
    [source] = rig.cluster(1)
    value = os.urandom(1_000_000)
    for key in [*range(40), "manifest"]:
        insist(source.etcd.put, str(key), value)
    far, near = standby_of(rig, [source], "far"), started(rig, [source], "near")
    far.wrapper = MARKED
    serving(start([far]), 90)
    far.stop()
    narrow_link(20)
    serving(start([far]), 90)
    told, far_told, end = collections.Counter(), collections.Counter(), now() + 25
    def client(key):
        reply = swap(far, str(key), "short")
        far_told["OK" if reply else str(reply)[:40]] += 1
    for key in range(40 if rig.armed else 4):
        background(client, key)
    time.sleep(1)
    if is_paused:
        far.pause()
    marks = ""
    while now() < end:
        reply = swap(near, "manifest", value)
        told["OK" if reply else str(reply)[:70]] += 1
        marks += "." if reply else "x"
        time.sleep(0.5)
    words = f"near: {dict(told)} {marks}; far: {dict(far_told)}"
    require(set(told) == {"OK"}, words)
    return words
