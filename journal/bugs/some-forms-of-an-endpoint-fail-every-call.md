# Some forms of an endpoint fail every call

**Cases.** `several-nodes-in-one-target` and `url-with-a-slash`.

**Found by** a tester of stock clients.

**How it showed.** Python's gRPC client failed every call with `INTERNAL` once it was given several nodes as `ipv4:A:2379,B:2379`. With `http://A:2379/`, etcdctl 3.5.1 failed
every command, and etcdctl 3.4 failed `endpoint status`. The Go client 3.5.0 failed with any endpoint. etcd serves all of these. No data is lost, and no answer is wrong.

**Cause.** By our reading of the code, these clients send the endpoint as it was given as HTTP/2's `:authority`. Two ports or a slash make that malformed, and h2 resets the stream before the server sees it.

**Fix.** The socket overwrites each authority with a filler of the same size before h2 reads it ([decision 84](../decisions/084-any-authority.md)). That replaces [the earlier fix](etcdctl-failed-with-a-url.md).

**Tests.** Both cases, and those of `server/src/api/authority.rs`.

**Cost.** A connection whose first authority is well formed pays one comparison for each read after it. On any other, every block of headers is walked once more.
