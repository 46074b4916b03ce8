# 84. Accept any `:authority` by overwriting it

**Problem.** Stock clients send their endpoints, as given, in `:authority`. etcd ignores that header. h2 resets the stream if it is malformed, and has no setting against that.
No form of endpoint avoids it in the Go client 3.5.0 ([the bug](../bugs/some-forms-of-an-endpoint-fail-every-call.md)).

| Option | Verdict |
|---|---|
| Replace `http://` in the first call | What we had. It knew one prefix in one client's layout, and failed once the entry had left HPACK's table |
| Keep a fork of h2 | One line, but we would own every security fix of an HTTP/2 stack |
| Decode and encode all headers before h2 | A second HPACK table for each connection, and a copy of every frame |
| **Overwrite the value in place** | Chosen. It walks the fields without decoding them, and no frame changes its size |

**A wrong guess.** We thought that a replacement must keep both the encoded and the decoded length, so that both ends' tables evict alike. That needs a Huffman decoder, and a search
for a string of the right size. But indexes count from the newest entry. If our entry is *smaller*, our table only keeps some old entries that the client no longer names. So one filler serves: a row of `~`,
whose code of 13 bits is as long as that of any character in an endpoint. An authority made mostly of rarer characters, which no sensible encoder would put in Huffman code, could cost its client
the connection, but never gives it another header.

**The hot path.** The first authority is tried on an h2 connection in memory. If h2 accepts it, the filter is off for that connection, and costs one comparison for each read. We did not measure the other case.

**A real client.** CoreDNS 1.8.4, which has the Go client 3.5.0, failed its first query before. It now answered 600 of 600 from three nodes.

**Left out.** An empty authority has no room for a filler, and is still refused. So is a malformed one whose *name* is taken from the dynamic table, which none of the clients that we ran does.
