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
