# An outside check of the safety fixes

The fixes for replaced disks, stale recoveries, damaged last writes, hostile requests and full disks were attacked at
`a76e8c7` and `5b279f3`, by a checker who had written none of them. The checker used only the release binary and its
documents, with Python clients that recorded every request and answer. A power cut was a kill with the runtime directory
emptied, so the page cache was not lost.

## What it found

Every developer's own tests had passed. The check still found six ways to lose a write or stop a cluster.

| Finding | Cause | Fix |
|---|---|---|
| A sole founder that was rolled back led a second cluster, and sold a slot again | The new rule to believe only members. `47201f2` did not have this bug | [Decision 33](../decisions/033-peer-trust.md) |
| A staging copy stopped a healthy cluster | Our first fix for the finding above | The same |
| A strict write was lost when two last writes were damaged and the two intact disks were unmounted | A missing disk counted as one that had lost the write | [Decision 27](../decisions/027-last-write.md) |
| A forgotten recovery took the place of 162 later sales | Unmounted disks gave it a majority | [Decision 26](../decisions/026-stale-recovery.md) |
| The same within one term, with 358 sales | Nothing told those sales from writes that the recovered disk had missed | The same |
| A recovered copy of a sole founder served beside the real cluster | It was its own majority | The same |

The checker saw the first four fixes work. The last two were made afterwards, and pass the checker's scripts.

Three of the six involve a disk that is missing only for a while. Our rules had treated an empty directory at a member's
address as proof that the member's disk was gone.

## What passed

- Each reported fault of creating a cluster, restoring, recovering, the last write, watches and format versions. The
  binary from `47201f2` failed the attacks on the first, the last write and the watch.
- 39 rounds of power cuts with up to three damaged tails.
- 62 random faults under load in strict mode, and 34 in relaxed mode.
- Hostile requests, full disks, a frozen state, floods of connections, and the binding and reloading of certificates.

## Left open

- In one run, two healthy nodes stopped answering, and their logs were not kept. Two people were running that script at
  about that time, and it begins by deleting one fixed data directory, which would explain it. We did not prove that. It
  did not recur in 30 further runs.
- `/readyz` answered 200 while no disk had any space left and a delete timed out.
- If three nodes lose their whole last segment, the cluster waits for an operator although two intact copies exist.
- Forged peer messages, three million tombstones, and the log library's own fixes were not attacked.
