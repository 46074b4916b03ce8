"""A stock client that holds a lease while users are turned off and on. With CONTROL_ETCD=PROGRAM, it uses a real etcd."""

import time

from cases import case
from cases.lasting_logins import Deployment
from cases.logins_of_stock_clients import NODE_CANDIDATE, NODE_CLIENT
from rig import Rig, control, require, sh, until


@case("node-client-loses-its-lease-when-users-return")
def node_lease_when_users_return(rig: Rig) -> str:
    """Node's `etcd3` has a password, and wins an election. Users are turned off and on again (disarmed: they are not). It must still lead."""
    site = Deployment(rig)
    _, shown = site.spawn("candidate", "node", "-e", NODE_CLIENT + NODE_CANDIDATE.replace("30", "10"), site.direct, "root")
    control(until(lambda: "elected" in shown.read_text(), 20), shown.read_text)
    if rig.armed:
        sh("etcdctl", f"--endpoints={site.direct}", *site.user, "auth", "disable")
        sh("etcdctl", f"--endpoints={site.direct}", "auth", "enable")
    time.sleep(20)
    reader, rows = site.begin("rows", site.direct, "get --prefix election/")
    control(reader.wait() == 0, rows.read_text)
    require("election/captain/" in rows.read_text(), lambda: f"its lease has ended, and it says {shown.read_text()[-120:]!r}")
    return "it still leads"
