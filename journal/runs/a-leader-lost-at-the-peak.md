# A leader that is lost at the peak

The pause should stay at 4 to 14 ms after a kill, and at about 310 ms after a freeze. These are runs of `tidemark-perf scenario leader-loss` on tmpfs, on 15 cores of a busy VM, one for each cell.
The build is `7509f32c` with a smaller pool of workers. The rate goes to the four followers, and the leader's own clients add a fifth of the base rate until it is lost. No answer was wrong.

| Load | Killed: the pause; p99 of the next 100 ms | Frozen: the pause; the slowest write | Back to normal after the freeze |
|---|---|---|---|
| The stream at 100,000/s, with few reads | 6 ms; 17 ms | 313 ms; 373 ms | 0.6 s |
| Single calls at 70,000/s | 10 ms; 38 ms | 334 ms; 438 ms | 0.6 s |
| Single calls, in a surge from 28,000 to 84,000/s | 10 ms; 59 ms | 319 ms; 463 ms | 0.9 s |
| Single calls at 100,000/s, on an earlier build | 123 ms | 301 ms; 1,098 ms | |

No write failed at the followers in the first three rows. **The last row is beyond what these cores serve:** its median was 229 ms, and the freeze had 21,737 writes refused. Single calls at 100,000/s have not been tried on a machine that can serve them.

After a freeze, the slowest writes are the first that were held up. They wait for the election, and then 60 to 140 ms more while the new leader is sent all that have gathered.
