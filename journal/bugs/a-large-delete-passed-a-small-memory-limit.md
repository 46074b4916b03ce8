# A large delete took the leader past a small `--memory-limit`

**Cases.** `bulk-deletes-pass-memory-limit` and `bulk-deletes-pass-memory-limit-full-caches`.

**Found by** a tester of the clients.

**How it showed.** One client deleted 130,000 keys with one call, beside four watchers and a scan. With a limit of 256 MiB, the leader took 293 to 333 MiB.

**Cause.** The feed decoded that entry of under 2 MB into over 25 MB of events, and each response copied them. The draft copied its effects.
And the largest delete and the largest range do not shrink with the limit, while the caches still took half of it.

**Fix.** The feed keeps events as they are sent, and the draft moves its effects. That left 259 to 275 MiB.
So below 512 MiB, the state's caches now leave room for those calls, and freed memory goes back to the system sooner.
The leader then took 231 to 245 MiB in eight runs. That margin is small, and it is measured for this workload only.

**Tests.** The cases, which failed in each of four runs before the fix. `the_events_of_a_large_delete_take_a_few_times_the_size_of_its_entry` and
`a_small_memory_limit_takes_the_room_for_the_largest_calls_from_the_state` hold the sizes.

**Cost.** At 256 MiB the state has 64 MiB and not 128, and the default segment has 4 MiB and not 8. A busy node there returns freed memory from 96 MiB on, and not from 192.
The feed copies each value once more, at any limit. The effect on speed was not measured.

## Beside several ranges

**Found by** a tester of the fixes, who added three more clients that list the prefix, and two that put values of 60 KB (`bulk-deletes-pass-memory-limit-busy`). The leader then took 258 to 262 MiB.

**Cause.** The allocator kept freed memory until the next purge, which comes every 25 ms at best. We infer that from these runs, on a busy machine, and have no profile.

| Build | Runs | The busiest node's peak, in MiB |
|---|---|---|
| As it was | 4 | 242 to 266 |
| The state has 48 MiB, and not 64 | 4 | 237 to 252 |
| The state has 32 MiB | 9 | 200 to 252 |
| **The state has 64 MiB, and freed memory goes back at once** | 9 | 217 to 241 |

**Fix.** The last row, at any limit below 512 MiB. The limit is still not enforced, and that margin is measured for this workload only.

**Tests.** The case, which failed in two of those four runs without the fix. `only_a_limit_below_512_mib_is_too_small_to_keep_freed_memory` holds the threshold.

**Cost.** Such a node takes more page faults. Two runs of each build at 3,000 writes/s showed no more CPU time. Their p99 was 5.7 and 10.5 ms against 3.6 and 6.1 ms, on a machine too busy to tell whether that is a cost.
