# 139. A relay that does not sleep

## The problem

With members 1 ms apart, the main job took 5.6 / 8.5 and 5.8 / 9.4 ms (p50 / p99) on a 32-core AMD VM, where three crossings add only 1.5 ms to the 3 ms of fast disks.
Our relay had a thread for each direction of each connection. Together they woke 100,000 times a second, ran on 4.2 cores, and waited for a core as long again.
Each node also paid for waking a relay at every send, which a real network does not charge.

## The options

1. `tc netem`. The kernels of our machines lack it.
2. Read each socket once in a while, without waking for arrivals. The kernel gives only the time of the last byte read, so earlier messages would be late.
3. **One thread for ten cores, which serves many connections and spins while a chunk is due within 250 µs.** That also replaces the estimate of how late timers fire.

The ratios to the floor now take off half a round trip for forwarding, and not a whole one. **Both are changes to the instrument,** so compare builds only under one `tidemark-perf`.

## The result

| At 40,000 writes/s | A thread for each direction | Three threads |
|---|---|---|
| Cores in use, and waited for | 4.2 and 4.6 | 3.0 and 0 |
| Wake-ups a second | 100,000 | Under 500 |
| The mean round trip, ms | [1.15](../runs/main-job-at-d6a16e4.md) | 1.04 |
| Writes p50 / p99, ms, with [workers](137-no-thread-of-a-write-sleeps.md) that sleep | 5.60 / 8.45, 5.79 / 9.41 | 4.46 / 6.82, 4.67 / 6.67 |

So about 1 ms of the median, and 2 ms of the p99, was the instrument. The columns are from two VMs of one kind, and the second also has read checks that ride. Without a relay, those two took 2.8 to 3.2 and 2.9 to 3.0 ms.
