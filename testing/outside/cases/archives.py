"""The archive, against a record of what clients were told, and beside one machine whose clock is wrong."""

import base64
import datetime
import json
import os
import random
import subprocess
import threading
import time
from pathlib import Path

from cases import case
from cases.record import FS_FREEZE, Machine, Run, ioctl
from etcd import Client, Message
from rig import Node, Rig, background, by_role, control, each, fill_small, insist, premise, require, serving, start, until

Rows = dict[str, tuple[int, bytes]]


def run(rig: Rig, *argv: object, clock: str = "") -> subprocess.CompletedProcess[str]:
    shifted = ["env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-m", "-f", clock] * bool(clock)
    return subprocess.run([*shifted, rig.binary, *map(str, argv)], capture_output=True, text=True, timeout=150)


def status(rig: Rig, url: Path) -> dict:
    done = run(rig, "archive", "status", url, "--json")
    return json.loads(done.stdout) if done.returncode == 0 else {}


def archived(rig: Rig, url: Path, revision: int) -> dict:
    require(until(lambda: (status(rig, url).get("last_revision") or 0) >= revision, 60, 0.3), lambda: f"{revision} is not archived: {status(rig, url)}")
    return status(rig, url)


def export(rig: Rig, url: Path, prefix: str, point: object) -> Rows:
    done = run(rig, "export", url, "--prefix", prefix, "--until", point, "--work-dir", rig.root)
    require(done.returncode == 0, f"no export as of {point}: {done.stderr}")
    rows = map(json.loads, done.stdout.splitlines())
    return {base64.b64decode(it["key"]).decode(): (it["mod_revision"], base64.b64decode(it["value"])) for it in rows}


def rows_of(reply: Message) -> Rows:
    return {it.one(1).decode(): (it.one(3), it.one(5)) for it in reply.subs(2)}


def stamp(seconds: float) -> str:
    return datetime.datetime.fromtimestamp(seconds, datetime.UTC).isoformat(timespec="milliseconds")


class Sales:
    """Puts a new key each time, and notes when each was sent and what was answered."""

    def __init__(self, nodes: list[Node]) -> None:
        self.sent: dict[str, tuple[float, bytes]] = {}
        self.acknowledged: dict[str, tuple[float, int]] = {}
        self.ended = threading.Event()
        self.threads = [background(self.sell, Client(it.address), it.name) for it in nodes]

    def sell(self, client: Client, name: str) -> None:
        while not self.ended.wait(0.02):
            key, value = f"sale/{name}/{len(self.sent)}", os.urandom(random.choice([8, 2000]))
            self.sent[key] = time.time(), value
            if reply := client.put(key, value, 2):
                self.acknowledged[key] = time.time(), reply.revision()

    def end(self) -> None:
        self.ended.set()
        for thread in self.threads:
            thread.join()


def writer_among(nodes: list[Node]) -> Node:
    def is_writer(node: Node) -> bool:
        code, text = node.http("/status")
        return code == 200 and json.loads(text)["archive"]["is_writer"]
    return control(until(lambda: next(filter(is_writer, nodes), None), 30), "no member uploads")


