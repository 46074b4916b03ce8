"""A lease whose keys lay in a missing span."""
import signal
from cases import case
from cases.repair import find_ticket, ticket
from cases.rescue import make_seed
from etcd import encode, txn
from rig import control, each, flip, insist, outrun, require, serving, start


@case("span-answers-a-leases-keys")
def lease_keys(rig):
    """A lease holds 10,000 tickets, and a rescue loses some in a span (disarmed: no damage). Its keys must be refused, or be complete."""
    [n] = rig.cluster(1)
    insist(n.etcd.call, "Lease/LeaseGrant", encode((1, 3600), (2, 7)))
    def hold(i):
        return encode((2, encode((1, ticket(i)[0]), (2, ticket(i)[1]), (3, 7))))
    each(lambda first: insist(n.etcd.call, "KV/Txn", txn(*map(hold, range(first, first + 125)))), range(0, 10000, 125))
    outrun([n])
    n.stop(signal.SIGTERM)
    if rig.armed:
        flip(*find_ticket(n, 5000))
        make_seed(rig, n)
        rig.boot([n], releases_spans=False)
        control("rescue" in repr(n.etcd.get(ticket(5000)[0])), "the span is not guarded")
    else:
        serving(start([n]))
    reply = n.etcd.call("Lease/LeaseTimeToLive", encode((1, 7), (2, 1)))
    require(not reply or len(reply.fields.get(5, [])) == 10000, lambda: f"the lease lists {len(reply.fields.get(5, []))} of its 10000 keys")
    return "all are listed" if reply else f"refused: {reply}"
