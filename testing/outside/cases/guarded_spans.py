"""The guard on missing spans, through a second rescue and other procedures. Also backups in the audit log."""

import json, queue, signal
from cases import case
from cases.repair import find_ticket, stopped_with_tickets, ticket, database
from cases.rescue import make_seed
from cases.rights_and_audit import *
from etcd import *
from rig import *

SOLD = ticket(5000)[0]


def look(rig, n):
    return rig.tool("recover", n.dir, "--runtime-dir", n.runtime, keep=1 << 20)[1]


def rescued(rig, count=1):
    [n] = stopped_with_tickets(rig, 1)
    flip(*find_ticket(n, 5000))
    make_seed(rig, n)
    nodes = [n, *(Node(rig, f"n{i + 2}") for i in range(count - 1))]
    rig.boot([it.among(nodes) for it in nodes], releases_spans=False)
    control("rescue" in repr(reply := n.etcd.claim(SOLD, "bob")), f"the span is not guarded: {reply}")
    return nodes


def in_tables(n, text):
    return control([(f, at) for f in database(n).glob("*.sst") if (at := f.read_bytes().find(text)) >= 0], f"{text} is in no table")


@case("second-rescue-forgets-spans")
def second_rescue(rig):
    """A rescue left a span, which has not been released. The tables are merged. One bit flips in the block with the list of spans (disarmed: in
    other tickets), and the disk is recovered again. The sold ticket must not be sold again."""
    [n] = rescued(rig)
    seeds = set(database(n).glob("*.sst"))

    def merged():
        insist(n.etcd.call, "KV/Txn", bundle([put_op(b"a" + os.urandom(100), "x") for _ in range(3000)]))
        serving(restart([n]))
        return not seeds & set(database(n).glob("*.sst"))

    control(until(merged, 70), "the seed's tables are never merged")
    outrun([n])
    n.stop(signal.SIGTERM)
    flip(*(in_tables(n, b"missing-spans")[0] if rig.armed else find_ticket(n, 1000)))
    words = look(rig, n)
    make_seed(rig, n)
    rig.boot([n], releases_spans=False)
    claim = n.etcd.claim(SOLD, "bob")
    require(
        not (claim and claim.one(2)),
        lambda: f"bob bought a sold ticket without any release; warnings: {json.loads(n.http('/status')[1]).get('warnings')}; preview: {words[-900:]}",
    )
    return f"refused: {claim}"


@case("second-rescue-drops-readable-spans")
def second_rescue_with_roles(rig):
    """A rescue left a span, which has not been released. One bit flips in a role, far from the list of spans (disarmed: in other tickets). The
    second rescue drops all users, and the operator turns them off. The sold ticket must not be sold again."""
    [n] = rescued(rig)
    root = turn_users_on(n.etcd)
    key = lambda i: hashlib.shake_128(b"role%d" % i).digest(200)
    for i in range(200):
        insist(call, n.etcd, root, "Auth/RoleAdd", encode((1, f"role{i:03}")))
        insist(call, n.etcd, root, "Auth/RoleGrantPermission", encode((1, f"role{i:03}"), (2, encode((1, 0), (2, key(i))))))
    n.etcd.channel = LoggedIn(n.etcd.channel, root)
    outrun([n])
    n.stop(signal.SIGTERM)
    flip(*(in_tables(n, key(100)[50:66])[0] if rig.armed else find_ticket(n, 1000)))
    words = look(rig, n)
    make_seed(rig, n)
    sh(MAKE_CERTIFICATES, folder := rig.root / "certificates", f"{n}={n.ip}", "sales")
    n.flags |= dict(cert_file=folder / "n1/server.pem", key_file=folder / "n1/server.key", client_ca_file=folder / "client-ca.pem")
    n.etcd = Certified(n, folder, "operator")
    as_operator = f"--cacert={folder}/client-ca.pem", f"--cert={folder}/operator.pem", f"--key={folder}/operator.key"
    control(rig.attempt("init", "--endpoints", endpoints(start([n])), *as_operator), "init failed")
    insist(call, serving([n])[0].etcd, None, "Auth/AuthDisable")
    claim = Certified(n, folder, "sales").claim(SOLD, "bob")
    require(
        not (claim and claim.one(2)),
        lambda: f"bob bought a sold ticket without any release; warnings: {json.loads(n.http('/status')[1]).get('warnings')}; preview: {words[-900:]}",
    )
    return f"refused: {claim}"


@case("release-in-the-tail-locks-everybody-out")
def release_in_tail(rig):
    """A cluster that never had users is rescued. Its spans are released (disarmed: not), it is killed, and one bit flips in the block with the
    old list. The second rescue must not turn users on."""
    [n] = rescued(rig)
    outrun([n])
    if rig.armed:
        rig.release_spans([n])
    n.stop()
    flip(*in_tables(n, b"missing-spans")[0])
    words = look(rig, n)
    make_seed(rig, n)
    rig.tool("init", "--endpoints", endpoints(start([n])))
    require(until(lambda: n.etcd.put("a", "b"), 8), lambda: f"{n.etcd.put('a', 'b')}; {words[-700:]}")
    return "it serves"


@case("spans-of-an-old-seed")
def old_seed(rig):
    """Version 0.1 (disarmed: this one) makes a seed with a missing span of a 0.1 disk. This version creates the cluster."""
    new, rig.binary = rig.binary, os.environ["RELEASED_BINARY"]
    [n] = stopped_with_tickets(rig, 1)
    flip(*find_ticket(n, 5000))
    rig.binary = rig.binary if rig.armed else new
    make_seed(rig, n)
    rig.binary = new
    rig.boot([n], releases_spans=False)
    words = rig.tool("release-spans", "--endpoints", n.address)
    claim = n.etcd.claim(SOLD, "bob")
    require(not (claim and claim.one(2)), f"bob bought a sold ticket; release-spans says {words}")
    return f"refused: {claim}"


@case("span-answers-a-delete-and-a-watch")
def delete_and_watch(rig):
    """A sold ticket's row is lost in a span (disarmed: no damage). It is put again, and its neighbour is deleted, under a watch with prev_kv.
    Each may be refused, but nothing may say that those tickets did not exist."""
    if rig.armed:
        [n] = rescued(rig)
    else:
        [n] = serving(start(stopped_with_tickets(rig, 1)))
    requests = queue.Queue()
    requests.put(encode((1, span("ticket/", (6, 1)))))
    stream = n.etcd.channel.stream_stream("/etcdserverpb.Watch/Watch")(iter(requests.get, None), timeout=20)
    wrong = []
    with contextlib.suppress(grpc.RpcError):
        next(stream)
        insist(n.etcd.put, SOLD, "ada")
        wrong += [f"a watch shows version {e.sub(2).one(4)} and no previous value" for e in Message(next(stream)).subs(11) if not e.one(3)]
    for i in (4999, 5001):
        if (reply := n.etcd.delete(ticket(i)[0])) and not reply.one(2):
            wrong.append(f"a delete of {ticket(i)[0]} says that it deleted 0")
    require(not wrong, wrong)
    return "no wrong answer"
