"""The Lock and Election services, whose clients give up and ask other nodes while nodes fail."""

import os
import random
import threading
import time

import grpc
from cases import case
from cases.rights import harm
from etcd import Client, Message, encode, span
from rig import background, control, require, until

METHODS = ["/v3lockpb.Lock/Lock", "/v3electionpb.Election/Campaign"]


class Contenders:
    """Each turn has a lease of its own, so only its own calls can touch its key."""

    def __init__(self, nodes, seed):
        self.clients, self.over = [Client(n.address) for n in nodes], threading.Event()
        # (the revision at which it won, the one at which it still counted on the lock, its lease, whether it had its key then)
        self.turns = []
        self.threads = [background(self.contend, random.Random(seed + it)) for it in range(6)]

    def call(self, draw, method, request, unless=None):
        while True:
            reply = draw.choice(self.clients).call(method, request, 0.5)
            if reply or reply.code == unless:
                return reply
            time.sleep(0.02)

    def acquire(self, draw, lease):
        """Asks up to three nodes at once, with short deadlines. Returns the revision of the first answer."""
        request, calls = encode((1, "helm"), (2, lease)), []
        while True:
            stub = draw.choice(self.clients).channel.unary_unary(draw.choice(METHODS))
            calls.append(stub.future(request, timeout=draw.choice([0.005, 0.02, 0.1, 2])))
            time.sleep(draw.uniform(0, 0.02))
            if won := next((it for it in calls if it.done() and it.code() == grpc.StatusCode.OK), None):
                for call in calls:
                    call.cancel()
                return Message(won.result()).revision()
            if len(calls) == 3:
                calls.pop(draw.randrange(3)).cancel()

    def contend(self, draw):
        while not self.over.is_set():
            lease = draw.randrange(1, 1 << 60)
            self.call(draw, "Lease/LeaseGrant", encode((1, 600), (2, lease)), "FAILED_PRECONDITION")
            won_at = self.acquire(draw, lease)
            time.sleep(draw.choice([0, 0.01, 0.05]))
            own = self.call(draw, "KV/Range", span(f"helm/{lease:x}"))
            has_key = any(row.one(2) <= won_at for row in own.subs(2))
            self.turns.append((won_at, own.revision(), lease, has_key))
            self.call(draw, "Lease/LeaseRevoke", encode((1, lease)), "NOT_FOUND")

    def have_ended(self):
        """Lets nobody begin another turn."""
        self.over.set()
        return not any(thread.is_alive() for thread in self.threads)

    def judge(self, seed):
        """Returns the number of turns."""
        turns = sorted(self.turns)
        for turn, following in zip(turns, turns[1:]):
            require(turn[1] < following[0], f"seed {seed}: two holders: {turn} and {following}")
        lost = [turn for turn in turns if not turn[3]]
        require(not lost, f"seed {seed}: holders lost their keys: {lost[:3]}")
        control(len(turns) > 50, f"only {len(turns)} turns")
        return len(turns)


@case("locks-under-faults")
def locks_under_faults(rig):
    """Six clients take one lock in turn. Each calls several nodes with one lease, and cancels those calls or lets them
    time out, while nodes are killed, paused, cut off and wiped. No two may hold it at one revision, no holder may lose
    its key, and all must get it in the end. `RECORD_SEED` repeats a seed."""
    seed = int(os.environ.get("RECORD_SEED") or random.randrange(1 << 30))
    nodes, draw = rig.cluster(3), random.Random(seed)
    contenders = Contenders(nodes, seed)
    for fault in draw.sample(["kill", "pause", "cut", "wipe"] * 2, 8):
        time.sleep(2)
        if rig.armed:
            harm(nodes, fault, draw)
    require(until(contenders.have_ended, 60), f"seed {seed}: a client never gets the lock")
    return f"seed {seed}: {contenders.judge(seed)} turns"
