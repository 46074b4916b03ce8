# 49. Pacing appends, and relaying them when the leader's link is full

## The problem

With a round trip between the members, a write took far longer than the floor, and we could not say why. The leader also
needed 2.1 Gbit/s at peak. All figures below are from six 8-core VMs about 1.3 ms apart, with `harbor` at 40,000 writes/s,
in runs of 4 to 6 s. Their network is a software tunnel whose one thread was 85% busy on the leader, so it is itself a
bottleneck, and identical runs differ by a factor of two. Latencies are p50 / p99 in ms.

## Where the time went

`--trace-writes` and `scripts/merge-traces` were built for this. These are means in ms, before any change:

| Stage | 2,000 writes/s, through a follower | 40,000, through a follower | 40,000, clients at the leader |
|---|---|---|---|
| The origin, until it forwards | 0.04 | 0.05 | |
| From the origin to the leader and back | 1.37 | 3.52 | |
| The leader's queue and prefetch | 0.10 | 0.39 | 0.32 |
| Waiting to be sent | 0.06 | 0.70 | 1.23 |
| From the leader to a follower and back | 1.38 | 4.49 | 5.41 |
| The follower, until it has written | 0.16 | 0.60 | 0.85 |
| The follower's fsync | 0.40 | 1.22 | 1.41 |
| Waiting for the leader's own fsync | 0.00 | 0.00 | 0.02 |
| Waiting for ack marks, when the fourth fsync is late | 0.05 | 0.57 | 0.67 |
| From admission to answer | 3.56 | 11.54 | 9.90 |

The client saw another 1.3 ms at the low rate, and 3 to 4 ms at the high one. At the low rate nothing is wasted. At the high
rate most of the excess is between the sockets, and one stage was the replica's own doing: the wait to be sent.

## Sending

| Policy | Wait to be sent | Three runs, clients at all nodes |
|---|---|---|
| Three followers at once and the fourth when it has acknowledged, 8 appends in flight | 0.7 | 20.5 / 55, 21.2 / 77, 14.0 / 26 |
| Every follower, once the new entries are 1/16 of those in flight | 0.14 | 15.8 / 92, 15.0 / 94, 12.8 / 66 |
| The same with 1/8 (kept) | 0.2 to 0.3 | 15.2 / 50, 14.0 / 26, 13.6 / 46 |
| Every follower on every poll, 256 in flight | 0.03 | 12.7 / 51, 13.8 / 59 (at other times) |

Pacing shortens the wait, but **its gain from end to end is within the noise**. At 20,000 writes/s the old policy took 7.8 to 8.6
at the median and the new one 7.5 to 13.2. With five nodes on one 8-core VM, emulated links and 10,000 writes/s, neither could be
told from the other. We kept pacing because it bounds the number of messages and prefers no follower, which relaying needs.

## Relaying

The leader takes the entries out of a follower's append, and another follower puts them back from its own log. With every node
capped at 1.5 Gbit/s each way:

| | Writes served a second | p50 / p99 of the runs that refused nothing |
|---|---|---|
| No relay | 25,100, 24,100, 24,100, 23,100 | |
| One follower relays (1.6 Gbit/s) | 30,700, 38,900, 34,900 | |
| Two followers relay, `--relay always` | 36,300, 39,900, 39,600, 39,900 | 16 / 32, 19 / 64, 17 / 38 |
| The same with `--relay auto`, as kept | 23,800, 39,800, 25,400, and 36,400 with clients at the leader | 24 / 39 |

One relay would add no hop to a commit, but it does not save enough. It was a one-line variant, and is not committed. Not echoing a
value to the follower that forwarded it would save a fifth, which is not enough either, and was not built.

`auto` is not reliable on this network. In its two worst runs the busy leader's round trip grew to 11 ms, so it was taken for a slow
leader and gave way, and its successor had to find the limit again. Routes are also still given up now and then while the queues drain.

## Wrong guesses

- The leader's own fsync almost never decides a commit.
- These machines use BBR, which paces packets. Reno and CUBIC on the peer sockets gave no better tail. Nor did dropping the sender thread.
- We first gave up relaying after 1.6 s without a gain. One slow moment then cost a third of the writes for the rest of a run.
- We first gave up a route whose relay lagged. Behind a full link they all lag, and giving one up filled the link again.

## What is left

The target is missed by far. In turn with `47201f2`, the floor took 3.5 to 4.8 at the median, and etcd served 14,000 to 17,500 writes/s.

| Clients | `47201f2` | With this change and others of the same day |
|---|---|---|
| At the leader | 17.4 / 43, 16.2 / 61, 14.1 / 27 | 13.1 / 113, 13.3 / 43, 12.4 / 28 |
| At all nodes | 9.9 / 18, 12.1 / 28, 11.3 / 67 | 12.2 / 40, 12.6 / 31, 11.5 / 35 |

On the one crowded VM, the newer build's median was above that of `47201f2` in 14 of 18 pairs, typically by 1 ms. The sending policy did
not explain that. The wait for [a fourth fsync](027-last-write.md) may.

## Relaying was removed

`84ff2b0` is the last published commit that has it, in `crates/replica/src/relay`. Pacing stays.

- Only slow test networks needed it. The peak takes 2.2 Gbit/s, which an ordinary 10 Gbit/s link carries four times over.
- `auto` was unreliable: it served the peak in one of the three runs above that had clients at all nodes.
- An audit found that `always` made failover two to four times slower with the members 30 ms apart. We did not repeat that measurement.
- It cost about 750 shipped lines, two kinds of message, and two control loops that worked against the one for
  [a slow leader](047-slow-leader.md). A relayed append was also the only message that one member sent in another's name.

[Operating](../../docs/operating.md#the-machine) now says what bandwidth a leader needs. Our wrong guess was that a limit of the
machines on which we measured was a limit that the product had to overcome.
