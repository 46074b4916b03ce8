# 59. One point of admission

This entry describes `8cf71c79`, with the corrections in `accf4d18`, `70945823` and `c5442920`. It was written afterwards, from the commits and the code.
**The detailed logs of the intermediate runs were lost,** and the one measurement below is all that survives.

The rule that ends an overload [has since been replaced](../bugs/an-overload-did-not-end.md).

## The problem

The server admitted a call in two places, a connection's semaphores and the node's counters, and tried costly calls again there too. The simulator ran
none of that code. The limits were in calls and bytes, so nothing bounded how long an admitted write took. Three faults were known.

| The fault | The fix | Its test in `cli/tests/e2e/slow_links.rs` |
|---|---|---|
| On links that were too slow for the load, queues grew past the deadline, and successful writes fell to zero. | Lasting overload lowers the limit on open writes. | `small_puts_go_on_succeeding_…`, `large_puts_go_on_succeeding_…` |
| After a failover, a follower sent 128 MiB again into a queue of 64 MiB, closed its own connection, and repeated that. Of 1,900 large puts, 1,850 ended as unknown. | A node admits at most 48 MiB of requests, so all of them fit. | `large_puts_that_gather_during_a_failover_…` |
| A follower 320 ms from its leader never served a linearizable read. It gave up on each read index after one election timeout, and asked again. | It waits for eight. A broken connection and a new leader are noticed sooner by other means. | `a_follower_320_ms_from_the_others_…` |

## What we chose

`core/src/admission` holds every call from its arrival to its answer. It keeps the shares, the node's limits, the deadlines and the retries, so the
simulator runs them all. The mutants `UnboundedShare` and `RepeatUnknownOutcome` break two of its rules.

A fixed limit cannot both absorb a burst and bound the latency, because the rate that a cluster can serve depends on its links, its disks and the size of
the writes. So the limit is normally high, and falls only once a backlog has lasted. The node then admits what it has lately finished in 10 ms plus 1.5 times
the latency of an undisturbed write. By Little's law, that is how long admitted writes then take. [The API's page](../../docs/api.md#overload) has the
rule in full. It is policy: if it is wrong, writes are refused or slow, and no answer is wrong.

## The measurement

An earlier build was offered twice what its links could carry. It served 87% of their capacity with a p99 of 62 ms, and no outcome was unknown. The aims were 90%
and 25 ms, so **it missed both.** No such figure survives for the final rule, or for twice the capacity of the CPU.

## What we got wrong

- **Shedding hid a slow leader.** The first rule refused writes after 300 ms of backlog, before any follower had [tried out the leader's work](055-slow-leader-trials.md).
  The simulator's scenarios of slow leaders failed. Shedding now begins after 1.2 s.
- **It also hid a slow successor.** In one simulated run, a successor with a narrow link had shed a write before it found its queue overdue and challenged
  the followers. Around a change of leader, shedding now begins after 3.6 s.
- **Successful writes still fell to zero on slow links,** for three reasons. Only a success counted as evidence of a backlog, and now the age of the oldest
  write does too. The limit counted writes of any size alike, and is now in units. A won trial lifted the limit, and now only postpones it.
- **An overload did not end.** It lasted until nothing had been refused for a second. On a busy disk, the low limit refused a few writes at each slow
  fsync, so one bad second was followed by 45 s in which a few writes in a hundred were refused. It now ends once less than a tenth are.
- **A call was no longer answered at its `grpc-timeout`,** which no test had required. An outside check noticed, and it is again.
- **Large puts took all the room for requests.** The last eighth is now kept for small ones.
- **Calls that waited for a costly turn kept their connection's share** from its cheap calls. They now give it back.

## What it does not do

- A connection's share is of the calls under way. We had aimed at a share of the rate.
- Nothing bounds the latency during the first 1.2 s of an overload, or 3.6 s around a change of leader.
