# A node pings its client before it replaces a candidate's value

**Problem.** A `Campaign` that arrived late, and whose cancellation was lost, [replaced its retry's value](../bugs/a-campaign-that-failed-left-its-value.md).
[Decision 290](290-a-guest-writes-only-to-win.md) argued that no server could fix that, since both runs give the nodes the same bytes. That was wrong: it assumed a node that only listens.

| Option | Verdict |
|---|---|
| Refuse every second value for one lease | A candidate whose node was killed could never retry with another value. Kept only for JSON |
| Write only to win | Built earlier, and undone: see decision 290 |
| **Read the row, await the answer to an HTTP/2 PING, and write if the row is unchanged** | Chosen. The answer follows any earlier cancellation, and a dead link gives none |
| Also mark the key before the ping, so that a retry knows that it must write | Closes the gap below, but a late call's mark would keep the key's creator from withdrawing. Not built |

**The gap.** A call can be held up between the ping and its write. A retry that writes makes that write fail. A retry that finds its own value in the key writes nothing, so it now fails if the key has another value by its turn.

**Its relatives.** `Proclaim` had the same bug, and has the same fix. It costs a read and a round trip to the client. A `Lock` never replaces a value.

**A late call that creates the key.** At first we left that alone, to save each lock a round trip. But a client that retries, wins and leaves has done all that the manual asks, and its late call then held the lock for as long as the lease was renewed.

| Option | Verdict |
|---|---|
| Ping before the write | Only narrows the gap, since the node can pause after the answer. It also misses a waiter whose link dies in the queue. Used for `Campaign`, whose value observers would see at once |
| **Ping after the win, and withdraw without an answer** | Chosen. The client still wanted the call when the key was there, so any retry finds that key. A dead `Lock` holds others up until its deadline, or until TCP gives up |

**JSON** has no pings over HTTP/1.1. Over HTTP/2 its cancellations cross a second connection in memory, which the answer to a ping can overtake. So both refuse a `Campaign` with another value. `Proclaim` exists to replace a value, so it stays a plain put there.

Nothing was timed. A `Lock` costs one more round trip to its client, and a `Campaign` two. Go's own mutex and election use neither service.
