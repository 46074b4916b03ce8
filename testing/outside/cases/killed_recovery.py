"""A recovery that is killed, and run again."""
import re
import signal
from pathlib import Path
from rig import (Rig, control, require,
                 restart, sell, serving, sh, still_shows, stop)
from cases import case


def killed_at(path: Path, calls: str) -> list[str]:
    """A wrapper that kills a command at one of these calls on `path`, which it may reach through a descriptor of its directory."""
    ways = [path, *(f"/proc/self/fd/{descriptor}/{path.name}" for descriptor in range(3, 32))]
    return ["strace", "-f", *(f"-P{way}" for way in ways), f"-etrace={calls}", f"-einject={calls}:signal=KILL"]


def killed_recover(rig: Rig, damage: str, is_killed_late: bool) -> str:
    """A sole node has lost both meta records, and its state or a table of it. Its log has every write, and `recover` offers them all. It is
    killed as it moves that log aside, or later as it makes the new state (disarmed: it is not). Run again, it must keep every sale."""
    [n] = rig.cluster(1)
    sold = sell(n)
    stop(serving(restart([n])), signal.SIGTERM)
    for path in n.dir.glob("log/meta.*"):
        path.unlink()
    if damage == "state":
        sh("rm", "-r", n.dir / "state")
    for path in n.dir.glob("state/db-*/*.sst"):
        path.write_bytes(bytes(path.stat().st_size))
    command = ["recover", n.dir, "--runtime-dir", n.runtime]
    def offer() -> tuple[int | None, str]:
        words = rig.tool(*command, keep=1 << 20)[1]
        return (found := re.search(r"gives up every write after revision (\d+)", words)) and int(found[1]), words
    first, words = offer()
    control(first and first > len(sold) and "with --accept-loss." in words, f"the first preview asks for more: {words}")
    if rig.armed:
        path, calls = (n.dir / "state/outgoing", "mkdir,mkdirat") if is_killed_late else (n.dir / "log/mark", "rename,renameat,renameat2")
        killer = killed_at(path, calls)
        control(rig.tool(*command, "--accept-loss", wrapper=killer)[0] == -signal.SIGKILL, "it was not killed")
    second, words = offer()
    require(second == first, f"it offered the writes up to revision {first}, and now offers {second}: {words[:250]}")
    require(rig.attempt(*command, "--accept-loss"), "the second run is refused")
    still_shows(rig.boot([n]), sold)
    return "every sale stands"


case("interrupted-recover-forgets-a-log-that-it-moves", damage="table", is_killed_late=False)(killed_recover)
case("interrupted-recover-offers-an-empty-ledger", damage="state", is_killed_late=True)(killed_recover)
