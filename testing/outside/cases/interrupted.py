"""`recover` and `restore` are killed, and are run again."""
import itertools
import subprocess

from etcd import encode
from rig import *

from cases import case


def time_left(n):
    return insist(n.etcd.call, "Lease/LeaseTimeToLive", encode((1, 7))).one(3)


def files_of(n):
    return {path: path.stat().st_size for path in n.dir.rglob("*") if path.is_file()}


@case("interrupted-recover", is_restore=False)
@case("interrupted-restore", is_restore=True)
def interrupted(rig, is_restore):
    """The command is killed a little later each time, until it gets through. The new cluster must have every sale and row, report a
    possible loss, and give a lease its whole TTL again. Killing the leader beforehand must not have done that."""
    leader, seed, other = nodes = by_role(rig.cluster(3))
    insist(seed.etcd.call, "Lease/LeaseGrant", encode((1, 1000), (2, 7)))
    fill(seed, 64)
    sold = sell(seed)
    control(until(lambda: time_left(seed) < 985, 60), "the lease's time stands still")
    leader.stop()
    require(time_left(seed) < 990, "a change of leader has restarted a lease's time")
    serving([seed])
    backup = rig.backup([seed])
    stop(nodes)
    for n in [leader, other, *[seed] * is_restore]:
        n.wipe()
    command = ["recover", seed.dir, "--runtime-dir", seed.runtime, "--accept-loss"]
    if is_restore:
        command = ["restore", backup, *(f"--{name.replace('_', '-')}={value}" for name, value in seed.flags.items())]
    before, left_by_kills = files_of(seed), []
    for kills in itertools.count():
        try:
            done = subprocess.run([rig.binary, *command], capture_output=True, text=True, timeout=0.003 * 1.08 ** kills if rig.armed else 60)
            break
        except subprocess.TimeoutExpired:
            left_by_kills.append(files_of(seed))
    # The last kill may have come between the end of the work and the exit. The checks below then show whether it really had ended.
    may_have_finished = kills and "If an earlier restore into it has finished, start the node" in done.stderr
    require(done.returncode == 0 or may_have_finished, f"after {kills} kills: {done.stderr[-400:]}")
    midway = sum(files not in (before, files_of(seed)) for files in left_by_kills)
    began = now()
    still_shows(rig.boot(nodes), sold)
    require(time_left(seed) > 997 - (now() - began), "the lease has not got its whole TTL again")
    for n in nodes:
        require(until(lambda: n.holds(64), 30) and n.reported_loss(), f"{n} lacks rows, or reports no loss")
    premise(midway or not rig.armed, f"none of {kills} kills met any work under way")
    return f"it got through after {kills} kills, {midway} of them midway" + ", and the last too late" * bool(may_have_finished)
