# The large runs at `8f9fc7a`

They ran on one 32-core VM. Each fault run was made once.

| Run | Result |
|---|---|
| `make fleet SEED=7100000` | All 200 clusters kept every promise, with 103,168 writes and 11,537 faults. The machine had at most 30,827 threads, of its 32,768. |
| `make faults-peak SEED=7200000` | Both modes kept every promise, with 24.5 million writes and 495 faults. It took 28 minutes, and at most 45 GB. |
| `make run`, and the full tests, from a fresh clone of `858e36d` | Both passed. |
| The restart behind 50 GB of log | **No verdict.** Both tries filled the 61 GB of disk before the restart. |

That scenario fills the log at 2.5 times its `--rate`. It ran beside `make faults-peak`, at 100,000 and then 137,500 writes/s, of which the cluster served under 80,000. We did not find out what took the space beside the one long log.
No answer was wrong. The largest restart of a recent build is therefore [behind 20 GB](starved-leader-loss-and-restart.md#a-restart).

`make faults-peak` can need more memory with other seeds or fewer cores, if `rot-everywhere` [scans for long](starved-leader-loss-and-restart.md#a-trial-of-make-faults-peak).
