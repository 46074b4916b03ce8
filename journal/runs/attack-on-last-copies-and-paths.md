# An attack on last copies, hashes, paths and the log's vote

Someone who wrote none of it tested decisions [340](../decisions/340-the-log-drops-nothing-unchecked.md) to [343](../decisions/343-bytes-that-nothing-can-prove.md), on a machine with a load of 100 to 450 on 32 cores.
No lost write or wrong answer was found.

## Found and fixed

- [A held log filled the disk](../bugs/a-held-log-filled-the-disk.md) in two ways. 5eeee02e passes both cases.
- The entry fuzzer's first run panicked after 2.5 million inputs, on a list that decodes at index 0 and overflows at its own. With a bound on that number, 12.4 million passed.
- The request fuzzer no longer compiled, since its decoder had moved. `make test` builds no fuzz target, so that can happen again.
- The store's mutants ran only against the random histories, which were not written for these rules. Seven mutants now each name a story.
- [The rule for paths](../bugs/a-url-or-a-quoted-path-became-a-folder.md) let `ada@nas:backups` and a list of folders pass, and refused `monday-02:00/`.

## What held

| What | How it was tried |
|---|---|
| Full disks, last copies and damage | 27 outside cases, before the fixes. `tools-damage-sole` also passed with seed 331659829, with which it had once failed. |
| Two emptied logs | `emptied-logs-through-kills`: 15 kills, each followed by `verify`. |
| Two of three members without slots | `zeroed-slots-on-two-members`. Both repaired themselves and gave a backup. |
| Paths | Every flag that takes a file or a folder refused a URL. TOML with a byte order mark and Windows line ends is read. `/mnt/Disk #2` is refused as a comment, and needs a link. |
| The log's vote | Read only: each open and save in the server, the offline tools, the salvage and the adapters keeps its term and vote, raises the term, or overrules. The cases above met no refusal. |

`full-follower-refuses-an-empty-state` ended in its set-up three times, once of them with 5eeee02e: the other nodes kept their tables for over 90 s. So it said nothing.

## Judgements

**Taking back a value that was given up, on one word, stands.** The bytes must match their holder's stored hash, and that holder serves them anyway. So a refusal would prevent no wrong answer, and would leave one copy.

**`DATA_LOSS` beside an unmounted volume stands.** The machine's record shows that the volume is another one, but so is every replaced disk. Neither that node nor its peers can know whether the old one still exists.

## Not tried

A log of 50 GB, a log on another file system than its state, reflinks, `recover` beside two emptied logs, and kills around `upgrade finish`. The hash of a list has tests of every bit, but no mutant.
