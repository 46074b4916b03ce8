"""Watches that share a stream with one that is refused."""

import subprocess
import time

from cases import case
from cases.guarded_spans import SOLD, rescued
from rig import Rig, control, insist, require, until


@case("missing-span-ends-a-clients-other-watches")
def other_watch(rig: Rig) -> str:
    """After a rescue, one Go client watches a sound key, and then also one in a missing span (disarmed: another sound one). The first watch
    must go on."""
    [n], shown = rescued(rig), rig.out / "watcher.txt"
    argv = ["etcdctl", f"--endpoints={n.address}", "watch", "-i"]
    client = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=shown.open("w"), stderr=subprocess.STDOUT, bufsize=0)
    client.stdin.write(b"watch 0sound\n")
    control(until(lambda: n.etcd.put("0sound", "first") and "first" in shown.read_text(), 10), shown.read_text)
    client.stdin.write(f"watch {SOLD if rig.armed else '0other'}\n".encode())
    time.sleep(1)
    insist(n.etcd.put, "0sound", "second")
    require(until(lambda: "second" in shown.read_text(), 10), lambda: f"{shown.read_text().count('DataLoss')} watches have ended as DATA_LOSS")
    return "the sound key's watch goes on"
