# One retry's value does not pin a key

Under [decision 220](220-who-may-delete-a-contenders-key.md), a call withdraws its key only if nobody else has written it. A `Campaign` with another value writes as it joins.
If that overtook the withdrawal of the cancelled first call, no call could delete the key: 2 of 40 candidates stayed in `cancelled-retry-stays-in-the-election`, and none with etcd 3.4.23.

| Option | Verdict |
|---|---|
| The retry writes only to win | [Built, and undone](290-a-guest-writes-only-to-win.md) |
| The last writer withdraws | It cannot tell a key that a call has made from that of a waiting Go election, which would win without it |
| The retry waits briefly for the withdrawal | Only makes the race rarer, and shows the old value meanwhile |
| **The creator withdraws despite one change of the value, and the retry joins anew** | Chosen |

The second and third were not built.

The creator can prove that this is safe. A client's own mutex or election first adopts the key with the same value, so version 2 with another value is none of theirs. And nobody has won while an earlier contender is still queued.
A leader of version 0.1 writes nothing for an adoption, so the rule waits for cluster version 11.

A third call with the old value could now make the key again before the retry does. So a `Campaign` joins anew only if the log shows that nobody wrote the key between its own join and the deletion. Otherwise it fails with `UNAVAILABLE`.

**Cost** The retry loses its place when the first call gives up, as one with the same value does. A guest whose last look at the key has left the log fails with `UNAVAILABLE`, where it joined anew.
A program that waits on the key with a plain put of its own, beside an open `Campaign` with the same lease, can now lose the key.

**What is left** Version 3 looks like an adoption and a proclamation, so the key must stay (`three-cancelled-values-stay-in-the-election`).
