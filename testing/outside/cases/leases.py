"""Leases beside other load."""
import subprocess, time
from cases import case
from etcd import Message, encode
from rig import Bystanders, control, each, endpoints, insist, now, require, slow_links
import grpc


@case("renewals-in-an-overload")
def renewals_in_an_overload(rig):
    """The links carry about half of the load, so that the nodes shed writes. One stream at each node renews 200 leases of 5 to 30 s every second,
    for 20 s. No renewal may fail, and no lease may end."""
    nodes = rig.cluster(3, election_timeout=None)
    slow_links(nodes, 100)
    leases = {n: [insist(n.etcd.call, "Lease/LeaseGrant", encode((1, 30))).one(2) for _ in range(190)] for n in nodes}
    for n in nodes:
        leases[n] += [insist(n.etcd.call, "Lease/LeaseGrant", encode((1, 5))).one(2) for _ in range(10)]
    argv = [rig.binary, "bench", f"--endpoints={endpoints(nodes)}", f"--rate={15000 if rig.armed else 100}", "--seconds=20", "--connections=12"]
    load, end = subprocess.Popen(argv), now() + 20
    def keep_alive(n):
        sent = []
        def requests():
            while now() < end:
                for id in leases[n]:
                    sent.append(now())
                    yield encode((1, id))
                time.sleep(1)
        try:
            replies = n.etcd.channel.stream_stream("/etcdserverpb.Lease/LeaseKeepAlive")(requests())
            answers = [(Message(reply).one(3), now() - sent[i]) for i, reply in enumerate(replies)]
        except grpc.RpcError as error:
            require(False, f"the stream at {n} ended: {error.details()}")
        require(len(answers) == len(sent) and all(ttl for ttl, _ in answers), f"a lease that was renewed at {n} has ended")
        return max(seconds for _, seconds in answers)
    with Bystanders(nodes) as writers:
        slowest = max(each(keep_alive, nodes))
    load.kill()
    control(not rig.armed or writers.outcomes["RESOURCE_EXHAUSTED"], lambda: f"no write was shed: {writers.outcomes}")
    return f"the slowest renewal took {slowest:.2f} s"
