# 14. Which gRPC code says "this write may have happened"

**Problem.** If a stock client resends a write that did happen, a counter moves twice or a released slot
is taken again, and the application never sees an error. The code that we send decides whether it does.

| Code | Why not |
|---|---|
| `UNAVAILABLE`, which etcd sends for "request timed out" | It is the code that gRPC's documents tell clients and retry policies to retry. etcd's own Go client does not, for writes, but we cannot know every client |
| `DEADLINE_EXCEEDED`, the natural one | etcd's Go client takes it for the timeout of one attempt, and resends even a put |
| **`UNKNOWN`** | Chosen. It is ugly, and none of the clients that we test with resends on it |

The second row is tested, not read. `etcdctl_does_not_resend_a_write_whose_outcome_is_unknown` freezes the
leader under a forwarded put. With the code changed to `DEADLINE_EXCEEDED`, etcdctl 3.4.23 silently sent
the put again and printed `OK`.

The code alone is still not enough, because client libraries make up `UNAVAILABLE` for a broken
connection, when the write may have happened. So the messages carry the verdict too: "not applied" or
"outcome unknown". The exceptions are errors that etcd has as well. Clients recognise those by their exact
text, so they keep it.

Overload is `RESOURCE_EXHAUSTED`, as in etcd. With `UNAVAILABLE` the Go client would resend every refused
read by itself, which adds load just when there is too much. Refusals are sent as trailers alone, since a
gRPC retry policy gives up once it has seen headers.

`grpc-timeout` is ignored. The client enforces its own deadline, and a `CANCELLED` from us a moment before
it would be the second row again.
