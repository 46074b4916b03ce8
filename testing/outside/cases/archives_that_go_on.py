"""Archives that go on after a restart, in a full store, and through an upgrade. LAST_BINARY is a build of 5ba7ec97."""

import os
import signal
import time

from cases import case
from cases.archive_surroundings import alarms, back_up
from cases.archives import Sales, archived, export, rows_of, run, status
from rig import MB, Rig, churn, control, fill, insist, premise, require, serving, sh, start, until


@case("a-base-goes-on-after-a-restart", sig=signal.SIGKILL)
@case("a-base-goes-on-after-a-shutdown", sig=signal.SIGTERM)
def base_goes_on(rig: Rig, sig: int) -> str:
    """A member with 192 MiB begins its first base, at 8 MiB/s. Half way it is restarted (disarmed: not). It must send little of that again."""
    url = rig.root / "archive"
    nodes = [node] = rig.cluster(1)
    fill(node, 192)
    node.stop(signal.SIGTERM)
    node.flags |= dict(archive=url, background_rate="8MiB")
    serving(start(nodes))

    def sent() -> int:
        return sum(it.stat().st_size for it in url.glob("bases/*/*") if "#" not in it.name) // MB

    control(until(lambda: sent() >= 96, 90), "no base is sent")
    if rig.armed:
        node.stop(sig)
        premise(not status(rig, url)["bases"], "the base was whole already")
        serving(start(nodes))
    archived(rig, url, insist(node.etcd.put, "other", "x").revision())
    require(sent() < 240, f"it has sent {sent()} MiB")
    require(rig.restore(node, url), node.says)
    node.flags |= dict(archive=None, background_rate=None)
    require(rig.boot(nodes) and node.holds(192), "rows are missing")
    return f"it has sent {sent()} MiB"


@case("a-full-archive-is-pruned")
def full_store(rig: Rig) -> str:
    """An archive of three bases fills its file system (disarmed: not). The member is then set to keep less. The archive must go on within two minutes."""
    (url := rig.root / "archive").mkdir()
    sh("mount", "-ttmpfs", "-osize=256m", "tmpfs", url)
    nodes = [node] = rig.cluster(1, archive=url, log_retain="256MiB")
    for _ in range(3):
        churn(node, 16)
        control(back_up(rig, url, nodes).returncode == 0, "no backup")
    time.sleep(10)
    archived(rig, url, insist(node.etcd.put, "sale/0", "ada").revision() + 1)
    if rig.armed:
        space = os.statvfs(url)
        (url / "filler").write_bytes(bytes(space.f_bavail * space.f_frsize))
    node.stop(signal.SIGTERM)
    node.flags["archive_keep"] = "5s"
    serving(start(nodes))
    revision = insist(node.etcd.put, "sale/1", "ben").revision()
    require(until(lambda: (it := status(rig, url))["last_revision"] >= revision and not it["gaps"], 120, 1), lambda: f"it stands still: {alarms(nodes)}")
    require(export(rig, url, "sale/", revision).keys() == {"sale/0", "sale/1"}, "it differs")
    return "it goes on"


@case("the-last-releases-archive-goes-on", has_key=False)
@case("the-last-releases-encrypted-archive-goes-on", has_key=True)
def through_an_upgrade(rig: Rig, has_key: bool) -> str:
    """The last release writes an archive under sales. Its members are upgraded one by one, go back, and are upgraded again, with a backup by each
    program at each stage. Both programs must verify it, and export exactly the sales up to each stage."""
    url, old, new = rig.root / "archive", control(os.environ.get("LAST_BINARY"), "LAST_BINARY is not set"), rig.binary
    if has_key:
        (key := rig.root / "key").write_text(run(rig, "archive", "new-key").stdout)
        os.environ["TIDEMARK_ARCHIVE_KEY_FILE"] = str(key)
    rig.binary = old
    nodes = rig.cluster(3, archive=url, log_retain="256MiB")
    fill(nodes[0], 8)
    sales, stages = Sales(nodes), []
    for program in [old, new, old, new]:
        for node in nodes:
            node.stop(signal.SIGTERM)
            node.binary = program
            start([node])
            serving(nodes)
            time.sleep(2)
        for rig.binary in [old, new]:
            control(back_up(rig, url, nodes).returncode == 0, "no backup")
        time.sleep(3)
        stages.append(insist(nodes[0].etcd.put, "other", "x").revision())
    sales.end()
    ledger = rows_of(last := insist(nodes[0].etcd.get, "sale/"))
    require(not archived(rig, url, last.revision())["gaps"], "it has a gap")
    for rig.binary in [old, new]:
        require((done := run(rig, "archive", "verify", url)).returncode == 0, done.stdout + done.stderr)
        for revision in [100, *stages]:
            require(export(rig, url, "sale/", revision) == {name: it for name, it in ledger.items() if it[0] <= revision}, f"{revision} differs")
    require(not alarms(nodes), alarms(nodes))
    return f"{len(ledger)} sales, and {len(status(rig, url)['bases'])} bases"
