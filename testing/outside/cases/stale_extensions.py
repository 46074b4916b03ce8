"""A damaged log is extended from a deposed leader's, which ends in entries that never committed."""

import re, signal, time

from cases import case
from rig import by_role, control, each, flip, premise, require, sell, serving, sh, start, still_shows, stop, until


def flip_sale(n, slot):
    path, at = next((f, at) for f, data in n.log_files().items() if (at := data.find(b"slot/%d" % slot)) >= 0)
    flip(path, at)


def recover_most(rig, nodes, sold, empty=()):
    stop(nodes, signal.SIGTERM)
    kept = {n: int(re.search(r"up to index (\d+)", rig.tool("recover", n.dir, "--runtime-dir", n.runtime, keep=9999)[1])[1]) for n in nodes}
    seed = max(kept, key=kept.get)
    control(rig.recover(seed) or rig.attempt("recover", seed.dir, "--runtime-dir", seed.runtime, "--accept-loss", "--after", kept[seed]), "no seed")
    control(rig.complete(seed, old=[n for n in nodes if n is not seed], empty=empty), seed.says)
    rows = until(lambda: seed.etcd.get("slot/"), 20).rows()
    words = f"`recover` keeps up to {kept}. {len(rows)} of {len(sold)} sales are left, and the reported loss is {seed.reported_loss()}"
    require(rows == sold, words)
    return words


@case("damaged-log-takes-a-deposed-leaders-end", flips=1)
@case("two-damaged-logs-take-a-deposed-leaders-end", flips=2)
@case("damaged-log-takes-a-deposed-leaders-end-relaxed", flips=1, mode="relaxed")
@case("recovery-after-a-deposed-leaders-end", flips=2, recovers=True)
@case("recovery-after-a-deposed-leaders-end-and-a-lost-disk", flips=1, recovers=True)
def takes_stale_end(rig, flips, mode="strict", recovers=False):
    """X leads, and is killed with writes that nobody else has. A and B go on, and are killed. A bit has flipped in A's copy of an early sale
    (disarmed: in none), and perhaps in B's copy of another. X and A start, and B five seconds later. All three must then serve every sale,
    or with `recovers`, at least the disk from which `recover` keeps most must. With one flip, B's disk is then lost."""
    nodes = rig.cluster(3, election_timeout=None, log_retain=None, segment_size=None, durability=mode)
    time.sleep(4)  # A young log leaves its first segment once the second is filled with zeroes.
    x, a, b = by_role(nodes)
    sell(x, 40)
    serving(nodes)
    rules = f"tcp dport 2380 ip daddr {{ {a.ip}, {b.ip}, {x.ip} }} drop; tcp sport 2380 drop"
    sh("nft", f"table ip t {{ chain c {{ type filter hook input priority 0; {rules}; }}; }}")
    each(lambda i: x.etcd.put(f"late/{i}", "unacknowledged", 0.2), range(3))
    x.stop()
    sh("ss", "-K", "dport", "=", "2380")
    time.sleep(1)
    sh("nft", "delete table ip t")
    premise(any(b"unacknowledged" in data for data in x.log_files().values()), "the leader has no entries of its own")
    sold = sell(a, 60)
    serving([a, b])
    time.sleep(3)
    stop([a, b])
    premise(not any(b"unacknowledged" in data for data in a.log_files().values()), "the leader's last entries got out")
    for n, slot in [(a, 10), (b, 30)][:flips * rig.armed]:
        flip_sale(n, slot)
    start([x, a])
    time.sleep(5)
    if recovers and flips == 1 and rig.armed:
        b.wipe()
        return recover_most(rig, [x, a], sold, [b])
    b.start()
    if recovers and not until(lambda: all(n.serves() for n in nodes), 12):
        return recover_most(rig, nodes, sold)
    require(until(lambda: all(n.serves() for n in nodes), 25), lambda: [n.says() for n in (x, a, b)])
    still_shows(nodes, sold)
    return f"all serve, after {a.log.read_text().count('so this log takes')} extensions"


@case("recovery-after-a-partial-extension")
def partial_extension(rig):
    """C stops. A and B sell more, and are killed. B's disk is lost, and two bits have flipped in A's log, one in a sale that C has. A and C start
    (disarmed: they do not). If they then need a recovery, it must keep every sale, as it would have before they started."""
    nodes = rig.cluster(3, election_timeout=None, log_retain=None, segment_size=None)
    time.sleep(4)
    a, b, c = by_role(nodes)
    sell(a, 40)
    serving(nodes)
    c.stop()
    sold = sell(a, 60)
    stop([a, b])
    b.wipe()
    flip_sale(a, 10)
    flip_sale(a, 45)
    start([a, c] * rig.armed)
    if until(lambda: a.serves() and c.serves(), 8):
        return still_shows([a, c], sold)
    return recover_most(rig, [a, c], sold, [b])
