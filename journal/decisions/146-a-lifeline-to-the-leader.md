# 146. A lifeline to the leader

## The problem

Writes paused for 18 to 44 ms after the leader was killed, against a target of 25 ms. We wrong_last_copies the election's three waits for the log.

## Where the time went

Each driver traced its events in one run of `leader-loss` on network volumes, at 40,000 writes/s. Times are in ms.

| Step | Before | After |
|---|---|---|
| From the last commit until a connection from the leader ends | 16.8 | 0.8 |
| Until the leader's port refuses a call | 6.6 | 0 |
| The pre-vote, and the candidate's own vote | 2.2 | 3.6, behind entries that were still being synced |
| The other votes, and the recount | 2.3 | 2.3 |
| The term's first entry commits | 2.4 | 3.6 |
| **The longest pause that the load saw** | **30.2** | **9.9**, with a sender that was up to 7 ms late |
| The first write that was sent again commits, after a further | 6.7 | 5.6 |
| The slowest write | 59 | 32 |

No write failed at the other nodes. A silent leader cost 325 ms in the second run.
One later run on fast disks, with 0.2 s stolen, paused for 14.1 ms after a kill and 306 ms after silence, again without a failed write there.

So the election was a quarter of it. Linux frees a killed process's memory before it closes its files, and closes the oldest, such as the port, last.
That leader had 284 MiB, from which we scale to 60 ms for each GiB.

## The options

| Option | Verdict |
|---|---|
| Huge pages, which are freed sooner | They [add half](013-api-grpc-server.md) to a small node's memory, and leave the 6.6 ms |
| A helper process that shares the memory and dies last | Clients' connections would close early too. But it shows as a second server, and outlives the first with its mapped files |
| Campaign after a few ms of silence under load | Every stall of a virtual machine would depose a leader |
| Ask for votes while the own one is being saved | Up to 2 ms, for a change to a safety rule |
| **A thread with its own table of files holds the port, and an idle connection from each follower** | Chosen. The evidence of death is the same as before, only sooner |

Only the last was built. The thread starts with a node's first lifeline, so followers do without it.

## Limits

If that thread happens to exit last, or a proxy is in front of the port, the pause is as before. So it is for a follower that reads a late message from the leader after the refusal.
