"""The last copy of some data: what `recover` and `backup` make of it, and whether a node keeps it."""
import json, os, re, signal, subprocess, time
from cases import case
from cases.repair import database, find_ticket, flip_value, issue_tickets, stopped_with_tickets, ticket
from etcd import *
from rig import *


def flip_slot(n):
    """Flips a bit in the fourth slot of n's largest file of slots. A slot has 28 bytes."""
    flip(max(database(n).glob("*.slots"), key=lambda f: f.stat().st_size), 3 * 28 + 20)


def preview(rig, n):
    return rig.tool("recover", n.dir, "--runtime-dir", n.runtime, keep=1 << 20)[1]


def make_seed(rig, n):
    """Accepts the loss with the flags that `recover` asks for."""
    flags = require(re.search(r"run this again with (.*)\.", words := preview(rig, n)), words[-300:])[1].split()
    control(rig.attempt("recover", n.dir, "--runtime-dir", n.runtime, *flags), "the flags that it asks for are refused")


def left_behind_with_row(nodes, more_megabytes=0):
    """Kills a follower that has row 0 in its log only. The others move on, until their logs no longer reach back to it."""
    a, b, c = by_role(nodes)
    insist(a.etcd.put, *row(0))
    churn(a, more_megabytes)
    serving([c])
    control(until(lambda: any(row(0)[1] in data for data in c.log_files().values()), 10), "the value is not in C's log")
    c.stop()
    outrun([a, b])
    outrun([a, b])
    return a, b, c


@case("local-backup-of-bad-table", damage=lambda n: flip(*find_ticket(n, 5000)))
@case("local-backup-of-bad-slot", damage=flip_slot)
def local_backup_of_damage(rig, damage):
    """One node of three is left, and a bit has flipped in one of its tables or slots. `backup --local` must take what there is,
    so that the first and the last row can be restored."""
    survivor = stopped_with_tickets(rig, 3)[0]
    if rig.armed:
        damage(survivor)
    survivor.start()
    control(until(lambda: survivor.http("/status")[0] == 200, 20), survivor.says)
    status, words = rig.tool("backup", "--local", "--endpoints", survivor.address, rig.root / "backup", keep=400)
    require(status == 0, f"no backup: {words}")
    survivor.stop()
    [copy] = rig.nodes(1)
    require(rig.restore_rescued(copy, rig.root / "backup") and rig.complete(copy), lambda: f"the backup cannot be restored: {copy.says()}")
    for key, value in map(ticket, (0, 9999)):
        require(insist(copy.etcd.get, key).rows() == {key: value}, f"the backup lacks {key}")
    return "the backup has the other rows"


@case("recover-ignores-kept-values")
def recover_ignores_kept_values(rig):
    """C has a write in a sealed segment of its log only. It returns, and empties its log to follow the leader's.
    The other two disks are lost before C has their state. A cluster that is recovered from C must have the write."""
    nodes = serving(start(stopped_with_tickets(rig, 3)))
    behind = insist(nodes[0].etcd.put, "a", "1").revision()
    a, b, c = left_behind_with_row(nodes, more_megabytes=5)
    if rig.armed:
        c.shimmed = True
        c.fault(f"hang:{c.dir}/state/incoming")
        c.start()
        def has_emptied_log():
            return (s := c.http("/status"))[0] == 200 and json.loads(s[1])["first_index"] > behind + 100
        control(until(has_emptied_log, 30), "C has not emptied its log")
        time.sleep(2)
        c.stop()
        c.fault_link.unlink()
        kept = (f.read_bytes() for f in c.dir.rglob("*") if f.is_file())
        control(any(row(0)[0].encode() in data and row(0)[1] in data for data in kept), "the write is no longer on C's disk")
    for n in (a, b):
        n.wipe()
    make_seed(rig, c)
    control(rig.complete(c, empty=[a, b]), c.says)
    require(insist(c.etcd.get, row(0)[0]).rows() == dict([row(0)]), "the write was whole on the disk, but the new cluster lacks it")
    return "the new cluster has the write"


