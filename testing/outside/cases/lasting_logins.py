"""Stock clients that log in, and then hold a lease or a watch for long. With CONTROL_ETCD=PROGRAM, they use a real etcd."""

import os
import subprocess
import time
from pathlib import Path

from cases import case
from cases.locks_and_streams import EtcdMember
from cases.stale_rights_and_waits import WallClock
from etcd import Client
from rig import Rig, control, endpoints, require, serving, sh, start, until

PROXY = "127.0.0.1:23790"


class Deployment:
    """Three members with users on, and etcd's gRPC proxy. The tokens of a real etcd last 40 s."""

    def __init__(self, rig: Rig, has_users: bool = True) -> None:
        self.rig, self.clock, self.user = rig, None, []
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
        self.proxy, _ = self.spawn("proxy", "etcd", "grpc-proxy", "start", f"--endpoints={self.direct}", f"--listen-addr={PROXY}", f"--data-dir={rig.root}/proxy")
        control(until(lambda: Client(PROXY).get("nothing"), 20), "the proxy has not started")
        if has_users:
            self.turn_users_on()

    def turn_users_on(self) -> None:
        for words in ("user add root:secret", "auth enable"):
            sh("etcdctl", f"--endpoints={self.direct}", *words.split())
        self.user = ["--user=root:secret"]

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
