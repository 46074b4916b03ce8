"""Watches of keys in a missing span."""

import subprocess

from cases import case
from cases.guarded_spans import SOLD, rescued
from rig import CLIENT, Rig, control, insist, require, sh, until


@case("python-watch-of-a-missing-span-is-silent")
def python_watch(rig: Rig) -> str:
    """After a rescue, Python's etcd3 watches a key in a missing span. The operator then releases the span (disarmed: before the watch),
    and the key is put. The watcher must get that event or an error."""
    [n] = rescued(rig)
    if not rig.armed:
        rig.release_spans([n])
    script = f"""import etcd3
events, _ = etcd3.client("{n.ip}", {CLIENT}, grpc_options=[("grpc.enable_http_proxy", 0)]).watch("{SOLD}")
print("watching", flush=True)
print(next(events), flush=True)"""
    output = rig.out / "watcher.txt"
    sh("/usr/bin/python3", "-c", "import etcd3")
    subprocess.Popen(["/usr/bin/python3", "-c", script], stdout=output.open("w"), stderr=subprocess.STDOUT)
    control(until(output.read_text, 30), "the client did not start")
    rig.release_spans([n])
    insist(n.etcd.get, SOLD)
    insist(n.etcd.put, SOLD, "bob")
    told = until(lambda: output.read_text().replace("watching", "").strip(), 10)
    return require(told, "the watch began without an error, and has missed the put")[-200:]
