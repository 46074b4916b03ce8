# 13. The gRPC server: tonic, or straight on h2

**Problem.** Every request passes the front, and it was the largest user of CPU in a node: 48% of it in
a profile of `small`. It also has to bound the memory that clients can make a node hold.

## tonic against h2

| | Commit | Instructions a request, on the front's threads |
|---|---|---|
| tonic's `Grpc::unary` on hyper, without its router or layers | `ebbd953` | 61,758, 61,313, 61,157 |
| Straight on `h2` | `721449f` | 41,518, 41,353, 41,438 |

Counted with `valgrind --tool=callgrind --separate-threads=yes` on one relaxed node, under
`tidemark bench --workload small --rate 400 --seconds 15 --connections 8`. The commits are adjacent. That
counts user space only, and says nothing of latency.

Later we timed the same two commits in turn, three times, on a 32-core AMD EPYC VM, with `tidemark sweep
--systems strict,floor --workload small --rates 4000,40000 --seconds 4`:

| | tonic | h2 |
|---|---|---|
| 4,000/s: p50 in ms | 1.83, 1.85, 1.79 | 1.85, 1.77, 1.82 |
| 40,000/s: p50 | 2.93, 3.76, 3.28 | 2.81, 3.25, 3.01 |
| p99 | 4.93, 8.13, 6.17 | 4.42, 5.63, 5.76 |
| Seconds of user CPU, the load's included | 62.2, 64.6, 62.5 | 59.0, 60.1, 57.6 |

h2 won each pair at 40,000/s, by less than the runs differ among themselves. The instruction count had
promised more: half of all CPU is in the kernel.

h2 takes a third fewer instructions, though it also does the accounting below and tonic's version did not.
hyper spawns a task for each call and boxes its body; we keep a connection's calls inside its own task.
The other reason is memory: h2 sends any `Buf` and drops it once written, so a reply can carry its charge
to the socket. The price is about 500 lines of our own gRPC.

## Threads and the allocator

At `eab474d`, on a quiet 32-core VM: five strict nodes, `tidemark-lab scenario W --seconds 5`, three runs
of each in turn.

| Front threads, allocator | `harbor` at 40,000/s: µs of CPU a write | p99, ms | `small`, 150,000/s offered: served /s | Peak MiB (`small`) |
|---|---|---|---|---|
| 4, glibc | 300, 301, 292 | 19.7, 16.6, 14.7 | 68,331, 77,938, 84,814 | 266 |
| 2, glibc | 274, 270, 269 | 12.5, 10.7, 13.8 | 77,484, 84,131, 72,389 | 261 |
| 1, glibc | 248, 249, 245 | 11.3, 12.5, 13.7 | 68,934, 73,255, 70,561 | 263 |
| **2, mimalloc** | 278, 275, 274 | 11.7, 13.6, 12.5 | 123,601, 146,986, 129,760 | 359 |

I began with four threads, and that was wrong: each request wakes a sleeping thread twice, and the more
threads there are, the more often they sleep. One is cheapest, but served the least of `small`, and
leaves nothing for TLS or for clients that all choose one node. So two.

mimalloc makes no difference on `harbor`, and on a busy machine I nearly dismissed it for that and for
its memory. At saturation it serves 70% more. The likely reason is that requests are allocated on one
thread and freed on another; I did not confirm it. With huge pages an idle node of `--memory-limit 32MiB`
took 30 MB, and without them 21 MB, so they are off.

## Bounding memory

Flow control cannot do it. Windows small enough for 2,000 connections would make a 64 KB request wait for
credit, and everything behind it too. So the windows are wide, bodies are always read at once, and what
cannot be paid for from one budget is refused. Half of the budget is kept for connections that hold
little, or one client that never reads would shut out all the others.

What I missed at first: refusals cost memory too. I made the socket stop reading while it cannot write,
and thought that enough. A test with 24 connections that flood calls and read nothing took a node with a
limit of 128 MiB to 512 MiB. h2 parses up to 16,384 new streams in one turn, before we see the first, and
its tables never shrink. Now the number of streams follows the memory limit, and a connection is charged
for the most that it ever had open. With the default 2 GiB, 100 or 200 such connections both peak near
460 MB. That is above the budget of 256 MiB, since we hang up only at one and a half times that, but
no longer grows with the attackers. An idle connection takes 22 KB.

Decoding is a third way in: 1.5 MiB of empty operations would become some 100 MB of structs. Large
transactions are counted before they are decoded.
