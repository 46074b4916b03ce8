# Fetching standbys took their source's checkpoints and memory

**Found by** a tester of the limits.

**How it showed.** 24 standbys returned together. After 240 s and 1,700 failed fetches none served, and every backup from their source had failed. Beside 96 new standbys, a member of 256 MiB took 351.

**Cause.** A store keeps eight checkpoints, and gives up one that is in use for a ninth. And each request of a standby had its whole reply made before it waited for the scheduler, with no bound on their number.

**Fix.** The standbys of one source have four checkpoints between them, and a further one is declined after 5 s in line. At first it waited there, and the tester of this fix showed that four slow fetches then kept it from idle sources (`narrow-fetches-keep-a-near-standby-out`). Their replies have an eighth of `--memory-limit`. A request that waits tells its standby that the source is at work. Members and backups pass through neither line, and repairs have a third, since slow fetches held them up too (`narrow-fetches-stop-a-standbys-repairs`).

**Tests.** The two of `feed/rations.rs`, and the cases `many-returning-standbys-never-finish` and `fetching-standbys-pass-memory-limit`.

**Cost.** Returns take turns. A standby on a narrow link holds its replies' memory until they are sent, which slows the other standbys' fetches from that source.
