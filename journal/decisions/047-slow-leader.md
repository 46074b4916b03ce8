# 47. A slow leader gives way

**Superseded by [decision 55](055-slow-leader-trials.md):** its symptoms, surveys and back-off have been replaced.

## The problem

Raft replaces a silent leader, but not a slow one. With 20 ms added to the leader's link, everyone's p99 stayed near 60 ms
for good. With that link capped at 300 Mbit/s, 38% of 10,000 writes/s failed for good. A leader whose large packets were
dropped was replaced only after 7 s.

The difficulty is that overload, and a network that is slow for everyone, look the same from the leader.

## What we chose

The leader pings the voters on both connections and reads its thread's CPU time. A lasting symptom starts a survey, in
which the followers measure the same thing among themselves. `crates/replica/src/slow_leader.rs` decides, and
`crates/core/src/pings/` measures. [Operating](../operating-details.md#a-slow-leader) has the thresholds.

The comparison is biased towards the leader: its shortest round trip is set against a follower's median, and the same
follower must win several surveys in a row.

Only this design was built. These were rejected on paper:

| Option | Why not |
|---|---|
| Give way when the commit latency is high, and back off | Every overload would cost at least one election. |
| Let all nodes ping each other all the time | It is five times the messages. Idle links between followers also say nothing of their bandwidth, which a burst does. |
| Call a leader slow if it carries less than it once did | It knows nothing of a link that was capped before the load began. |
| Hand back if the change did not help | The former leader was slow too, so a second pause would buy nothing. The new one stays, and the cluster backs off. |

## Wrong guesses

- **A busy thread is overloaded.** The leader's driver was on a core 53% of the time at only 10,000 writes/s, because it
  batches only as much as it must. Saturation is now a busy thread that also makes under 2,000 rounds a second. A healthy
  leader made 4,000 to 14,000, and one with 40% of its CPU made 17 to 200.
- **Raft's transfer of leadership is enough.** It waits until the successor has the whole log, which never happens if
  large packets are dropped. In the simulator, a link six times too narrow held up writes for 2 s, and the leader then
  stayed. The leader now abdicates: it asks the longest log to campaign at once.
- **The last status says who has the longest log.** It is up to 100 ms old, and one seed of 24 then needed a second
  election. The leader now also uses the acknowledgements that it has received. A second election is still possible.
- **The successor can learn of the trial from the leader's pings.** In the simulator, one ping arrived after the successor
  had been elected. It was ignored, and leadership moved three times. `GivingWay` is now accepted from any voter.
- **Samples can expire after a fixed time.** With an election timeout over 7 s, a tick is longer than that time, so a
  healthy leader would have had no samples and would have given way. This was found by reading, and has a unit test.
- **Pings on their own connection do not wait behind entries.** That holds on emulated links, but a real link has one
  queue. On five machines with every link capped at 1.5 Gbit/s, a busy leader measured 11 ms and gave way in two runs of
  four. A nearer follower must now also show that its link has room. This has a unit test, but was not run on those machines.

## Measurements

These are from `tidemark-perf scenario slow-leader --rate 10000` on a machine with two or three times as many runnable
threads as cores, so they show the timers and the counts, but not latency. Every run is listed.

| The leader's handicap | Another node leads after, s | Failed writes |
|---|---|---|
| 20 ms of delay | 1.83, 2.10 | 0, 0 |
| 300 Mbit/s | 1.63, 1.58, 1.75 | 0, 0, 0 |
| Large packets dropped | 1.39, 1.47, 1.27 | 13,488 before forwarded writes had receipts; then 4,236; then 2,165 once the leader abdicated without first trying a transfer |
| 40% of its CPU | Never, in three runs | 0, 0, 0 |

The writes that still fail are refused as "not applied": nothing commits for over a second, and admission fills up.

The starved leader stayed because that machine starved the followers too. They waited for a core one to four times as long
as they ran.

There was no election with every link capped at 300 Mbit/s under 10,000 writes/s, with a round trip of 20 ms between all
members, at twice the capacity, or with any of the five handicaps of `slow-follower`. Each was run once.

### On a quiet machine

The final rules were run once each on 32 idle cores, with emulated links. There was one election in every run.

| The leader's handicap | Writes/s | Another node leads after, s | Latency is back after, s | Failed writes |
|---|---|---|---|---|
| 20 ms of delay | 10,000 | 2.99 | 2.89 | 0 |
| 20 ms of delay | 40,000 | 1.89 | 1.78 | 0 |
| 300 Mbit/s | 10,000 | 1.77 | 1.78 | 0 |
| Large packets dropped | 10,000 | 1.25 | 1.28 | 1,056 refused |
| 40% of its CPU | 10,000 | 2.33 | 2.20 | 0 |
| 40% of its CPU | 40,000 | 2.55 | 2.60 | 12,815 refused |

At 40,000 writes/s, a lossy follower changed the others' typical p99 by a factor of 0.96, and a frozen one by 1.17. No
write failed. The run of `overload` was cut off before it had found the capacity.
