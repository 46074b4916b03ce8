# The loss of a leader on a starved machine, a restart, and the peak load

These ran at `6554a3b3`, on a 32-core VM whose load average was 60 to 110. No record that was checked had a wrong answer or a lost write.

## The loss of a leader

We repeated the seeds that [had failed](check-of-the-hot-path.md#the-repeat-after-the-last-fixes), with three clusters at once under `taskset`. Each row ran once, for 90 s, or 60 s on six cores.

    tidemark-faults run --scenario leader-loss --seed SEED --runs 3 --jobs 3 --seconds 90

| Seeds | Load | Cores | A node's buffers | Median write | Result |
|---|---|---|---|---|---|
| 850302 to 850304 | 5,000 writes/s | 1 | The runner's 128 MiB | 1.5 to 2 s | **850303 failed,** with 3,170 writes refused. The other two passed 14 losses |
| The same, to find the cause | | 1 | 2 GiB | 1.2 to 1.9 s | **850304 failed,** with 1,924 writes refused |
| 850103 to 850105 | `--rate 1000 --sizes churn` | 2 | The runner's 64 MiB | 400 ms in those that failed | **850103 and 850105 failed** at their first loss, with 353 and 440 writes. Most of those got `UNKNOWN` |
| The same, to find the cause | | 2 | 2 GiB | 480 ms | All passed, with 14 losses. No call was refused |
| The same, with two cores a cluster as in the first check | | 6 | 64 MiB | 3 to 5 ms | All passed, with 101 losses |

**With churn, the small buffers are the cause.** A node then keeps 2 MiB or less of recent entries, which is less than 400 ms of that load. So it probably could not search its log for its forwarded writes, which is
[a listed case](../../docs/api.md#errors) of `UNKNOWN`. The runner does not excuse it.

**On one core, more memory does not help, and this is [open](../bugs/a-starved-cluster-refuses-writes-through-a-change-of-leader.md).** Those clusters served under a fifth of their load, and changed their term every few seconds even between faults. A starved leader finds itself slow, and a node
[keeps its limit on writes](../bugs/an-overload-did-not-end.md) while such a leader may be giving way. That is the only refusal that we found in the code for this case, but we did not trace it.

## A restart

The disk had no room for 50 GB, so we ran `tidemark-perf scenario restart --rate 16000 --size 20GB` on six cores. The sender was late, so the scenario gave no verdict.

| The node | Log | Acknowledging after | Caught up after | Peak memory |
|---|---|---|---|---|
| Kept its state | 20.3 GB | 0.73 s | 3.8 s | 236 MiB |
| Lost its state | 20.6 GB | 0.55 s | 85 s | 506 MiB |

## A trial of `make faults-peak`

We ran its strict half with the seed 7200000, on eight cores and in 37 GiB. **It gave no verdict:** the runner ran out of that memory after 385 s, in its seventh scenario, so its record was not checked.
`rot-everywhere` reads every key through each node in turn, while the load goes on adding keys. Those scans had not ended after 310 s, in which the runner grew by about 100 MB a second.
The nodes found all 15 damaged files, and logged the rewrite of 14. The collector may have replaced the other, which we could not confirm.
