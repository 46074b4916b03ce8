"""The archive's tools beside a mount that returns, a store with ordinary latency or a narrow link, damage, and backups alone."""

import ctypes
import json
import os
import signal
import subprocess
import time

from cases import case
from cases.archives import Sales, archived, export, rows_of, run, stamp, status, writer_among
from cases.operating import live_places, status_of
from cases.small_s3 import Door, Store
from etcd import LOCAL
from rig import MB, Node, Rig, capped_classes, control, endpoints, fill, flip, insist, outrun, premise, require, row, serving, sh, start, stop, until

S3 = "s3://ledger/prod"


def alarms(nodes: list[Node]) -> list[str]:
    return [it for node in nodes if (it := json.loads(node.http("/status")[1])["archive"]["alarm"])]


def narrow(door: Door, mbit: int) -> None:
    """Caps each direction of the traffic with that endpoint."""
    capped_classes(2, mbit)
    for number, port in enumerate(["sport", "dport"], 1):
        sh(*f"tc filter add dev lo parent 1: protocol ip u32 match ip {port} {door.server_address[1]} 0xffff flowid 1:{number}".split())


def back_up(rig: Rig, url: object, nodes: list[Node], *flags: object, clock: str = "") -> subprocess.CompletedProcess[str]:
    done = run(rig, "backup", url, "--endpoints", endpoints(nodes), "--work-dir", rig.root, *flags, clock=clock)
    print("backup ->", done.returncode, done.stdout, done.stderr)
    return done


@case("archive-mount-returns-to-one-member", is_everywhere=False)
@case("archive-mount-returns-after-its-alarm", is_everywhere=True)
def mount_returns(rig: Rig, is_everywhere: bool) -> str:
    """Each member has its own mount of the archive's directory. Under sales, the uploader's is unmounted for 3 s, or all are until
    the alarm comes (disarmed: none), and they are mounted again. Afterwards the present must be restorable, or a member raise an alarm."""
    share, nodes = rig.root / "share", rig.nodes(3, log_retain="256MiB")
    share.mkdir()
    for node in nodes:
        (mount := rig.root / f"mnt-{node}").mkdir()
        sh("mount", "--bind", share, mount)
        node.flags["archive"] = mount
    sales = Sales(rig.boot(nodes))
    archived(rig, share, 600)
    hit = (nodes if is_everywhere else [writer_among(nodes)]) * rig.armed
    for node in hit:
        sh("umount", "--lazy", node.flags["archive"])
    time.sleep(3)
    if is_everywhere and hit:
        until(lambda: alarms(nodes), 30)
        print("while unmounted:", alarms(nodes))
    for node in hit:
        sh("mount", "--bind", share, node.flags["archive"])
    time.sleep(25)
    said = alarms(nodes)
    sales.end()
    last = insist(nodes[0].etcd.get, "sale/")
    covered = archived(rig, share, last.revision())
    done = run(rig, "export", share, "--prefix", "sale/", "--work-dir", rig.root)
    print(covered, run(rig, "archive", "verify", share).stdout)
    if done.returncode == 0:
        require(export(rig, share, "sale/", last.revision()) == rows_of(last), "the archive differs from the cluster")
        return "the present can be restored"
    print("restore:", rig.restore(nodes[0], share))
    require(said, f"no member has an alarm, and `archive status` shows revisions {covered['first_revision']} to {covered['last_revision']} "
                  f"with the gaps {covered['gaps']}, but: {done.stderr.strip()[-200:]}")
    return f"it raises an alarm: {said[0]}"


