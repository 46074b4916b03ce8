# JSON is translated to gRPC calls on a connection in memory

## The problem

Patroni speaks only JSON over HTTP/1.1, on the client port, and could not connect. Limits, overload, draining and rights all live on the gRPC path, which runs on the driver's thread.

## The options

Only the last of each table was built.

| Where a request enters | Verdict |
|---|---|
| Dial our own port, as etcd does | The client's certificate is lost, and all JSON shares one connection's limits |
| Make `Call` generic over its transport | Every write pays for a branch, and every service is touched |
| **An HTTP/2 connection in memory, with the real one's account and credentials** | Chosen. A gRPC call pays for one comparison of its path. Users and roles were added later, with no change to the translation |

| How it is translated | Verdict |
|---|---|
| Generated serde code (pbjson) | It needs a whole reply in memory, decoded, and a range may have 2 GiB |
| **prost-reflect, for messages of up to 16 KiB; larger ones are taken apart first** | Chosen. Other calls get a turn after each 32 KiB |

A request with an `Origin` header is refused. A browser could not reach a plain port before, since it speaks HTTP/2 only under TLS. With HTTP/1.1, any web page could have posted a delete to a node on loopback.

## Wrong guesses

- We took the library's option to ignore unknown fields for etcd's. It also drops an unknown value of an enum, so a compare with `"result": "GRATER"` was evaluated as `EQUAL`. We now drop unknown fields ourselves, and parse strictly.
- We answered a bad path without reading its body. h2 then resets the stream, which is legal, but curl 7.88 showed a framing error in 5 of 16 attempts. With the body read first, it showed none in 60.
- Over HTTP/2, a large request was charged twice, and a small node called it overload.

## The figures

Three nodes of each system on tmpfs, on 20 cores of a busy VM, with Go's HTTP/1.1 client. Each figure is from one run of up to 2 s.

| | Tidemark | etcd 3.4.23 |
|---|---|---|
| Puts of 250 bytes, one client: p50 | 1.0 ms | 1.1 ms |
| 64 clients at one node | 19,300/s | 18,000/s |
| 192 clients at three nodes | 48,800/s | 21,600/s |
| A put of 1 MB: p50 | 10 ms | 49 ms |
| 48 of those at once: p50 | **403 ms** | 221 ms |
| A page of 10,000 keys | 71 ms | 233 ms |
| A range of 48 MB | 270 ms | 411 ms |

One thread translates for a whole node, which is presumably why many large puts at once are slower than in etcd. An idle connection that has made a call takes 63 KB.
