# 270. A large lease ends as a large delete does

## The problem

An entry has at most 2 MiB, and listed each key of an ending lease twice. So the keys went [at several revisions](../bugs/a-large-lease-ended-in-parts.md) from 868 keys of 1 KiB on, although 17,000 were promised. At the longest key, those would take 540 MB.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Larger entries | An entry must fit the smallest segment and every queue. No size is enough |
| Imply the detachments, and compress the keys | It would pass the cases, whose keys are padded. Random keys would gain a factor of two |
| Let the applier look the keys up | Applying reads nothing, on which mends and rescues rest |
| **A [clear](158-hide-and-sweep.md) that also names the lease** | Chosen. Each row has its lease, so that is one more comparison |

We had thought that this "would change every read, count and watch", since a lease's keys form no range. Reads needed no change. The real trouble is that the clear's span may have any number of other keys. So the sweep, the present count and the watchers
follow the lease's attachments. Watchers find the keys that are already swept among the span's undo records.

A lease is still listed if its rows can be described in one entry, because watchers then need only the log. Version 0.1 would hide the whole span, so the steps stay until cluster version 11.

## The cost

- A watcher that resumes across such an end needs the history, even if it watches only other keys within the span. [Decision 295](295-a-watcher-searches-the-sweep.md) has ended that for the other keys.
- A watcher steps over the undo records of the keys that it watches within the span.
- A count at a past revision between the end and its sweep scans the span.
- While 256 clears are open, the end of a large lease waits for the sweep. It is closed meanwhile.
