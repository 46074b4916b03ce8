"""etcd's Go client, which never resends a write, while members are restarted and replaced."""
import json
import os
import signal
import subprocess
import tempfile
import time

from rig import control, endpoints, fill, require, serving, start

from cases import case


@case("go-client-through-upkeep")
def go_client_through_upkeep(rig):
    """Each of five nodes is restarted as the manual says. One then gets an empty disk, and catches up slowly.
    No write may fail at a client that knows all five addresses."""
    nodes = rig.cluster(5, background_rate="10MiB")
    fill(nodes[0], 64)
    with tempfile.TemporaryFile() as said:
        command = [os.environ["GO_CLIENT"], "0", *endpoints(nodes).split(",")]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=said, stderr=subprocess.DEVNULL):
            time.sleep(1)
            for turn, n in enumerate([*nodes, nodes[0]] if rig.armed else []):
                n.stop(signal.SIGTERM)
                if turn == len(nodes):
                    n.wipe()
                serving(start([n]), 90)
        said.seek(0)
        # The first clients know one address each.
        writes = [w for w in map(json.loads, said) if int(w["ID"].split(".")[1]) >= len(nodes)]
    control(len(writes) > 100, "the client hardly wrote")
    failed = [w["Words"] for w in writes if not w["Revision"]]
    require(not failed, lambda: f"{len(failed)} of {len(writes)} writes failed: {sorted(set(failed))[:3]}")
    return f"none of {len(writes)} writes failed"
