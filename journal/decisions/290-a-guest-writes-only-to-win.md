# A guest writes only to win

**This was undone.** A `Campaign` with another value again writes it as it joins.

[Decision 220](220-who-may-delete-a-contenders-key.md) had one exception: a `Campaign` that found its lease's key with another value wrote its own at once, as etcd's does.
That write could not be taken back, which caused [two bugs](../bugs/a-campaign-that-failed-left-its-value.md).

| Option | Verdict |
|---|---|
| A call that fails puts the earlier value back | The creator can no longer prove that only it has written the key, so nobody withdraws it |
| Every winner writes its own value again | Tried before. A stale call [overwrote a proclamation](../bugs/a-stale-campaign-overwrote-the-winner.md) |
| Refuse a second value for one key | A candidate whose first node was killed could never retry with another value |
| **No exception: a call writes only to create the key or to win** | The only one that was built. Undone |

A win never replaced a value that was written after its call arrived. Such a call failed with `UNKNOWN`, so no call succeeded with another's value.

## Why it was undone

A tester showed [two wrong answers](../bugs/an-election-published-an-abandoned-value.md) that etcd does not give. The key reached the head with the first call's value, so observers saw a value that its candidate had replaced long before.
And guests wrote in the order in which they woke. We had taken a later write for a later call, so an abandoned call could beat the live one.

One killed node was enough for the first. The old bugs need a call that arrives after its own retry and whose cancellation is lost, or a race between two cancelled calls. So they are the lesser evil, and are open again.

The existing test had caught the first wrong answer. We judged the test wrong and [weakened it](../runs/tests-that-were-wrong.md), which was a mistake.

Another attempt must put the newest call's value into the key before its turn, and record the order in which the calls arrived. The write at the join does both.

## What no server can fix

This argument was wrong: [a node can ask its client](380-asking-the-client.md).

Take two runs. In the first, a client sends Campaign(x) to node A, wins, and then sends Campaign(y) to node B. etcd's API requires that the election shows y.
In the second, it sends Campaign(y) to B first. The network delays that call and loses its cancellation. The client sends Campaign(x) to A and wins, and the first call then arrives.
A request has only a name, a lease and a value, and gRPC's deadline counts from its arrival. So the nodes get the same bytes at the same times in both runs, and must show y in the second too.
A put that was given up can land late in the same way. `late-campaign-arrives-after-the-win` shows this.
