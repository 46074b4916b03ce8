"""Calls of locks and elections that read and write again for ever, without a fault."""
import contextlib
import threading
import time
from collections.abc import Callable, Iterator

from etcd import encode
from rig import Distance, Node, Rig, background, control, insist, now, require

from cases import case
from cases.late_lock_calls import CAMPAIGN, LOCK, UNLOCK
from cases.rights_and_audit import call
from cases.standbys import started

PROCLAIM = "/v3electionpb.Election/Proclaim"


def two_regions(rig: Rig) -> tuple[Node, Node]:
    """A member, and a standby whose round trip to it takes 100 ms. The leases 10 and 11 exist."""
    nodes = rig.nodes(1)
    Distance(nodes).delay = 0.1
    [member] = rig.boot(nodes)
    for lease in (10, 11):
        insist(member.etcd.call, "Lease/LeaseGrant", encode((1, 600), (2, lease)))
    return member, started(rig, nodes)


@contextlib.contextmanager
def every_20_ms(step: Callable[[], object]) -> Iterator[None]:
    done = threading.Event()
    def repeat() -> None:
        while not done.wait(0.02):
            step()
    thread = background(repeat)
    time.sleep(0.5)
    yield
    done.set()
    thread.join()


@case("busy-lock-starves-a-free-one")
def busy_neighbour(rig: Rig) -> str:
    """Ada takes and releases the lock `crane/123` about 40 times a second. Ben, at a standby, asks for `berth/97`, which nobody else ever uses.
    A fixed hash gives the two keys one slot of 16,384 (disarmed: he asks for `berth/98`). He must get it within 15 s."""
    member, standby = two_regions(rig)
    def visit() -> None:
        won = insist(call, member.etcd, None, LOCK, encode((1, "crane/123"), (2, 10)))
        insist(call, member.etcd, None, UNLOCK, encode((1, won.one(2))))
    with every_20_ms(visit):
        control(call(standby.etcd, None, LOCK, encode((1, "berth/96"), (2, 11))), "ben gets no lock at all")
        began = now()
        reply = call(standby.etcd, None, LOCK, encode((1, "berth/97" if rig.armed else "berth/98"), (2, 11)), 15)
        require(reply, f"ben has waited for {now() - began:.0f} s for a lock that nobody has held: {reply}")
    return f"ben had the lock after {now() - began:.1f} s"


@case("proclamations-starve-a-resign")
def busy_holder(rig: Rig) -> str:
    """Ada leads, and proclaims a value about 40 times a second (disarmed: she does not). An operator at a standby resigns for her.
    Within 15 s, that must succeed, or fail and name a remedy that works."""
    member, standby = two_regions(rig)
    place = insist(call, member.etcd, None, CAMPAIGN, encode((1, "dispatcher"), (2, 10), (3, "ada"))).one(2)
    with every_20_ms(lambda: rig.armed and call(member.etcd, None, PROCLAIM, encode((1, place), (2, str(now()))))):
        reply = call(standby.etcd, None, "/v3electionpb.Election/Resign", encode((1, place)), 15)
        if not reply and "delete the key" in str(reply):
            reply = standby.etcd.delete("dispatcher/a")
        require(reply and not insist(member.etcd.get, "dispatcher/").rows(), f"ada still leads after 15 s: {reply}")
    return "she has resigned"
