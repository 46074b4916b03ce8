# 580. The last three rows of losses and wrong answers

[Decision 412](412-the-last-losses.md) left each of them one fix to try. All three are built. Two rows are gone, and one is narrower.

## The short fork

A majority is restored with its memory, while the only other holder of some writes is away. The others keep hashes densely only where they last saw it, and that memory is restored too.

| Option | What it still misses | Verdict |
|---|---|---|
| **Each node tells a member how far it has seen it, once that is saved** | A holder that was in touch for under two lazy saves, or 4 s | Built, as *meetings* |
| The same, but the forgetful node gives up its id | The same | It needs a second field, and costs a majority its ids where one halt will do |
| The leader writes a member's return into the membership | A holder that leaves before that entry commits, or 0.1 s | Not built. Every restart would become a change of members, which holds up real ones, and the row would stay |
| The log says how far each member may be sent | Nothing | Not built. Every follower that lags would wait for a commit before its next stretch |
| A hash of every entry during an absence | Nothing | 27 GB a day |

The number stands still while the member is away or behind the log, so the leader's first directive still has the old one. It is judged only there: any other follower is compared by hashes.
A status can be overtaken, so a lower number counts only if it is from a later tick or process. The first rise after a long absence is saved at once.

**Cost.** If the leader alone was rolled back by just its last save, and nobody has noticed, a member that has been away since then halts without need. A relaxed one sets its data aside.

**Wrong guess.** We took the one seed of 24 that still failed for a late save, and added the prompt save for it. The seed's watcher had in fact been shown the first sales, which the scenario makes the checks forget. That watcher now begins after them.
The prompt save stays, since it halves the window just where the samples are coarsest.

The rule hides five older mutants, whose scenarios now run without it. The model `meetings` shows that it needs all three of its conditions: the save, the order of statuses, and the standstill behind the log.
The other two fixes only report or refuse more, and are not in a model.

## The restored relaxed leader

A leader that wins in doubt now begins the reported loss at the first of its own proposals that no other voter holds and that it does not know to be committed (the mutant `ReportLossAfterProposals`).
The reused revision itself cannot be prevented.

We first did that for every such leader, and thought a wider range harmless. A tester then saw seven surviving writes in the range after a plain power cut on all nodes, and our own recorder took them for reused revisions.
So would any client that was written for the last release. Now only a leader that has not lost power itself widens the range. One that was restored and then rebooted looks just like that plain power cut, and stays unreported.

## The second recovery

No numbering is in order in all cases. So a seed no longer chooses to count from 1970 by itself when the clock is days before its cluster's creation: it refuses to start, and names `--count-from-1970` and the duty that comes with it.
That also catches a clock that is simply wrong, which used to cost Lua clients their watches. The flag lets a later recovery begin above the first, which it had no way to do.

A seed that has lost its root has no choice. `recover` already needs `--after` for it, and its preview and its first start now name that duty. A second refusal would have broken the documented steps in the worst disaster.
What remains is an operator who was told, and leaves the flag out. That run is the same as a first recovery, so it is among the faults that nothing can detect.
