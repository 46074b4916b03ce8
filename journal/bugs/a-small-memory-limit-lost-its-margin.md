# A small `--memory-limit` lost its margin

**Cases** `bulk-deletes-pass-memory-limit-full-caches`.

**How it showed** At 62d89a7b, on a very busy machine, the leader took 260 MiB with a limit of 256 MiB. Earlier checks had seen 223 to 245.

**Cause** The limit is kept by a measured margin, and is not enforced. One delete of 130,000 keys that returns them takes about 85 MiB, and a range over them about 55. These are the peaks in MiB of a sole node
with empty caches, over four such deletes, from one run each:

| Beside the deletes | 5f80f5fb | 62d89a7b |
|---|---:|---:|
| Nothing | 158 | 161 |
| Four watchers | 163 | 181 |
| A scan | 211 | 226 |

We infer that the watchers' copies of a turn and the memtables that a scan keeps have taken the margin. There is no profile.

**Fix** Below 512 MiB, the state leaves half as much room again for those calls. At 256 MiB it has 32 MiB, and not 64. The busiest node then took 214, 226 and 165 MiB in three runs. In the last, one delete was refused.

**Tests** The case, unchanged. `a_small_memory_limit_takes_the_room_for_the_largest_calls_from_the_state` holds the size.

**Cost** At 256 MiB the caches and memtables are half as large, and the default segment has 2 MiB and not 4. The effect on speed was not measured. The limit is still not enforced.
Deleting a large range without holding an effect of over 200 bytes for each key would give back about 30 MiB.
