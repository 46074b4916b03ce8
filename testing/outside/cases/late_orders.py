"""Orders and pledges that outlive their promotion."""
import itertools
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
import grpc
from rig import (PEER, Node, Rig, background, control, each, endpoints, require,
                 restart, sell, serving, sh, start, still_shows, stop, until)
from cases import case
from .promotions import FORCED, interrupt, promote, regions, sell_to_all
from .record_promotions import follow
from .rights_and_audit import MAKE_CERTIFICATES, Certified

Hook = Callable[[Node, Callable[[], bytes]], bytes | None]


def certified_regions(rig: Rig, count: int) -> tuple[list[Node], list[Node], list[str]]:
    """Three members and some standbys, whose clients need certificates. Also returns the operator's flags."""
    old, folder = rig.nodes(3, election_timeout=None), rig.root / "certificates"
    new = follow([Node(rig, f"s{i + 1}", election_timeout=None) for i in range(count)], old)
    sh(MAKE_CERTIFICATES, folder, *(f"{n}={n.ip}" for n in old + new))
    for n in old + new:
        own = folder / n.name
        n.flags |= {"cert_file": own / "server.pem", "key_file": own / "server.key", "client_ca_file": own / "client-ca.pem"}
        n.etcd, n.wrapper = Certified(n, folder, "operator"), ["setpriv", f"--regid={group(n)}", "--clear-groups"]
    operator = [f"--cacert={folder}/client-ca.pem", f"--cert={folder}/operator.pem", f"--key={folder}/operator.key"]
    control(rig.attempt("init", "--endpoints", endpoints(start(old)), *operator), "init failed")
    for n in new:
        control(rig.attempt("standby", "add", n.name, "--endpoints", endpoints(serving(old)), *operator), "not admitted")
    sh("nft", "add table ip t; add chain ip t cut { type filter hook output priority 0; }")
    return old, new, operator


def group(n: Node) -> int:
    return 5000 + int(n.ip.rsplit(".", 1)[1])


def cut(n: Node, sources: list[Node]) -> None:
    """From now on, that standby reaches only the other nodes."""
    rules = (f"add rule ip t cut meta skgid {group(n)} ip daddr {it.ip} tcp dport {PEER} reject with tcp reset" for it in sources)
    sh("nft", "; ".join(["flush chain ip t cut", *rules]))


def promote_through(rig: Rig, nodes: list[Node], at_hand_over: Hook) -> tuple[int, str]:
    """Runs the command through relays, which show the operator's certificate. The hook passes each HandOver on, and may lose its reply."""
    class Relay(grpc.GenericRpcHandler):
        def __init__(self, node: Node) -> None:
            self.node = node

        def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
            def pass_on(request: bytes, context: grpc.ServicerContext) -> bytes:
                def send() -> bytes:
                    return self.node.etcd.channel.unary_unary(details.method)(request, timeout=15)
                try:
                    reply = at_hand_over(self.node, send) if b'{"HandOver":' in request else send()
                except grpc.RpcError as error:
                    context.abort(error.code(), error.details())
                return reply if reply is not None else context.abort(grpc.StatusCode.UNAVAILABLE, "the reply is lost")
            return grpc.unary_unary_rpc_method_handler(pass_on)
    relays = [grpc.server(ThreadPoolExecutor(4), [Relay(n)]) for n in nodes]
    addresses = [f"127.0.0.1:{it.add_insecure_port('127.0.0.1:0')}" for it in relays]
    each(lambda it: it.start(), relays)
    ending = rig.tool("promote", "--endpoints", ",".join(addresses), "--timeout", 15, keep=1000)
    each(lambda it: it.stop(0), relays)
    return ending


def is_ready_voter(n: Node) -> bool:
    return '"role":"standby"' not in n.http("/status")[1].replace(" ", "") and n.http("/readyz")[0] == 200


def blip(n: Node, everybody: list[Node], later: list[Node], voter: Node) -> None:
    """That standby reaches nobody until the voter serves, and then all but the `later` ones."""
    def heal() -> None:
        until(lambda: is_ready_voter(voter), 4, 0.02)
        cut(n, later)
    cut(n, everybody)
    until(lambda: '"source":null' in n.http("/status")[1].replace(" ", ""), 1, 0.02)
    background(heal)


