# An attack on the meetings and on etcd's routines

A tester who had written none of it tried to refute [the meetings](../decisions/580-the-last-three-rows.md), and used [snapshots, moves](../decisions/571-snapshot-and-member-update.md) and [priorities](../decisions/572-zones-and-leader-priority.md) during faults.
The loads were small: a few hundred writes a second, and states of up to 64 MB. The cases are in `meetings.py`, `etcd_routines.py` and `ordinary_use.py`.

## What held

| Tried | Result |
|---|---|
| One of five is away, while the others have power cuts, a damaged meta record, new disks, adopted disks, or a removal and an addition. The first that had the fault then leads. Both modes | It returned behind the log, and neither halted nor set anything aside. A save writes both meta records, so damage to one forgets no meeting |
| The same return after a recovery, and after each step of a roll from 5eeee02e, back, forth, and its finish | No alarm |
| Two of three go back to old disks, and every other sign of that is removed | The third halted for the meeting. A relaxed one set its data aside |
| Each member of three, and of two, moves while the leader is killed, also after a restore | Each voted again under its id, and no sale was lost. So it is in the simulator's new scenarios, with kills, power cuts, pauses and partitions |
| A snapshot for a stranger, a user with every key, a client at 200 KB/s, on a full disk, and without hard links | Refused with a cause, or whole. Nothing was left behind |
| Twelve cut, damaged or foreign files, and too small a disk, for `restore` | Each was refused with its cause, and the whole file then restored. The file's parser now has property tests, and was fuzzed for 1.6 million runs |
| Priorities 2, 2 and 1 among five | One election when the two returned, none in the next 80 s, and no failure among 8,187 writes |
| 22 subjects with several, similar or misplaced common names, in UTF-8 and UTF-16 | Only the last common name counted |
| The end of the fence's wait at a refused address | It now has two mutants. A name with several addresses counts as refused only once each attempt has ended |

## What broke

- [An empty part of a subject](../bugs/an-empty-part-hid-the-last-common-name.md) made a client root.
- [A follower that had forked from its leader](../bugs/a-forked-follower-said-that-it-was-behind.md) said that it was only behind.
- [A snapshot that lacked a value](../bugs/a-snapshot-without-a-value-counted-as-good.md) counted as a good backup.
- **Open:** one old disk can halt a sound member, as decision 580 foresaw. No write may lie between that disk's snapshot and its return, or a witness exposes it. It is now a known issue.
  Asking a second member whether it has forgotten too would end that in most cases. That was not tried.
- The meetings' window of "4 s" is 14 election timeouts, so 14 s at a timeout of 1 s.

## The tests that the meetings had changed

| Change | Verdict |
|---|---|
| The watcher of `short_fork` skips the first sales | As strict. The scenario itself requires the halt and the unchanged log, and the mutant is caught |
| Five scenarios run beside `KeepNoMeetings` | Weaker. Scenarios run only in the build with mutants, so these never ran with the rules that we ship, and one of them is what delivers an outdated status. They now run both ways |
| `KeepNoRoundSamples` also ends the meetings | Weaker. Its scenario would have passed by the meeting alone if the samples broke. It now also runs without meetings |
| The cases `checkpoint-halts-*` were not changed | They failed, because the round samples halt the witness before it fetches a state. They now remove the samples and the meetings |
| The second restore is given `--count-from-1970` | As strict. The first seed must now refuse, and the run without the flag is still there as an exception |

## Not tried

A real restore of a VM's memory, a snapshot of over 64 MB, a slow client whose snapshot's checkpoint expires, a move to another host under TLS, and a priority on a slow disk outside the simulator.
The simulator's random runs still move no seat, and give no priority.
