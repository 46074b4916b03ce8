# etcd's proxy is known by a header that it omits, and cannot watch while users are on

**Problem.** Through the proxy, [a watch outlasted its right](../bugs/a-shared-proxy-outlasts-a-revocation.md), and all watches fell silent at a node's limit. Direct Go clients with the proxy's options [were told "compacted"](../bugs/a-direct-watch-was-told-compacted.md).

[Decision 315](315-recognising-the-proxy.md) found that the proxy adds no metadata, and missed that it takes some away. Its `WithUnaryInterceptor` and `WithStreamInterceptor` replace the client's own interceptors, which send `client-api-version`.
The tests confirm that with the proxy, `etcdctl` and the Go client of 3.4.23.

| Option | Verdict |
|---|---|
| Refuse every serializable count with limit 1, by which the proxy checks a watcher's right | It breaks a legal call of every client |
| **Refuse that count only from Go's gRPC library without the header** | Chosen. The proxy passes the error on, in our words |
| End a stream from before `auth enable` with `UNAVAILABLE`, or deny its watchers | The proxy resumes for ever, or drops the denial. Either way its clients wait in silence |
| Cancel those watchers as "compacted", whatever their token | Built, and undone. It is the only error of a watcher that arrives. But Go's client with an interceptor of its own looks the same, and was told "compacted" although it had the right |
| **End the proxy's watch of `__lostleader` with `CANCELLED`** | Chosen. The proxy takes that for the end of its own client, and ends every watch with an error. No other program sends that watch, and it needs no header |
| Refuse all the proxy's reads, so that its cache stays empty | Would refuse every Go program that uses bare gRPC. Not built |
| At the limit on watchers, end the stream with `UNAVAILABLE` | The proxy would create all its watchers again, for ever |
| **Let the new watcher wait, and go on serving the stream** | Chosen. Go's client asks for one watcher at a time, so one place to wait is enough |

**Cost.** Even a proxy for one user cannot watch while users are on. Its clients get the proxy's words, "the client connection is closing", and it needs a restart after `auth disable`.
A Go program without that header is refused that one count, and is told what to send.
A proxy whose [probes had stopped](../bugs/the-proxys-probes-stop.md) under an earlier build keeps its open watches until it is restarted. Their stream is byte for byte that of a direct client with the right.
We read etcd's later source, and found the same probe, count and interceptors. We have not run it: neither Debian 12 nor conda-forge has a proxy of 3.5.
