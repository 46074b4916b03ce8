# Two limits of the API were not documented

**Found by** a tester of the clients and connectors.

**How it showed.** A watch that started at a future revision held back the requested progress reports of its whole stream. A transaction that was nested about 50 levels deep was refused. No document said either.

**Cause.** Both are deliberate. A requested report speaks for every watch of a stream, and a client that resumed from one below a watch's start would get events that it did not ask for.
etcd's `progressIfSync` withholds the report too. The bound on nesting comes from the protobuf decoder, which protects its stack.

**Fix.** [The API's page](../../docs/api.md) states both. The server is unchanged.

**Tests.** `a_requested_report_waits_for_a_watcher_that_starts_in_the_future` and `transactions_nest_as_deeply_as_documented` hold the server to that page. They passed before, too.

**Cost.** None.
