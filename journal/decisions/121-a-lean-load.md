# 121. The load has a client of its own

## The problem

The load generator shares the machine with five nodes. Offered 200,000 small writes/s with a quarter as many reads, its five threads took 3.6 cores,
ran 1.3 s late, and got 115,000 requests/s through. So no rate above about 130,000 could be measured, and no overload of three times that.

Three fifths of its time were in user space: glibc's allocator, a timer for each call, and `h2`'s tables of streams. `h2` also makes a system call for each request
of 256 bytes or more, even if several wait on one connection ([16](016-bench-sender.md)).

## What was built

- `bench/src/lean` is an HTTP/2 client for unary calls only. A call is a place in a queue, a connection has one timer, and all that it has to send goes in one write.
  `loona-hpack` decodes the headers. Request headers go by their index, as those of gRPC's Go client do, where `h2` spelled the path out each time.
- Above 20,000 requests/s on a thread, or 100,000 in all, a few in a row go together on one connection. This spares the nodes system calls too, as a late sender always did.
  At the main job's rate each request still has a write of its own.
- `tidemark-perf` uses the allocator of `tidemark`, and the sending threads ask for short time slices as the nodes' threads do.

No check was dropped. The commands and the fault runner keep the client on `h2`, so the server is still tested against a client that we did not write.

## What it gained

One run each of 3 s, on 20 cores, against the same build of the nodes. The three changes were not measured apart.

| Offered | Before: cores, lateness p50 / p99 in ms | After |
|---|---|---|
| `harbor`, 40,000 writes/s | 2.5, 0.02 / 0.19 | 1.7, 0.01 / 0.10 |
| `small`, 200,000 writes/s before and 250,000 after | 3.6, 1,253 / 1,729 | 2.6, 0.21 / 28 |
| `small`, 750,000 writes/s | Not tried | 3.3, 76 / 549 |

The nodes were overloaded in the last two rows, and the runs after lacked the short time slices.
On a full machine a thread saturates at about 140,000 requests/s, so the generator now starts one for each 70,000, on up to half of the cores. These runs had a quarter.

## Not built

- **Keeping `h2`, without the tasks and timers.** It would have left the system call for each request.
- **Callbacks in place of a task for each request.** The task is about a fifth of what is left, and lets the load retry and check in plain order.
