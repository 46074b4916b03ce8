# Stock tools found no health service, and other errors than etcd's

**Cases.** `grpc-health-check`, `member-add-is-repeated`, `put-as-plain-text`.

**How it showed.** A gRPC probe got `UNIMPLEMENTED` from a healthy node. A tool that repeated a `member add` could not tell that the member was there,
because etcd's Go client knows an error by its exact words. A client with a user name failed at `Authenticate`. A request of type `text/plain` was applied as a put.

**Cause.** Only the errors of the `KV` service had been compared with etcd's, and the router looked at nothing but the path.

**Fix.** One function says whether the node is ready, for `/readyz`, `/health` and gRPC's `Check` and `Watch`. Each refusal of a change that etcd has too
has its code and words. The router refuses any content type but gRPC's with 415, and any HTTP method but `POST`. `Defragment` succeeds, so that a maintenance job does.

**Tests.** The four in `crates/cli/tests/e2e/stock_tools.rs`.

**Cost.** etcd's words say less than ours did: "unhealthy cluster" stands for "the members that would be left and that answer are not a majority".
They also lack "not applied", so `CallError::certainly_not_applied` lists them.

**Left.** etcd also serves `/health` and `/version` on its client port. Ours speaks only HTTP/2, so they are on the HTTP port alone.