@case("backup-from-afar-beside-a-live-archive")
def backup_starves(rig: Rig) -> str:
    """S3 is beside the members, and 250 ms from the operator. `tidemark backup` adds a base of under 1 MB while 100 sales a
    second go on (disarmed: after they have stopped). It must succeed within 100 s."""
    store = Store()
    Door(store).use()
    nodes = rig.cluster(3, archive=S3, log_retain="256MiB")
    sales = Sales(nodes)
    archived(rig, S3, 300)
    if not rig.armed:
        sales.end()
    (door := Door(store, 0.25)).use()
    began = time.monotonic()
    backup = subprocess.Popen([rig.binary, "backup", S3, "--endpoints", endpoints(nodes), "--work-dir", rig.root], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    has_ended = until(lambda: backup.poll() is not None, 100)
    backup.kill()
    words = backup.communicate()[0]
    require(has_ended, f"the backup has not ended after 100 s. It has lost {door.creates[412]} creates and won {door.creates[200]}, and said: {words[-120:]}")
    require(backup.returncode == 0, words)
    return f"it took {time.monotonic() - began:.0f} s, and lost {door.creates[412]} creates"


@case("archive-is-verified-over-a-narrow-link", waits=180, command="verify")
@case("archive-is-restored-over-a-narrow-link", waits=180, command="restore")
def narrow_link(rig: Rig, command: str) -> str:
    """A backup of 192 MiB in S3 is read over a sound link of 8 Mbit/s (disarmed: without a limit), which carries it in 210 s. That must succeed in 380 s."""
    store = Store()
    Door(store).use()
    [node] = rig.cluster(1)
    fill(node, 192)
    control(back_up(rig, S3, [node]).returncode == 0, "no backup")
    node.wipe()
    (door := Door(store)).use()
    if rig.armed:
        narrow(door, 8)
    flags = [f"--{name.replace('_', '-')}={value}" for name, value in node.flags.items()]
    argv, began = ["archive", "verify", S3] if command == "verify" else ["restore", S3, *flags], time.monotonic()
    tool = subprocess.Popen([rig.binary, *argv], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    until(lambda: tool.poll() is not None, 380)
    tool.kill()
    words, took = tool.communicate()[0], f"after {time.monotonic() - began:.0f} s, in which the link carried {door.carried // MB} MiB"
    require(tool.returncode == 0, f"{command} {'fails' if tool.returncode > 0 else 'is not done'} {took}: {words.strip()[-300:]}")
    return f"it is done {took}"


@case("time-between-two-backups")
def time_between_backups(rig: Rig) -> str:
    """A cluster without `--archive` is backed up to an archive twice. Just after the first, it makes one sale (disarmed: two).
    An export as of 3 s after that sale must have it, or be refused."""
    url = rig.root / "archive"
    [node] = rig.cluster(1)
    insist(node.etcd.put, "sale/0", "ada")
    control(back_up(rig, url, [node], "--archive-keep", "30d").returncode == 0, "no backup")
    for number in range(1, 2 if rig.armed else 3):
        insist(node.etcd.put, f"sale/{number}", "ben")
    time.sleep(3)
    moment = stamp(time.time())
    time.sleep(1)
    control(back_up(rig, url, [node], "--archive-keep", "30d").returncode == 0, "no backup")
    done = run(rig, "export", url, "--prefix", "sale/", "--until", moment, "--work-dir", rig.root)
    if done.returncode != 0:
        return "the time is refused"
    require("sale/1" in export(rig, url, "sale/", moment), f"{moment} lacks a sale that was 3 s old: {run(rig, 'archive', 'status', url).stdout}")
    return "it has the sale"


@case("fast-clock-prunes-an-archive-of-backups")
def fast_clock_prunes(rig: Rig) -> str:
    """Three backups go to an archive with `--archive-keep 30d`. A fourth is taken on a clock that is a year fast (disarmed: right).
    The first is seconds old, and must still be restorable."""
    url, revisions = rig.root / "archive", []
    [node] = rig.cluster(1)
    for number, clock in enumerate(["", "", "", "+365d" * rig.armed]):
        insist(node.etcd.put, "other", "x")
        insist(node.etcd.put, f"sale/{number}", "ada")
        done = back_up(rig, url, [node], "--archive-keep", "30d", clock=clock)
        control(done.returncode == 0 or clock, done.stderr)
        revisions = revisions or [status(rig, url)["last_revision"]]
    require(export(rig, url, "sale/", revisions[0]).keys() == {"sale/0"}, "the first backup differs")
    return "all are kept"


@case("archive-status-shows-the-gaps-after-its-runs")
def hidden_gaps(rig: Rig) -> str:
    """The member stops archiving, since it is restarted without the setting (disarmed: with it), and backups go on.
    Each revision within what `archive status --json` gives, and outside its gaps, must be restorable."""
    url = rig.root / "archive"
    [node] = rig.cluster(1, archive=url)
    archived(rig, url, insist(node.etcd.put, "sale/0", "ada").revision() + 1)
    node.stop(signal.SIGTERM)
    node.flags["archive"] = None if rig.armed else url
    serving(start([node]))
    revisions = []
    for night in range(2):
        revisions.append([insist(node.etcd.put, f"sale/{night}/{it}", "ben").revision() for it in range(50)][25])
        control(back_up(rig, url, [node]).returncode == 0, "no backup")
    time.sleep(2)
    covered = status(rig, url)
    for revision in revisions:
        if not any(it["first_revision"] <= revision <= (it["last_revision"] or revision) for it in covered["gaps"]):
            done = run(rig, "export", url, "--prefix", "sale/", "--until", revision, "--work-dir", rig.root)
            require(done.returncode == 0, f"it shows {covered['first_revision']} to {covered['last_revision']} with the gaps {covered['gaps']}, but: {done.stderr}")
    return "what it shows can be restored"


@case("archive-is-pruned-beside-a-lost-object")
def pruning_stops(rig: Rig) -> str:
    """An archive keeps 8 s. The list of one base is lost (disarmed: not), and newer bases follow. A minute later, that base must be gone."""
    url = rig.root / "archive"
    [node] = rig.cluster(1, archive=url, archive_keep="8s", log_retain="256MiB")
    sales = Sales([node])
    control(until(lambda: status(rig, url).get("first_revision", 0) not in (0, 1, None), 60), "it is never pruned")
    time.sleep(8)
    control(until(lambda: not status(rig, url)["is_taking_base"], 20, 0), "a base is under way")
    victim = status(rig, url)["bases"][-1]
    newest = max((url / "bases").iterdir())
    if rig.armed:
        max(newest.iterdir(), key=lambda it: it.stat().st_mtime_ns).unlink()
        premise(f"the base of revision {victim['revision']}:" in run(rig, "archive", "verify", url).stdout, "another object is lost")
    is_gone = until(lambda: status(rig, url)["first_revision"] > victim["revision"], 60, 1)
    covered, said = status(rig, url), alarms([node])
    sales.end()
    require(is_gone, f"it still has {len(covered['bases'])} bases, from {covered['first_time']} to {covered['last_time']}: {said}")
    return "it is pruned"


@case("archived-backup-names-a-lost-value", is_continuous=False)
@case("archive-keeps-a-value-that-the-cluster-lost", is_continuous=True)
def lost_value(rig: Rig, is_continuous: bool) -> str:
    """One bit of a value flips on the only member (disarmed: none), which knows it. A backup to an archive follows. Unless the archive's
    present then has that value, `backup` or `archive verify` must say so, as they do for a backup in a plain directory."""
    url = rig.root / "archive"
    nodes = [node] = rig.cluster(1, archive=url if is_continuous else None)
    fill(node, 8)
    outrun(nodes)
    if is_continuous:
        premise(not archived(rig, url, insist(node.etcd.put, "other", "x").revision() + 1)["gaps"], "the archive has a gap")
    node.stop(signal.SIGTERM)
    for place in live_places(node, 5) * rig.armed:
        flip(*place)
    serving(start(nodes))
    def is_known() -> bool:
        node.etcd.get(row(5)[0], LOCAL)
        return bool((it := status_of(node)).get("lost_values") and not it.get("damaged_files"))
    control(not rig.armed or until(is_known, 30), "the value never counted as lost")
    backup = back_up(rig, url, nodes, "--archive-keep", "30d")
    verify = run(rig, "archive", "verify", url)
    done = run(rig, "export", url, "--prefix", row(5)[0], "--work-dir", rig.root)
    print([it for it in node.http("/metrics")[1].splitlines() if "last_backup" in it])
    back_up(rig, rig.root / "plain", nodes)
    is_told = backup.returncode != 0 or "WARNING" in backup.stdout + backup.stderr or verify.returncode != 0
    require(done.returncode == 0 or is_told, f"`backup` says: {backup.stdout} `archive verify` says: {verify.stdout.splitlines()[-1]} But: {done.stderr[-250:]}")
    return "it has the value" if done.returncode == 0 else "the loss is reported"


@case("root-adds-a-base-to-the-members-directory")
def backup_by_root(rig: Rig) -> str:
    """The members run as their own user, as in the shipped unit, and archive to a directory. Root (disarmed: that user) runs
    `tidemark backup` with its URL, as the runbook says. The command may refuse, but the members must go on archiving."""
    url, nodes = rig.root / "archive", rig.nodes(3, log_retain="256MiB")
    as_user = "setpriv --reuid=1234 --regid=1234 --clear-groups".split()
    for path in url, rig.root / "state", rig.root / "work":
        path.mkdir()
    for node in nodes:
        node.wrapper, node.flags["archive"] = as_user, url
    sh("chown", "-R", "1234:1234", url, rig.root / "state", rig.root / "work", *(it for node in nodes for it in (node.disk, node.runtime)))
    sales = Sales(rig.boot(nodes))
    archived(rig, url, 300)
    argv = [rig.binary, "backup", url, "--endpoints", endpoints(nodes), "--work-dir", rig.root / "work"]
    done = subprocess.run([*([] if rig.armed else as_user), *argv], capture_output=True, text=True, timeout=100)
    time.sleep(2)
    revision = insist(nodes[0].etcd.put, "other", "x").revision()
    goes_on = until(lambda: status(rig, url)["last_revision"] >= revision, 40, 0.5)
    sales.end()
    require(goes_on, lambda: f"the backup ends with {done.returncode}, and the archive has stood still for 40 s: {alarms(nodes)[:1]}")
    return "the archive goes on"


@case("members-restart-beside-a-hung-archive")
def hung_at_the_start(rig: Rig) -> str:
    """The archive's mount hangs (disarmed: not), as one of NFS does while its server is down. Two members of three are then killed
    and started again. "A store that is slow, down or full never holds up a write", so the cluster must serve within 40 s."""
    url = rig.root / "archive"
    nodes = rig.cluster(3, archive=url)
    archived(rig, url, insist(nodes[0].etcd.put, "sale/0", "ada").revision())
    if rig.armed:
        device = os.open("/dev/fuse", os.O_RDWR)  # nobody answers it
        options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
        control(ctypes.CDLL(None).mount(b"hung", bytes(url), b"fuse", 0, options.encode()) == 0, "cannot mount FUSE")
    require(until(lambda: nodes[0].etcd.put("sale/1", "ben"), 20), "running members take no write")
    stop(nodes[1:])
    lengths = [it.log.stat().st_size for it in nodes[1:]]
    start(nodes[1:])
    require(until(lambda: nodes[0].etcd.put("sale/2", "cy", 2), 40), lambda: f"no write for 40 s. {nodes[1].says()}, /livez: {nodes[1].http('/livez')}, "
                                                                           f"and its log has: {nodes[1].log.read_text()[lengths[0]:]!r}")
    return "the cluster serves"


@case("archive-is-restored-beside-a-base-from-a-fast-clock")
def fast_base(rig: Rig) -> str:
    """A machine whose clock is three days fast (disarmed: right) adds a backup to the members' archive. The cluster is lost.
    A machine whose clock is right must be able to restore the present."""
    url = rig.root / "archive"
    [node] = rig.cluster(1, archive=url)
    archived(rig, url, insist(node.etcd.put, "sale/0", "ada").revision() + 1)
    back_up(rig, url, [node], clock="+3d" * rig.armed)
    archived(rig, url, insist(node.etcd.put, "sale/1", "ben").revision())
    require(rig.restore(node, url), lambda: node.log.read_text().strip()[-250:])
    return "it is restored"


@case("archive-catches-up-over-a-narrow-link", waits=120)
def narrow_uplink(rig: Rig) -> str:
    """Three members share a sound link of 16 Mbit/s to S3 (disarmed: without a limit). They take 64 MiB during an outage of the store, and
    then no more writes. The link carries that in 34 s, and every log has it. The archive must catch up within 240 s."""
    (door := Door(Store())).use()
    nodes = rig.cluster(3, archive=S3, log_retain="1GiB")
    before = archived(rig, S3, insist(nodes[0].etcd.put, "sale/0", "ada").revision() + 1)["last_revision"]
    door.is_down = True
    fill(nodes[0], 64)
    revision = insist(nodes[0].etcd.put, "sale/1", "ben").revision()
    if rig.armed:
        narrow(door, 16)
    door.is_down, door.carried, began = False, 0, time.monotonic()
    Door(door.store).use()
    has_caught_up = until(lambda: status(rig, S3)["last_revision"] >= revision, 240, 2)
    took = f"{time.monotonic() - began:.0f} s, in which the link carried {door.carried // MB} MiB"
    require(has_caught_up, lambda: f"it has gone from revision {before} to {status(rig, S3)['last_revision']} of {revision} in {took}: {alarms(nodes)[:1]}")
    return f"it caught up in {took}"


@case("archive-times-with-a-long-election-timeout")
def coarse_times(rig: Rig) -> str:
    """A cluster has an `election-timeout` of 10 s (disarmed: the default), and no fault. A time may lack the sales of the 100 ms
    before it. For a busy machine's sake, only a median of over 250 ms among 15 times fails."""
    url = rig.root / "archive"
    nodes = rig.cluster(1, archive=url, election_timeout="10s" if rig.armed else None)
    sales = Sales(nodes)
    time.sleep(10)
    sales.end()
    acknowledged = sorted(sales.acknowledged.values())
    archived(rig, url, acknowledged[-1][1])
    def lack(moment: float) -> float:
        rows = export(rig, url, "sale/", stamp(moment))
        return max([0, *(moment - at for name, (at, _) in sales.acknowledged.items() if name not in rows)])
    lacks = sorted(lack(acknowledged[0][0] + 1.5 + 0.47 * it) for it in range(15))
    require(lacks[7] <= 0.25, words := f"a time lacks {lacks[7]:.2f} s of acknowledged sales at the median, and up to {lacks[-1]:.2f} s")
    return words
