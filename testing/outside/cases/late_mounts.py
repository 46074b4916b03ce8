"""Volumes that are mounted while their nodes start."""
import ctypes
import re
import signal
import time
from cases import case
from rig import Node, Rig, control, each, outrun, require, restart, sell, still_shows, stop, until

MS_MOVE = 8192


@case("volume-is-mounted-during-the-start-of-one", count=1)
@case("volume-is-mounted-during-the-start-of-three", count=3)
def mounted_during_start(rig: Rig, count: int) -> str:
    """The machines reboot in good order. Each node starts on its empty mount point, and its sound volume is mounted a moment later (disarmed: once the node
    has opened its ports). The nodes are then restarted. That is tried for several moments, and every sale must stand each time."""
    libc, nodes = ctypes.CDLL(None), rig.cluster(count)
    sold = sell(nodes[0])
    outrun(nodes)
    def boot(n: Node, delay: float) -> None:
        volume = n.swap_disk()
        n.start()
        until(lambda: (n.dir / "state").exists() if rig.armed else n.has_started(), 20, 0.0002)
        time.sleep(delay)
        control(libc.mount(volume.encode(), bytes(n.disk), None, MS_MOVE, None) == 0, "not mounted")
        until(lambda: n.exited() or n.has_started(), 20)
    def files_with_sales(n: Node) -> list[str]:
        return [str(file.relative_to(n.dir)) for file in n.dir.rglob("*") if file.is_file() and b"slot/" in file.read_bytes()]
    for delay in 0, 0.001, 0.002, 0.004, 0.008, 0.016, 0.032:
        stop(nodes, signal.SIGTERM)
        before = list(map(files_with_sales, nodes))
        each(lambda n: boot(n, delay), nodes)
        print(delay, before, "->", list(map(files_with_sales, nodes)))
        restart(nodes)
        if not until(lambda: all(n.serves() for n in nodes), 20):
            said = nodes[0].says()
            stop(nodes, signal.SIGTERM)
            left = [rig.tool("recover", n.dir, "--runtime-dir", n.runtime, keep=4000)[1] for n in nodes]
            left = [re.search(r"holds (no data|everything up to index \d+)|$", it)[0] for it in left]
            require(False, f"mounted {delay} s after DIR/state appeared. `recover` says {left}; files with sales: {list(map(files_with_sales, nodes))}; {said}")
        still_shows(nodes, sold)
    return "every sale stands"
