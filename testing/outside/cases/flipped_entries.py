"""Single bits that flip in a sealed segment which no snapshot covers yet."""
from cases import case
from etcd import *
from rig import *


def sale(i):
    return f"sale/{i:05}", (b"<<sale/%d>>" % i + row(i)[1])[:ROW]


def flip_sale(n, i):
    path, at = next((f, at) for f, data in n.log_files().items() if (at := data.find(b"<<sale/%d>>" % i)) >= 0)
    flip(path, at + 1000)
    print(n, "flipped sale", i, "in", path)


def must_serve(rig, nodes, count):
    def shows_all():
        return all((r := nodes[0].etcd.get(sale(i)[0], timeout=2)) and r.rows() == dict([sale(i)]) for i in range(count))
    if until(lambda: nodes[0].etcd.put("probe", "x", 2) and shows_all(), 120, 1):
        return "every sale is served"
    says = [n.says() for n in nodes]
    rig.tool("status", "--endpoints", endpoints(nodes))
    stop(nodes, signal.SIGTERM)
    kept = [re.search(r"up to index (\d+)", rig.tool("recover", n.dir, "--runtime-dir", n.runtime, keep=9999)[1])[1] for n in nodes]
    require(False, f"nothing is served after 120 s, and `recover` would keep only up to index {kept} of over {count}: {says}")


def flip_on_each(rig, members, count, step, **flags):
    """All nodes crash. One bit has flipped in each one's log, in a different entry, so all the others have that entry intact. The cluster must
    serve every sale (B15, D11, D13, D17). Disarmed, one node has no flip."""
    nodes = rig.cluster(members, log_retain=None, election_timeout=None, **flags)
    for i in range(count):
        insist(nodes[0].etcd.put, *sale(i))
    serving(nodes)
    stop(nodes)
    for k, n in enumerate(nodes[not rig.armed:]):
        flip_sale(n, 10 + k * step)
    return must_serve(rig, start(nodes), count)


def flip_on_one(rig, count, missed_from, **flags):
    """C stops. A and B go on, and crash, and B stays down. One bit has flipped in A's log, in an entry that C has intact. A and C
    are a majority, and have every entry between them, so they must serve (B13, D11). Disarmed, no bit flips."""
    a, b, c = by_role(rig.cluster(3, log_retain=None, election_timeout=None, **flags))
    for i in range(count):
        if i == missed_from:
            serving([c])
            c.stop(signal.SIGTERM)
        insist(a.etcd.put, *sale(i))
    time.sleep(3)
    stop([a, b])
    rig.armed and flip_sale(a, 10)
    return must_serve(rig, start([a, c]), count)


case("a-flip-in-each-log", members=3, count=300, step=10)(flip_on_each)
case("a-flip-in-each-log-defaults", members=3, count=1300, step=300, segment_size=None)(flip_on_each)
case("a-flip-in-each-log-other-segments", members=3, count=300, step=70)(flip_on_each)
case("one-flip-and-one-down", count=300, missed_from=30)(flip_on_one)
case("one-flip-and-one-down-defaults", count=1300, missed_from=500, segment_size=None)(flip_on_one)
case("a-flip-in-each-log-5", members=5, count=300, step=8)(flip_on_each)
case("a-flip-in-each-log-relaxed", members=3, count=300, step=10, durability="relaxed")(flip_on_each)