@case("promotion-successor-hands-over-to-itself")
def hands_over_to_itself(rig: Rig) -> str:
    """One planned promotion is run with the operator's certificate. The reply to its first order to hand over is lost, and the standby whose
    turn is next loses its peers for a second or so (disarmed: it does not). The successor must serve, at the latest after a second run."""
    old, new, operator = certified_regions(rig, 3)
    sold, turns = sell_to_all(old, serving(start(new))), itertools.count()
    def hook(n: Node, send: Callable[[], bytes]) -> bytes | None:
        if next(turns):
            return send()
        if rig.armed:
            blip(new[(new.index(n) + 1) % 3], old + new, old, n)
        send()
        return None
    promote_through(rig, new, hook)
    cut(new[0], [])
    time.sleep(5)
    again = rig.tool("promote", "--endpoints", endpoints(new), "--timeout", 10, *operator)[1]
    require(any(n.etcd.put("probe", "x", 2) for n in new + old), f"no node of either region sells, and a second run says: {again}")
    still_shows(new, sold)
    return "the successor serves"


@case("promotion-waiting-order-of-a-loser")
def waiting_order(rig: Rig) -> str:
    """Two planned promotions share no standby, and all standbys have one list of sources. One's order to hand over reaches a standby that has
    just lost its peers for a second or so (disarmed: it is lost on its way). The other wins meanwhile. Its cluster must go on."""
    old, new, operator = certified_regions(rig, 6)
    winners, losers = new[:3], follow(new[3:], old + new[:3])
    sold, turns = sell_to_all(old, serving(start(new))), itertools.count()
    def hook(n: Node, send: Callable[[], bytes]) -> bytes | None:
        if next(turns):
            return send()
        def win() -> None:
            endings.append(rig.tool("promote", "--endpoints", endpoints(winners), *operator, keep=400))
        if not rig.armed:
            win()
            return None
        blip(n, old + new, old + losers, winners[0])
        background(win)
        return send()
    endings: list[tuple[int, str]] = []
    words = promote_through(rig, losers, hook)[1]
    control(until(lambda: endings, 70), "the rival did not end")
    cut(new[0], [])
    time.sleep(5)
    require(all(map(is_ready_voter, winners)), f"the winner has been replaced. Its command said: {endings[0][1][:120]}. The loser's: {words[:150]}")
    still_shows(new, sold)
    return "the winner goes on"


@case("promotion-planned-after-a-forced-claim")
def after_a_claim(rig: Rig) -> str:
    """The old region is off. A forced promotion is killed after its claim (disarmed: just before). The region returns, but its way to the archive
    hangs. A planned promotion of the same standbys may be refused. But afterwards some cluster must sell, at the latest after a forced run."""
    old, new = regions(rig, 3, archive=(url := rig.root / "archive"))
    sold = sell_to_all(old, new)
    stop(old)
    interrupt(rig, new, "Claim", new if rig.armed else [], FORCED)
    for n in old:
        n.shimmed = True
        n.fault(f"hang:{url}")
    start(old)
    status, words = promote(rig, new)
    time.sleep(12)  # an archive is read every 10 s
    def sells() -> bool:
        return any(each(lambda n: n.etcd.put("probe", "x", 2), new + old))
    if not sells():
        require(status, lambda: f"the move has succeeded, and its cluster has halted: {new[0].says()}")
        stop(old)
        words = promote(rig, new, FORCED)[1]
        require(sells(), f"neither region sells, and a forced run says: {words}")
    still_shows(new if any(map(is_ready_voter, new)) else old, sold)
    return "a cluster sells"


@case("promotion-held-standbys-stay-held-after-a-restart")
def held_for_ever(rig: Rig) -> str:
    """The old region is off, and a forced promotion is killed after its pledges. The standbys are restarted (disarmed: they are not), and the
    old region returns and sells. A planned promotion must then move the ledger, as the manual says."""
    old, new = regions(rig, 3)
    sell_to_all(old, new)
    stop(old)
    interrupt(rig, new, "Pledge", new, FORCED)
    if rig.armed:
        restart(new)
    sold = sell(serving(start(old))[0], 60)
    status, words = promote(rig, new)
    require(status == 0, lambda: f"the move fails: {words[-170:]}. A forced run says: {promote(rig, new, FORCED)[1][-150:]}. {new[0].says()}")
    still_shows(new, sold)
    return "the ledger has moved"
