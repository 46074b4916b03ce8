"""Stock clients that have a password, when a token or a right ends. With CONTROL_ETCD=PROGRAM, they use a real etcd."""

import contextlib
import json
import os
import queue
import signal
import socket
import subprocess
import time
from pathlib import Path

from cases import case
from cases.import_assumptions import patroni
from cases.lasting_logins import PROXY, Deployment
from cases.young_proxied_watches import with_reader
from etcd import Client, LoggedIn, Watch, encode
from rig import CLIENT, Rig, background, control, endpoints, insist, now, require, restart, sh, until

NODE_CLIENT = """
const {Etcd3} = require('etcd3'), [hosts, username] = process.argv.slice(1);
const client = new Etcd3({hosts: hosts.split(','), auth: {username, password: 'secret'}});
"""
NODE_FEEDS = """
for (const prefix of ['slot/', 'berth/'])
  client.watch().prefix(prefix).watcher()
    .on('put', row => console.log(row.key.toString())).on('error', why => console.log(prefix, 'ended:', why.message));
setInterval(() => {}, 1000);
"""
NODE_CANDIDATE = """
client.election('captain', 30).campaign('me').on('elected', () => console.log('elected')).on('error', why => console.log(why.message));
"""


def logged_in(address: str, name: str) -> Client:
    client = Client(address)
    token = insist(client.call, "Auth/Authenticate", encode((1, name), (2, "secret"))).one(2)
    client.channel = LoggedIn(client.channel, token.decode())
    return client


def restart_in_turn(site: Deployment) -> None:
    for n in site.nodes:
        restart([n])
        control(until(lambda n=n: site.begin("get", n.address, "get nothing")[0].wait() == 0, 40), n.says)
        time.sleep(3)


def node_feeds(rig: Rig) -> tuple[Deployment, list[str], Path]:
    """Node's client watches the slots and the berths as ada, who has a role for each."""
    site, as_root = with_reader(rig)
    for words in ("role add docker", "role grant-permission docker read berth/ --prefix", "user grant-role ada docker"):
        sh(*as_root, *words.split())
    _, shown = site.spawn("feeds", "node", "-e", NODE_CLIENT + NODE_FEEDS, site.direct, "ada")
    for key in ("slot/1", "berth/1"):
        control(until(lambda key=key: site.put(key) or key in shown.read_text(), 20, 0.5), shown.read_text)
    return site, as_root, shown


@case("patroni-stops-after-a-day", waits=65)
def patroni_after_a_day(rig: Rig) -> str:
    """Patroni has a password and its default timing, and nothing fails for 26 hours (disarmed: 20). It must keep its primary up."""
    site = Deployment(rig)
    log = patroni(rig, site.nodes, dict(username="root", password="secret"), ttl=30, loop_wait=10, retry_timeout=10)
    time.sleep(25)
    site.let_hours_pass(26 if rig.armed else 20)
    time.sleep(60)
    require("Demoting" not in log.read_text(), lambda: f"Patroni has shut its primary down, and now says {log.read_text()[-120:]!r}")
    return "the primary stayed up"


@case("node-client-loses-its-lease-after-a-day", waits=65)
def node_lease_after_a_day(rig: Rig) -> str:
    """Node's `etcd3` has a password, and wins an election. One node after another is restarted, and then 26 hours pass (disarmed: 20).
    It must still lead."""
    site = Deployment(rig)
    _, shown = site.spawn("candidate", "node", "-e", NODE_CLIENT + NODE_CANDIDATE, site.direct, "root")
    control(until(lambda: "elected" in shown.read_text(), 20), shown.read_text)
    restart_in_turn(site)
    site.let_hours_pass(26 if rig.armed else 20)
    time.sleep(40)
    reader, rows = site.begin("rows", site.direct, "get --prefix election/")
    control(reader.wait() == 0, rows.read_text)
    require("election/captain/" in rows.read_text(), lambda: f"its lease has ended, and it says {shown.read_text()[-120:]!r}")
    return "it still leads"


