"""`recover` on a standby's damaged disk."""
import os
import re
import signal

from etcd import put_op, txn
from rig import Node, Rig, control, fill, flip, insist, require, row, serving, sh, start, stop, until

from cases import case

from .record_promotions import follow


def damaged_standby(rig: Rig, part: str) -> str:
    """A standby's disk is all that is left (disarmed: a member's is). One bit has flipped in its state, and its log
    still has the writes that this hits. A cluster that is recovered from it must have them, as the runbook says."""
    first, member = nodes = rig.nodes(2, log_retain="1GiB")
    standby = Node(rig, "s1", log_retain="1GiB")
    n = standby if rig.armed else member
    (n.dir / "log").mkdir()
    sh("mount", "-ttmpfs", "tmpfs", n.dir / "log")  # or the log and the state would share the long values
    rig.boot(nodes)
    serving(start(follow([standby], nodes)))
    sold = {f"slot/{i:05}": os.urandom(40) for i in range(2000)}
    for at in range(0, len(sold), 100):
        insist(first.etcd.call, "KV/Txn", txn(*(put_op(*it) for it in list(sold.items())[at:at + 100])))
    fill(first, 4)
    stop(serving([*nodes, standby]), signal.SIGTERM)
    if part == "table":
        table = max(n.dir.glob("state/db-*/*.sst"), key=lambda it: it.stat().st_size)
        flip(table, table.read_bytes().index(sold["slot/01000"]))
    else:
        flip(*n.find(3)[0])
    wanted = sold["slot/01000"] if part == "table" else row(3)[1]
    control(any(wanted in it.read_bytes() for it in n.dir.glob("log/*.seg")), "the log lacks that write")
    command = ["recover", n.dir, "--runtime-dir", n.runtime]
    preview = rig.tool(*command, keep=1 << 20)[1]
    flags = control(re.search(r"again with (--accept-loss.*)\.", preview), preview)[1].split()
    control(rig.attempt(*command, *flags), "no recovery")
    n.among([n]).flags["standby_of"] = None
    rig.boot([n])
    missing = sold.items() - insist(n.etcd.get, "slot/").rows().items()
    require(not missing, f"with {flags}, {len(missing)} sold slots are free, although its log has them")
    require(read := n.etcd.get(row(3)[0]), f"a value that its log has is lost: {read}")
    return f"all is kept, with {flags}"


case("recover-of-a-standby-ignores-its-log-for-rows", part="table")(damaged_standby)
case("recover-of-a-standby-ignores-its-log-for-values", part="value")(damaged_standby)


@case("recover-of-a-restarted-standby-needs-no-consent")
def cut_tail(rig: Rig) -> str:
    """The only member is lost, and a record among its standby's last twenty sales has rotted. `recover` asks for `--after`. The standby
    is started and stopped (disarmed: it is not). A bare `--accept-loss` must still be refused, or keep the last sale."""
    [first] = rig.cluster(1)
    [n] = serving(start(follow([Node(rig, "s1")], [first])))
    values = [os.urandom(40) for _ in range(20)]
    for i, value in enumerate(values):
        insist(first.etcd.put, f"slot/{i}", value)
    stop(serving([n]) + [first])
    segment, at = next((it, at) for it in n.dir.glob("log/*.seg") if (at := it.read_bytes().find(values[9])) > 0)
    for byte in range(8):  # one bit would be corrected
        flip(segment, at + byte)
    command = ["recover", n.dir, "--runtime-dir", n.runtime]
    control("--after" in rig.tool(*command)[1], "the first preview asks for no consent")
    if rig.armed:
        control(until(start([n])[0].has_started, 20), n.says)
        n.stop(signal.SIGTERM)
    if not rig.attempt(*command, "--accept-loss"):
        return "it asks for --after"
    n.among([n]).flags["standby_of"] = None
    kept = insist(rig.boot([n])[0].etcd.get, "slot/").rows()
    require(len(kept) == len(values), f"{len(values) - len(kept)} sales were given up without --after")
    return "it keeps every sale"


@case("restore-into-an-empty-standby")
def restore_into_a_standby(rig: Rig) -> str:
    """A standby has never reached a source (disarmed: it has never started). A backup is restored into its directory. That must be
    refused, or give a seed that starts."""
    [first] = rig.cluster(1)
    insist(first.etcd.put, "slot/1", "ada")
    backup = rig.backup([first])
    first.stop()
    [n] = follow([Node(rig, "s1")], [first])
    if rig.armed:
        control(until(start([n])[0].has_started, 20), n.says)
        n.stop(signal.SIGTERM)
    n.among([n]).flags["standby_of"] = None
    n.start("restore", backup)
    if n.proc.wait(60):
        return "it is refused"
    n.start()
    until(lambda: n.has_started() or n.exited(), 20)
    first_words = n.says()
    if n.exited():
        start(follow([n], [first]))[0].proc.wait(20)
    require(not n.exited(), f"as a member, {first_words}. As a standby, {n.says()}")
    return "the seed starts"
