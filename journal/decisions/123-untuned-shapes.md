# 123. The front of a node, under shapes of load that it was not tuned to

The *front* is all between a client's socket and the core. `scenario untuned` gained two shapes for this: 5% of values at 64 KB, and transactions that put four keys.

## Clients stay on a follower's driver

A follower's driver spends two fifths of its time on its clients, which delays its acknowledgements. Since the driver now polls before it sleeps, a hand-off to it is
cheap, so a client thread on each follower was tried again. These are alternating runs of `harbor` at 40,000 writes/s on tmpfs, for 2 s each.

| Followers' clients | Writes p50 / p99 in ms, and the stolen time in ms | CPU for a write, µs |
|---|---|---|
| On the driver | 0.95 / 5.7 (1,940), 0.82 / 2.3 (10), 1.37 / 4.8 (3,900) | 228 to 232 |
| On one client thread | 0.87 / 3.5 (710), 0.96 / 6.0 (970), 1.20 / 7.5 (3,030) | 274 to 277 |

The latency follows the stolen time and not the variant, and the thread costs a fifth more CPU. So nothing was changed.
