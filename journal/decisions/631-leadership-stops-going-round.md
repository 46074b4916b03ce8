# 631. Leadership stops going round

## The problem

On [five machines of 8 cores](../runs/five-machines-at-two-terabytes.md), whoever led was short of CPU and every follower had cores to spare. Leadership moved five times in 12 minutes.
Each move costs an election and the new leader's caches, and gained nothing.

[The back-off](055-slow-leader-trials.md) should have allowed one move in five minutes. It has two other ways out, and the nodes' logs are gone, so we do not know which was taken:

- It ends once the successor has been well for 3 s. A leader that starves only while it compacts always passes that.
- It never holds while writes time out, as they do on a leader that cannot serve the load.

A scenario of the simulator has the first case. Its leader is starved for 4 s in every 8. Without the change below, leadership goes on moving through five such spells.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| The successor must be well for minutes | A second machine that gets a noisy neighbour soon after the first would be kept. It does nothing for writes that time out |
| The back-off holds while writes time out, if the cause is CPU | One unlucky successor would then fail writes for five minutes, with three sound followers beside it |
| The successor must be well under the same load | The load does not show a compaction |
| A count travels with the leadership | It needs a new message |
| **Each voter counts the starved leaders in a row** | Chosen. Every voter hears every challenge already |

The first two starved leaders give way as before. The third stays for ten minutes, and each later one for twice as long, up to 80. While writes time out, those times are 30 s to 4 minutes.
A leader is not held if no majority answers its pings, or if it waits four times as long for a core as its predecessor did. The row ends when a leader is replaced for any other reason, or has stayed for twice its time.

The scenario now has two elections, and a third as soon as the leader is distant instead of starved. **On [five real machines](../runs/five-machines-at-two-terabytes.md#a-second-question) whose writes timed out, leadership still moved nine times in 20 minutes.**

## What it costs

If three of five machines are starved by their neighbours, and leadership happens to visit all three in a row, the third stays for ten minutes although two are sound.
That is unlikely, since only a follower with idle cores can win a trial. `etcdctl move-leader` ends it. A node that restarts forgets the count, and may give way once more.
