# An attack on the clients and the libraries

It ran on real processes at 3465bfca, on four shared cores. The Rust client, the batched stream and the JSON gateway gave no wrong answer. The shared log lost a sale in two ways, both under openraft.

## What broke

| Find | Kind | Cases | Failed |
|---|---|---|---|
| An openraft member forgets its doubt when a shared log without a ballast refuses its append | Loss | `shared-openraft-forgets-its-doubt-on-a-full-disk` | 8 of 8 |
| The end of that doubt reaches `votes/` before the entries reach the stream, and a second damaged end restores it | Loss | `shared-openraft-doubt-ends-in-the-vote-log-first` | 4 of 4 |
| A key that 5ba7ec97 admitted is never reserved, and a leader of that build erases all reservations. A removed standby then takes a member's seat | Security | `standby-key-admitted-by-the-last-release`, `standby-key-is-freed-by-an-old-leader` | 2 of 2 each |
| The upkeep carries quiet groups' entries into the ballast, so the trim frees nothing | Hang | `shared-log-carries-into-its-ballast`, `shared-log-carries-until-no-trim-fits` | 3 of 3, 2 of 3 |
| 1,000 meta records of 16 KiB outgrow the votes' ballast, and the log never opens on its full disk | Hang | `shared-log-headers-outgrow-the-ballast` | 4 of 4 |
| Under openraft, a member on a full shared log stops before it can purge, at every start | Hang | `shared-openraft-cannot-trim-a-full-disk` | 3 of 3 |

Each passes disarmed. The three under openraft also pass on a log of the member's own.

## What held

| Attempt | Counts |
|---|---|
| `record-streams-*`: six Rust clients with timeouts from 0.1 to 8 s, and JSON calls, watches and leases. Strict and relaxed, with and without three standbys, and with TLS, users or neither. The faults were the recorder's: power cuts, partitions, pauses, full, hung and damaged disks | 32 runs and 1,247 faults. 850,623 confirmed sales, 153,789 refused ones, and 116,946 unknown ones, of which 12,514 were applied. 953,610 reads, 1,724,268 events and 11,784 answers on leases. None was wrong, and relaxed losses stayed within the 79 reported ranges |
| In the later of those runs, every Rust client had to sell again within 20 s of the last fault | All did |
| `shared-log-soak-*`: random batches that create, cut, trim and remove 30 groups, on loop devices with ext4, XFS and btrfs | 8 runs: 176,419 batches, 629 power cuts, 323 kills and 383 filled disks. Each open found a state since the last flush. 57 opens needed room first, always while another program held the disk |
| `plain-log-soak-*`: the plain log by itself, strict and relaxed, on the same three, with donated files and limits on growth | 14 runs: 464,296 operations, 2,523 power cuts, 1,219 kills, 873 filled disks and 1,553 damaged files. All 88 losses were reported, with a mark that covered them |
| `raft-rs-groups-soak`: the example `raft_rs_groups`, unchanged, as three processes with 60 groups | 2 runs and 58 rounds: 13 damaged ends, 10 deleted `stream/` or `votes/`, 7 full disks, 8 power cuts of one and 3 of all. No counter went back |
| Two entries of the largest size, 1,073,741,795 bytes, on a shared log, through kills and a trim | Both read back. One byte more is refused |

The stream's checker noticed each of three forgeries: a missing sale, a refused one that was applied, and a stale read. Its checks of leases were not tried with a forgery.

Some runs are not counted above, since the harness was wrong:

- Four plain soaks took `Written` for acknowledged in a strict log with a damaged end. Three of those seeds were run again with the corrected check, and passed.
- One raft-rs soak expected a member in doubt and two rebooted ones to elect a leader. The manual says that this needs a vouch.
- Two runs ended in errors of the set-up.

## Leads

- raft-rs saves `Confirmed` behind entries that are only submitted. On a shared log that header can outlive them, as in the second find, and a rolled-back disk would then count in full. Read.
- `Ballast::refill` takes any error but a full disk for success, and is not tried again in that session. A moment without descriptors leaves no ballast, and lets appends use the last room. Read.
- If an operator deletes `stream/` and `votes/`, the two ballast files stay, and the next open says `Foreign`. Read.
- The segments since the previous round's start go only after further rounds, and those need appends, which a missing ballast refuses. After large entries, a full trim may free too little. Read.
- A standby checks only the host in its source's certificate, so a removed standby's wildcard may still pass as a member towards other standbys. Read.
- Not tried: groups that are removed under the adapters, entries near 1 GiB through the adapters or while they are carried, clients' certificates under faults, five members under the Rust client, and a rolled-back disk under raft-rs on a shared log.
