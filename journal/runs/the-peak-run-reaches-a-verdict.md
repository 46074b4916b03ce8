# Why `make faults-peak` gave no verdict, and how it was mended

[Its last runs](outside-check-e9cc2c4.md) outgrew 80 GiB, or failed with a runner that was probably starved.

## What was wrong

**We had blamed the record, but the disks take the memory.** At 5.6 million writes the runner had 22 GiB. The five mounted disks held 14.3 GiB of files, and it had 4.7 GiB once they were dropped.
Each disk keeps every value for the ten minutes of the default history.

**The run fed its own growth.** A scan or a transfer takes time in proportion to the state, and the load enlarges the state meanwhile.
In `rot-everywhere`, each of five scans also had to read what was added during those before it. The transfers of other scenarios compound in the same way: one took 12 s at 1.3 million writes, and 27 s at 4.1 million.

**The nodes' heartbeats queued behind the clients' calls,** since the proxies ran on the clients' threads.

| Option | Verdict |
|---|---|
| Scan all five nodes at once, up to the last key from before the scan, with four pages under way on each | Taken. Every value that can have been damaged is still read through every node, under load, with the same 30 s for a page. Later keys are read at the end of the run |
| Give the proxies their own threads | Taken. The timeline also says whenever they stand still for 100 ms, and which errors each scenario's clients got |
| Judge a cluster once it has 4 million writes, and play the remaining scenarios on a new one | Taken, for this target only. The seed gives the same order and the same choices, and each cluster gets all the final checks. **It is milder in one thing:** no scenario begins on a larger state. `PEAK_WRITES` raises the bound |
| Compact the record | It would save under a fifth |
| Shorten the history, or stop adding keys | Either changes the workload |

## The runs

The server was that of `49a78895`. Each run had 12 cores, which it shared with other work at a load average of 60 to 280. The verdicts on causes are model-labelled.

| Run | Result |
|---|---|
| Strict, seed 81710, on one cluster | **Failed** in `leader-loss`, with 6,366 writes refused as "too many requests". Its 5.6 million writes broke no other promise. The nodes were serving about half of the load, and refusing writes in other scenarios too |
| `leader-loss` alone, with five times the scheduling weight | Both modes passed, with 14 losses of a leader |
| The mended run, seeds 81710 and 81711, with that weight | **Both modes kept every promise,** on three clusters each, with 22.3 million writes and 512 faults. Blackouts took 1,070 writes above the tidemark. It took 33 minutes and at most 35 GiB |
| `make faults-large`, strict, with the server of `ef0b9e3b` | Every promise kept, with 6.8 million writes. The first two million keys took 127 s, which is the full rate. All five nodes had the same rows |
| Three of the short runs in `make test`, which shared about one session's CPU at a load of 270 | Two failed, on refused writes and on a slow transfer, and the third was stopped. The proxies stood still up to 76 times in a run. With more CPU all three passed |

`rot-everywhere` had no election without a fault, and the proxies never stood still in the mended run. That agrees with a starved runner as the cause of the old 39 s without a leader, but does not prove it.

## The 50 to 230 `UNAVAILABLE` a second

**They are calls whose client had given up after its 2 s.** A node counts a cancelled call under that code. In a run of `rot-everywhere` alone, two nodes' counters rose by up to 150 a second during and after the scans.
The logged ones were all on the eight hot keys, and had waited for 1 to 2.3 s. Puts, deletes and transactions came as 3 to 2 to 10, which is about those keys' mix.
In both whole runs, no client received that code in this scenario.

Those writes return the previous value. When that is large, they are repeated as costly calls, of which the leader evaluates one at a time. We infer that this queue is where they waited, and did not trace it.
The run of `rot-everywhere` alone was stopped unjudged at our own limit of 26 GiB, 95 s into its wait for the scrubs.
