"""The stream's last words in Node.js, a late `Unlock`, and the guide's retries."""
import json
import subprocess
from pathlib import Path
from etcd import COUNT_ONLY, encode
from rig import PEER, Node, Rig, by_role, control, endpoints, insist, premise, require, restart, serving, sh, until
from cases import case
from cases.rights_and_audit import call

REPOSITORY = Path(__file__).absolute().parents[3]
SELLER = """
const grpc = require("@grpc/grpc-js"), [protos, address, pause] = process.argv.slice(1);
const definition = require("@grpc/proto-loader").loadSync("tidemark.proto", {includeDirs: [protos], keepCase: true, longs: Number, defaults: true});
const stream = new (grpc.loadPackageDefinition(definition).tidemark.KV)(address, grpc.credentials.createInsecure()).Batch();
const open = new Set();
let sent = 0, refusedFrom = null;
const sale = () => (open.add(sent), {add: {key: Buffer.from(`order/${sent++}`), delta: 1, initial: 0}});
setInterval(() => refusedFrom === null && open.size < 500 && stream.write({requests: Array.from({length: 10}, sale)}), 1);
async function listen() {
  for await (const response of stream) {
    refusedFrom = response.refused_from ?? refusedFrom;
    for (const reply of response.replies) open.delete(reply.number);
    if (+pause) await new Promise(it => setTimeout(it, +pause));
  }
}
listen().then(() => "OK", error => error.details).then(said => {
  console.log(JSON.stringify({open: [...open], refusedFrom, said}));
  process.exit(0);
});
"""


@case("node-stream-says-not-applied-of-sales")
def node_stream(rig: Rig) -> str:
    """A Node.js program adds through the batched stream with gRPC's own library, and awaits 3 ms of work after each response. Its node
    is told to stop, up to nine times. If the stream then ends with `OK` or with "not applied", no request that has had no reply
    may have happened. Disarmed, the program awaits nothing."""
    nodes = rig.cluster(3)
    for turn in range(9):
        n, other = nodes[turn % 3], nodes[(turn + 1) % 3]
        insist(other.etcd.delete, "order/")
        command = ["node", "-e", SELLER, REPOSITORY / "crates/etcd/proto", n.address, "3" if rig.armed else "0"]
        seller = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        control(until(lambda: insist(other.etcd.get, "order/", COUNT_ONLY).one(4) > 500, 30), "nothing is sold")
        serving(restart([n]))
        end, stored = json.loads(seller.communicate(timeout=30)[0]), insist(other.etcd.get, "order/").rows()
        happened = [it for it in end["open"] if f"order/{it}" in stored]
        require(not (happened and (end["said"] == "OK" or "not applied" in end["said"])),
                f"{len(happened)} sales happened and got no reply, `refused_from` is {end['refusedFrom']}, and the stream says: {end['said']}")
    return "every sale had its reply"


LOCK, UNLOCK = "/v3lockpb.Lock/Lock", "/v3lockpb.Lock/Unlock"
MARKED = ["setpriv", "--regid=4242", "--clear-groups"]  # lets the firewall tell this node's connections from others


def cut_off(n: Node) -> None:
    """It must be MARKED."""
    sh("nft", f"table ip t {{ chain c {{ type filter hook output priority 0; meta skgid 4242 tcp dport {PEER} reject with tcp reset; "
       f"ip daddr {n.ip} tcp dport {PEER} reject with tcp reset; }}; }}")


@case("cancelled-unlock-frees-the-next-hold")
def cancelled_unlock(rig: Rig) -> str:
    """Ada holds a lock. Her `Unlock` times out at a follower, which is cut off and knows that. She unlocks at the leader,
    and takes the lock again with her lease. Ben waits for it. When the follower is back, Ben must not win while Ada has the lock.
    Disarmed, she does not call the follower."""
    nodes = rig.cluster(3)
    leader, follower, _ = by_role(nodes)
    follower.wrapper = MARKED
    serving(restart([follower]))
    premise(by_role(nodes)[0] is leader, "the leader has changed")
    ada, ben = (encode((1, "berth"), (2, insist(leader.etcd.call, "Lease/LeaseGrant", encode((1, 600))).one(2))) for _ in range(2))
    unlock = encode((1, insist(call, follower.etcd, None, LOCK, ada).one(2)))
    cut_off(follower)
    control(until(lambda: (it := follower.etcd.status()) and not it.one(4), 20), "the follower does not miss its leader")
    if rig.armed:
        control(not call(follower.etcd, None, UNLOCK, unlock, 0.3), "the follower has answered")
    control(call(leader.etcd, None, UNLOCK, unlock), "the retry has failed")
    won_at = control(call(leader.etcd, None, LOCK, ada), "ada does not get the lock again").revision()
    waiting = leader.etcd.channel.unary_unary(LOCK).future(ben, timeout=60)
    sh("nft", "flush ruleset")
    until(waiting.done, 7)
    require(not (waiting.done() and waiting.exception() is None), f"ada has held the lock since revision {won_at} with a live lease, and ben has won it too")
    return "ben still waits"


SERVICE = """
import sys
from booking import Ledger, book, booking
ledger = Ledger(sys.argv[1])
print(ledger.hold("slot/1", booking("cy"), seconds=600), flush=True)
input()
print(*book(ledger, ["slot/1"], "ada"), flush=True)
input()
"""


@case("refused-buyer-is-booked-later")
def refused_buyer(rig: Rig) -> str:
    """examples/booking.py runs as a service. Cy holds a slot, and the service's node is paused. Ada's claim times out there, and is sent
    again to the next node, as the guide says. Cy cancels, and the node resumes. If Ada was told that the slot is taken, it must not
    become hers. Disarmed, no node is paused. It needs Debian's python3-etcd3."""
    leader, first, _ = by_role(rig.cluster(3))
    service = subprocess.Popen(["/usr/bin/python3", "-c", SERVICE, endpoints([first, leader])], cwd=REPOSITORY / "examples",
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert service.stdin and service.stdout
    control(service.stdout.readline() == "True\n", "cy has no hold")
    if rig.armed:
        first.pause()
    print(file=service.stdin, flush=True)
    is_booked, _, told = service.stdout.readline().strip().partition(" ")
    premise(is_booked == "False", f"ada was told: {told}")
    insist(leader.etcd.delete, "slot/1")
    first.resume()
    def holder() -> bytes:
        return bytes(insist(leader.etcd.get, "slot/1").rows().get("slot/1", b""))
    require(not until(lambda: b"ada" in holder(), 3), lambda: f'ada was told "{told}", and the slot now has {holder().decode()}')
    return f'ada was told "{told}", and has no booking'
