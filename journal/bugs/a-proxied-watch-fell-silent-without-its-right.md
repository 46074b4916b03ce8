# A proxied watch fell silent when it lost its right

**Found by** a tester of stock clients.

**How it showed** A watch through etcd's gRPC proxy stayed open after its right was revoked, and showed nothing more.

**Cause** The node ended the stream with "permission denied". In `proxy/grpcproxy` of etcd 3.4, `watcher.send` drops every response without events that is not a creation, a report of progress or "compacted".
That includes the error of a whole stream. The broadcast then ends, and tells nobody.

**Fix** A stream whose watchers all have the proxy's options ends with `UNAVAILABLE`, so the proxy resumes them. One that is refused then, for whatever reason, is cancelled as "compacted", with the cause in `cancel_reason`.

**Tests** `a_proxys_watch_that_loses_its_right_is_resumed_and_gets_the_error_that_it_passes_on` and `proxied-watch-is-silent-after-a-revocation`, which both failed before the fix.

**Cost** A direct Go client that sets both options [sees "compacted" too](a-direct-watch-was-told-compacted.md), unless it requires a leader.
