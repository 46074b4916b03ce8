# Locks, elections and `HashKV` add nothing to the state

## Locks and elections

They are transactions on etcd's layout of keys, made with the caller's rights. A table of locks would save a read for each handover, but could not be mixed with the clients' own locks, and would be a new format.

etcd's recipe has two faults that we did not copy. We read both in the source of 3.4.23, and did not provoke them there.

- A call that is cancelled deletes its key, even if the client has called again elsewhere with the same lease and has won. Then two hold the lock. Here a call deletes the key only if it wrote it last, and a winner makes sure that it did.
  We first meant to let only the key's creator delete it. A retry that is cancelled too would then have blocked the queue for as long as its lease was renewed.
- A waiter whose lease has ended is told that it has won.

On three nodes with tmpfs, through JSON, one lock changed hands 464, 487 and 457 times a second among 1, 30 and 500 contenders. In etcd it did 313, 298 and 308 times. Each is one run of about a second.

## `HashKV`

| Option | Verdict |
|---|---|
| The running hash of the log | Instant at any size. But it covers what was applied and not what is stored, and members compare it already |
| Serializable ranges through the driver | A node that lacks the revision asks another, so two hashes could be of one disk |
| **The node's own state, in pieces of 1 MiB** | Chosen. 105,000 keys and 175 MB took 0.8 s on an idle node; etcd took 0.09 s for 95 MB. A state that takes longer than the history lasts cannot be hashed |

We expected the disk's scheduler to protect the writes. But it does not see CPU. With a hash running on each of five nodes that shared 20 busy cores, at 40,000 small writes/s, p50/p99 went from 3.4/19 and 3.0/16 ms to 7.2/25 and 6.1/21 ms.
So a busy node now rests four times as long as it has hashed. That has not been timed.
