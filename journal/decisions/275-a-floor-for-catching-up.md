# A floor for catching up

**Superseded by [660](660-one-account-of-the-last-room.md).** The fix of b4a358d9 that is described here was undone. A tester showed that a follower at its floor took no backlog although that fitted, so a full cluster with one member down served no delete. The next try should apply the floor only if the missed bytes do not fit.

The labels are model-labelled.

**Problem** A full node should free itself, or ask for an amount that is enough. We tried each known way in which it might not.

| Case | Before | Now |
|---|---|---|
| Missed values do not fit beside the old ones, or beside a damaged state's history | It asked, but [could ask for too little](../bugs/a-return-asked-for-too-little-room.md) | It asks for enough, and still waits for that |
| A backlog within a segment of the limit | It [lost its vote](../bugs/a-full-node-used-up-the-room-for-its-vote.md) | It stops at the floor |
| Renewals with less than a segment free | [The cluster stopped](../bugs/renewals-stopped-a-cluster-with-less-than-a-segment-free.md) | A majority freed itself in each run, but a node may still wait |
| A hidden quota | [No alarm](../bugs/a-hidden-quota-raised-no-alarm.md) | An alarm, once writes fail |
| A transfer of 48 MB at 2 MiB/s, under several times that in overwrites | It ended after 42 s. The node then stayed behind, and named `--background-rate` | The same. A donor without room for the garbage was not tried |

**Options**

- Have the leader count the backlog exactly. That leaves the time before its answer, and old leaders.
- Stop all appends at a floor. Deletes and renewals, which must go on, would stop sooner.
- Drop the old state before a fetch. It may hold last copies.
- Replace every sum by one function. The failures that we could repeat came from wrong prices, which one function would have used too. So `fetch_reserve_bytes` and `make_room_for` remain.

**Decision** A node takes no backlog once its free space and all but an eighth of its ballast would not cover a snapshot and 3 MiB. It measures that itself, and trusts no estimate of what is to come.
A lag that fits one append is no backlog, so a full follower still keeps up with deletes.

**Left as they are** `/livez` is promised to be 200 while the process runs, and a start has no measure of progress that tells slow from hung. A donor that says it is working gets 20 s for the same reason.
