# 58. One loop, except on a leader or a busy node

This entry describes `8cf71c79`, `0742b5f9`, `cf6d2e26` and `829a04ee`. It was written afterwards, from the commits and the code.
**The detailed logs of the intermediate runs were lost.** Only the figures in commit messages, in comments and [below](#the-result) survive.

## The problem

A call crossed from an API thread to the driver and back, with a future, two timers and two semaphores of its own. The API threads took 96 of
the 270 µs of CPU that a write cost over five nodes ([decision 48](048-cpu-and-hand-offs.md)). A prototype of the steady state, which is not
in this repository, served clients, peers and consensus on one loop, and took far less. The aim was at most 55% of the CPU of `84ff2b0`, with no
higher latency, and an end to moving connections between threads.

## The options

In every option a call needs no task or future, unless its request arrives in pieces. A connection has a turn of 100 µs, and reads at most 32 KiB
at a time. Handshakes, watches, backups and the rarer methods run on other threads.

`53f172df` has the rivals behind switches, and `3eac6890` removes them. Their figures are lost, so the table says only what the commits record.

| Option | Switch | Outcome |
|---|---|---|
| Every node serves its clients on the driver's thread | The default there | Kept for followers. The leader's driver was saturated at 40,000 `harbor` writes/s, and served fewer small writes than before. |
| One client thread, which gets the answers of each round as one batch | `TM_RIVAL=1` | Kept for the leader (`0742b5f9`). |
| A tick that paces the turns, so that the loop wakes less often | `TM_TICK`, in µs | Not kept. `f62b2dd0` tried it again on followers alone, and it was not kept there either. |
| The driver makes every write to a peer, or the sender thread does | `TM_SEND=1`, `TM_SEND=2` | Neither was kept. [The size of the round decides](061-smaller-changes-to-the-hot-path.md#who-writes-to-a-peer). |
| The runtime looks for new events less often | `TM_EVENTS` | Not kept. |

No record survives of how the rivals compared beside hostile clients or with TLS.

## Why connections still move

Two measurements stood against a fixed place for a connection.

- One thread could not both serve a leader's clients and run its core at high rates. Any follower can become the leader, with its connections open.
- One thread serves about 35,000 calls a second on the AMD VM. With a single client thread, a cluster of one, or one whose clients all call one node,
  could no longer take 40,000 writes/s (`829a04ee`).

So [the role and the rate of calls](../../docs/design.md#threads) now choose the thread. The old rule measured how busy each
thread was. A node has no fewer threads than before, but a call at a follower under 16,000 calls a second no longer changes threads between its socket and the core.

## A panic that moving caused

A leader that was stopped panicked. It had handed over, so its connections had moved to the driver's thread. They still held timers of the client
thread's runtime, which had ended, and Tokio panics when such a timer is polled. A connection now sleeps through a task on the `api` thread, and
holds no timer itself (`cf6d2e26`). `a_leader_stops_without_a_panic_although_its_clients_do_not_leave` tests that on real processes.

## The result

[The run log](../runs/main-job-against-84ff2b0.md) has the later and fuller runs. These figures are for decisions 57 to 61 together, on a quiet AMD VM with 32 cores. The new build had three hops and batches of 200, and its short
time slices were set from outside the process. Latencies are p50/p99 in ms, with one figure for each run or else their range.

| `harbor` at 40,000 writes/s | `84ff2b0` | The new build |
|---|---|---|
| Writes | 3.42/5.34, 3.50/5.73, 3.49/5.70 | 3.23/5.02, 3.06/4.54, 3.04/4.64 |
| Reads | 1.27/2.40 to 2.59 | 1.17/2.38 to 2.61 |
| CPU for each write, in µs | 273 | 213 to 216 |

**The aim for CPU is missed.** A write takes 78% of what it did, and not 55%. The prototype took 160 µs on this machine, which is 59%.

| Another aim | What we measured |
|---|---|
| With members 1 ms apart, a median within twice the floor's and a p99 of 5 ms | **Missed.** The floor had 1.9/2.45. `84ff2b0` had 6.05 to 6.85/9.5 to 12.5, and the new build 4.96 to 5.34/7.9 to 8.6, before it had the limit on batches ([decision 60](060-three-hops.md)). |
| `small` at 150,000 writes/s within the latency budget | **Missed** by every build on this machine. The median fell from between 29 and 97 ms to between 9 and 13 ms, and the CPU for a write from 110 to 76 µs. |
| An idle node under 1% of a core | **Not shown.** The busiest node took 1.8% of a core, on a machine that was not quiet. |

The limit for small writes is the leader's driver, which spends about 6.5 µs on each. Its profile is flat. The next design to try is to pass flat
records through it, in place of decoded messages.

## Floods that an outside check found

The benchmark's hostile clients each use one connection. A checker used 300 on each of three followers, for 8 s, and timed single puts through
the fourth. A budget for each connection's turn does not bound a round when there are 300 turns in it.

| The flood | Before the single loop | At `7bcb26fd` | Now |
|---|---|---|---|
| HTTP/2 pings | 72 ms | 987 ms, and an election | 15 to 29 ms, for this and the next |
| Ranges padded to 1.4 MB | 30 ms | 1,901 ms, and four elections | |
| Transactions of 3,600 gets | 91 to 500 ms | 3,003 ms, and an election | 50 to 108 ms |

These are the slowest puts, on a busy machine. Connections now leave the driver's thread when they take 60% of its time, however few calls they
make. That fixed the first two rows. The third remained, also at the leader, because the driver walks each transaction to weigh it, and peers'
messages waited in the same queue. New calls now have a queue of their own, which gets 1 ms of each round.
