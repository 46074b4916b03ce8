"""A watch through etcd's gRPC proxy that loses its right before it has been sent anything."""

import time

from cases import case
from cases.lasting_logins import PROXY, Deployment
from rig import Rig, control, require, sh, until


@case("young-proxied-watch-is-silent-after-a-revocation")
def young_watch(rig: Rig) -> str:
    """`etcdctl --user watch --rev=1` goes through the proxy, and its user loses the role before the first event or progress report (disarmed:
    after an event). The role is then given back. The watch must end, or show the next sale."""
    site = Deployment(rig)
    as_root = ["etcdctl", f"--endpoints={site.direct}", *site.user]
    for words in ("user add ada:secret", "role add reader", "role grant-permission reader read slot/ --prefix", "user grant-role ada reader"):
        sh(*as_root, *words.split())
    words = "--user=ada:secret --keepalive-time=1h watch --prefix slot/ --rev=1"
    watcher, shown = site.spawn("watcher", "etcdctl", f"--endpoints={PROXY}", *words.split())
    control(until(lambda: any("tidemark_watchers 1\n" in n.http("/metrics")[1] for n in site.nodes), 10), "the watch has not begun")
    if not rig.armed:
        site.put("slot/1")
    sh(*as_root, "user", "revoke-role", "ada", "reader")
    time.sleep(2)
    sh(*as_root, "user", "grant-role", "ada", "reader")
    site.put("slot/2")
    require(until(lambda: "slot/2" in shown.read_text() or watcher.poll() is not None, 20), "the watch is open, and has missed a sale for 20 s")
    return f"the watcher says {shown.read_text()[-50:]!r}"
