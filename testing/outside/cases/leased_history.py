"""Where leases, history and the size of an entry meet."""
import random

from cases import case
from etcd import *
from rig import *

PREV_KV = (6, 1)


def grant(n, seconds):
    return n.etcd.call("Lease/LeaseGrant", encode((1, seconds)), 2)


def leased_put(key, value, lease):
    return encode((2, encode((1, key), (2, value), (3, lease))))


def put_all(n, keys, value, lease=0):
    each(lambda i: insist(n.etcd.call, "KV/Txn", txn(*(leased_put(key, value, lease) for key in keys[i:i + 100]))), range(0, len(keys), 100))


def is_empty(n, prefix):
    return (reply := n.etcd.get(prefix, COUNT_ONLY)) and reply.one(4) == 0


@case("large-delete-of-long-keys")
def large_delete_of_long_keys(rig):
    """One call must delete 14,000 keys of 130 bytes, as it could with version 4 of the entry format. Every node must show each event, and have
    none of the keys after a kill. Disarmed, the keys have 128 bytes."""
    nodes = rig.cluster(3)
    keys = [f"long/{i:05}".ljust(130 if rig.armed else 128, "k") for i in range(14000)]
    put_all(nodes[0], keys, "v")
    reply = nodes[0].etcd.call("KV/Txn", txn(encode((3, span("long/"))), put_op(*row(0))), 20)
    require(reply, f"the delete is refused: {reply}")
    for n in nodes:
        watch = Watch(n.etcd, "long/", reply.revision())
        require(until(lambda events=watch.events: events == [(key, b"") for key in keys], 20), f"{n} shows other events")
    stop(nodes)
    outrun(serving(start(nodes), 40, require))
    for n in serving(restart(nodes), 40, require):
        require(is_empty(n, "long/") and insist(n.etcd.get, "row/", LOCAL).rows() == dict([row(0)]), f"{n} has other rows")
    return f"{len(keys)} keys went at one revision"


class Holders:
    """Clients that put, move and delete keys under short leases. They note what present reads show, and ask any node for those revisions again."""

    def __init__(self, nodes):
        self.nodes, self.on, self.shown, self.wrong, self.counts = nodes, True, [], [], collections.Counter()
        self.threads = [background(self.repeat, role, random.Random(i)) for i, role in enumerate([self.hold, self.read, self.watch] * 3)]

    def repeat(self, role, draw):
        while self.on:
            role(draw, draw.choice(self.nodes))
            time.sleep(0.005)

    def hold(self, draw, n):
        lease = (granted := grant(n, 2)) and granted.one(2)
        for _ in range(6):
            key, value = f"hold/{draw.randrange(4)}/{draw.randrange(100)}", draw.randbytes(draw.choice((0, 20, 128, 129, 5000)))
            n.etcd.call("KV/Txn", txn(leased_put(key, value, lease) if lease and draw.random() < 0.9 else encode((3, span(key)))), 1)
        if lease and draw.random() < 0.3:
            n.etcd.call("Lease/LeaseRevoke", encode((1, lease)), 1)

    def read(self, draw, n):
        if reply := n.etcd.get(prefix := f"hold/{draw.randrange(4)}/", timeout=1):
            self.shown.append((prefix, reply.revision(), hash(tuple(reply.fields.get(2, [])))))
        if self.shown:
            self.read_again(draw, draw.choice(self.nodes), *draw.choice(self.shown[-draw.choice((3, 100, 10000)):]))

    def read_again(self, draw, n, prefix, revision, rows):
        ops = [put_op("other", "x")] * draw.randrange(2) + [get_op(prefix, (4, revision), (7, draw.randrange(2)))]
        reply = n.etcd.call("KV/Txn", txn(*ops), 1)
        self.counts["past reads" if reply else "compacted" if "compacted" in reply.text else "other refusals"] += 1
        if hash(tuple(reply.subs(3)[-1].sub(1).fields.get(2, []))) != rows if reply else reply.code == "DATA_LOSS" or "future" in reply.text:
            self.wrong.append(f"{n} answers otherwise for {prefix} at revision {revision}: {reply}")

    def watch(self, _, n):
        latest, request = {}, encode((1, span("hold/", (3, self.shown[-50:][0][1] if self.shown else 0), PREV_KV)))
        with contextlib.suppress(grpc.RpcError):
            for reply in n.etcd.channel.stream_stream("/etcdserverpb.Watch/Watch")(iter([request]), timeout=4):
                for event in Message(reply).subs(11):
                    key, previous = event.sub(2).one(1), event.one(3, None)
                    self.counts["previous rows"] += key in latest
                    if latest.get(key, previous) != previous:
                        self.wrong.append(f"{n} shows a wrong previous row of {key} at revision {event.sub(2).one(3)}")
                    latest[key] = None if event.one(1) else event.one(2)

    def finish(self):
        control(all(thread.is_alive() for thread in self.threads), "a client has crashed")
        self.on = False
        for thread in self.threads:
            thread.join()


