# A refused watch was silence in Python's client

**Cases.** `refused-watch-is-silent`.

**How it showed.** A watch with `prev_kv` returned as if it had begun, and then showed nothing.

**Cause.** A refusal was a response that is both `created` and `canceled`. python-etcd3 takes that for a success. A refusal for lack of memory had the same form.

**Fix.** A watch that we cannot serve ends its stream with a gRPC error. Only etcd's own two refusals keep the old form: an empty range, which has no events to miss,
and a duplicate id, which Python's client cannot send.

**Tests.** `watch::a_watch_that_is_not_served_is_an_error_in_every_stock_client` uses the Go, Python and Rust clients, and fails without the fix.
`a_watcher_that_etcd_would_serve_and_we_cannot_ends_its_stream` has the other refusals.

**Cost.** The other watches of that stream end with the same error.
