# A lock's key is deleted only by a call that can prove that nobody has won with it

Calls with one lease share a key. A call that gives up should delete it, or everybody waits. It must not if another call, or the client's own mutex, has won with it.
Version 0.1 failed both ways: see [the bugs](../bugs/a-lock-had-two-holders-or-none.md).

| Option | Verdict |
|---|---|
| Send a cancelled winner down the waiters' way out | Two holders. A late call rewrites the key with which its client's retry has won, and then deletes it |
| Delete at the head only if the call created the key and wrote it last | Needed, but not enough. Go's mutex adopts the key without a write, so the abandoned call has still done both |
| Never delete at the head, and make a linearizable read before joining | Every cancellation during a commit or a pause would block the queue. And the mutex of Go's client 3.4 wins even if its key was deleted while it waited |
| Record an adoption in the lease's row | Clients would see nothing of it. But it needs a new command and format, and so would not work before `upgrade finish` |
| **The second, and an adoption is evaluated as a put of the same value** | Chosen. It works as soon as the leader is upgraded |

The options that lost were reasoned about, and not built.

An adoption is recognised narrowly: one compare, that the key is absent; a put of that key with a lease whose id ends the key; and otherwise only reads, the first of which is of that key. The key must exist with that lease.

We first meant to make every win a put, which refuses an ended lease. Observers would then be shown each winner twice. So a waiter reads its lease's time to live instead, and writes only if that is 0, or another call has written its key.

## The second attempt: only the creator deletes

The tester of the fixes got two holders again, in `late-call-unseats-a-waiting-mutex`, as with etcd 3.4.23. A `Lock` whose cancellation was lost arrives late, takes over the key of a waiting mutex with the same lease, times out, and deletes it. The mutex of Go's client 3.4 never looks at its key again.
So being the last writer of a key that is not at the head proves nothing.

| Option | Verdict |
|---|---|
| Every call rewrites the key, and only its creator deletes it | Blocks the queue in plain use: a retry often rewrites the key before the first call's withdrawal |
| Take over only a key that no mutex has written | The row has no place for that mark which clients do not see |
| **A call that finds the key writes it only to win, never deletes it, and joins anew if the creator withdraws** | Chosen. It also replaces the rule for the head of the queue |

A retry now loses its place if the first call withdraws later, as it always did if that withdrew sooner. A key whose creator's node was killed outlasts a cancelled retry, which fails with `UNKNOWN`.
A guest that has waited joins anew only while an earlier contender is left, which proves that nobody won with the key. Otherwise it fails with `UNAVAILABLE`.
A `Campaign` with another value must still [write that as it joins](../bugs/a-stale-campaign-overwrote-the-winner.md). Nobody then withdraws the key. [Decision 290](290-a-guest-writes-only-to-win.md) removed that exception, and was undone.

No server can tell that a cancellation has crossed a win on the wire.
