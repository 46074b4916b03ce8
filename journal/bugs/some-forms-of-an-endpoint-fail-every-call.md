# Some forms of an endpoint fail every call

**Cases.** `several-nodes-in-one-target` and `url-with-a-slash`. Both are expected to fail.

**Found by** a tester of stock clients.

**How it showed.** Python's gRPC client failed every call with `INTERNAL` once it was given several nodes as `ipv4:A:2379,B:2379`. With `http://A:2379/`, etcdctl 3.5.1 failed
every command, and etcdctl 3.4 failed `endpoint status`. etcd serves all of these. No data is lost, and no answer is wrong.

**Cause.** By our reading of the code, these clients send the endpoint as it was given as HTTP/2's `:authority`. Two ports or a slash make that malformed, and h2 resets the stream before the server sees it.

**What is still open.** It is not fixed. h2 has no setting to allow such a call, and we do not want to keep a fork of it. [The earlier fix](etcdctl-failed-with-a-url.md) replaces a fixed
prefix by one of the same length in HPACK's code. Commas and slashes can be anywhere, so these would need a second decoder of headers in front of h2. We have not tried that.

[The API's page](../../docs/etcd-api.md#naming-the-endpoints) has the forms that work. Each was run in plain text.
