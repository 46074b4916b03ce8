"""Watches through etcd's gRPC proxy, which passes on no error of a stream. With CONTROL_ETCD=PROGRAM, they use a real etcd."""

import signal
import time

from cases import case
from cases.lasting_logins import PROXY, Deployment
from rig import Rig, control, require, start, until

WATCH = "--keepalive-time=1h watch --prefix"


class Feed:
    """`etcdctl watch` through the proxy, which has shown a first sale."""

    def __init__(self, site: Deployment, prefix: str = "slot/") -> None:
        self.site, self.prefix = site, prefix
        self.process, self.shown = site.begin("feed", PROXY, f"{WATCH} {prefix}")
        control(until(lambda: site.put(f"{prefix}1") or f"{prefix}1" in self.shown.read_text(), 15, 0.5), "the watch shows nothing")

    def must_go_on(self) -> str:
        key = f"{self.prefix}2"
        control(until(lambda: self.site.begin("put", self.site.direct, f"put {key} sold")[0].wait() == 0, 40), "the cluster takes no write")
        require(until(lambda: key in self.shown.read_text() or self.process.poll() is not None, 20), "the watch is open, and has missed a sale for 20 s")
        return f"the watcher says {self.shown.read_text()[-50:]!r}"


def kill(nodes: list) -> None:
    for n in nodes:
        n.proc.send_signal(signal.SIGKILL)
        n.proc.wait()


@case("proxied-watch-is-silent-after-an-outage")
def outage(rig: Rig) -> str:
    """A feed runs through the proxy. The majority is down for 15 s, in which another client begins to watch other keys (disarmed: none
    does). Once the majority is back, the feed must show the next sale, or have ended."""
    site = Deployment(rig, has_users=False)
    feed = Feed(site)
    kill(site.nodes[1:])
    time.sleep(4)
    if rig.armed:
        site.begin("other", PROXY, f"{WATCH} other/")
    time.sleep(11)
    start(site.nodes[1:])
    return feed.must_go_on()


@case("proxied-watch-is-silent-after-a-slow-restart")
def slow_restart(rig: Rig) -> str:
    """A feed runs through the proxy, and users are then turned on (disarmed: they are not). All nodes are killed, and one is back 15 s
    before the others. The feed must show the next sale, or have ended."""
    site = Deployment(rig, has_users=False)
    feed = Feed(site)
    if rig.armed:
        site.turn_users_on()
    kill(site.nodes)
    start(site.nodes[:1])
    time.sleep(15)
    start(site.nodes[1:])
    return feed.must_go_on()


@case("proxied-watch-is-silent-beside-a-long-key")
def long_key(rig: Rig) -> str:
    """A feed runs through the proxy. Another client asks it to watch a prefix of 40,000 bytes (disarmed: 10,000). The feed must show the
    next sale, or have ended."""
    site = Deployment(rig, has_users=False)
    feed = Feed(site)
    site.begin("other", PROXY, f"{WATCH} {'k' * (40000 if rig.armed else 10000)}")
    time.sleep(2)
    return feed.must_go_on()