@case("node-watch-is-silent-beside-a-revoked-one")
def node_watch_beside_a_revoked_one(rig: Rig) -> str:
    """Node's `etcd3` watches two prefixes, and loses the right to the first (disarmed: the second). The other watch must go on, or end."""
    site, as_root, shown = node_feeds(rig)
    role, kept = ("reader", "berth/") if rig.armed else ("docker", "slot/")
    sh(*as_root, "user", "revoke-role", "ada", role)
    time.sleep(3)
    site.put(f"{kept}2")
    require(
        until(lambda: f"{kept}2" in shown.read_text() or f"{kept} ended" in shown.read_text(), 30),
        lambda: f"the watch that has its right has missed a sale for 30 s: {shown.read_text()[-150:]!r}",
    )
    return "the other watch goes on"


@case("proxied-watch-outlasts-its-right")
def shared_proxied_watch(rig: Rig) -> str:
    """Root watches the slots through the proxy (disarmed: does not), and then ada does. She loses her role, and must see no later sale.
    Her watch must not stay open in silence either."""
    site, as_root = with_reader(rig)
    watches = []
    for name in ("root", "ada") if rig.armed else ("ada",):
        watches.append(Watch(logged_in(PROXY, name), "slot/"))
        time.sleep(2)
    control(until(lambda: site.put("slot/1") or len(watches[-1].events) > 2 or watches[-1].ended, 10), "the watch shows nothing")
    sh(*as_root, "user", "revoke-role", "ada", "reader")
    time.sleep(7)
    site.put("slot/2")
    require(not until(lambda: ("slot/2", b"sold") in watches[-1].events, 5), "ada is shown a sale 7 s after she has lost her right")
    require(watches[-1].ended, "her watch is open, and silent")
    return f"her watch has ended as {watches[-1].ended}"


def watches_end_with_users(site: Deployment, address: str) -> str:
    insist(Client(address).get, "nothing")
    earlier = [Watch(Client(address), f"slot/{i}/") for i in range(4)]
    for i, watch in enumerate(earlier):
        control(until(lambda i=i, watch=watch: site.put(f"slot/{i}/1") or watch.events, 15), "the watch shows nothing")
    site.turn_users_on()
    watches = earlier + [Watch(logged_in(address, "root"), f"slot/{i}/") for i in range(4)]
    for i in range(4):
        site.put(f"slot/{i}/2")
    require(until(lambda: all(it.ended for it in watches), 15), lambda: f"some watches are open: {[it.ended for it in watches]}")
    require(not any(key.endswith("/2") for it in watches for key, _ in it.events), "a sale was shown while users were on")
    return "each watch has ended"


