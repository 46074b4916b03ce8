# A pool for each kind of clients' memory

**Problem.** One counter held memory that lasts and memory that should drain. Anybody could overdraw it, and eviction guessed who was guilty. Testers showed that in twelve cases:
see the bugs about [a watched delete](../bugs/a-watched-delete-jammed-its-node.md), [a stalled client](../bugs/a-stalled-client-got-others-disconnected.md) and [charges that never came back](../bugs/charges-that-never-came-back.md).

**Chosen.** Six pools, one rule for sharing each, and one for eviction. `api/budget` has them.

- A connection must leave free as much as it holds. A few KiB are guaranteed.
- A watch turn asks for its exact size before it takes each revision. If the first is refused, its stream waits in line for that much.
- A charge is marked while only its client can free it. Only marked memory leads to an eviction.

The other options were judged by reasoning, and were not built:

| Option | Why not |
|---|---|
| Two pools, standing and passing, as first planned | 400 stalled watchers, each on its own connection, fill the passing pool and get puts refused |
| A small fixed share for each connection | One unread stream fills it, and silences the connection's other streams for good. A burst of one client would also be refused on an idle node |
| Reserving a whole batch for each turn | One revision can have 6 MiB, so 256 KiB is too little. And it is too much for a small event, which would wait behind stalled clients |
| A turn in pieces keeps one reservation throughout | Slow readers of a large delete would hold the pool for minutes |
| It keeps its events in the pool from which it reserves its pieces | All could wait for each other. So those have their own pool, which is always taken first |
| Evicting by the age of any charge | Calls that wait for a leader are not their client's fault |
| Only a graceful GOAWAY for large HTTP/2 tables | A connection with a watch never finishes, so nothing is freed |
| Reserving 85 KiB for each write's reply | 3,072 open writes would fill the pool |

**One attempt failed.** A response in pieces first had its turn to itself, which is simpler. The simulator's seed 4050719 then found a watcher that had not caught up in time behind many large deletes. Turns take several responses again.

**What still overdraws.** `Charge::correct_to` is for memory that exists already: the reply to a write, JSON that replaces a reply, a backup's reply, and h2's tables. Each caller says what bounds it.

**Cost.** The pools add up to 29% of `--memory-limit`, where the one budget had 12.5% and could be overdrawn without limit. The code grew, although the plan was that it would shrink.
