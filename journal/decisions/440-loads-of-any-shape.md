# 440. The load has surges, hot keys, lost claims and sales of any size

## The problem

The targets name a surge of 2 s, one hot key, claims that mostly lose, and sales from one capacity. The load could offer none of them: a burst always lasted 100 ms, and the mix, the skew and the eight contended slots were constants.

## What was chosen

Each constant became a flag with the old value as its default, so earlier figures still compare. Named workloads were the alternative, but they do not combine, and a held-out load will combine things.

| Question | Answer | Why |
|---|---|---|
| How is a surge sent? | One of a second or more is sent as a steady load of its rate would be, with as many threads and as many requests in a write | With the threads of the base rate, the sender would measure itself. Bursts of 100 ms are sent as before, so their row keeps its meaning |
| What is a sale? | A claim of a fresh slot that also takes 1 to 4 units with `Add` | It is the form that is safe to repeat, and costs more than a bare `Add`. It also reuses every check of a claim |
| How is it checked? | Its answer names the units that it has bought, and a bit for each unit finds one that is sold twice | A sum at the end would miss two errors that cancel. The key is read at the end too |
| When is "sold out" wrong? | If all sales that were sent, and not refused, would have fitted | It needs no search, and cannot call a right answer wrong |
| Does "sold out" count as a failure? | No, as a lost claim does not | Otherwise a sold-out voyage would show as a p99 of 2 s |

PostgreSQL runs all of these but sales. Its client gives each key to one connection, and a sale has two keys.
