"""How a watch ends, through etcd's gRPC proxy or with its options. With CONTROL_ETCD=PROGRAM, these use a real etcd."""

import re
import time
from http.client import HTTPConnection

from cases import case
from cases.lasting_logins import PROXY, Deployment
from cases.locks_and_streams import build_go
from etcd import Client, Watch
from rig import Node, Rig, control, endpoints, insist, require, sh, until

WATCHER = """package main

import ("context"; "fmt"; "os"; "time"; "go.etcd.io/etcd/clientv3"; "google.golang.org/grpc")

func pass(ctx context.Context, d *grpc.StreamDesc, c *grpc.ClientConn, method string, open grpc.Streamer, o ...grpc.CallOption) (grpc.ClientStream, error) {
	return open(ctx, d, c, method, o...)
}

func main() {
	settings := clientv3.Config{Endpoints: os.Args[1:2], Username: "ada", Password: "secret", DialTimeout: time.Minute}
	if len(os.Args) > 2 { settings.DialOptions = []grpc.DialOption{grpc.WithStreamInterceptor(pass)} }
	client, _ := clientv3.New(settings)
	for reply := range client.Watch(context.Background(), "slot/", clientv3.WithPrefix(), clientv3.WithPrevKV()MORE) {
		for _, event := range reply.Events { fmt.Println(string(event.Kv.Key)) }
		fmt.Println(reply.Err())
	}
}
"""


def watchers(n: Node) -> int:
    (connection := HTTPConnection(n.address, timeout=5)).request("GET", "/metrics")
    reply = connection.getresponse()
    # Only etcd has its metrics on the client port.
    metrics = reply.read().decode() if reply.status == 200 else n.http("/metrics")[1]
    return sum(map(int, re.findall(r"(?:tidemark_watchers|mvcc_watcher_total) (\d+)\n", metrics)))


def with_reader(rig: Rig) -> tuple[Deployment, list[str]]:
    """A deployment in which ada may read the slots, and the command that acts there as root."""
    site = Deployment(rig)
    as_root = ["etcdctl", f"--endpoints={site.direct}", *site.user]
    for words in ("user add ada:secret", "role add reader", "role grant-permission reader read slot/ --prefix", "user grant-role ada reader"):
        sh(*as_root, *words.split())
    return site, as_root


@case("direct-watch-is-told-compacted-at-a-revocation", intercepts=False)
@case("intercepted-watch-is-told-compacted", intercepts=True)
def direct_watch(rig: Rig, intercepts: bool) -> str:
    """Go's client calls a node directly, with both of the proxy's options (disarmed: one), and perhaps an interceptor of its own, as the
    proxy has. It must be shown a sale. Its user then loses the role. It must not be told "compacted", nor be shown a later sale, which
    etcd 3.4 does."""
    site, as_root = with_reader(rig)
    program = build_go(rig, "watcher", WATCHER.replace("MORE", ", clientv3.WithProgressNotify()" * rig.armed))
    watcher, shown = site.spawn("watcher", str(program), site.nodes[0].address, *["intercept"] * intercepts)
    require(until(lambda: site.put("slot/1") or "slot/1" in shown.read_text(), 10), shown.read_text)
    sh(*as_root, "user", "revoke-role", "ada", "reader")
    site.put("slot/2")
    until(lambda: watcher.poll() is not None, 30)
    require("permission denied" in shown.read_text() and "slot/2" not in shown.read_text(), shown.read_text)
    return "it is told that it lacks the right"


@case("proxied-watch-is-silent-after-a-removal")
def removed_member(rig: Rig) -> str:
    """A watch goes through the proxy, with users off, and the member that serves it is removed (disarmed: another). It must show the next sale."""
    site = Deployment(rig, has_users=False)
    watches = [Watch(Client(PROXY), f"slot/{i}/") for i in range(3)]
    control(until(lambda: site.put("slot/0/first") or watches[0].events, 10), "the watch shows nothing")
    busy = control(until(lambda: [n for n in site.nodes if watchers(n) >= 3], 10), "no member has the watches")
    removed = next(n for n in site.nodes if (n in busy) == rig.armed)
    site.direct = endpoints([n for n in site.nodes if n is not removed])
    member = insist(removed.etcd.call, "Maintenance/Status", b"").sub(1).one(2)
    time.sleep(6)
    sh("etcdctl", f"--endpoints={site.direct}", "member", "remove", f"{member:x}")
    time.sleep(3)
    site.put("slot/0/next")
    require(until(lambda: ("slot/0/next", b"sold") in watches[0].events, 30), "the watch has missed a sale for 30 s")
    return "the watch has moved on"
