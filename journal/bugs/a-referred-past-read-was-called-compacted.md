# A past read is called "compacted" while the member that has it is down

**Open.** The tester of the core found it, in `past-read-is-compacted-for-a-moment`.

**How it shows** Two of three nodes have just fetched their states, and the third restarts. A revision that is seconds old is "compacted", and readable again once that node is back.

**Cause** A node asks only the members that it is connected to, and takes silence for a refusal.

**Why it is not fixed** Answering `UNAVAILABLE` instead would hide every true compaction for as long as any member is down, and clients would never list again. A node must know whether a revision is older than the retention, and a fetched state does not say. Nothing has been tried.
