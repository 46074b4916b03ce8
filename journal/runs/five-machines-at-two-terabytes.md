# Five machines at 2 TB

## The question

On one machine of 32 cores, five nodes at 2 TB [keep 27 cores busy](where-the-time-goes.md), 10 of them with the load and the emulated disks, and every thread waits for a core.
So that run cannot say whether the design is slow at this size, or only crowded. With a machine each, do five nodes serve `steady` at 40,000 writes/s without a refusal, minute after minute,
and through a return and a killed leader? How do their latencies compare with those of a small state on the same machines?

The smallest cluster for that has five machines of 8 cores, and one for the load. Their network is too slow to show the budget itself.

**Room.** A machine has 32 GiB. The node may take 16 with its page cache, and the generated state takes 2. The emulated disk lies in the rest, compressed.
