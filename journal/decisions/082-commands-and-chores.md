# 82. Commands and chores, proved by `Compact`

**Problem.** Leases, users and large deletes each need new requests, and work that the leader starts by itself. A new variant of `Request` needed an arm in about
fifteen matches in five files, which all of those features would have edited at once.

## Commands

| Option | For | Against |
|---|---|---|
| A variant of `Request` and of `Response` for each kind | Typed answers | Those fifteen arms for each kind |
| A new `Operation`, beside changes of membership | Touches no evaluator | It needs its own forwarding, fences and receipts, and sees no overlay |
| **One variant, `Command`, and a trait for its kinds** | A kind is one file and one line. It is drafted, forwarded, fenced and receipted by the code that does so for a put | Its answer is encoded where it is evaluated |

`evaluate` gets a `Context`, from the core to the sequencer, drafts and reads. It has only the cluster's version, which refuses a kind that is newer than the cluster.
While there is one version, only a test reaches that refusal. The clock and the policy belong there once something reads them.

## Chores

A chore's request has `Origin::Leader`, and is routed like a client's. It is never parked or forwarded: it is answered, and the chore decides what to do next. Each chore has one
request under way. Chores observe on every node, or each election would restart a retention time.

## `Compact`

It is one row of `Settings`. A real etcd gives the same results for 1,000 random compactions, and the same responses to a watch.

- **A watch learns the row by a serializable read.** The rival was for the driver to look for the row in each committed entry and publish it. That puts work on the path of every write,
  and needs code at a boot and after a transfer. A linearizable read would have made every resumed watch wait for a majority.
- **If that read fails, the watch is served.** The log's events are right either way, and a refusal would be new downtime. A stream whose read has timed out does not ask again for 5 s.
  The read has a cost: in one run on a busy machine, 5,000 watches from a past revision took 1.64 s to create on one stream, against 0.66 s at 6aff338.
- **An open watcher is not cancelled.** etcd cancels only those that are unsynced. Ours are all cursors that lag a little, so a compaction at the present revision would cancel healthy ones.
- **A compaction takes a revision,** because a revision is a log index. So the periodic chore must tell its own entries from others, or an idle cluster would write for ever.

`--auto-compaction-retention` is off by default, as in etcd. Neither it nor `Compact` frees space yet: the log is also kept for followers, and there are no past rows.

In the simulator, half of the seeds from 50,000 on compact, by clients or by the chore. The lower seeds keep their runs, since they are the ones that catch the mutants.
