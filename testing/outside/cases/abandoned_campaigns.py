"""Candidates that retry with another value while they still wait. With CONTROL_ETCD=PROGRAM, the cases go to a real etcd."""

import contextlib
import time

import grpc
from cases import case
from cases.locks_and_streams import ELECTION, call, grant, three
from cases.stale_campaigns import Link
from etcd import Client, Message, encode
from rig import Rig, background, control, insist, require, until


def campaign(client: Client, name: str, lease: int, value: str) -> grpc.Future:
    return client.channel.unary_unary(ELECTION + "Campaign").future(encode((1, name), (2, lease), (3, value)))


@case("observer-is-shown-an-abandoned-value")
def abandoned_value_is_observed(rig: Rig) -> str:
    """A candidate waits with "old" at a node that is killed (disarmed: it cancels the call first). It campaigns with "new" at another node,
    and three seconds later the holder resigns. As in etcd, observers must never be shown "old"."""
    leader, first, second = three(rig)
    holder = insist(call, leader, ELECTION + "Campaign", encode((1, "e"), (2, grant(leader, 600)), (3, "holder")))
    lease, shown = grant(leader, 600), []

    def observe() -> None:
        with contextlib.suppress(grpc.RpcError):
            for reply in leader.etcd.channel.unary_stream(ELECTION + "Observe")(encode((1, "e"))):
                shown.append(Message(reply).sub(2).one(5))

    background(observe)
    old = campaign(first.etcd, "e", lease, "old")
    control(until(lambda: shown and len(insist(leader.etcd.get, "e/").rows()) == 2, 10), "the first call has not queued")
    if not rig.armed:
        old.cancel()
        time.sleep(1)
    first.stop()
    new = campaign(second.etcd, "e", lease, "new")
    time.sleep(3)
    insist(call, leader, ELECTION + "Resign", encode((1, holder.one(2))))
    new.result(20)
    control(until(lambda: b"new" in shown, 10), "the winner was not shown")
    require(b"old" not in shown, f"the observer was shown {shown}")
    return f"the observer was shown {shown}"


@case("abandoned-retry-beats-the-live-campaign")
def abandoned_retry_wins(rig: Rig, rounds: int = 10) -> str:
    """A waiting candidate loses its link twice (disarmed: its cancellations arrive), and each time campaigns again with the same lease and
    its new address. The holder then resigns. As in etcd, the last call must win, and the election must show its value."""
    nodes, wrong = three(rig), []
    for number in range(rounds):
        name, lease = f"e{number}", grant(nodes[0], 600)
        holder = insist(call, nodes[0], ELECTION + "Campaign", encode((1, name), (2, grant(nodes[0], 600)), (3, "holder")))
        kept = []
        for attempt in (1, 2):
            link = Link(nodes[(number + attempt) % 3].ip)
            kept += [link, client := Client(link.address)]
            abandoned = campaign(client, name, lease, f"address {attempt}")
            time.sleep(0.5)
            if rig.armed:
                link.down.set()
            abandoned.cancel()
            time.sleep(0.2)
        live = campaign(nodes[number % 3].etcd, name, lease, "address 3")
        time.sleep(0.5)
        insist(call, nodes[0], ELECTION + "Resign", encode((1, holder.one(2))))
        error = live.exception(20)
        time.sleep(0.5)
        shown = insist(call, nodes[0], ELECTION + "Leader", encode((1, name))).sub(2).one(5)
        if error or shown != b"address 3":
            wrong.append((shown, error and error.details()))
    require(not wrong, f"in {len(wrong)} of {rounds} rounds, Leader and the live call gave {set(wrong)}")
    return f"the live call has won {rounds} times"
