# A read with a short deadline waited behind an open barrier

**Cases** `short-read-waits-behind-a-barrier`

**Found by** a tester of the path of reads.

**How it showed** At a node without a majority, a read with a deadline of 0.1 s was answered an election timeout late.

**Cause** A few reads wait for their barrier while one of many is open, and nothing looks at their deadlines there.

**Fix** The host has a barrier sent for them within a tick.

**Tests** `a_read_behind_a_large_open_barrier_gets_its_own_when_it_is_hurried`

**Cost** At most two more barriers for each tick and thread.
