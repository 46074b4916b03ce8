# 143. Overload when CPU is the limit, and floods of reads

## The problem

At three times the capacity of 20 cores, admitted small writes had a p99 of 676 and 918 ms in two runs. [Decision 122](122-overload-by-backlog.md) blamed the cores that refusals take.
**That was mostly wrong.** No thread was saturated, and a refusal took 3 ms. A log of the controller's state in each period showed that the leader was not shedding at all.

## The fixes

| Fault | Fix |
|---|---|
| The leader's own writes are quick, so its limit rose to 53,000. With 3,072 places it was never reached, and was lifted after 0.75 s | Filling three quarters of the places counts as reaching the limit. The gate knows of the places too |
| The queue then grew until the API's budget refused calls, just before admission's own bound. Arrivals equalled answers, so the node seemed to keep up | The host tells admission when it has refused calls |
| One lucky write in a period excused the leader from the probes. The followers never learned their usual latency, and fell to the lowest limit | The mean latency decides who takes part |
| A queue was measured from when a write had a place, so a node whose writes waited only for one could not begin to shed. This was found by reading the code, after one run still had 766 ms | The start goes by the time since arrival |

The first three together took the p99 on 20 cores to 94 ms in one run, in which the load was itself 48 ms late at its p99. They were not measured apart.
[The runs on 32 cores](../runs/the-highest-rates-and-overload.md) have the rest.

## Reads

Offered a million reads a second beside 20,000 writes, the cluster refused half of the writes, because the reads had filled the API's budget. With a limit on reads it refused none, and served no fewer reads.
[The manual](../../docs/api.md#overload) has the rules.

| Other way | Why not |
|---|---|
| A second instance of the controller for writes | It goes by the fastest call, and a read from the recent rows is fast beside any queue. Its probes need commits |
| Shed whenever reads have queued for some time | A client that keeps thousands of reads open on a cold disk has a standing queue, and would be refused |

Three rules failed on the way.

- Taking the usual latency from any quiet period. The last reads of a backlog end in one, so the target became most of a second.
- Judging by the core's own count of memory. Much of a backlog of reads is on its way to the core.
- Counting the limit as reached only when it is full. The gate holds room for calls on their way. Runs with this rule had a p50 of 20 ms and a p99 of up to 457, which we take for the limit being lifted.

## Renewals

The README said that a renewal could wait behind its own connection's writes. That came from reading admission alone: the server has always sent renewals under a connection number of their own.
The rule has moved into admission, where a test now holds it.

## What remains

A refused call costs nearly what a served one does in `h2`, so on one machine a flood takes cores from the commits. And the usual latency is measured beside whatever else loads the node, so a flood of reads
lengthens the writes' target, to about four times that latency.
