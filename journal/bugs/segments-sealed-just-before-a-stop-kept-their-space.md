# Segments that were sealed just before a stop kept their space

**Found by** using the log as an embedder would: 14 runs, each of which replaced its last entry and then closed.

**How it showed** 280 small entries took 1,011 MiB, while `Stats::disk_bytes` said 129 MiB and the README promised at most 192 MiB and the recycled segments.

**Cause** A suffix truncation seals its segment early, and the allocator gives the unused space back over about 0.3 s. Only its memory knew which segments were due. A close or a crash in that time forgot them, and an open shortened only the last segment.

**Fix** An open shortens every listed segment that ends early. The list already says which those are.

**Test** `segments_that_were_sealed_early_just_before_a_stop_give_their_space_back`, which took 24 MB instead of under 4 before the fix.

**Cost** An open looks at the length of each such file. `disk_bytes` still leaves the unused space out during those 0.3 s.