@case("cut-tail-needs-no-consent")
def cut_tail_needs_no_consent(rig):
    """The only node is killed with twenty writes in its log alone, and the tenth rots. Only the ack mark shows how far the log
    went. `recover` gives up entries only with `--after`, so a bare `--accept-loss` must be refused, or keep the last write."""
    [n] = rig.cluster(1)
    for i in range(20):
        insist(n.etcd.put, *ticket(i))
    n.stop()
    segment = control([f for f, data in n.log_files().items() if ticket(9)[1] in data], "the write is not in the log")[0]
    at = segment.read_bytes().find(ticket(9)[1])
    for byte in range(8 * rig.armed):  # one bit would be corrected
        flip(segment, at + byte)
    if not rig.recover(n):
        require("--after" in (words := preview(rig, n)), words[-300:])
        return "it asks for --after"
    control(rig.complete(n), n.says)
    require(insist(n.etcd.get, ticket(19)[0]).rows(), "acknowledged entries were given up without --after")
    return "it kept the last write"


@case("one-slow-base-file")
def one_slow_base_file(rig):
    """`backup --base` copies the base's values to another file system, and one file takes 75 s. The backup must finish."""
    [n] = rig.cluster(1)
    fill(n, 70)
    base, target = rig.backup([n], "monday"), Node(rig, "vault")
    shim = dict(LD_PRELOAD=os.environ["SHIM"], FAULT=str(target.fault_link), FAULT_MET=str(target.fault_met))
    if rig.armed:
        target.fault(f"hang:{target.dir}/tuesday.partial/incoming/database/000000.values")
    backup = subprocess.Popen([rig.binary, "backup", "--endpoints", n.address, "--resume", "--base", base, target.dir / "tuesday"],
                              env=os.environ | shim, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if rig.armed:
        control(until(target.fault_met.exists, 30), "the shim never saw the copy")
        until(lambda: backup.poll() is not None, 75)
        target.fault_link.unlink()
    words = backup.communicate(timeout=60)[0].strip()
    require(backup.returncode == 0, words[-200:])
    return words[:200]


@case("no-room-for-last-copy")
def no_room_for_last_copy(rig):
    """C has a value in its log's last segment only, and the value rots on the other two. C returns, but for 10 s it has no room
    to keep that segment. Within 20 s more, every node must serve the value."""
    a, b, c = nodes = left_behind_with_row(rig.cluster(3))
    key, value = row(0)
    stop([a, b], signal.SIGTERM)
    for n in (a, b):
        flip_value(n, value)
    for n in serving(start([a, b])):
        control(not n.etcd.get(key), f"{n} can still read the value")
    time.sleep(1.5)
    c.shimmed = True
    c.fault(f"room:{c.dir}/log/emptied" if rig.armed else "room:/nowhere")
    c.start()
    control(until(lambda: "behind the leader's log" in c.log.read_text(), 30), "C was not told to skip its log")
    time.sleep(10)
    # An old build keeps no emptied log, and so cannot meet the fault.
    control(not rig.armed or c.fault_met.exists() or not (c.dir / "log/emptied").exists(), "C never met the full disk")
    c.fault_link.unlink()
    def served():
        return all((reply := n.etcd.get(key)) and reply.rows() == {key: value} for n in nodes)
    require(until(served, 20, 1), lambda: f"C has dropped the last good copy: {a.etcd.get(key)}")
    return "every node serves the value"


@case("resume-drops-last-copy")
def resume_drops_last_copy(rig):
    """A backup with `--resume` is interrupted once it has a value. That value and a table then rot on the node, and the backup
    is resumed with `--local`. The good copy must still be in the backup, or in its partial directory."""
    nodes = rig.cluster(3, background_rate="20MiB")
    a, value = nodes[0], row(5)[1]
    issue_tickets(a, 2000)
    fill(a, 160)
    outrun(nodes)
    serving(nodes)
    first = subprocess.Popen([rig.binary, "backup", "--resume", "--endpoints", a.address, rig.root / "b"])
    until(lambda: any(rig.root.glob("b.partial/incoming/values*/000001.values")), 30)
    time.sleep(0.5)
    first.kill()
    first.wait()
    def is_kept():
        return any(f.is_file() and value in f.read_bytes() for f in rig.root.glob("b*/**/*"))
    control(is_kept(), "the partial backup lacks the value")
    stop(nodes, signal.SIGTERM)
    if rig.armed:
        flip_value(a, value)
    flip(*find_ticket(a, 500))
    a.flags["background_rate"] = "0"
    a.start()
    control(until(lambda: a.http("/status")[0] == 200, 20), a.says)
    words = rig.tool("backup", "--local", "--resume", "--endpoints", a.address, rig.root / "b", keep=400)[1]
    require(is_kept(), f"the last good copy was deleted: {words}")
    return "the value is still there"
