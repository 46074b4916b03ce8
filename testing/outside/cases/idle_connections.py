"""What HTTP/2's tables keep for idle clients."""
import socket
import struct
from collections.abc import Callable
from etcd import encode, span
from rig import CLIENT, Node, Rig, insist, require
from cases import case
from cases.rights_and_audit import call, turn_users_on

DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
END_STREAM, ACK, END_HEADERS = 1, 1, 4
INITIAL_WINDOW_SIZE, CANCEL = 4, 8
LIMIT_MIB = 256


def frame(kind: int, flags: int, stream: int, payload: bytes = b"") -> bytes:
    return struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", kind, flags, stream) + payload


def head_of(path: str) -> bytes:
    """`:method POST`, `:scheme http`, the path, an authority and gRPC's content type, in HPACK without a table."""
    def literal(name: bytes, value: str) -> bytes:
        return name + bytes([len(value)]) + value.encode()
    return b"\x83\x86" + literal(b"\x04", path) + literal(b"\x01", "node") + literal(b"\x0f\x10", "application/grpc")


class Http2:
    """A connection that keeps HTTP/2's rules, and reads all that it is sent. It raises a `ConnectionError` once it is sent away."""

    def __init__(self, n: Node, settings: bytes = b"") -> None:
        self.socket = socket.create_connection((n.ip, CLIENT), timeout=30)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.replies, self.next_stream = self.socket.makefile("rb"), 1
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0, settings))

    def read(self) -> tuple[int, int, int, bytes]:
        if len(head := self.replies.read(9)) < 9:
            raise ConnectionError("closed")
        kind, flags, stream = struct.unpack(">BBI", head[3:])
        payload = self.replies.read(int.from_bytes(head[:3], "big"))
        if kind == SETTINGS and not flags:
            self.socket.sendall(frame(SETTINGS, ACK, 0))
        if kind == GOAWAY:
            raise ConnectionError(f"GOAWAY {payload[4:]!r}")
        return kind, flags, stream, payload

    def open(self, path: str, count: int, flags: int = 0) -> range:
        streams = range(self.next_stream, self.next_stream + 2 * count, 2)
        self.next_stream = streams.stop
        self.socket.sendall(b"".join(frame(HEADERS, END_HEADERS | flags, it, head_of(path)) for it in streams))
        return streams

    def await_ends(self, count: int) -> None:
        while count:
            kind, flags, _, _ = self.read()
            count -= kind == HEADERS and flags & END_STREAM

    def round_trip(self) -> None:
        self.socket.sendall(frame(PING, 0, 0, bytes(8)))
        while self.read()[0] != PING:
            pass


def stays_within_its_limit(rig: Rig, connections: int, use: Callable[[Node], Http2]) -> str:
    """One connection after another is used, without a login, and is then left open."""
    [n] = rig.cluster(1, memory_limit=f"{LIMIT_MIB}MiB")
    root = turn_users_on(n.etcd)
    before, kept = n.peak_memory(), []
    def counted() -> int:
        return next(int(it.split()[1]) >> 20 for it in n.http("/metrics")[1].splitlines() if it.startswith("tidemark_client_memory_bytes"))
    for _ in range(connections):
        try:
            kept.append(use(n))
        except ConnectionError:
            pass
        require(n.peak_memory() <= LIMIT_MIB, lambda: f"the node has {n.peak_memory()} MiB of its {LIMIT_MIB}, up from {before}, "
                f"for {len(kept)} idle connections. It counts {counted()} MiB for its clients")
    insist(call, n.etcd, root, "KV/Put", encode((1, "slot"), (2, "ada")))
    return f"it took {n.peak_memory()} MiB, up from {before}, and closed {connections - len(kept)} connections"


@case("ended-streams-outgrow-the-memory-limit")
def ended_streams(rig: Rig) -> str:
    """Each client opens 4,500 streams, 50 at a time, which the node ends at once, and then idles. The node must stay within
    `--memory-limit`. It may close the connections. Disarmed, the clients close their side of each stream as they open it."""
    def use(n: Node) -> Http2:
        connection = Http2(n)
        for _ in range(90):
            connection.await_ends(len(connection.open("/etcdserverpb.KV/Unserved", 50, 0 if rig.armed else END_STREAM)))
        return connection
    return stays_within_its_limit(rig, 220, use)


@case("unread-replies-outgrow-the-memory-limit")
def unread_replies(rig: Rig) -> str:
    """Each client lets 12,000 small replies of batched streams wait for its window, cancels the streams, and then idles. The node must
    stay within `--memory-limit`. It may close the connections. Disarmed, the clients' windows are open."""
    batch = encode((1, encode((1, span("")))))
    message = b"\0" + struct.pack(">I", len(batch)) + batch
    def use(n: Node) -> Http2:
        connection = Http2(n, struct.pack(">HI", INITIAL_WINDOW_SIZE, 0 if rig.armed else 1 << 30))
        connection.socket.sendall(frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30)))
        streams = connection.open("/tidemark.KV/Batch", 100)
        for _ in range(120):
            connection.socket.sendall(b"".join(frame(DATA, 0, it, message) for it in streams))
            connection.round_trip()
            connection.round_trip()
        connection.socket.sendall(b"".join(frame(RST_STREAM, 0, it, struct.pack(">I", CANCEL)) for it in streams))
        connection.round_trip()
        return connection
    return stays_within_its_limit(rig, 120, use)
