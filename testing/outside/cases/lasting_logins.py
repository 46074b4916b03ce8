"""Stock clients that log in, and then hold a lease or a watch for long. With CONTROL_ETCD=PROGRAM, they use a real etcd."""

import os
import subprocess
import time
from pathlib import Path

from cases import case
from cases.locks_and_streams import EtcdMember
from cases.stale_rights_and_waits import WallClock
from etcd import Client, LoggedIn, Watch, encode
from rig import Rig, control, endpoints, insist, require, serving, sh, start, until

PROXY = "127.0.0.1:23790"


class Deployment:
    """Three members with users on, and etcd's gRPC proxy. The tokens of a real etcd last 40 s."""

    def __init__(self, rig: Rig, has_users: bool = True) -> None:
        self.rig, self.clock, self.user = rig, None, ["--user=root:secret"] * has_users
        if os.environ.get("CONTROL_ETCD"):
            self.nodes = [EtcdMember(rig, i) for i in range(3)]
            for n in self.nodes:
                n.argv.append("--auth-token-ttl=40")
            serving(start(self.nodes))
        else:
            self.nodes = rig.nodes(3, log_retain=None, segment_size=None)
            self.clock = WallClock(rig, self.nodes)
            rig.boot(self.nodes)
        self.direct = endpoints(self.nodes)
        self.spawn("proxy", "etcd", "grpc-proxy", "start", f"--endpoints={self.direct}", f"--listen-addr={PROXY}", f"--data-dir={rig.root}/proxy")
        control(until(lambda: Client(PROXY).get("nothing"), 20), "the proxy has not started")
        for words in ("user add root:secret", "auth enable") * has_users:
            sh("etcdctl", f"--endpoints={self.direct}", *words.split())

    def spawn(self, name: str, *argv: str) -> tuple[subprocess.Popen, Path]:
        with open(path := self.rig.out / f"{name}.txt", "w") as out:
            return subprocess.Popen(argv, stdout=out, stderr=out), path

    def begin(self, name: str, address: str, words: str) -> tuple[subprocess.Popen, Path]:
        return self.spawn(name, "etcdctl", f"--endpoints={address}", *self.user, *words.split())

    def put(self, key: str) -> None:
        sh("etcdctl", f"--endpoints={self.direct}", *self.user, "put", key, "sold")

    def let_hours_pass(self, hours: int) -> None:
        """A node looks at its streams' tokens once a minute."""
        if self.clock:
            (new := self.clock.file.with_suffix(".new")).write_text(f"+{hours}h")
            new.rename(self.clock.file)
        time.sleep(65)


@case("proxied-lock-is-not-renewed")
def proxied_lock(rig: Rig) -> str:
    """`etcdctl --user lock` holds a lock through the proxy, and nothing fails. A second client must not get it. Disarmed, users are off."""
    site = Deployment(rig, has_users=rig.armed)
    _, held = site.begin("holder", PROXY, "lock --ttl=10 door")
    control(until(lambda: "door/" in held.read_text(), 10), held.read_text)
    _, second = site.begin("second", site.direct, "lock --ttl=10 door")
    require(not until(lambda: "door/" in second.read_text(), 20), lambda: f"a second client has the lock. The first says {held.read_text()[-200:]!r}")
    return "the holder keeps its lock"


@case("proxied-watch-is-silent-after-a-day")
def proxied_watch_after_a_day(rig: Rig) -> str:
    """Two users log in through the proxy, and the first watches for 26 hours (disarmed: 20). It must be shown the next sale, or an error."""
    site, client = Deployment(rig), Client(PROXY)
    sh("etcdctl", f"--endpoints={site.direct}", *site.user, "user", "add", "ada:secret")
    tokens = [insist(client.call, "Auth/Authenticate", encode((1, name), (2, "secret"))).one(2) for name in ["root", *["ada"] * 15]]
    client.channel = LoggedIn(client.channel, tokens[0].decode())
    watch = Watch(client, "slot/")
    control(until(lambda: site.put("slot/1") or watch.events, 10), "the watch shows nothing")
    site.let_hours_pass(26 if rig.armed else 20)
    site.put("slot/2")
    require(until(lambda: ("slot/2", b"sold") in watch.events or watch.ended, 20), "the watch is open, and has missed a sale for 20 s")
    return watch.ended or "the watch shows the sale"


@case("proxied-watch-is-silent-after-a-new-password")
def proxied_watch_after_a_password(rig: Rig) -> str:
    """`etcdctl --user watch` goes through the proxy, and its password is set again (disarmed: it is not). It must show the next sale, or end."""
    site = Deployment(rig)
    watcher, shown = site.begin("watcher", PROXY, "--keepalive-time=1h watch --prefix slot/")
    control(until(lambda: site.put("slot/1") or "slot/1" in shown.read_text(), 10), shown.read_text)
    if rig.armed:
        change = ["etcdctl", f"--endpoints={site.direct}", *site.user, "user", "passwd", "root", "--interactive=false"]
        subprocess.run(change, input=b"secret\n", check=True)
    site.put("slot/2")
    require(until(lambda: "slot/2" in shown.read_text() or watcher.poll() is not None, 20), "the watch is open, and has missed a sale for 20 s")
    return f"the watcher says {shown.read_text()[-50:]!r}"


@case("proxied-watch-is-silent-after-a-revocation")
def proxied_watch_after_a_revocation(rig: Rig) -> str:
    """`etcdctl --user watch` goes through the proxy, and its user loses the role (disarmed: keeps it). It must end (disarmed: show the next sale)."""
    site = Deployment(rig)
    as_root = ["etcdctl", f"--endpoints={site.direct}", *site.user]
    for words in ("user add ada:secret", "role add reader", "role grant-permission reader read slot/ --prefix", "user grant-role ada reader"):
        sh(*as_root, *words.split())
    watcher, shown = site.spawn("watcher", "etcdctl", f"--endpoints={PROXY}", "--user=ada:secret", "--keepalive-time=1h", "watch", "--prefix", "slot/")
    control(until(lambda: site.put("slot/1") or "slot/1" in shown.read_text(), 10), shown.read_text)
    if rig.armed:
        sh(*as_root, "user", "revoke-role", "ada", "reader")
    site.put("slot/2")
    require(until(lambda: "slot/2" in shown.read_text() or watcher.poll() is not None, 20), "the watch is open, and has missed a sale for 20 s")
    require(("slot/2" in shown.read_text()) != rig.armed, shown.read_text)
    return f"the watcher says {shown.read_text()[-50:]!r}"
