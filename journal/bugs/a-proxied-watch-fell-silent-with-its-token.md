# A proxied watch fell silent with its token

**Found by** a tester of stock clients.

**How it showed.** A watch through etcd's gRPC proxy stayed open and missed sales, after a day or after a change of its password.

**Cause.** The node ended the stream, and counted on a new login. The proxy has no password. It resumes with the old token, and does not pass the refusal on. The first trigger came with our fix for tokens that never expired.

**Fix.** Expiry no longer ends the watchers that a stream has, as in etcd. It ends the stream when that asks for another.

**What is still open.** A changed password must end a watch, or a thief would keep it. The proxy passes on only a cancellation that says "compacted", which would be false, and would keep other clients from logging in again.
The same tester saw that the proxy renews no lease while users are on, probably because it sends no token.

**Test.** `proxied-watch-is-silent-after-a-day`.

**Cost.** A stolen token keeps its open watches until the password changes.
