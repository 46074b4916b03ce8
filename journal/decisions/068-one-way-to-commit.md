# 68. One way to commit

## The problem

[Decision 27](027-last-write.md) let a strict write commit *early*, after one fsync on four voters of five, and
[decision 60](060-three-hops.md) let followers count such commits themselves. After one fsync, a damaged write cannot be
told from a torn one. So an election had to guess, and [both guesses were wrong](../bugs/early-commits-lose-a-damaged-last-write.md)
at times: an acknowledged write was dropped in silence, and four sound nodes waited for a fifth.

## The options

| Option | For | Against |
|---|---|---|
| Keep early commits, and always wait for the operator when every intent is unmet | No silent loss | An ordinary power cut under load could need an operator |
| Commit only on a majority of ack marks | One rule. A torn write never holds up an election | A second fsync, and a fourth hop for a write at a follower |

## What we chose

The second. It removes early commits, the announcements between followers, the ceiling that reads had to wait for, and the
intent that a node saved and sent with its vote: ten rules and twelve mutants. The log still records its intent, because
that stands in for an ack mark whose block is damaged.

The last commit with early commits is `e089171`.

## What it costs

Every strict write waits for two fsyncs. The [README](../../README.md#results) has the latency. The peer protocol is version 7,
so all members must be upgraded together.
