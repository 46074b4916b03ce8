"""A client that writes numbers with 14 digits, as Lua's cjson does."""

import base64
import contextlib
import http.client
import json

from cases import case
from rig import Rig, control, insist, require, restart, serving


def text64(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


@case("lua-watch-after-a-restore")
def lua_watch_after_a_restore(rig: Rig) -> str:
    """A cluster is restored from a backup. A gateway lists its routes over JSON and watches from the next revision, which it writes with
    14 digits, as Lua's cjson does. It must be shown exactly the later changes. Disarmed, the cluster is only restarted."""
    nodes = n, = rig.cluster(1)
    insist(n.etcd.put, "routes/old", "x")
    backup = rig.backup(nodes)
    if rig.armed:
        control(rig.restore(n, backup), n.says)
        rig.boot(nodes)
    else:
        serving(restart(nodes))
    for attempt in range(3):  # one revision in a hundred survives the rounding
        start_revision = "%.14g" % (insist(n.etcd.get, "routes/").revision() + 1)
        added = [f"routes/{attempt}-{i}" for i in range(3)]
        connection = http.client.HTTPConnection(n.address, timeout=10)
        fields = f'"key":"{text64("routes/")}","range_end":"{text64("routes0")}","start_revision":{start_revision}'
        connection.request("POST", "/v3/watch", '{"create_request":{' + fields + "}}")
        reply, shown = connection.getresponse(), []
        require(reply.status == 200, lambda: f"a watch from {start_revision} gets {reply.status}: {reply.read(300).decode()}")
        for key in added:
            insist(n.etcd.put, key, "x")
        with contextlib.suppress(TimeoutError):
            while added[-1] not in shown and (line := reply.readline()):
                shown += [base64.b64decode(it["kv"]["key"]).decode() for it in json.loads(line).get("result", {}).get("events", [])]
        require(shown == added, f"a watch from {start_revision} shows {shown}")
    return "it is shown each change"
