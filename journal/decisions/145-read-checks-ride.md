# 145. Read checks ride with other messages

## The problem

A read took six messages between nodes, which is 60,000 a second at the main job. Nearly each was a write to a socket of its own, and that costs the two drivers about 10 µs.

## The options

| Option | Verdict |
|---|---|
| A lease | Needs a clock, and a restored machine's clock lies |
| A read is confirmed by the commit of a later write | No message at all, but a read then takes as long as a write. Not built |
| Every message carries the latest round and its echo | The same saving as the next, with a new rule. Not built |
| **The same messages wait a moment for another write to their peer** | No rule changes, and the simulator already lets them change connections |

## The measurements

One build changed its variant every 40 ms in shuffled order, and timed calls inside the nodes, under `harbor` at 40,000 writes/s. The first four columns are the longest waits in µs:
of the question to the leader and its answer, of a needed voter's, of a spare voter's, and of the leader's replies to forwarded writes. *Sends* are all writes to peers' sockets in a second. Latencies are p50 / p90 in ms.
The host stole 7, 14 and 20 s in the three runs, so the p99s showed nothing, and 0.05 ms is noise.

| Run | Leader | Voter | Spare | Replies | Spares | Sends | Reads | Writes |
|---|---|---|---|---|---|---|---|---|
| Fast disks | 0 | 0 | 0 | 0 | 1 | 153,000 | 0.40 / 0.88 | 1.12 / 1.97 |
| | 0 | 0 | 1000 | 0 | 1 | 143,000 | 0.44 / 0.94 | 1.12 / 1.94 |
| | 100 | 0 | 1000 | 0 | 1 | 142,000 | 0.45 / 0.94 | 1.06 / 1.73 |
| | 100 | 0 | 1000 | 100 | 1 | 134,000 | 0.44 / 0.84 | 1.05 / 1.73 |
| | 100 | 100 | 100 | 100 | 1 | 124,000 | 0.46 / 0.95 | 1.08 / 1.99 |
| | 250 | 250 | 1000 | 0 | 1 | 127,000 | 0.52 / 1.06 | 1.05 / 1.98 |
| Network volumes | 0 | 0 | 0 | 0 | 1 | 112,000 | 0.30 / 1.26 | 2.51 / 4.59 |
| | 100 | 0 | 1000 | 100 | 1 | 87,000 | 0.42 / 1.24 | 2.40 / 4.38 |
| | 100 | 100 | 100 | 100 | 1 | 82,000 | 0.45 / 1.33 | 2.55 / 4.88 |
| | 250 | 250 | 1000 | 0 | 1 | 74,000 | 0.66 / 1.47 | 2.65 / 4.53 |
| Fast disks again | 0 | 0 | 0 | 0 | 1 | 137,000 | 0.49 / 1.17 | 1.30 / 2.67 |
| | 0 | 0 | 0 | 250 | 1 | 135,000 | 0.47 / 1.14 | 1.24 / 2.54 |
| | 100 | 0 | 0 | 100 | 1 | 129,000 | 0.49 / 1.20 | 1.21 / 2.44 |
| | 250 | 0 | 0 | 250 | 1 | 123,000 | 0.53 / 1.32 | 1.30 / 2.75 |
| | 100 | 0 | 250 | 250 | 1 | 119,000 | 0.52 / 1.17 | 1.23 / 2.42 |
| **Chosen** | 100 | 0 | 250 | 250 | 2 | 124,000 | 0.49 / 0.96 | 1.18 / 2.22 |
| | 50 | 50 | 250 | 250 | 1 | 118,000 | 0.52 / 1.17 | 1.13 / 2.31 |
| | 50 | 50 | 250 | 250 | 2 | 116,000 | 0.51 / 1.17 | 1.16 / 2.49 |

Each further answer can lower the index that a read waits for. So a second spare, which mostly rides, wins back what the waiting costs reads.
The chosen variant was not run on network volumes, where reads may lose up to 0.1 ms.

## What we got wrong

We expected most of the 60,000 sends to go. Only 13,000 did, and there are more messages than before. Followers write to each other once for each fsync, so a question to a needed voter seldom finds a ride in time.
Every variant that saved more made reads slower, and writes no quicker.
