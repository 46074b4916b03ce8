# 701. The machine's record and the archive rule logs out

A sole voter's volume, or two of five, were rolled back, and the cluster sold slots again under its own archive's alarm. The guarantees called that undetectable. A tester showed that the nodes had the evidence, or could keep it.

| Option | Verdict |
|---|---|
| The machine is one more witness, and a disk behind it takes a new id | Lost. That cannot be undone, so a volume that is restored on purpose would need a recovery. The archive would need a second rule |
| An elected leader looks at the archive before its first write | Lost. The leader's first entry would already have overwritten the end of other logs, and each new leader would have to look again |
| **A node that knows of a commit neither stands nor votes with a shorter log** | Built. Every rightful leader has that entry, so true evidence never stops one. One rule serves both sources |

Only a node that has rebooted or stood still takes such evidence. A relaxed node records the tidemark and not its commit, since its cluster may rightly lose the rest. The archive's runs end there too, but its bases need not, so only runs count.
The commit has a file of its own, which is overwritten in place. The machine's record is replaced by a rename and two syncs, which would commit the file system's journal twice a second.

A bare majority of rebooted nodes is told to vouch. That advice would have overruled the evidence unseen, so the status names the missing commit first.

## Costs

- One write of 24 bytes and one `fdatasync` each second while commits flow, on a thread of its own, in the folder of the machine's record. We have not timed its effect on a disk that the log shares.
- With an archive, an election after a reboot or a standstill waits for one look, and for at most 2 s. A sole voter that has stood still is elected again.
- A clone of the cluster that writes to the same archive can make a rebooted node wait for `tidemark vouch`. So does a volume that is rolled back on purpose.

## What remains

The record lacks the last second, and is gone if the whole machine is rolled back. The archive lacks about 0.3 s, and may not answer. Only indexes are compared, so a rolled-back log with a long end of uncommitted entries passes.
