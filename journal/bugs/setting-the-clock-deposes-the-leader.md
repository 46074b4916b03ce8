# Setting the time of day ahead deposes the leader

No lease ends early, and nothing is lost.

**Found by** a tester of the core: `setting-the-clock-prolongs-a-lease`. Version 0.1 has it too.

**How it shows.** With one of three down, four steps of 2 s cost four elections, and stretched a lease from 12 s to 19.8 s.

**Cause.** The driver takes a step of the time of day for a standstill, and then waits for the member that is down.

**Fix.** The wait for a member ends once its address has refused a dial that began after the standstill. No successor runs there, and a starting node asks for no more. Any other failure does not count, since the network may not be up yet just after a VM wakes.
That left the lease at 14.6 s. The node that led now also campaigns as soon as its wait ends.

**What stays.** A hypervisor's freeze may show only in the time of day, so the leader still steps down at each step. A member whose machine is off refuses nothing, and is awaited for 1.5 s as before.
