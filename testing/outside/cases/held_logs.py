"""A log is kept while it may have the last copy of a value. No ordinary fault may let that fill a disk for good."""
from rig import *
from cases import case


def spoil(n: Node, part: str) -> None:
    """Damages the file of values that has the hundredth row, on a stopped node."""
    values, at = next(found for found in n.find(100) if "/db-" in str(found[0]))
    slots = values.with_suffix(".slots")
    if part == "value":
        flip(values, at)
    elif part == "slot":
        flip(slots, slots.stat().st_size // 2)
    else:
        slots.write_bytes(bytes(slots.stat().st_size))


@case("bad-value-beside-a-dead-member", part="value")
@case("bad-slot-beside-a-dead-member", part="slot")
@case("zeroed-slots-beside-a-dead-member", part="slots")
def beside_a_dead_member(rig: Rig, part: str) -> str:
    """C is down for good. One of B's files is damaged (disarmed: none is), and its log still has those entries. Clients overwrite
    a few keys with twice as many bytes as B's disk holds. That must need no operator."""
    a, b, c = by_role(rig.cluster(3, log_retain="32MiB"))
    b.resize(300)
    fill(a, 8)
    c.stop()
    b.stop(signal.SIGTERM)
    if rig.armed:
        spoil(b, part)
    serving(start([b]))
    for written in range(600):
        for i in range(ROWS_PER_MB):
            is_put = until(lambda: a.etcd.put(f"churn/{i % 8}", row(i)[1]), 60)
            require(is_put, lambda: f"after {written} MB no put succeeds: {is_put}; B says {json.loads(b.http('/status')[1])['warnings']}")
    require(until(lambda: b.holds(8), 20), "B does not serve every row")
    return "every put succeeded, and B serves every row"


@case("bad-value-on-a-full-disk", part="value", is_behind=False)
@case("zeroed-slots-on-a-full-disk", part="slots", is_behind=False)
@case("bad-value-on-a-full-disk-far-behind", part="value", is_behind=True)
@case("zeroed-slots-on-a-full-disk-far-behind", part="slots", is_behind=True)
def on_a_full_disk(rig: Rig, part: str, is_behind: bool) -> str:
    """B is stopped with 150 MB of old log. A file at the start of that log is damaged (disarmed: none is), and another program takes
    the rest of its disk. The others have good copies, so B must get its room back, and take writes again."""
    a, b, c = by_role(rig.cluster(3, log_retain="200MiB"))
    fill(a, 8)
    churn(a, 150)
    b.stop(signal.SIGTERM)
    if rig.armed:
        spoil(b, part)
    if is_behind:
        outrun([a, c])
    b.resize(400)
    b.squeeze(1)
    b.start()
    revision = insist(a.etcd.put, "late", "x").revision()
    require(until(lambda: b.serves() and b.holds(8), 90), b.says)
    c.stop()
    is_put = until(lambda: a.etcd.put("later", "x"), 90)
    require(is_put, lambda: f"{is_put}; B uses {b.used()} MB, and says {json.loads(b.http('/status')[1])['warnings']}")
    return f"B uses {b.used()} of 400 MB, and has trimmed its log: {b.has_trimmed(revision // 2)}"


@case("emptied-logs-through-kills")
def through_kills(rig: Rig) -> str:
    """Five times, B falls behind the others' logs, and is killed soon after each of its next starts (disarmed: it is not). Every other
    time, its slots are zeroed too. It must catch up and delete the logs that it has emptied, and `verify` must then pass."""
    a, b, c = by_role(rig.cluster(3))
    fill(a, 8)
    most = 0
    for turn in range(5):
        churn(a, 12)
        b.stop(signal.SIGTERM)
        serving(start([b]))
        churn(a, 1)
        b.stop()
        for slots in list(b.dir.glob("state/db-*/*.slots")) * (turn % 2):
            slots.write_bytes(bytes(slots.stat().st_size))
        outrun([a, c])
        for pause in [0, 0.01, 0.1] * rig.armed:
            b.start()
            until(lambda: any(b.dir.glob("log/emptied/*")), 10, 0.001)
            time.sleep(pause)
            b.stop()
            most = max(most, len(list(b.dir.glob("log/emptied/*"))))
            rig.attempt("verify", b.dir)
        serving(start([b]), 90, require)
        require(until(lambda: b.holds(8), 60), "B does not serve every row")
        require(until(lambda: not any(b.dir.glob("log/emptied/*")), 90), "an emptied log stays")
    require(until(lambda: not json.loads(b.http("/status")[1])["warnings"], 60), "B's warnings stay")
    b.stop(signal.SIGTERM)
    require(rig.attempt("verify", b.dir), "`verify` fails")
    return f"it had up to {most} emptied logs"


@case("zeroed-slots-on-two-members")
def on_two_members(rig: Rig) -> str:
    """The logs are trimmed, and replaced values are still in the history. A and B lose all their slots (disarmed: they do not), so only
    C has the hashes of those values. Both must repair themselves, and give a backup."""
    a, b, c = nodes = rig.cluster(3)
    fill(a, 8)
    outrun(nodes)
    stop([a, b], signal.SIGTERM)
    for slots in [it for n in (a, b) for it in n.dir.glob("state/db-*/*.slots")] * rig.armed:
        slots.write_bytes(bytes(slots.stat().st_size))
    serving(start([a, b]))
    for n in a, b:
        require(until(lambda: n.holds(8), 60), f"{n} does not serve every row")
        require(until(lambda: rig.attempt("backup", "--endpoints", n.address, rig.root / f"of-{n}"), 120), f"{n} gives no backup")
        require(until(lambda: not json.loads(n.http("/status")[1])["warnings"], 120), lambda: n.http("/status")[1])
    return "both have repaired themselves"
