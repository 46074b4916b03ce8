"""Large leases that end while their keys change, and other edges of locks, watches and JSON."""
import http.client, json, queue, random
import grpc
from cases import case
from cases.locks_and_streams import LOCK, call, count, grant, leased, renew, three
from etcd import *
from rig import *


@case("lapsed-holds-are-confirmed", how="confirm")
@case("lapsed-holds-stay-beside-deletes", how="delete")
@case("revocation-hangs-beside-confirmations", how="confirm", revoke=True, keys=15_000)
@case("many-lapsed-holds-are-confirmed", how="confirm", keys=50000)
def lapsed_holds(rig, how, revoke=False, keys=10_000, rate=200):
    """A lease of 3 s has 10,000 holds, and lapses or is revoked. Clients go on confirming (as in the guide) or deleting single holds,
    about 200 a second. The others must be gone 10 s later. Disarmed, the same writes go to keys without a lease."""
    a, b, c = three(rig)
    lease, over, done = leased(a, 3, [f"hold/{i}" for i in range(keys)]), threading.Event(), []
    due, order = now() + (0 if revoke else 3), random.sample(range(keys), keys)
    def work():
        while not over.wait(random.uniform(0, 8 / rate)) and order:
            key = f"{'hold' if rig.armed else 'plain'}/{order.pop()}"
            if how == "delete":
                reply = b.etcd.delete(key)
            else:
                reply = b.etcd.call("KV/Txn", encode((1, encode((2, 3), (3, key), (7, "v"))), (2, put_op(key, "sold")), *[(3, put_op(key, "x"))] * (not rig.armed)))
            if reply and reply.one(2):
                done.append(now())
    for _ in range(4):
        background(work)
    if revoke:
        time.sleep(0.2)
        revocation = c.etcd.channel.unary_unary("/etcdserverpb.Lease/LeaseRevoke").future(encode((1, lease)))
    def has_ended():
        return lease not in [it.one(1) for it in insist(a.etcd.call, "Lease/LeaseLeases", b"").subs(2)]
    if until(has_ended, due + 10 - now()):
        return f"the holds went {now() - due:.1f} s after the lease's time"
    left = len(insist(a.etcd.call, "Lease/LeaseTimeToLive", encode((1, lease), (2, 1))).fields.get(5, []))
    words = f"10 s after its time, a renewal says TTL {renew(a, lease)}, and the lease has {left} of {keys} holds"
    words += f", and the revocation {revocation.code() if revocation.done() else 'hangs'}" if revoke else ""
    ended = until(has_ended, 30)
    require(False, f"{words}. After {now() - due:.0f} s it has {'ended' if ended else 'not ended'}. {sum(it > due + 1 for it in done)} lapsed holds got a successful {how}")


@case("open-watch-is-compacted")
def open_watch_is_compacted(rig):
    """One follower is 20 ms away. A client opens two watches there, from the next revision, and gets `created`. Only then does
    another put twice and compact. Both watches must get both events. Disarmed, it waits a second first."""
    nodes = rig.nodes(3, election_timeout="2s")
    far, b = Distance(nodes[2:]), nodes[2]
    if by_role(rig.boot(nodes))[0] is b:
        insist(b.etcd.call, "Maintenance/MoveLeader", encode((1, b.etcd.members()["n1"][0])))
    premise((a := by_role(nodes)[0]) is not b, "the distant node leads")
    far.delay, ended = float(os.environ.get("DELAY", 0.02)), []
    for i in range(30):
        start, line = insist(b.etcd.put, "other", "x").revision() + 1, queue.Queue()
        stream = b.etcd.channel.stream_stream("/etcdserverpb.Watch/Watch")(iter(line.get, None), timeout=10)
        for _ in range(2):
            line.put(encode((1, span("k", (3, start)))))
            control(Message(next(stream)).one(3), "not created")
        rig.armed or time.sleep(1)
        last = max(each(lambda _: insist(a.etcd.put, "k", "v").revision(), range(2)))
        insist(a.etcd.call, "KV/Compact", encode((1, last)))
        seen = 0
        while seen < 4:
            reply = Message(next(stream))
            seen += len(reply.subs(11)) + 2 * reply.one(4)
            ended += [i] * reply.one(4)
        stream.cancel()
    require(not ended, f"{len(ended)} of 60 open watches were cancelled as compacted")


@case("json-id-with-a-fraction")
def json_id(rig):
    """Lease ids below 2^53 are written as floats, such as 7587862054215463.0, as Python does. Each must be read exactly or refused."""
    a, = rig.cluster(1)
    wrong, connection = [], http.client.HTTPConnection(a.address)
    for id in (random.randrange(2 ** 50, 2 ** 53) for _ in range(200)):
        connection.request("POST", "/v3/lease/grant", json.dumps(dict(TTL=60, ID=float(id) if rig.armed else id)))
        if (got := int(json.load(connection.getresponse()).get("ID", id))) != id:
            wrong.append((float(id), got))
    require(not wrong, f"{len(wrong)} of 200 named another lease: {wrong[:2]}")


@case("late-call-unseats-a-waiting-mutex")
def late_call(rig):
    """A client's `Lock` reaches a paused follower, and times out after 1 s. The link has fallen silent, so the cancellation does not arrive.
    The client queues at another node with Go's mutex and the same lease. The follower wakes, and later the holder leaves. The mutex wins,
    and no other client may get the lock. Disarmed, the cancellation arrives."""
    from cases.locks_and_streams import MUTEX
    (source := rig.root / "mutex.go").write_text(MUTEX)
    go = dict(GO111MODULE="off", GOPATH="/usr/share/gocode", GOCACHE=os.environ["GO_CLIENT"] + "-cache", PATH=os.environ["PATH"])
    subprocess.run(["go", "build", "-p=4", "-o", rig.root / "mutex", source], env=go, check=True)
    a, b, c = three(rig)
    first, ada, ben = insist(call, a, LOCK + "Lock", encode((1, "berth"), (2, grant(a, 600)))), grant(a, 600), grant(a, 600)
    listener, silent = socket.create_server(("127.0.0.1", 7001)), threading.Event()
    def pump(source, sink):
        while data := source.recv(65536):
            silent.is_set() or sink.sendall(data)
    def link():
        ends = listener.accept()[0], socket.create_connection((c.ip, CLIENT))
        background(pump, *ends)
        pump(*ends[::-1])
    background(link)
    insist((far := Client("127.0.0.1:7001")).get, "x")
    c.pause()
    given_up = far.channel.unary_unary(LOCK + "Lock").future(encode((1, "berth"), (2, ada)), timeout=1)
    time.sleep(0.4)
    rig.armed and silent.set()
    control(given_up.code() == grpc.StatusCode.DEADLINE_EXCEEDED, "the call did not time out")
    mutex = subprocess.Popen([rig.root / "mutex", b.address, str(ada)], stdout=subprocess.PIPE, text=True, env={})
    control(until(lambda: count(a, "berth/") == 2, 10), "the mutex did not join the queue")
    c.resume()
    time.sleep(4)
    insist(call, a, LOCK + "Unlock", encode((1, first.one(2))))
    control(mutex.stdout.readline().strip() == "<nil>", "the mutex was not taken")
    second = call(a, LOCK + "Lock", encode((1, "berth"), (2, ben)), 3)
    control(mutex.poll() is None and renew(a, ada), "the mutex's session has ended")
    require(not second, "a second client got the lock, while the first holds it as a mutex and its lease is alive")
    return "the lock kept one holder"
