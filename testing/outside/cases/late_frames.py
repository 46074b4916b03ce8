"""What HTTP/2 keeps of the resets with which it answers late frames."""
from rig import Node, Rig

from cases import case

from .idle_connections import DATA, END_STREAM, Http2, frame, stays_within_its_limit


@case("late-frames-outgrow-the-memory-limit", is_legal=True)
@case("late-frames-of-unused-streams-outgrow-the-memory-limit", is_legal=False)
def late_frames(rig: Rig, is_legal: bool) -> str:
    """Each client opens 4,500 streams, 50 at a time, which the node ends at once (or it skips their numbers). It then closes its side of
    them all in one write (disarmed: of each 50 as it opens them), and idles. The node must stay within `--memory-limit`. It may close the connections."""
    def use(n: Node) -> Http2:
        connection, late = Http2(n), b""
        if not is_legal:
            late, connection.next_stream = b"".join(frame(DATA, END_STREAM, it) for it in range(1, 9000 * rig.armed, 2)), 9001
        for _ in range(90 if is_legal else 1):
            late += b"".join(frame(DATA, END_STREAM, it) for it in connection.open("/etcdserverpb.KV/Unserved", 50))
            if not rig.armed:
                connection.socket.sendall(late)
                late = b""
            connection.await_ends(50)
        connection.socket.sendall(late)
        connection.round_trip()
        return connection
    return stays_within_its_limit(rig, 500, use)
