"""A shared log on a full disk. The host is library_ballast_host.rs, which uses only public interfaces."""
import json
import shutil
import subprocess
from pathlib import Path
from typing import Any

from rig import Rig, control, require, sh, until

from cases import case
from cases.misled_buyers import REPOSITORY


def program() -> Path:
    (folder := REPOSITORY / "target/outside/library-ballast-host").mkdir(parents=True, exist_ok=True)
    if not (folder / "Cargo.toml").exists():
        shutil.copy(REPOSITORY / "Cargo.lock", folder)
        (folder / "Cargo.toml").write_text(f"""
            package = {{ name = "library-ballast-host", edition = "2024" }}
            bin = [{{ name = "library-ballast-host", path = "{Path(__file__).absolute().with_name("library_ballast_host.rs")}" }}]
            workspace = {{}}
            dependencies.serde_json = "1"
            dependencies.tidemark-log-groups.path = "{REPOSITORY}/crates/groups" """)
    target = REPOSITORY / "target/outside/library-host"
    done = subprocess.run(["cargo", "build", "--release", "--offline", "--target-dir", target], cwd=folder, capture_output=True, text=True)
    control(done.returncode == 0, f"the host does not build: {done.stderr[-1500:]}")
    return target / "release/library-ballast-host"


class Host:
    """It has the default settings, unless `settings` are given. `error` is the last one that the log has given."""

    def __init__(self, rig: Rig, megabytes: int, *settings: int) -> None:
        self.disk, self.runtime, self.process, self.error = rig.root / "disk", rig.root / "runtime", None, None
        self.argv = [program(), self.disk / "log", self.runtime, *map(str, settings)]
        self.disk.mkdir()
        sh("mount", "-ttmpfs", f"-osize={megabytes}m", "tmpfs", self.disk)

    def stop(self, is_clean: bool = True) -> None:
        if self.process:
            self.process.communicate(timeout=60) if is_clean else self.process.kill()
            self.process.wait()
        self.process = None

    def start(self, *groups: int) -> bool:
        self.stop()
        self.process = subprocess.Popen(self.argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        return bool(self.answer() and all(self.ask(f"open {group}") for group in groups))

    def answer(self) -> dict[str, Any] | None:
        answer = json.loads(require(self.process.stdout.readline(), "the host has crashed"))
        self.error = answer.get("error", self.error)
        return None if "error" in answer else answer | {"ok": True}

    def ask(self, line: str) -> dict[str, Any] | None:
        print(line, file=self.process.stdin, flush=True)
        return self.answer()

    def do(self, line: str) -> bool:
        return bool(self.ask(line) and self.ask("flush"))

    def append(self, group: int, count: int = 16) -> bool:
        """Of 64 KiB each."""
        return self.do(f"append {group} {self.ask(f'last {group}')['last'] + 1} {count} 1 1 {64 << 10}")

    def fill(self, group: int) -> None:
        while self.append(group):
            pass
        control("full" in self.error.lower() or "space" in self.error.lower(), self.error)


def trims(host: Host, opened: range, *trimmed: int) -> bool:
    """The manual's remedy. Returns whether the log then takes entries."""
    is_trimmed = host.start(*opened) and host.do(";".join(f"trim {group} {1 << 30}" for group in trimmed))
    takes_entries = is_trimmed and bool(until(lambda: host.append(trimmed[0], 1), 15))
    stats = is_trimmed and host.ask("stats") | dict(holders=None)
    print(f"trimming {len(trimmed)} groups: {is_trimmed=} {takes_entries=}", host.error, stats)
    return takes_entries


@case("shared-log-carries-into-its-ballast", waits=120, is_final=False)
@case("shared-log-carries-until-no-trim-fits", waits=120, is_final=True)
def carries_into_ballast(rig: Rig, is_final: bool) -> str:
    """999 quiet groups have 250 MiB, and a busy one then fills the disk of 1 GiB. As the manual says, the host opens the log again, and
    truncates all of the busy group, which is over 600 MiB. The log must take entries again. In the second case, it is enough if it does so once
    the host has tried that twice, and has then truncated every group. Disarmed, the quiet groups have 16 MiB."""
    host, groups = Host(rig, 1024), range(1, 1001)
    control(host.start(*groups) and host.do(";".join(f"save {group} 1 100" for group in groups)), lambda: host.error)
    for turn in range(16 if rig.armed else 1):
        control(host.do(";".join(f"append {group} {4 * turn + 1} 4 1 1 4096" for group in groups[1:])), lambda: host.error)
    host.fill(1)
    attempts = [(1,), (1,), groups, groups] if is_final else [(1,)]
    require(any(trims(host, groups, *trimmed) for trimmed in attempts), lambda: f"no entry is taken after {len(attempts)} opens with trims: {host.error}")
    return "it takes entries again"


@case("shared-log-headers-outgrow-the-ballast", waits=120)
def headers_outgrow_ballast(rig: Rig) -> str:
    """1,000 groups have meta records of 16 KiB, as raft-rs members with small snapshots do, and one of them fills the disk. The log must open,
    truncate that group, and take entries again. Disarmed, the meta records have 100 bytes."""
    host, groups = Host(rig, 600), range(1, 1001)
    control(host.start(*groups) and host.do(";".join(f"save {group} 1 {16384 if rig.armed else 100}" for group in groups)), lambda: host.error)
    host.fill(1)
    require(any(trims(host, groups, 1) for _ in range(3)), lambda: f"three opens have failed: {host.error}")
    return "it takes entries again"
