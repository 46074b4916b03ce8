"""A lease's end that never committed, through the other ways in which a seed's data can travel."""

import base64
import signal
import subprocess
import time

from cases import case
from cases.json_locks import post
from cases.recovered_expiry import is_in_doubt, renew
from cases.seeds_in_a_row import begin
from etcd import Watch, encode
from rig import Node, Rig, background, by_role, control, each, insist, premise, require, stop, until

KEYS = "lock/7", "seat/1"


def end_on_leader_alone(rig: Rig) -> list[Node]:
    """Returns the stopped nodes, of which only the first has data. Its log ends with the revocation of lease 7."""
    leader, *others = nodes = by_role(rig.cluster(3, election_timeout="3s"))
    insist(leader.etcd.call, "Lease/LeaseGrant", encode((1, 600), (2, 7)))
    for key in KEYS:
        insist(leader.etcd.call, "KV/Put", encode((1, key), (3, 7)))
    stop(others)
    background(leader.etcd.call, "Lease/LeaseRevoke", encode((1, 7)))
    time.sleep(1.5)
    leader.stop()
    each(Node.wipe, others)
    return nodes


def recover_with_kills(rig: Rig, n: Node) -> None:
    for hundredths in range(1, 1000):
        process = subprocess.Popen([rig.binary, "recover", n.dir, "--runtime-dir", n.runtime, "--accept-loss"], stdout=subprocess.DEVNULL)
        try:
            require(process.wait(hundredths / 100) == 0, "a run after a kill fails")
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
        else:
            return


@case("contested-end-through-killed-recoveries", way="kills")
@case("contested-end-through-a-seeds-local-backup", way="local backup")
@case("contested-end-through-a-second-recovery", way="recovery")
@case("contested-end-through-a-backup", way="backup")
def contested_end(rig: Rig, way: str) -> str:
    """Only the lost leader's log has the end of a lock's lease. However its data reaches a new cluster, no node may say before the
    release that the lease has ended or that its keys are free: not to a read, a claim, a renewal, a watch or a lock over JSON."""
    seed, *others = nodes = end_on_leader_alone(rig)
    if way == "kills":
        recover_with_kills(rig, seed)
    require(rig.recover(seed), "no seed")
    if way == "local backup":
        seed.start()
        control(until(lambda: rig.attempt("backup", "--local", "--endpoints", seed.address, rig.root / "local"), 30), "no backup")
        require(rig.restore_rescued(seed, rig.root / "local"), seed.says)
    begin(rig, nodes)
    if way in ("recovery", "backup"):
        backup = rig.backup(nodes)
        stop(nodes, signal.SIGTERM)
        if way == "backup":
            require(rig.restore_rescued(seed, backup), seed.says)
        else:
            asked = rig.tool("recover", seed.dir, "--runtime-dir", seed.runtime, keep=1 << 20)[1].rpartition("--accept-loss")[2]
            consent = asked.partition(".")[0].split()
            require(rig.attempt("recover", seed.dir, "--runtime-dir", seed.runtime, "--accept-loss", *consent), "no second seed")
        each(Node.wipe, others)
        begin(rig, nodes)
    insist(seed.etcd.call, "Lease/LeaseGrant", encode((1, 600), (2, 8)))
    premise(renew(seed) != 600, "the end did not reach the log")
    for n in nodes:
        require(all(is_in_doubt(n, key) for key in KEYS), f"{n} answers for the lease or its keys")
        status, body = post(n, "lock/lock", 10000, name=base64.b64encode(b"lock").decode(), lease=8)
        require("release-spans" in str(body), f"{n} answers a lock with {status}: {body}")
        watch = Watch(n.etcd, "lock/")
        require(until(lambda watch=watch: watch.ended, 10), f"{n} serves a watch")
    rig.release_spans(nodes)
    require(not insist(seed.etcd.get, "lock/").rows(), "a refused lock has left its key")
    return "it is in quarantine"
