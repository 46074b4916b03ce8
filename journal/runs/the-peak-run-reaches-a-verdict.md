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
