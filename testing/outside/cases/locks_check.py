"""Checks the record of `locks_record.py` against the history that its watches have shown."""
import bisect
import collections
from typing import Any

Row = dict[str, Any]


def brief(c: Row) -> str:
    return f"{c['m']} {c['q']} at {c['node']} {'json' if c['json'] else 'grpc'} {c['style']} {c['limit']} [{c['t0']:.3f}, {c['t1']:.3f}] -> {str(c['r'])[:300]} {c['code']} {c['words'][:120]}"


def check(plan: Row, rows: list[Row]) -> tuple[dict[str, list[str]], collections.Counter[str]]:
    wrong, counts, of, notes = collections.defaultdict(list), collections.Counter(), collections.defaultdict(list), collections.defaultdict(list)
    for c in sorted(rows, key=lambda c: c["t0"]):
        (notes if c.get("note") else of)[c["m"]].append(c)
    def judge(kind: str, ok: object, why: Any) -> None:
        counts[kind] += 1
        if not ok:
            wrong[kind].append(why() if callable(why) else why)
    counts["calls"], counts["faults"] = sum(map(len, of.values())), len(notes["fault"])

    events, seen_at = collections.defaultdict(dict), {}
    for c in of["watch"]:
        for at, reply in c["all"] if c["tag"] == "history" else ():
            for e in reply.get("events", []):
                kv, revision = None if e.get("type") else e["kv"], e["kv"]["mod_revision"]
                judge("V1 same events", events[revision].setdefault(e["kv"]["key"], kv) == kv, f"{e}")
                seen_at[revision] = min(at, seen_at.get(revision, at))
    versions, heads, queues = collections.defaultdict(list), collections.defaultdict(list), collections.defaultdict(dict)
    for revision in sorted(events):
        for key, kv in events[revision].items():
            versions[key].append((revision, kv))
            name = key.rpartition("/")[0]
            if name.startswith(("lock", "election", "short", "blocked", "era/", "once")):
                for queue in {name, "/".join(key.split("/")[:3])} if name.startswith("era") else [name]:
                    queues[queue].update({key: kv}) if kv else queues[queue].pop(key, None)
                    head = min(queues[queue].values(), key=lambda it: it["create_revision"], default=None)
                    if heads[queue] and heads[queue][-1][0] == revision:
                        heads[queue].pop()
                    if not heads[queue] or heads[queue][-1][1] != head:
                        heads[queue].append((revision, head))
    assert "end" in versions, "the history is not whole"
    def at(history: list[tuple[int, Any]], revision: int) -> Any:
        i = bisect.bisect_right(history, revision, key=lambda it: it[0])
        return history[i - 1][1] if i else None
    acks = sorted((c["t1"], c["rev"]) for m in ("put", "txn", "lock", "campaign", "unlock", "resign", "proclaim") for c in of[m] if c["r"])
    floors = [0]
    for _, revision in acks:
        floors.append(max(floors[-1], revision))
    def floor(time: float) -> int:
        """The highest revision that was acknowledged before then."""
        return floors[bisect.bisect_left(acks, (time, 0))]
    def is_refused(c: Row) -> bool:
        return c["code"] not in (None, "LOST", "UNKNOWN")

    # Writes and reads
    values = {(key, kv.get("value")): revision for key, all in versions.items() for revision, kv in all if kv}
    for c in of["put"] + of["txn"]:
        put = c["q"]["success"][0]["request_put"] if c["m"] == "txn" else c["q"]
        if put["key"].startswith(("tick/", "leased/")) or put["value"].startswith(("user", "root")):
            found = values.get((put["key"], put["value"]))
            c["r"] and judge("W1", found == c["rev"], lambda: brief(c))
            is_refused(c) and judge("W6", not found, lambda: brief(c))
    shown = collections.defaultdict(list)
    for c in of["get"]:
        if c["r"]:
            q, revision = c["q"], c["q"].get("revision") or c["rev"]
            got = {kv["key"]: kv for kv in c["r"].get("kvs", [])}
            keys = [q["key"]] if "range_end" not in q else ["tick/0", "tick/1"] if q["key"] == "tick/" else [k for k in versions if q["key"] <= k < q["range_end"]]
            judge("R3 rows", got == {k: kv for k in keys if (kv := at(versions.get(k, []), revision))}, lambda: brief(c))
            if not q.get("serializable") or plan["users"] and (c["tag"] or not plan["tls"] or c["node"][0] == "s"):
                judge("R1", c["rev"] >= floor(c["t0"]), lambda: brief(c))
            elif c["node"][0] == "s":
                judge("S2 staleness", c["rev"] >= floor(c["t0"] - 2), lambda: brief(c))
    for m in ("get", "put", "txn", "lock", "campaign", "unlock", "resign", "proclaim", "leader", "grant", "renew", "ttl", "revoke"):
        for c in of[m]:
            c["r"] and shown[c["node"]].append((c["t1"], c["rev"]))
    for node, all in shown.items():
        all.sort()
        highs = [0]
        for _, revision in all:
            highs.append(max(highs[-1], revision))
        for c in of["get"]:
            if c["r"] and c["node"] == node and c["q"].get("serializable"):
                judge("R2/S2 never back", c["rev"] >= highs[bisect.bisect_left(all, (c["t0"], 0))], lambda: f"{highs[bisect.bisect_left(all, (c['t0'], 0))]} {brief(c)}")

    # Locks and elections
    for c in of["lock"] + of["campaign"]:
        key = f"{c['q']['name']}/{c['q']['lease']:x}"
        if c["r"]:
            head = at(heads[c["q"]["name"]], c["rev"])
            judge("L7 winner is the oldest", head and head["key"] == key and c["rev"] >= floor(c["t0"]), lambda: f"{head} {brief(c)}")
            if head and c["m"] == "campaign":
                judge("L8 winner's value", head.get("value") == c["q"]["value"] and head["create_revision"] == c["r"]["leader"]["rev"], lambda: f"{head} {brief(c)}")
    for h in notes["hold"]:
        key = f"{h['name']}/{h['lease']:x}"
        gone = [revision for revision, kv in versions[key] if not kv and h["won"] < revision <= h["through"]]
        judge("L7 holder keeps it", not gone, lambda: f"deleted at {gone}, through {h['through']}: {brief(h['call'])}")
    sent = collections.defaultdict(list)
    for c in of["campaign"] + of["proclaim"]:
        if c["q"].get("name") not in ("short", "blocked"):
            sent[c["q"]["leader"]["key"] if c["m"] == "proclaim" else f"{c['q']['name']}/{c['q']['lease']:x}"].append(c)
    for key, calls in sent.items():
        last_use = {c["q"]["value"]: c["tag"] for c in calls}
        for c in calls:
            if c["r"]:
                until = min([r for r, kv in versions[key] if not kv and r > c["rev"]], default=1 << 62)
                late = [(r, kv["value"]) for r, kv in versions[key] if c["rev"] < r < until and last_use[kv["value"]] < c["tag"]]
                judge("L8 no late value", not late, lambda: f"{late} after {brief(c)}")
            if c["m"] == "proclaim" and is_refused(c):
                judge("W6 proclaim", (key, c["q"]["value"]) not in values, lambda: brief(c))
            if c["m"] == "proclaim" and c["r"]:
                judge("L7 proclaim", values.get((key, c["q"]["value"])) == c["rev"], lambda: brief(c))
    after = {c["q"]["key"]: c for c in of["get"] if c["tag"] == "after" and c["r"]}
    for c in of["lock"] + of["campaign"]:
        if c["q"]["name"] == "blocked" and (key := f"blocked/{c['q']['lease']:x}") != plan["blocker"]:
            if is_refused(c):
                judge("L8 refused call has left", not (key in after and after[key]["r"].get("kvs")) and key not in queues["blocked"], lambda: f"{versions[key]} {brief(c)}")
            elif c["code"] == "LOST" and not any(d["node"] == c["node"] and c["t0"] - 1 < d["t0"] < c["t1"] + 25 for d in notes["died"] + notes["stopped"]):
                judge("L8 cancelled call leaves", key not in queues["blocked"], lambda: f"{versions[key]} {brief(c)}")
    for it in notes["stock"]:
        # Go's mutex of 3.4 does not look at its own key again, so it may believe in a key that has expired.
        if at(versions.get(it["key"], []), it["rev"]):
            judge("L7 with etcdctl", at(heads[it["name"]], it["rev"])["key"] == it["key"], f"{it}")
    for left in notes["left"]:
        judge("L8 nothing stays after a retry has left", not queues[left["name"]], lambda: f"{[versions[k] for k in queues[left['name']]]} " + " | ".join(map(brief, left["calls"])))
    for c in of["leader"]:
        if c["r"]:
            judge("L7 Leader", c["r"].get("kv") == at(heads[c["q"]["name"]], c["rev"]) and c["rev"] >= floor(c["t0"]), lambda: brief(c))
    for c in of["observe"]:
        if got := [reply["kv"] for _, reply in c["all"]]:
            all = [kv for _, kv in heads[c["q"]["name"]] if kv]
            start = all.index(got[0]) if got[0] in all else -1
            judge("L7 Observe", all[start:start + len(got)] == got and c["all"][0][1]["header"]["revision"] >= floor(c["t0"]),
                  lambda: f"{[it['mod_revision'] for it in got]} for {[it['mod_revision'] for it in all[start:start + len(got)]]} {brief(c)}")

    # Leases
    uses = collections.defaultdict(list)
    for c in of["grant"] + of["renew"] + of["ttl"]:
        uses[c["q"]["ID"]].append(c)
    ticks = sorted(c["t1"] for c in of["put"] if c["r"] and c["q"]["key"].startswith("tick/"))
    troubles = [(f["t0"], next((r["t0"] for r in notes["ready"] if r["t0"] > f["t0"]), 1e18)) for f in notes["fault"]]
    stops = [(max(d["t0"] for d in notes["died"] if f["t0"] < d["t0"] < h["t0"]), h["t0"]) for f, h in zip(notes["fault"], notes["healed"]) if f["kind"] in ("blackout", "election", "kill-all")]
    for lease, calls in uses.items():
        ttl = calls[0]["q"]["TTL"]
        ends = [r for i in range(3) for r, kv in versions.get(f"leased/{lease:x}/{i}", []) if not kv]
        if ends:
            judge("L2", len(ends) == 3 and len(set(ends)) == 1, f"{lease:x} {ends}")
        if ttl > 100:
            continue
        is_gone = lambda c: c["r"] and c["r"].get("TTL", 0) == (-1 if c["m"] == "ttl" else 0)  # noqa: E731
        renewals = [c for c in calls if c["m"] != "ttl" and c["r"] and c["r"].get("TTL")]
        if not renewals or not (gone := min([c["t1"] for c in calls if is_gone(c)] + [seen_at[r] for r in ends], default=None)):
            continue
        judge("L1", gone >= renewals[-1]["t0"] + ttl, lambda: f"gone at {gone:.3f}: {brief(renewals[-1])}")
        for down, up in stops:
            if renewals[-1]["t1"] < down < renewals[-1]["t0"] + ttl:
                judge("L3 time stops", gone >= renewals[-1]["t0"] + ttl + up - down - 0.3, lambda: f"gone at {gone:.3f}, down {down:.3f} to {up:.3f}: {brief(renewals[-1])}")
        for c in calls:
            if c["r"] and not is_gone(c):
                judge("L1 stays ended", c["t0"] < gone, lambda: f"gone at {gone:.3f}: {brief(c)}")
                c["m"] == "ttl" and judge("L1 time left", gone >= c["t0"] + c["r"].get("TTL", 0), lambda: f"gone at {gone:.3f}: {brief(c)}")
        alive, last = max(c["t0"] for c in calls if c["r"] and not is_gone(c)), [c for c in calls if c["m"] != "ttl" and not is_gone(c)]
        if [c for c in last if not c["r"] and not is_refused(c)]:
            continue
        began = renewals[-1]["t1"]
        span = [began, *ticks[bisect.bisect(ticks, began):bisect.bisect(ticks, alive)], alive]
        outage = sum(b - a for a, b in zip(span, span[1:]) if b - a > 0.15)
        late, had_fault = alive - began - ttl - outage, any(a < alive and b > began for a, b in troubles)
        judge("L3 keeps its time" if had_fault else "L1 lateness", late < 1.2, lambda: f"{lease:x} is {late:.2f} late beyond {outage:.2f} [{began:.2f}, {alive:.2f}]")
        counts["latest lease, ms"] = max(counts["latest lease, ms"], int(late * 1000))

    # Rights
    eras = {e["name"]: e for e in notes["era"]}
    for c in of["add"]:
        found = versions.get(c["q"]["key"], [])
        c["r"] and judge("W8 Add", [r for r, _ in found] == [c["rev"]], lambda: brief(c))
        is_refused(c) and judge("W6", not found, lambda: brief(c))
    for m in ("put", "txn", "add", "get", "leader", "renew", "ttl", "lock", "watch", "observe"):
        for c in of[m]:
            if not (e := isinstance(c["tag"], str) and eras.get(c["tag"])):
                continue
            got = [ev["kv"] for _, reply in c["all"] for ev in reply.get("events", [])] + [reply["kv"] for _, reply in c["all"] if "kv" in reply]
            if c["t0"] > e["ended"]:
                judge("U3 old token" if e["way"] == "passwd" else "U1 refused", not c["r"] and not got, lambda: f"{e} {brief(c)}")
            elif e["rev"] and (c["r"] or got):
                judge("U1 nothing later", all_below(got, e["rev"]) and (c["rev"] <= e["rev"] or m == "lock" or not c["r"]), lambda: f"{e} {[it['mod_revision'] for it in got][-3:]} {brief(c)}")
            if c["t0"] > e["granted"] and c["t1"] < e["asked"]:
                denied = c["code"] in ("PERMISSION_DENIED", "UNAUTHENTICATED") or any("denied" in reply.get("cancel_reason", "") for _, reply in c["all"])
                judge("U2 allowed", not denied, lambda: f"{e} {c['all'][:1]} {brief(c)}")
            if m == "watch" and got:
                start = c["q"]["create_request"]["start_revision"] or got[0]["mod_revision"]
                due = sorted((r, k) for k, all in versions.items() if k.startswith(c["tag"] + "/") for r, _ in all if start <= r <= got[-1]["mod_revision"])
                judge("V1", sorted((it["mod_revision"], it["key"]) for it in got) == due, lambda: brief(c))
    for (key, value), revision in values.items():
        if value and value.startswith("user") and (e := eras.get(key.rpartition("/")[0])) and e["rev"]:
            judge("U1 no later write", revision < e["rev"], f"{key} {revision} {e}")

    for c in of["login"]:
        if c["tag"] == "old":
            judge("U3 old password", not c["r"], lambda: brief(c))
        elif c["tag"] == "new":
            judge("U3 new password", "authentication failed" not in c["words"], lambda: brief(c))
    for c in notes["terminated"]:
        judge("X2 exit", c["status"] == 0 and c["took"] < 60, f"{c}")
    for c in notes["status"]:
        if c["status"].get("ready") is False:
            judge("F11 says why", c["status"]["waiting"], f"{c}")

    for f, h in zip(notes["fault"], notes["healed"]):
        for c in of["watch"]:
            if f["kind"] == "cut" and c["node"] in f["victims"] and isinstance(c["tag"], tuple) and c["all"] and c["all"][0][0] < f["t0"] < c["t1"]:
                if not c["tag"][1]:
                    judge("V6 silent when cut off", c["t1"] > h["t0"] or c["code"] in ("LOST", "DEADLINE_EXCEEDED"), lambda: f"{f} {brief(c)}")
                elif h["t0"] - f["t0"] > 6:
                    judge("V6 hasleader", c["t1"] < h["t0"], lambda: f"{f} {brief(c)}")
    for c in of["watch"]:
        if isinstance(c["tag"], tuple) and is_refused(c):
            judge("V6 code", c["code"] in ("UNAVAILABLE", "DEADLINE_EXCEEDED"), lambda: brief(c))

    # Terms and votes
    leaders, votes, terms = {}, {}, collections.defaultdict(int)
    for c in sorted(notes["status"] + notes["disk"] + notes["wiped"], key=lambda c: c["t0"]):
        node = c["node"]
        if c["m"] == "wiped":
            terms[node], votes = 0, {k: v for k, v in votes.items() if k[0] != node}
        elif c["m"] == "disk" and c["term"] is not None:
            judge("B9 term on disk", c["term"] >= terms[node], f"{c} after {terms[node]}")
            if c["vote"] or (node, c["term"]) in votes:
                judge("B9 vote on disk", votes.setdefault((node, c["term"]), c["vote"]) == c["vote"], f"{c}")
            terms[node] = max(terms[node], c["term"])
        elif c["m"] == "status" and node[0] == "n":
            s = c["status"]
            judge("B9 term", s["term"] >= terms[node], f"{c} after {terms[node]}")
            terms[node] = max(terms[node], s["term"])
            if s["role"] == "leader":
                judge("B9 one leader", leaders.setdefault(s["term"], node) == node, f"{c}")
        elif c["m"] == "status" and (lag := (c["status"]["standby"] or {}).get("lag_seconds")) is not None and c["status"].get("committed_index") and c["t0"] - c["asked"] < 0.2:
            judge("S6 lag", c["status"].get("committed_index") >= floor(c["asked"] - lag - 0.3), f"{c} {floor(c['asked'] - lag - 0.3)}")
    counts["terms"] = len(leaders)
    judge("F1/F13 heals", not notes["stuck"], lambda: f"{notes['fault'][-1]} {notes['stuck']}")
    for c in of["get"]:
        c["code"] and judge("F8 no DATA_LOSS", c["code"] != "DATA_LOSS", lambda: brief(c))
    return dict(wrong), counts


def all_below(rows: list[Row], revision: int) -> bool:
    return all(it["mod_revision"] <= revision for it in rows)
