"""A shared log with the default settings, on a volume that has no room for its ballast."""
import shutil
import subprocess
from pathlib import Path

from rig import MB, Rig, control, require, sh, until

from cases import case

from .library_ballast import Host, trims
from .misled_buyers import REPOSITORY

RELEASE = "5ba7ec97"


def earlier_program() -> Path:
    """The same host, with the library of the last release."""
    (folder := REPOSITORY / "target/outside/earlier-ballast-host").mkdir(parents=True, exist_ok=True)
    if not (folder / "Cargo.toml").exists():
        (source := folder.with_name(f"source-{RELEASE}")).mkdir(exist_ok=True)
        sh("sh", "-c", f"git -C '{REPOSITORY}' archive {RELEASE} crates Cargo.toml README.md | tar -x -C '{source}'")
        shutil.copy(REPOSITORY / "Cargo.lock", folder)
        (folder / "Cargo.toml").write_text(f"""
            package = {{ name = "earlier-ballast-host", edition = "2024" }}
            bin = [{{ name = "earlier-ballast-host", path = "{Path(__file__).absolute().with_name("library_ballast_host.rs")}" }}]
            workspace = {{}}
            dependencies.serde_json = "1"
            dependencies.tidemark-log-groups.path = "{source}/crates/groups" """)
    target = REPOSITORY / "target/outside/library-host"
    done = subprocess.run(["cargo", "build", "--release", "--offline", "--target-dir", target], cwd=folder, capture_output=True, text=True)
    control(done.returncode == 0, f"the host does not build: {done.stderr[-1500:]}")
    return target / "release/earlier-ballast-host"


def room(host: Host) -> str:
    usage = shutil.disk_usage(host.disk)
    return f"{usage.free // MB} of {usage.total // MB} MiB are free: {host.error}"


@case("shared-log-takes-no-entry-on-200-mib", waits=60, megabytes=200)
@case("shared-log-takes-no-entry-on-256-mib", waits=60, megabytes=256)
def empty_volume(rig: Rig, megabytes: int) -> str:
    """A new log has an empty volume to itself (disarmed: one of 512 MiB). It must take one entry, or refuse to open. A race decides that, so
    it is tried forty times."""
    host = Host(rig, megabytes if rig.armed else 512)
    for attempt in range(1, 41):
        if not host.start(1):
            return f"it refuses to open: {host.error}"
        control(host.do("save 1 1 100"), lambda: host.error)
        is_taken = until(lambda: host.append(1, 1), 5) or trims(host, range(1, 2), 1)
        require(is_taken, f"new log {attempt} takes no entry, even after another open, and {room(host)}")
        host.stop()
        sh("rm", "-rf", host.disk / "log", host.runtime)
    return "it takes entries"


@case("shared-log-takes-no-entry-after-an-upgrade", waits=120)
def upgraded(rig: Rig) -> str:
    """Under the last release, a group keeps its newest 250 MiB on a volume of 512 MiB, and takes 900 MiB without an error. The host is
    upgraded (disarmed: only restarted), and must go on likewise. A new log of this build does. A race decides it, so it is tried eight times."""
    host, earlier = Host(rig, 512), earlier_program()
    later = host.argv[0]

    def takes(megabytes: int) -> bool:
        def step() -> bool:
            return until(lambda: host.append(1), 20) and host.do(f"trim 1 {max(0, host.ask('last 1')['last'] - 16 * 250)}")
        return all(step() for _ in range(megabytes))
    for attempt in range(1, 9):
        host.argv[0] = earlier
        control(host.start(1) and host.do("save 1 1 100") and takes(900), lambda: host.error)
        host.argv[0] = later if rig.armed else earlier
        goes_on = host.start(1) and takes(300)
        require(goes_on, f"after upgrade {attempt} it refuses entries, and {room(host)}")
        host.stop()
        sh("rm", "-rf", host.disk / "log", host.runtime)
    return "it goes on"
