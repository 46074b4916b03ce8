# Setting the time of day ahead deposes the leader

**This is open.** No lease ends early, and nothing is lost.

**Found by** a tester of the core: `setting-the-clock-prolongs-a-lease`. Version 0.1 has it too.

**How it shows.** With one of three down, four steps of 2 s cost four elections, and stretched a lease from 12 s to 19.8 s.

**Cause.** The driver takes a step of the time of day for a standstill, and then waits for the member that is down.

**Why it stays.** A hypervisor's freeze may show only in the time of day. A node that ignored it could wake, and sell beside a cluster that has replaced its own. No fix was tried.