@case("archive-through-faults-strict", durability="strict", keep="30d")
@case("archive-through-faults-relaxed", durability="relaxed", keep="30d")
@case("archive-through-faults-and-pruning", durability="strict", keep="16s")
def through_faults(rig: Rig, durability: str, keep: str) -> str:
    """The uploader and the leader are killed, paused and powered off (disarmed: not) under sales, beside large deletes. Each export
    must have exactly the sales up to its revision, and none that was sent after its time. No object may have a readable key."""
    url, key = rig.root / "archive", rig.root / "key"
    key.write_text(run(rig, "archive", "new-key").stdout)
    os.environ["TIDEMARK_ARCHIVE_KEY_FILE"] = str(key)
    nodes = rig.cluster(3, archive=url, archive_keep=keep, durability=durability, log_retain="256MiB")
    sales, deletes = Sales(nodes), []
    for turn in range(6):
        fill_small(nodes[0], 5000)
        deletes.append(insist(nodes[0].etcd.delete, "k/").revision())
        victim = writer_among(nodes) if turn % 2 else by_role(nodes)[0]
        if rig.armed and turn in (2, 3):
            victim.pause()
            time.sleep(5)
            victim.resume()
        elif rig.armed:
            victim.power_off() if turn > 3 else victim.stop()
            time.sleep(3)
            start([victim])
        serving(nodes)
    # With a keep of 16 s, the first pruning is due only after 24 to 28 s, and the faults may end sooner.
    until(lambda: keep == "30d" or status(rig, url)["first_revision"] > 1, 12, 0.5)
    sales.end()
    last = insist(nodes[0].etcd.get, "sale/")
    ledger = rows_of(last)
    require(all(ledger.get(name) == (revision, sales.sent[name][1]) for name, (_, revision) in sales.acknowledged.items()), "the cluster lost a sale")
    archived(rig, url, last.revision())
    for node in nodes:
        node.stop()
    covered = status(rig, url)
    require(not covered["gaps"], covered)
    require((done := run(rig, "archive", "verify", url)).returncode == 0, done.stdout + done.stderr)
    require(not any(b"sale/" in it.read_bytes() for it in url.rglob("*") if it.is_file()), "an object is readable")
    first = covered["first_revision"]
    for revision in [first, last.revision(), *(it["revision"] for it in covered["bases"][1:]), *random.sample(range(first, last.revision()), 4)]:
        require(export(rig, url, "sale/", revision) == {name: it for name, it in ledger.items() if it[0] <= revision}, f"revision {revision} differs")
    for revision in [it for it in deletes if it >= first][-2:]:
        require(not export(rig, url, "k/", revision), f"the delete of revision {revision} is undone")
    begin, end = (datetime.datetime.fromisoformat(covered[it]).timestamp() for it in ("first_time", "last_time"))
    require(keep == "30d" or (first > 1 and end - begin >= 16), f"it has not kept its time: {covered}")
    lacking = 0.0
    for moment in (random.uniform(begin + 1, end) for _ in range(6)):
        rows = export(rig, url, "sale/", stamp(moment))
        require(all(sales.sent[name][0] <= moment for name in rows), f"{stamp(moment)} has a later sale")
        lacking = max([lacking, *(moment - at for name, (at, _) in sales.acknowledged.items() if name not in rows)])
    return f"{len(ledger)} sales, {len(covered['bases'])} bases. A time lacked at most {lacking:.2f} s"


@case("archive-through-a-relaxed-loss")
def through_loss(rig: Rig) -> str:
    """The drives of a relaxed cluster stop flushing for 2 s, and it loses power. The archive must have no lost sale, and go on without a gap."""
    url = rig.root / "archive"
    machines = Run(rig, 3, "relaxed", election_timeout="4s", archive=url)
    sales = Sales(rig.boot(nodes := machines.nodes))
    archived(rig, url, 100)
    each(lambda it: ioctl(it.layers[0][1], FS_FREEZE), nodes * rig.armed)
    time.sleep(2)
    for node in nodes:
        node.proc.kill()
    each(Machine.drop_unflushed_writes, nodes * rig.armed)
    each(Machine.reboot if rig.armed else Machine.stop, nodes)
    machines.heal()
    time.sleep(2)
    sales.end()
    last = insist(nodes[0].etcd.get, "sale/")
    lost = sales.acknowledged.keys() - rows_of(last).keys()
    premise(lost or not rig.armed, "the power cut has lost nothing")
    require(not archived(rig, url, last.revision())["gaps"], "the archive has a gap")
    require(export(rig, url, "sale/", last.revision()) == rows_of(last), "the archive differs from the cluster")
    return f"it lacks the {len(lost)} lost sales, and no other"


@case("archive-beside-a-slow-clock")
def slow_clock(rig: Rig) -> str:
    """After a mistaken delete, a machine whose clock is a minute slow (disarmed: right) takes a backup. A time before the delete must still have the key."""
    url = rig.root / "archive"
    [node] = rig.cluster(1, archive=url)
    insist(node.etcd.put, "sale/1", "ada")
    time.sleep(4)
    insist(node.etcd.delete, "sale/1")
    deleted = time.time()
    done = run(rig, "backup", url, "--endpoints", node.address, "--work-dir", rig.root, clock="-60s" * rig.armed)
    control(done.returncode == 0, done.stderr)
    archived(rig, url, insist(node.etcd.put, "other", "x").revision() + 1)
    require(export(rig, url, "sale/", stamp(deleted - 2)), "a time before the delete has the delete")
    return "the key is there"


@case("archive-beside-a-fast-clock")
def fast_clock(rig: Rig) -> str:
    """A machine whose clock is a year fast (disarmed: right) takes a backup that keeps 30 days. Nothing may be pruned, and no later time be covered."""
    url = rig.root / "archive"
    [node] = rig.cluster(1, archive=url)
    for clock in ["", "+365d" * rig.armed]:
        archived(rig, url, insist(node.etcd.put, "sale/1", "ada").revision() + 1)
        done = run(rig, "backup", url, "--endpoints", node.address, "--work-dir", rig.root, "--archive-keep", "30d", clock=clock)
        control(done.returncode == 0, done.stderr)
    covered = archived(rig, url, insist(node.etcd.put, "sale/2", "ben").revision() + 1)
    require(covered["first_revision"] == 1, f"the past is pruned: {covered}")
    require(datetime.datetime.fromisoformat(covered["last_time"]).timestamp() <= time.time(), f"it covers the future: {covered}")
    return "all is kept"


