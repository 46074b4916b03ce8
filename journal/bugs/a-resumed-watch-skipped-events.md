# A stock client skipped events when it resumed a watch

**Cases** `resumed-watch-killed`, `resumed-watch-stopped`, `resumed-watch-real-client`.

**How it showed** Node's `etcd3` 1.1.2 watched from a past revision, and its node was restarted before the first event. It got 0 of 50 sales, then a later one, and no error.

**Cause** That client resumes after the revision in the last header that it saw. As in etcd, `created` carried the present revision. The documents only warned of it.

**Fix** No header is ahead of what its watcher has been sent. That also changed three other responses: a cancellation, a refusal and "compacted".

**Tests** `no_header_is_ahead_of_what_its_watcher_has_been_sent`.

**Cost** Those responses no longer tell the present revision. A watch from a future revision is still created at the present one, so such a client can be shown earlier events than it asked for when it resumes. It misses none.
