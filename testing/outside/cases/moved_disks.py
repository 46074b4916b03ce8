"""A disk is moved, and the move is undone before its first machine has rebooted."""
import json, signal, time
from cases import case
from cases.consensus import Volumes
from etcd import *
from rig import *


@case("back-on-old-host-same-machine", how="moved", runtime_dir=None)
@case("back-on-old-host-moved", how="moved")
@case("back-on-old-host-snapshot", how="snapshot")
@case("back-on-old-host-hung-witness", how="hung")
@case("back-on-old-host-moved-unwitnessed", how="moved", has_witness=False, waits=330)
@case("back-on-old-host-snapshot-unwitnessed", how="snapshot", has_witness=False, waits=330)
def back_on_old_host(rig, how, has_witness=True, **flags):
    """C's volume goes to another machine, which has a runtime directory of its own, and sells slots with A. B is down and C is adopted,
    or B's log hangs and nobody is adopted. The move is then undone: C starts on its first machine, on the original directory or on the
    snapshot from before the move. That machine has not rebooted (disarmed: it has). A is away, and B is restarted. No sale may be forgotten.
    With the default runtime directory, another path on the same machine is enough. With a witness, B is started to spare C its five minutes.
    Without one, B's runtime directory has expired by the end, so the operator may have to vouch for it."""
    nodes = rig.nodes(3, election_timeout=None, **flags)
    volumes = Volumes(rig, nodes)
    for n in nodes:
        n.shimmed = True
    sell(rig.boot(nodes)[0], 20)
    a, b, c = by_role(nodes)
    time.sleep(3)
    c.stop(signal.SIGTERM)
    b.fault(f"hang:{b.dir}/log") if how == "hung" else b.stop(signal.SIGTERM)
    first, second = dict(c.flags), rig.root / "run-of-second-machine"
    second.mkdir()
    c.flags |= dict(runtime_dir=second) | flags
    if how == "moved":
        sh("cp", "-a", c.dir, rig.root / "moved")
        c.flags["data_dir"] = rig.root / "moved"
    else:
        volumes.snapshot([c])
    if how != "hung":
        control(rig.attempt("recover", c.flags["data_dir"], *["--runtime-dir", second] * (not flags), "--adopt"), "not adopted")
    c.start()
    started = now()
    if how == "hung" and not until(c.serves, 15):
        require(not a.etcd.claim("slot/20", "alice"), "A sells with C, whose start B has not saved")
        b.fault_link.unlink(missing_ok=True)
        serving(nodes, check=require)
        return "C is not confirmed, and nothing is sold, until B's log works again"
    if how != "hung" and until(lambda: c.serves() or "vouched for already" in c.http("/readyz")[1], 20) and not c.serves():
        require(not flags, f"it waits although it is on the same machine: {c.says()}")
        require(not until(lambda: a.etcd.claim("slot/20", "alice", 1), 10), "A sells with C, while the original still counts")
        require(280 < json.loads(c.http("/status")[1])["confirmed_in_seconds"] + now() - started < 330, "C does not wait for five minutes")
        if has_witness:
            serving([a, *start([b]), c], check=require)
        else:
            serving([c], 340, require)
            require(now() - started > 280, "C serves before its five minutes are over")
        sold = sell(a, 40)
    else:
        serving([c])
        sold = sell(a, 40)
    time.sleep(5)
    stop(nodes)
    b.fault_link.unlink(missing_ok=True)
    c.flags = first
    if how != "moved":
        sh("umount", c.disk); sh("rm", volumes.image(c)); sh("cp", "--sparse=always", f"{volumes.image(c)}.old", volumes.image(c))
        sh("mount", "-oloop", volumes.image(c), c.disk)
    if not rig.armed:
        c.power_off()
        sh("rm", "-rf", "/run/tidemark")
    start([b, c])
    try:
        never_forgets([b, c], sold, 10)
    except Failed as failure:
        a.start()
        time.sleep(5)
        raise Failed(f"{failure}; once A is back: {[n.says() for n in nodes]}")
    a.start()
    if not has_witness and not until(a.serves, 10):
        never_forgets(nodes, sold, 3)
        command = require(re.search("`tidemark (vouch --endpoints .*?)`", b.http("/readyz")[1]), b.says)[1]
        require(rig.attempt(*command.split()), "the operator's word is refused")
    still_shows(nodes, sold)
    return "every sale stands"


