"""What Patroni and etcdctl assume of an etcd."""

import contextlib
import http.client
import json
import re
import subprocess

from cases import case
from rig import CLIENT, Rig, control, require, sh, stop, until

from .costly_calls_and_local_reads import cut
from .import_assumptions import patroni


@case("patient-patroni-stays-with-a-cut-off-member")
def patient_patroni(rig: Rig) -> str:
    """Patroni knows all three members, and has a `retry_timeout` of 20 s (disarmed: its default of 10). The member that it uses is cut off
    from the others. Patroni must move on, and keep its primary."""
    nodes = rig.nodes(3, election_timeout=None)
    for group, node in enumerate(nodes, 1000):
        node.group, node.wrapper = group, ["setpriv", f"--regid={group}", "--clear-groups"]
    log = patroni(rig, rig.boot(nodes), ttl=50, loop_wait=10, retry_timeout=20 if rig.armed else 10)
    address = re.findall(r"Selected new etcd server http://(\S+)", log.read_text())[-1]
    used, *others = sorted(nodes, key=lambda it: it.address != address)
    sh("nft", "add table ip t; add chain ip t cut { type filter hook output priority 0; }")
    cut(used, others)
    require(not until(lambda: "demot" in log.read_text().lower(), 60, 0.5), "Patroni shut the primary down")
    return "the primary stayed up"


@case("refused-json-watch-is-not-chunked")
def refused_json_watch(rig: Rig) -> str:
    """A JSON watch that requires a leader is refused at once, because there is none (disarmed: it is served). The reply must come in
    chunks, since Patroni reads no other."""
    node, *others = rig.cluster(3)
    if rig.armed:
        stop(others)
        control(until(lambda: (status := node.etcd.status()) and not status.one(4), 30), "the node still names a leader")
    with contextlib.closing(http.client.HTTPConnection(node.ip, CLIENT, timeout=20)) as connection:
        connection.request("POST", "/v3/watch", json.dumps({"create_request": {"key": "YQ=="}}), {"Grpc-Metadata-hasleader": "true"})
        reply = connection.getresponse()
    require(reply.chunked, f"the reply of status {reply.status} has no chunks")
    return "the reply has chunks"


@case("check-datascale-finds-no-metrics")
def check_datascale(rig: Rig) -> str:
    """`etcdctl check datascale` (disarmed: `endpoint health`) must succeed."""
    [node] = rig.cluster(1)
    command = ["check", "datascale"] if rig.armed else ["endpoint", "health"]
    done = subprocess.run(["etcdctl", "--endpoints", node.address, *command], capture_output=True, text=True, timeout=120)
    require(done.returncode == 0, f"etcdctl says: {(done.stdout + done.stderr)[-300:]}")
    return "it succeeds"
