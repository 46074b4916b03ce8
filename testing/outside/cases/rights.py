"""Users write, read and watch at every node, while root grants and revokes their rights and nodes fail."""
import itertools
import os
import queue
import random
import threading
import time

import grpc
from etcd import LOCAL, Client, Message, Refusal, encode, span
from rig import PEER, background, by_role, control, insist, require, sh, until

from cases import case

USERS = ["ada", "ben", "cy"]
DENIALS = ("PERMISSION_DENIED", "UNAUTHENTICATED", "INVALID_ARGUMENT")
now = time.monotonic


def call(client, token, method, request, timeout=1):
    try:
        stub = client.channel.unary_unary("/etcdserverpb." + method)
        return Message(stub(request, timeout=timeout, metadata=[("token", token)] * bool(token)))
    except grpc.RpcError as error:
        return Refusal(error)


def set_up(n):
    """Each user has a role of its own name, which has no permission yet. Returns the tokens."""
    for user in ["root", *USERS]:
        insist(n.etcd.call, "Auth/UserAdd", encode((1, user), (2, "secret")), 30)
        insist(n.etcd.call, "Auth/RoleAdd", encode((1, user)))
        insist(n.etcd.call, "Auth/UserGrantRole", encode((1, user), (2, user)))
    insist(n.etcd.call, "Auth/AuthEnable", b"")
    logins = {user: encode((1, user), (2, "secret")) for user in ["root", *USERS]}
    return {user: insist(n.etcd.call, "Auth/Authenticate", it, 30).one(2).decode() for user, it in logins.items()}


class Record:
    def __init__(self, clients, tokens):
        self.clients, self.tokens, self.over = clients, tokens, threading.Event()
        # (user, whether it has its right, from, until): no change of that right was under way then.
        self.periods = []
        # (user, sent, answered, reply), (user, key), and the keys of the puts that were denied.
        self.calls, self.events, self.denied_puts = [], [], []
        self.withheld = set()

    def as_root(self, method, request):
        return call(random.choice(self.clients), self.tokens["root"], method, request, 8)

    def change_rights(self, user, role):
        """Ends after an unknown outcome, which could still take effect at any time."""
        keys = [(2, f"{user}/"), (3, f"{user}0")]
        grant = "Auth/RoleGrantPermission", encode((1, role), (2, encode((1, 2), *keys)))
        revoke = "Auth/RoleRevokePermission", encode((1, role), *keys)
        has_right = False
        while not self.over.is_set():
            reply = self.as_root(*(revoke if has_right else grant))
            if not reply and "not applied" not in reply.text and "failed to connect" not in reply.text:
                return
            if reply:
                has_right, since = not has_right, now()
                key = f"{user}/root/{since}"
                self.as_root("KV/Put", encode((1, key)))
                time.sleep(random.uniform(0.2, 1.5))
                if not has_right:
                    self.withheld.add((key, (user, key) in self.events))
                self.periods.append((user, has_right, since, now()))

    def use(self, user, n):
        client = Client(n.address, is_anonymous=True)
        for number in itertools.takewhile(lambda _: not self.over.wait(0.02), itertools.count()):
            key = f"{user}/{n}/{number}"
            put = "KV/Put", encode((1, key))
            request = random.choice([put, ("KV/Range", span(key)), ("KV/Range", span(key, LOCAL))])
            sent, reply = now(), call(client, self.tokens.get(user), *request)
            self.calls.append((user, sent, now(), reply))
            if request == put and not reply and reply.code in DENIALS:
                self.denied_puts.append(key)

    def watch(self, user, n):
        stub = Client(n.address, is_anonymous=True).channel.stream_stream("/etcdserverpb.Watch/Watch")
        while not self.over.wait(0.1):
            (requests := queue.Queue()).put(encode((1, span(f"{user}/root/"))))
            try:
                replies = stub(iter(requests.get, None), metadata=[("token", self.tokens[user])])
                for reply in itertools.takewhile(lambda it: not it.one(4), map(Message, replies)):
                    self.events += [(user, event.sub(2).one(1).decode()) for event in reply.subs(11)]
                replies.cancel()
            except grpc.RpcError:
                pass
            requests.put(None)


def judge(record, stored, seed):
    """Returns how many calls it has judged without the right, and with it."""
    judged = [0, 0]
    for user, has_right, since, until_then in record.periods:
        for who, sent, answered, reply in record.calls:
            if who == user and since < sent and answered < until_then:
                is_wrong = not reply and reply.code in DENIALS if has_right else bool(reply)
                require(not is_wrong, f"seed {seed}: {user} got {reply or reply.text}, with has_right={has_right}")
                judged[has_right] += 1
    require(not any(reply for who, *_, reply in record.calls if who == "nobody"), f"seed {seed}: an anonymous call succeeded")
    leaked = [key for key, was_shown in record.withheld if was_shown]
    require(not leaked, f"seed {seed}: a watcher without the right was shown {leaked[:3]}")
    require(not stored.keys() & record.denied_puts, f"seed {seed}: a put that was denied is stored")
    return judged


def harm(nodes, fault, rng):
    n = rng.choice(by_role(nodes)[:2])
    if fault == "cut":
        ip = n.peer.split(":")[0]
        rules = " ".join(f"ip {end} {ip} tcp {port} {PEER} drop;" for end in ("saddr", "daddr") for port in ("sport", "dport"))
        sh("nft", f"table ip t {{ chain c {{ type filter hook input priority 0; {rules} }}; }}")
        time.sleep(4)
        sh("nft", "delete table ip t")
    elif fault == "pause":
        n.pause()
        time.sleep(2)
        n.resume()
    else:
        n.stop() if fault == "kill" else n.wipe()
        time.sleep(1)
        n.start()
    control(until(lambda: all(it.http("/readyz")[0] == 200 for it in nodes), 60), f"not ready after a {fault}")


@case("rights-under-faults")
def rights_under_faults(rig):
    """Five nodes are killed, paused, cut off and wiped in turn, while each of three users loses and regains its right.
    Once a revocation is acknowledged no call may succeed and no event may come, and once a grant is no call may be denied."""
    seed = int(os.environ.get("RECORD_SEED") or random.randrange(1 << 30))
    nodes, rng = rig.cluster(5), random.Random(seed)
    record = Record([n.etcd for n in nodes], set_up(nodes[0]))
    for n in nodes:
        insist(call, n.etcd, record.tokens["root"], "KV/Range", span("any"))
    threads = [background(record.change_rights, user, user) for user in USERS]
    threads += [background(record.use, user, n) for user in [*USERS, "nobody"] for n in nodes]
    for user, n in itertools.product(USERS, nodes):
        background(record.watch, user, n)
    for fault in rng.sample(["kill", "pause", "cut", "wipe"] * 2, 8):
        time.sleep(2)
        if rig.armed:
            harm(nodes, fault, rng)
    record.over.set()
    for thread in threads:
        thread.join()

    stored = insist(record.as_root, "KV/Range", encode((1, "\0"), (2, "\0"))).rows()
    judged = judge(record, stored, seed)
    control(min(judged) > 200 and record.events, f"too little was judged: {judged}")
    return f"seed {seed}: {len(record.periods)} changes, {judged[0]} calls without the right and {judged[1]} with it"