def relay(ip: str, port: int, delay: float) -> None:
    """Passes connections on to the node at `ip`, and delays both directions."""

    def deliver(line: queue.Queue, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            for due, data in iter(line.get, None):
                time.sleep(max(0, due - now()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def pump(source: socket.socket, sink: socket.socket) -> None:
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        background(deliver, line := queue.Queue(), sink)
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                line.put((now() + delay, data))
        line.put(None)

    def accept(listener: socket.socket) -> None:
        while near := listener.accept()[0]:
            background(pump, near, far := socket.create_connection((ip, CLIENT)))
            background(pump, far, near)

    background(accept, socket.create_server((ip, port)))


@case("distant-proxy-is-not-recognised")
def distant_proxy(rig: Rig) -> str:
    """A proxy is a round trip of 70 ms from the nodes (disarmed: 2 ms), and nothing fails. Four watches go through it before users are
    turned on, and four after. Each must end."""
    site = Deployment(rig, has_users=False)
    for n in site.nodes:
        relay(n.ip, 3379, 0.035 if rig.armed else 0.001)
    address, relays = "127.0.0.1:23791", ",".join(f"{n.ip}:3379" for n in site.nodes)
    site.spawn("far", "etcd", "grpc-proxy", "start", f"--endpoints={relays}", f"--listen-addr={address}", f"--data-dir={rig.root}/far")
    return watches_end_with_users(site, address)


@case("proxy-stops-probing")
def proxy_stops_probing(rig: Rig) -> str:
    """One node after another is restarted (disarmed: none), after which an idle proxy may not have called them all. Four watches go
    through it before users are turned on, and four after. Each must end."""
    site = Deployment(rig, has_users=False)
    if rig.armed:
        restart_in_turn(site)
    return watches_end_with_users(site, PROXY)


@case("proxy-misses-that-users-are-turned-on")
def paused_proxy(rig: Rig) -> str:
    """Watches go through the proxy. It is paused while users are turned on and every node is restarted (disarmed: it is not paused).
    Each watch must end."""
    site = Deployment(rig, has_users=False)
    watches = [Watch(Client(PROXY), f"slot/{i}/") for i in range(4)]
    for i, watch in enumerate(watches):
        control(until(lambda i=i, watch=watch: site.put(f"slot/{i}/1") or watch.events, 15), "the watch shows nothing")
    if rig.armed:
        site.proxy.send_signal(signal.SIGSTOP)
    site.turn_users_on()
    restart_in_turn(site)
    site.proxy.send_signal(signal.SIGCONT)
    require(until(lambda: all(it.ended for it in watches), 30), lambda: f"some watches are open: {[it.ended for it in watches]}")
    return "each watch has ended"


@case("upgrade-keeps-the-leases-of-stock-clients", waits=65)
def upgrade_keeps_leases(rig: Rig) -> str:
    """Root's password is from version 0.1. The last release finishes its upgrade, and the password is set again, as its changelog asks.
    Patroni and Node's `etcd3` then hold leases. The cluster rolls to this program, and finishes that upgrade (disarmed: does not).
    Both must keep their leases."""
    new, rig.binary = rig.binary, os.environ["RELEASED_BINARY"]
    nodes = rig.cluster(3)
    as_root = ["--endpoints", endpoints(nodes), "--user", "root:secret"]
    for words in ("user add root:secret", "auth enable"):
        sh("etcdctl", *as_root[:2], *words.split())

    def upgrade(program: str, finishes: bool) -> None:
        rig.binary = program
        for n in nodes:
            restart([n])
            control(until(lambda n=n: n.http("/readyz")[0] == 200, 60), n.says)
        control(not finishes or until(lambda: rig.attempt("upgrade", "finish", *as_root), 90), "not finished")

    upgrade(os.environ["PREVIOUS_BINARY"], True)
    control(until(lambda: any("ReplaceHashes" in n.log.read_text() for n in nodes), 30), "the hash was not replaced")
    subprocess.run(["etcdctl", *as_root, "user", "passwd", "root", "--interactive=false"], input=b"secret\n", check=True)
    log = patroni(rig, nodes, dict(username="root", password="secret"), ttl=30, loop_wait=10, retry_timeout=10)
    candidate = subprocess.Popen(["node", "-e", NODE_CLIENT + NODE_CANDIDATE, endpoints(nodes), "root"], stdout=subprocess.PIPE, text=True)
    control("elected" in candidate.stdout.readline(), "it has not won")

    def leased_rows() -> set[tuple[str, int]]:
        rows = json.loads(subprocess.check_output(["etcdctl", *as_root, "get", "--prefix", "", "-w", "json"]))["kvs"]
        return {(it["key"], it["lease"]) for it in rows if "lease" in it}

    before = leased_rows()
    upgrade(new, rig.armed)
    time.sleep(45)
    require(before <= leased_rows(), "a lease has ended")
    require("Demoting" not in log.read_text(), lambda: f"Patroni has shut its primary down, and now says {log.read_text()[-120:]!r}")
    return f"all {len(before)} keys have their leases"


@case("old-passwords-keep-others-out-at-the-proxy")
def old_passwords(rig: Rig) -> str:
    """Sixty clients still have ada's old password, and retry through the proxy twice a second, as Go's client does for its leases
    (disarmed: at the nodes, from the same address). Root must be able to log in through the proxy, within 10 s."""
    site, _ = with_reader(rig)

    def retry(client: Client) -> None:
        while True:
            client.call("Auth/Authenticate", encode((1, "ada"), (2, "former")), 300)
            time.sleep(0.5)

    for i in range(60):
        background(retry, Client(PROXY if rig.armed else site.nodes[i % 3].address))
    time.sleep(20)
    client, waits = Client(PROXY), []
    for _ in range(6):
        began = now()
        is_in = client.call("Auth/Authenticate", encode((1, "root"), (2, "secret")), 10)
        waits.append(round(now() - began, 1) if is_in else None)
    require(None not in waits, f"{waits.count(None)} of 6 right passwords got no token in 10 s: {waits}")
    return f"root's logins took {waits} s"
