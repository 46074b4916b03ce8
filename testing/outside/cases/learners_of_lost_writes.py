"""A learner that has applied writes which its relaxed cluster then loses."""

import os
import time

from cases import case
from cases.record import FS_FREEZE, HEALING_LIMIT, Machine, Run, ioctl
from etcd import LOCAL, encode, put_op, span, txn
from rig import Rig, by_role, each, endpoints, fill_small, insist, outrun, premise, require, serving, start, until


@case("learner-of-lost-writes-stopped", absence="terminate", is_outrun=True)
@case("learner-of-lost-writes-cut-off", absence="cut_off", is_outrun=True)
@case("learner-of-lost-writes-new-keys", absence="terminate", is_outrun=True, only_adds=True)
@case("learner-of-lost-writes-near", absence="terminate", is_outrun=False)
def learner_of_lost_writes(rig: Rig, absence: str, is_outrun: bool, only_adds: bool = False) -> str:
    """A learner applies some writes, and is then away. All three relaxed voters lose those writes in a power cut (disarmed: they are killed), and go on.
    The learner returns. It must serve again, and every node must show the same keys."""
    run = Run(rig, 4, "relaxed", megabytes=600, election_timeout="2s", background_rate=None)
    *voters, learner = run.nodes
    leader = by_role(rig.boot([n.among(voters) for n in voters]))[0]
    insist(leader.etcd.call, "Cluster/MemberAdd", encode((1, f"http://{learner.peer}"), (2, 1)))
    learner.flags["join"] = "true"
    serving(start([learner]))
    fill_small(leader, 20_000)
    for i in range(20):
        insist(leader.etcd.put, f"slot/{i}", "free")
    time.sleep(1)
    each(lambda n: ioctl(n.layers[0][1], FS_FREEZE), voters * rig.armed)
    for i in range(5):
        changes = [put_op(f"slot/new{i}", os.urandom(3 + 100 * i).hex()), put_op(f"slot/{i}", "alice"), encode((3, span(f"slot/{10 + i}")))]
        last = leader.etcd.call("KV/Txn", txn(*changes[: 1 if only_adds else 3]), 1)
        premise(last, "the frozen disks take no write")
    premise(until(lambda: learner.status().get("applied_index", 0) >= last.revision(), 2, 0.01), "the learner lags")
    getattr(run, absence)([learner])
    for n in voters:
        n.proc.kill()
    each(Machine.drop_unflushed_writes, voters * rig.armed)
    each(Machine.reboot if rig.armed else Machine.stop, voters)
    serving(start(voters))
    kept = insist(leader.etcd.get, "slot/").rows()
    premise(("slot/new4" in kept) != rig.armed, "the power cut has lost nothing")
    if is_outrun:
        outrun(voters)
    run.lift_faults()
    serving([learner], HEALING_LIMIT, require)
    time.sleep(5)  # the members share their lists of differing rows
    rig.expects_differing_rows = True  # so that the verdict says what clients get
    reads = {(n, options): until(lambda: n.etcd.get("slot/", *options), 1) for n in run.nodes for options in ((), (LOCAL,))}
    refusing = sorted({n.name for (n, _), read in reads.items() if not read})
    claim = leader.etcd.claim("slot/new0", "bob")
    has_backup = rig.attempt("backup", "--endpoints", endpoints(voters), rig.root / "backup")
    require(not refusing and claim and has_backup, f"{refusing} refuse to read the slots; a backup succeeds: {has_backup}; a claim gets {claim and 'OK'}")
    for (n, _), read in reads.items():
        wrong = sorted({key for key, _ in read.rows().items() ^ kept.items()})
        require(not wrong, f"{n} shows other rows than the cluster had after its loss: {wrong}")
    rig.expects_differing_rows = False
    return "all nodes show the same keys"
