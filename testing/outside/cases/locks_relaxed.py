"""What a relaxed cluster must keep when a majority loses power: the tidemark, changes of users, what a standby has shown, and leases' time."""
import collections
import itertools
import random
import time

from rig import Rig, background, control, each, endpoints, now, require, sh, until

from cases import case
from cases.locks_clients import RECORD, Caller, prefix
from cases.record import Machine


@case("record-locks-relaxed-losses", waits=100)
def losses(rig: Rig) -> str:
    """Two or all of three relaxed members lose power, eight times, beside a standby. No write up to the tidemark, no change of users and nothing
    that the standby has shown may be lost. A loss gives a lease its whole TTL. No waiter for a lock may be left behind a key that is gone."""
    for line in ("link add br0 type bridge", "addr add 10.91.0.100/24 dev br0", "link set br0 up"):
        sh("ip", *line.split())
    flags, counts = dict(durability="relaxed", election_timeout=None, memory_limit="256MiB"), collections.Counter()
    members, standby = [Machine(rig, f"n{i + 1}", 500, False, **flags) for i in range(3)], Machine(rig, "s8", 500, False, **flags)
    standby.flags["standby_of"], nodes = ",".join(n.peer for n in members), [*members, standby]
    for n in members:
        n.among(members).start()
    control(rig.attempt("init", "--endpoints", endpoints(members)), "init failed")
    standby.start()
    def await_all() -> None:
        require(until(lambda: all(n.http("/readyz")[0] == 200 for n in nodes), 60), lambda: [n.says() for n in nodes])
    await_all()
    plan = dict(nodes={n.name: n.ip for n in nodes}, tls=None, end=now() + 400)
    root, numbers = Caller(plan, 0), itertools.count()
    for turn in range(8):
        RECORD.clear()
        is_on, tidemarks, name = True, [0], f"turn{turn}"
        lease, sessions = root.lease(6), [root.lease(900) for _ in range(8)]
        def repeat(step: int) -> None:
            c = Caller(plan, random.random())
            while is_on:
                if step < 3:
                    c.call("put", 1, key=f"{name}/{next(numbers)}", value="v")
                elif step == 3:
                    c.call("role_add", 1, name=f"role{next(numbers)}")
                    time.sleep(0.15 * (turn % 2))
                elif step == 4:
                    c.call("watch", 3, node="s8", create_request=prefix(name))
                elif step == 5:
                    c.call("get", 1, node="s8", serializable=c.rng.random() < 0.7, **prefix(name))
                elif step == 6:
                    tidemarks.append(c.rng.choice(members).status().get("tidemark_index", 0))
                    time.sleep(0.01)
                else:
                    c.call("lock", 40, False, tag="lock", name=f"lock{turn}", lease=sessions[step - 7])
                    c.insist("unlock", limit=1, key=f"lock{turn}/{sessions[step - 7]:x}")
        threads = [background(repeat, i) for i in range(15)]
        time.sleep(3.5)
        victims, before = random.sample(members, random.choice((2, 2, 3))), members[0].reported_loss()
        for n in victims:
            n.proc.kill()
        each(Machine.drop_unflushed_writes, victims)
        is_on, tidemark = False, max(tidemarks)
        each(Machine.reboot, victims)
        began = now()
        for n in victims:
            n.start()
        await_all()
        left = root.insist("ttl", limit=1, ID=lease)
        if members[0].reported_loss() != before:
            counts["losses"] += 1
            require(left["r"].get("TTL", 0) >= 6 - (left["t1"] - began) - 2, f"the lease has {left['r']} after {left['t1'] - began:.1f} s")
            counts["least TTL after a loss"] = min(counts["least TTL after a loss"] or 9, left["r"].get("TTL", 0))
        for _ in range(10):
            for _ in sessions if any(t.is_alive() for t in threads) and now() > began + 12 else ():
                print("waiting:", root.insist("get", limit=1, **prefix(f"lock{turn}"))["r"])
                break
            until(lambda: not any(t.is_alive() for t in threads), 2)
        queue = root.insist("get", limit=1, **prefix(f"lock{turn}"))["r"].get("kvs")
        require(queue or not any(t.is_alive() for t in threads), "a call waits for a lock whose queue is empty")
        for it in sessions:
            root.insist("revoke", "not found", limit=1, ID=it)
        for it in threads:
            it.join()
        stored = {kv["key"]: kv["mod_revision"] for kv in root.insist("get", limit=5, **prefix(name))["r"].get("kvs", [])}
        for c in RECORD[:]:
            if c["m"] == "put" and c["r"]:
                counts["lost writes" if c["q"]["key"] not in stored else "kept writes"] += 1
                require(c["rev"] > tidemark or c["q"]["key"] in stored, f"{c} is lost below the tidemark {tidemark}")
            elif c["m"] == "role_add" and c["r"] and c["t1"] > began - 2:
                counts["roles"] += 1
                require("already exists" in root.insist("role_add", "already exists", limit=5, name=c["q"]["name"])["words"], f"{c} is lost")
            elif c["node"] == "s8" and c["m"] in ("get", "watch") and (c["q"].get("key") == name + "/" or c["m"] == "watch"):
                for kv in (c["r"] or {}).get("kvs", []) + [e["kv"] for _, reply in c["all"] for e in reply.get("events", [])]:
                    counts["rows at the standby"] += 1
                    require(stored.get(kv["key"]) == kv["mod_revision"], f"the standby has shown {kv}, which is lost")
            elif c["tag"] == "lock":
                counts[f"lock {c['code']}"] += 1
    return str(dict(counts))