@case("back-on-old-host-later")
def back_on_old_host_later(rig):
    """B and C are stopped for 400 s (disarmed: 200 s), in which an adopted copy of C could have sold slots with A. A is then away.
    B and C must sell nothing until the operator vouches for them, and then at once. Disarmed, they must serve unaided."""
    a, b, c = nodes = rig.cluster(3, election_timeout=None)
    sold = sell(a, 20)
    stop(nodes, signal.SIGTERM)
    for n in nodes:
        n.wrapper = ["unshare", "--time", *(f"--{clock}={400 if rig.armed else 200}" for clock in ("boottime", "monotonic"))]
    start([b, c])
    if rig.armed:
        require(not until(lambda: b.etcd.claim("slot/20", "bob", 1), 8) and "tidemark vouch" in b.http("/readyz")[1], b.says)
        processes = ",".join(json.loads(n.http("/status")[1])["process"] for n in (b, c))
        time.sleep(6)  # until the claims that wait for a leader have expired
        require(rig.attempt("vouch", "--endpoints", endpoints([b, c]), "--process", processes), "the operator's word is refused")
    still_shows([b, c], sold)
    return "every sale stands"


@case("recover-by-another-spelling-slash", spell=lambda n: f"{n.dir}/")
@case("recover-by-another-spelling-link", spell=lambda n: n.disk / "link")
def recover_by_another_spelling(rig, spell):
    """A node has the default runtime directory. An old copy of its directory is put back without a reboot. `recover --adopt` is given
    that path with a trailing slash, or through a link (disarmed: as `serve` was). It must refuse."""
    n, = nodes = rig.boot(rig.nodes(1, runtime_dir=None))
    n.stop(signal.SIGTERM)
    sh("cp", "-a", n.dir, old := n.disk / "old")
    sell(serving(start(nodes))[0])
    n.stop(signal.SIGTERM)
    sh("rm", "-r", n.dir)
    old.rename(n.dir)
    (n.disk / "link").symlink_to(n.dir)
    words = rig.tool("recover", spell(n) if rig.armed else n.dir, "--adopt", keep=400)[1]
    require("remembers a later state" in words, words)
    return "refused"


@case("stale-adoption")
def stale_adoption(rig):
    """C is copied, and both directories are adopted. The original sells slots with A, and the copy then starts beside B."""
    nodes = rig.nodes(3, runtime_dir=None)
    sell(rig.boot(nodes)[0], 20)
    a, b, c = by_role(nodes)
    time.sleep(3)
    stop([b, c], signal.SIGTERM)
    sh("cp", "-a", c.dir, k := rig.root / "moved")
    control(rig.attempt("recover", k, "--adopt"), "K")
    control(rig.attempt("recover", c.dir, "--adopt"), "O")
    serving(start([c]))
    sold = sell(a, 40)
    stop(nodes)
    c.flags["data_dir"] = k
    start([b, c])
    never_forgets([b, c], sold, 10)
    return "stands"


@case("clone-heard-at-start-loses-sales", dials=True)
@case("clone-control-does-not-dial", dials=False)
def clone_loses_sales(rig, dials):
    """Copies of A, B and C run at other addresses, remove D and E, and keep dialling them. The real D is restarted again and again.
    The real B and C are stopped, and A, D and E sell slots. Then A stops, and B and C start. No slot may be sold again."""
    nodes = a, b, c, d, e = rig.cluster(5, election_timeout=None)
    clones = []
    sell(a, 20)
    stop(nodes, signal.SIGTERM)
    for n in a, b, c:
        clones.append(clone := Node(rig, n.name, election_timeout=None))
        sh("rm", "-r", clone.dir); sh("cp", "-a", n.dir, clone.dir)
        control(rig.recover(clone, "--adopt"), "not adopted")
    sold = sell(serving(start([a, d, e]))[0], 70)
    serving_copies(rig, [clone.among([*clones, d, e]) for clone in clones], nodes)
    remove(e, clones[0]); remove(d, clones[0])
    if not dials:
        serving(restart([clone.among(clones) for clone in clones]))
    end, restarts = now() + (60 if dials else 30), 0
    while rig.armed and now() < end and "not a member" not in d.says():
        restart([d]); restarts += 1
        until(lambda: d.etcd.status(), 3, 0.02)
    stop(clones)
    time.sleep(1)
    a.stop(signal.SIGTERM)
    start([b, c])
    try:
        never_forgets([b, c, d, e], sold, 10)
    except Failed as failure:
        time.sleep(2)
        raise Failed(f"after {restarts} restarts: {failure}; slot/69={b.etcd.get('slot/69').rows()}; members {list(b.etcd.members())}; loss {b.reported_loss()}; {d.says()}")
    return f"every sale stands after {restarts} restarts"
