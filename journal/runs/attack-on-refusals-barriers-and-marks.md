# An attack on prepared refusals, barriers that name their keys, and the ack mark sent ahead

It covers decisions 520 to 543, at `db69a1a8`. The machine had about five runnable threads for each core, so the rates were low.

## What broke

**[An ordinary load was refused](../bugs/a-stalled-clients-reads-were-refused.md)** after its client had stalled. That is fixed. No write was lost, and no answer was wrong.

The library that makes a node's file operations fail or hang did not know `msync`, so no case could reach the mark's own sync. It does now.

## What held

| Promise | Check | Result |
|---|---|---|
| A refusal was true at some moment of its call, and no later read at that node shows less | `sold-out-changing-leaders`: orders, refunds, renewals and large deletes, while leaders are moved, paused and killed | Ten runs, with about 30,000 refusals each |
| The same across versions | `sold-out-rolling`: from 5eeee02e, back, on, and through `upgrade finish` | Ten runs |
| `msync` makes the mark durable | `marks-ahead-*`: ext4, XFS and btrfs on a drive with a volatile cache. After each power cut, two disks of three must have a mark at the last acknowledged put | 88 cuts on each. With an `msync` that does nothing, all eleven runs found a mark behind |
| A failed `msync` stops the node | `marks-ahead-fail` | Eleven runs |
| Reads are linearizable | `hot-keys-changing-leaders`, `-hung-state` and `-rolling`; `record-3-strict`, `-3-relaxed`, `-busy-strict`, `-rollback-3-strict` and `-rolling-upgrade-3` | One run each |
| Slow, hung and failing logs | Seven cases that use the library above | One run each |
| Every promise of the fault runner | Seeds 100 to 103, two in each mode, for seven minutes at 2,000 writes/s | 746 faults, 1.2 million writes, no violation. The nodes were starved, and 1.1 million calls went unanswered |
| Reads are not refused under a burst | 15,000 a second, with ten times as many for 0.1 s. 10,000, with the node paused for 0.7 s | None was refused |

The test of `ForgetRefusals` is as strict as before. It has the same steps and the same requirement, once for a write that travels alone and once for one in a batch, and catches each mutant.

## What we only read

- A pool wakes a thread for a waiting job only when another job ends or arrives. If all its working threads hang within 2 ms before a job arrives, and none follows, that job waits until the stall is noticed. The window was 0.1 ms before.
- A sandbox that allows `mmap` and forbids `msync` stops a strict node. Our systemd unit allows both.
- A process that is killed can now leave an intent beyond its log's end, as only a power loss could before. Both releases ignore the intent while they have the runtime copy.

## What we did not try

Rates over 3,000 writes/s, more than four client threads, one hung read beside sound ones, and the emulated fast disks. The fault runner's disks sync whole files, so they do not tear the new order: only the log's own crash test does.
