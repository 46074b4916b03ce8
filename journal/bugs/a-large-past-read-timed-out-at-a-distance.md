# A large past read timed out, if a distant member had the history

**Found by** the tester of the core, in `rebuilt-leader-fails-past-read-48mb`.

**How it showed** A leader that had just fetched its state took over 20 s for 48 MB from a member that was 24 ms away. That member served the same read in 0.4 s.

**Cause** A long range is read twice, in pieces of 1 MiB. Each piece took three attempts to get its allowance, and then eight parts, each with its own round trip.

**Fix** A piece starts with the allowance that it needs. The parts for a distant node double up to 1.25 MiB, and go on the bulk connection, where they delay no heartbeat.
Several parts at once would have needed numbers, and so a new message.

**Tests** The case, which failed before the fix, and `parts_grow_for_a_distant_node_and_shrink_for_a_near_or_a_slow_one`.

**Cost** Entries for a distant follower can wait behind one such part of each large reply.