@case("leased-history-through-a-recovery", ending="recover")
@case("leased-history-through-a-restore", ending="restore", history_retention="2s")
def leased_history(rig, ending, **flags):
    """Leases expire and are revoked while nodes are killed, paused and given new disks. The cluster is then recovered or restored. A past read
    must be refused, or show what was shown at that revision. A previous row must be the key's last event. All leases and their keys must end."""
    nodes = rig.cluster(3, **flags)
    holders = Holders(nodes)
    for victim in (0, 1) * rig.armed:
        time.sleep(3)
        (n := by_role(nodes)[victim]).stop()
        serving(start([n]))
        (n := by_role(nodes)[victim]).pause()
        time.sleep(3)
        n.resume()
        outrun(serving(nodes))
        n.wipe()
        serving(start([n]))
    backup = rig.backup(nodes)
    time.sleep(3)
    seed, *others = by_role(nodes)
    stop(others)
    time.sleep(0.3)
    seed.stop()
    holders.finish()
    for n in others:
        n.wipe()
    require((rig.recover(seed) if ending == "recover" else rig.restore(seed, backup)) and rig.complete(seed, empty=others), seed.says)
    rig.release_spans(serving(nodes))
    later = Holders(nodes)
    time.sleep(5)
    later.finish()
    for i, shown in enumerate(holders.shown[::10] + holders.shown[-50:]):
        later.read_again(random.Random(i), nodes[i % 3], *shown)
    require(not (wrong := holders.wrong + later.wrong), lambda: f"{len(wrong)} wrong answers: {wrong[0]}")
    require(until(lambda: not insist(seed.etcd.call, "Lease/LeaseLeases", b"").subs(2), 20), "some leases never end")
    require(until(lambda: all(is_empty(n, "hold/") for n in nodes), 5), "keys have outlived their leases")
    control(all(it.counts["past reads"] and it.counts["previous rows"] for it in (holders, later)), "too little was judged")
    return dict(holders.counts + later.counts)


@case("leases-on-full-disks")
def leases_on_full_disks(rig):
    """Keys under one lease fill the disks. Grants must be refused, and renewals served. Once those stop, the lease must expire, and the disks
    must take puts again long before the default history would end. Disarmed, the disks keep some room."""
    nodes = rig.nodes(3)
    for n in nodes:
        n.resize(400)
    n = by_role(rig.boot(nodes))[1]
    lease, ttls, is_held = insist(grant, n, 5).one(2), [], True
    def renew():
        while is_held:
            ttls.append((reply := n.etcd.call("Lease/LeaseKeepAlive", encode((1, lease)))) and reply.one(3))
            time.sleep(0.3)
    renewer, numbers = background(renew), itertools.count()
    def is_full():
        return not all(n.etcd.call("KV/Txn", txn(leased_put(*row(next(numbers)), lease))) for _ in range(50)) and not grant(n, 2)
    control(until(lambda: is_full() or not rig.armed, 90, 0), "the disks never filled")
    time.sleep(8)
    is_held, full = False, max(it.used() for it in nodes)
    renewer.join()
    require(all(ttls), f"renewals failed: {tally(ttls)}")
    require(until(lambda: is_empty(n, "row/"), 20), "the lease does not expire")
    require(until(lambda: max(it.used() for it in nodes) < 150 and n.etcd.put(*row(0)), 60), lambda: f"{[it.used() for it in nodes]} MB of {full} stay used")
    return f"{full} MB fell to {max(it.used() for it in nodes)}"
