# `etcdctl endpoint status` failed with a URL

**Found by** the audit of e089171.

**How it showed.** `etcdctl endpoint status` and `move-leader` failed with `http://` endpoints, and so did `endpoint status --cluster` with any (`etcdctl-by-url`).

**Cause.** For a `Status` call, etcd's Go client 3.4 sends the whole URL as HTTP/2's `:authority`. That is malformed, so h2 resets the stream, and has no setting to allow it.

**Fix.** In a connection's first HEADERS frame, the socket changes two bytes, which turns `http://` into a host name of the same length. The server never reads the authority.

**Tests.** `etcdctl_shows_an_endpoint_that_is_given_as_a_url` fails without the fix. `a_body_that_looks_like_such_headers_is_left_alone` checks that nothing else is changed.

**Cost.** Each connection keeps its first 256 bytes. A program that keeps a connection from that client's `Dial` is refused again once the authority has left HPACK's table.
The client itself makes one call on each such connection.
