"""Calls of `Lock` and `Campaign` that write their key again. With CONTROL_ETCD=PROGRAM, all but the last case go to a real etcd."""

import contextlib
import itertools
import socket
import threading
import time

from cases import case
from cases.locks_and_streams import ELECTION, LOCK, call, grant, renew, three
from etcd import Client, Message, encode
from rig import CLIENT, Rig, background, control, insist, premise, require, row, until


class Link:
    """A client's way to one node. Once it is down it carries nothing, not even the end of a connection."""

    def __init__(self, ip: str) -> None:
        self.down, listener = threading.Event(), socket.create_server(("127.0.0.1", 0))
        self.address, self.ends = f"127.0.0.1:{listener.getsockname()[1]}", [listener]
        background(self.accept, listener, ip)

    def accept(self, listener: socket.socket, ip: str) -> None:
        near, far = listener.accept()[0], socket.create_connection((ip, CLIENT))
        self.ends += [near, far]
        background(self.carry, near, far)
        self.carry(far, near)

    def carry(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and not self.down.is_set():
                sink.sendall(data)


@case("stale-campaign-overwrites-the-winner", pauses=False)
@case("stale-campaign-undoes-a-proclamation", pauses=True)
def stale_campaign(rig: Rig, pauses: bool) -> str:
    """A candidate waits with the value "old". Its link to that node goes down, so it cancels the call, and campaigns with "new" at
    another node, where it wins. In one case the first node is paused meanwhile, and the winner proclaims a third value.
    The election must go on showing the last value that was acknowledged. Disarmed, the link stays up."""
    leader, first, second = three(rig)
    holder = insist(call, leader, ELECTION + "Campaign", encode((1, "e"), (2, grant(leader, 600)), (3, "holder")))
    lease, link = grant(leader, 600), Link(first.ip)

    def value() -> bytes | None:
        return insist(leader.etcd.get, "e/").rows().get(f"e/{lease:x}")

    far = Client(link.address)
    old = far.channel.unary_unary(ELECTION + "Campaign").future(encode((1, "e"), (2, lease), (3, "old")))
    control(until(lambda: value() == b"old", 10), "the first call has not queued")
    if rig.armed:
        link.down.set()
    new = second.etcd.channel.unary_unary(ELECTION + "Campaign")
    old.cancel()
    time.sleep(1)
    waiting = new.future(encode((1, "e"), (2, lease), (3, "new")))
    control(until(lambda: value() == b"new", 10), "the second call has not queued")
    time.sleep(0.5)
    if pauses:
        first.pause()
    insist(call, leader, ELECTION + "Resign", encode((1, holder.one(2))))
    place, last = Message(waiting.result(20)).one(2), b"new"
    if pauses:
        last = b"proclaimed"
        insist(call, second, ELECTION + "Proclaim", encode((1, place), (2, last)))
        first.resume()
    time.sleep(2)
    shown = insist(call, second, ELECTION + "Leader", encode((1, "e"))).sub(2)
    require(shown.one(5) == last, f"the winner's acknowledged value is {last!r}, and Leader shows {shown.one(5)!r} at version {shown.one(4)}")
    return f"the election shows {last!r}"


@case("lock-erases-a-campaigns-value")
def lock_erases_value(rig: Rig) -> str:
    """The winner of an election calls `Lock` with the same name and lease (disarmed: it does not). Its value must stay."""
    n = three(rig)[0]
    lease = grant(n, 600)
    insist(call, n, ELECTION + "Campaign", encode((1, "e"), (2, lease), (3, "mine")))
    if rig.armed:
        insist(call, n, LOCK + "Lock", encode((1, "e"), (2, lease)))
    shown = insist(call, n, ELECTION + "Leader", encode((1, "e"))).sub(2).one(5, b"")
    require(shown == b"mine", f"Leader shows {shown!r}")
    return "the value stays"


@case("full-disks-unseat-a-waiter")
def full_disks_unseat_a_waiter(rig: Rig) -> str:
    """Clients wait for six locks, and renew their leases of 2 s (disarmed: 60 s) every 0.6 s. The disks fill, and each holder unlocks.
    Every waiter must get its lock, since that takes no new key."""
    nodes = rig.nodes(3)
    for n in nodes:
        n.resize(200)
    n = rig.boot(nodes)[0]
    held = [insist(call, n, LOCK + "Lock", encode((1, f"door{i}"), (2, grant(n, 600)))) for i in range(6)]
    lease = grant(n, 2 if rig.armed else 60)
    background(until, lambda: not renew(n, lease), 600, 0.6)
    waiting = [n.etcd.channel.unary_unary(LOCK + "Lock").future(encode((1, f"door{i}"), (2, lease))) for i in range(6)]
    rows = itertools.count()
    while until(lambda: n.etcd.put(*row(next(rows))), 3):
        pass
    for lock in held:
        insist(call, n, LOCK + "Unlock", encode((1, lock.one(2))))
        time.sleep(0.1)
    errors = [it.exception().details() for it in waiting if it.exception(20)]
    premise(renew(n, lease), "the lease has ended")
    require(not errors, f"{len(errors)} of 6 waiters lost their places: {set(errors)}")
    return "each waiter has its lock"
