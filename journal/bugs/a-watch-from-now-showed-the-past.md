# A watch from "now" showed older writes

**Cases.** `watch-from-now-shows-past`.

**How it showed.** On a follower that was cut off for 2 s, a new watch showed a sold slot being freed, which had happened before the watch began.

**Cause.** If no linearizable read succeeded within 1 s, the watch began at the node's applied index. The document had been weakened to match.

**Fix.** The fallback is gone. The watch waits for the read, while the stream's other watchers go on. If the read fails, the stream ends with `UNAVAILABLE`.
The promise in docs/etcd-api.md is restored.

**Tests.** `watch::a_watch_from_now_is_refused_while_no_majority_can_say_when_now_is` fails without the fix.

**Not ours.** After a reconnection, the Go client of etcd 3.4 asks for a watch that has had no event from the revision that it was created with, and so can be shown one
earlier write. A reviewer saw the same with etcd itself. The server cannot tell that request from a deliberate one.

**Cost.** A watch from "now" cannot be started without a majority, and its refusal ends the other watches of its stream. A watch from a given revision still can.