@case("archive-emptied-under-sales", is_idle=False)
@case("archive-emptied-while-idle", is_idle=True)
def emptied(rig: Rig, is_idle: bool) -> str:
    """An archive is moved away (disarmed: not). The member must begin another, or raise an alarm that a backup ends. It must go on deleting old manifests."""
    url = rig.root / "archive"
    [node] = rig.cluster(1, archive=url)
    def numbers() -> list[int]:
        return [2**64 - 1 - int(it.name) for it in url.glob("manifests/*") if it.name.isdigit()] or [0]
    def alarm() -> str:
        return json.loads(node.http("/status")[1])["archive"]["alarm"] or ""
    sales = Sales([node])
    control(until(lambda: max(numbers()) > 140, 120), "too few manifests")
    if is_idle:
        sales.end()
        time.sleep(2)
    if rig.armed:
        url.rename(rig.root / "earlier")
    if is_idle:
        time.sleep(12)
        sales = Sales([node])
    control(until(lambda: max(numbers()) > 100, 120), "too few manifests")
    time.sleep(3)
    require(len(numbers()) < 80, f"it keeps {len(numbers())} manifests")
    if is_broken := run(rig, "export", url, "--prefix", "none", "--work-dir", rig.root).returncode != 0:
        require(until(lambda: "cannot be restored" in alarm(), 60), "nothing can be restored, and there is no alarm")
        control((done := run(rig, "backup", url, "--endpoints", node.address, "--work-dir", rig.root)).returncode == 0, done.stderr)
        require(until(lambda: not alarm(), 60), alarm)
    sales.end()
    last = max(revision for _, revision in sales.acknowledged.values())
    archived(rig, url, last)
    require(export(rig, url, "sale/", last).keys() >= sales.acknowledged.keys(), "it lacks a sale")
    return "a backup has ended its alarm" if is_broken else "it restores"


@case("archive-errors-keep-secrets")
def secrets(rig: Rig) -> str:
    """A key is given for its file, and a password in a URL, by flag, variable and file. No error may repeat them. An empty variable counts as unset."""
    key, url, config = run(rig, "archive", "new-key").stdout.strip(), "s3://id:hunter2@ledger/prod", rig.root / "config.toml"
    config.write_text(f'archive = "{url}"\n')
    said = [run(rig, "archive", "status", rig.root, "--archive-key-file", it).stderr for it in (key, f"'{key}'")]
    said += [run(rig, "archive", "status", url).stderr, run(rig, "serve", "--config", config).stderr]
    os.environ |= {"TIDEMARK_ARCHIVE": url, "TIDEMARK_ARCHIVE_KEY_FILE": ""}
    said.append(run(rig, "serve").stderr)
    require(all(it and key not in it and "hunter2" not in it for it in said), said)
    require("no archive" in (words := run(rig, "archive", "status", rig.root).stderr), words)
    return "no secret is repeated"


@case("put-back-beside-the-largest-value")
def largest_value(rig: Rig) -> str:
    """The first key of an export has the largest value that a put takes. `put-back` must name it, put the others back, and keep a newer sale."""
    url, file = rig.root / "archive", rig.root / "deleted.jsonl"
    [node] = rig.cluster(1, archive=url)
    insist(node.etcd.put, "sale/0", bytes((3 << 19) - 12))
    revision = max(insist(node.etcd.put, f"sale/{it}", "ada").revision() for it in range(1, 2000))
    archived(rig, url, revision)
    insist(node.etcd.delete, "sale/")
    insist(node.etcd.put, "sale/7", "ben")
    file.write_text(run(rig, "export", url, "--prefix", "sale/", "--until", revision, "--work-dir", rig.root).stdout)
    done = run(rig, "put-back", file, "--endpoints", node.address)
    rows = insist(node.etcd.get, "sale/").rows()
    require(rows == {f"sale/{it}": b"ben" if it == 7 else b"ada" for it in range(1, 2000)}, f"it has {len(rows)} keys: {done.stderr}")
    require(done.returncode == 1 and "- sale/0 is refused" in done.stdout and "- sale/7\n" in done.stdout, done.stdout)
    return "the others are back"
