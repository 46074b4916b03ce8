# 144. Workers do not poll while their node sheds

## The problem

Single runs suggested that the changes since `91c1c157` had cost capacity: a p99 of 117 ms against 39 for `harbor` at 160,000/s, and 181,000 to 226,000 small writes/s under overload against 246,000.
So we [timed both builds in turn](../runs/the-highest-rates-and-overload.md#everything-together-against-91c1c157), with switches for the suspects. These are the p99s in ms of the two calm rounds.

| | `91c1c157` | New | New, with workers that do not poll, in several variants |
|---|---|---|---|
| `harbor` at 160,000/s | 56, 22 | 22, 14 | 12 to 37 |
| `small` at 250,000/s | 49, 35 | 26, 18 | 10 to 21 |
| Admitted writes, of 750,000/s | 938, 30 | 77, 76 | 34 to 58 |
| Thousands of those served a second | 148, 252 | 238, 208 | 213 to 235 |

**Below the capacity the suspicion was wrong.** The new build is quicker, and still misses the targets of 10 and 5 ms. A write takes 3 to 5 µs more CPU. Rights and the new metrics had no switch, and are within that.

Under overload, all six runs without polling workers had lower latencies than both with them. In the first round, two more had 54 and 91 ms, with no calm run to compare with.

## The decision

Workers stop polling while their node sheds writes, and for 2 s afterwards. Admitted writes then stand in a queue by design, so a quicker hand-off gains nothing.
A ceiling on the rate would depend on the machine, and would also stop them at 160,000/s, where they did no harm.

**The evidence is indirect.** Each of those six runs had other switches too, of which no other was common to all. The rule itself has not been timed on 32 cores.
On [20 noisy ones](../runs/the-highest-rates-and-overload.md#no-polling-while-shedding-on-20-cores) it won two pairs of runs, tied one and lost one.
It does not explain why the old build's one good run served 7% more than any new one in that round.

## Not taken

| Option | Why not |
|---|---|
| Undo staggered rolls, yielding to commits and the short interval for woken tasks | No difference beyond the noise: 23 and 17 ms for `harbor`, against 22 and 25 |
| A window of 6,144 | 15 and 16 ms against 22 and 25, but the unchanged build had 14 too |
| Drivers that do not poll | Worse: 31 and 35 against 15 and 16 |
| Those, with followers' rounds of 250 µs | Better for `small` (10 and 11 against 17 and 21), and worse for `harbor` (34 and 18 against 15 and 16) |
| The same rounds for the leader and the client threads | They save 5 µs a write, and add 1 to 2 ms to the median |
| One client thread on a follower, and two on the leader | **The most promising:** 16 and 12 against 34 and 18, and 5 µs less. But a fixed cap would starve a node that gets all of a cluster's calls. It needs a rule that tells a saturated thread from one that is merely always busy |
| Share a segment without reading it | That read is what shows that the file holds the values that were applied. It costs 4.6 µs, so the least of 0 in [142](142-what-is-left-of-flat-batches.md) would give up a check |
| Hash each value once | The entry's hash and the slot's have different seeds, and both are stored formats. The second costs 1.2 µs on all five nodes together |
| XXH3 with AVX2, from `twox-hash` | For 1 KiB, 65 ns against 91 in the cache, and 180 against 198 outside it. That is 0.2 µs a write |
| Admit the leader's writes in batches; evaluate records in place | Not tried |
