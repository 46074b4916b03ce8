"""JSON calls whose client has closed its connection, after it has sent something behind the request."""
import base64
import json
import socket
import time

from etcd import encode
from rig import CLIENT, Node, Rig, by_role, control, insist, require, serving, until

from cases import case
from cases.late_lock_calls import LOCK, new_lease
from cases.rights_and_audit import call

NEXT_REQUEST = b"POST /v3/maintenance/status HTTP/1.1\r\nHost: ledger\r\nContent-Length: 2\r\n\r\n{}"


def post(n: Node, path: str, behind: bytes, **fields: bytes | int) -> socket.socket:
    body = json.dumps({name: base64.b64encode(it).decode() if isinstance(it, bytes) else it for name, it in fields.items()})
    connection = socket.create_connection((n.ip, CLIENT))
    connection.sendall(f"POST {path} HTTP/1.1\r\nHost: ledger\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode() + behind)
    return connection


@case("closed-json-unlock-frees-the-next-hold", behind=b"\r\n")
@case("closed-pipelined-unlock-frees-the-next-hold", behind=NEXT_REQUEST)
def closed_unlock(rig: Rig, behind: bytes) -> str:
    """Ada sends `Unlock` over HTTP/1.1 to a paused follower, with a line end or her next request behind it (disarmed: nothing). She times out,
    closes the connection, and locks again at the leader. Ben waits. When the follower resumes, Ben must not win while Ada has the lock."""
    leader, follower, _ = by_role(rig.cluster(3))
    ada, ben = (encode((1, "berth"), (2, new_lease(leader))) for _ in range(2))
    key = insist(call, follower.etcd, None, LOCK, ada).one(2)
    follower.pause()
    time.sleep(0.1)
    with post(follower, "/v3/lock/unlock", behind * rig.armed, key=key):
        time.sleep(0.5)
    won_at = control(call(leader.etcd, None, LOCK, ada), "ada does not get the lock again").revision()
    waiting = leader.etcd.channel.unary_unary(LOCK).future(ben, timeout=60)
    time.sleep(0.5)
    follower.resume()
    serving([follower])
    until(waiting.done, 3)
    require(not (waiting.done() and waiting.exception() is None), f"ada has held the lock since revision {won_at} with a live lease, and ben has won it too")
    return "ben still waits"


@case("closed-json-lock-wins-for-nobody", behind=b"\r\n")
@case("closed-pipelined-lock-wins-for-nobody", behind=NEXT_REQUEST)
def closed_lock(rig: Rig, behind: bytes) -> str:
    """There is no fault. Ada waits for a lock over HTTP/1.1, with a line end or her next request behind the call (disarmed: nothing), and closes
    the connection. Three seconds later the holder leaves. Ben must get the lock."""
    [n] = rig.cluster(1)
    cy, ben = (encode((1, "berth"), (2, new_lease(n))) for _ in range(2))
    key = insist(call, n.etcd, None, LOCK, cy).one(2)
    with post(n, "/v3/lock/lock", behind * rig.armed, name=b"berth", lease=new_lease(n)):
        control(until(lambda: len(insist(n.etcd.get, "berth/").rows()) == 2, 10), "ada has not joined")
    time.sleep(3)
    insist(n.etcd.delete, key.decode())
    require(call(n.etcd, None, LOCK, ben, 10), lambda: f"ben has waited for 10 s behind {list(insist(n.etcd.get, 'berth/').rows())}, whose client has hung up")
    return "ben has the lock"
