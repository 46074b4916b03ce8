# A proxied watch fell silent with its token

**Found by** a tester of stock clients.

**How it showed.** A watch through etcd's gRPC proxy stayed open and missed sales, after a day or after a change of its password.

**Cause.** The node ended the stream, and counted on a new login. The proxy has no password. It resumes with the old token, and does not pass the refusal on. The first trigger came with our fix for tokens that never expired.

**Fix.** Expiry no longer ends the watchers that a stream has, as in etcd. It ends the stream when that asks for another.

A changed password must end a watch, or a thief would keep it. The proxy passes on only a cancellation that says "compacted". That names the wrong cause, but it is an error, and the list that follows it names the right one.
So a watcher with an ended token gets that if it has both `prev_kv` and `progress_notify`, as the proxy's always do. Other watchers get the refusal at which clients log in again.

**What was left open.** The proxy also [drops "permission denied"](a-proxied-watch-fell-silent-without-its-right.md), which we have promised to a watcher that loses its right.
The same tester saw that the proxy renews no lease while users are on, probably because it sends no token.

**Test.** `proxied-watch-is-silent-after-a-day` and `proxied-watch-is-silent-after-a-new-password`. `a_proxys_watch_whose_token_has_ended_gets_the_one_error_that_it_passes_on` was written with the fix.

**Cost.** A stolen token keeps its open watches until the password changes.
