# 560. A promotion: a last entry that names its successor, and pledges

## The problem

A second region had to be improvised from a backup, and then copied everything again. With [standbys](550-standbys.md) the data is already there. What was missing is a way to make them a cluster that is safe when the command is killed,
when two operators run it, and when the old region returns. A planned move may pause writes for 5 s and lose nothing. A forced one must serve within 60 s at any size, and name its loss.

## Decisions

### The last entry is a membership, and holds the successor's voters

| Option | Verdict |
|---|---|
| A new kind of entry, or a row | It needs its own rules for surviving a relaxed power cut, for reaching a node whose log lacks it, and for one change at a time |
| **A membership with a `successor`** | Memberships already have all three: they are synced before they are acknowledged, saved in the identity, and spread by statuses. The new rules are two functions of three lines |

A leader with that entry anywhere in its log proposes nothing and confirms no read. Waiting for the commit would be too late, since followers count commits themselves and feed standbys.
Raft goes on in the old cluster, so that every member gets the entry. Its later leaders open terms, and nobody applies those entries. Stopping Raft instead would have left lagging members short of the end.

### All voters begin at once

| Option | Verdict |
|---|---|
| Make one standby a seed, and run `init` | The seed is the only voter at first, and the others discard their states. `init` also needs every member, so one standby that died after the last entry would leave no cluster at all |
| **Every standby computes the same first membership** | A majority is enough, and after the last entry no command is needed |

The seed is reused for what it decides: lineage, losses, names, secret and the jump. A forced standby saves the identity of a seed that has joined, and the ordinary boot does the rest, with the quarantine of users.

### A planned successor goes on with the same log

The first plan was to jump, as a recovery does. A jump empties the log and raises the floor of history, so every watch is told "compacted", the archive needs a new base of up to 2 TB, and every other standby must fetch.
But the old cluster has given no write a revision beyond its last entry, so the next index is free. Without the jump all of those just go on, and an old member becomes a standby by cutting off its uncommitted tail.
Only the term jumps, because the old cluster may still hold elections. The price is that a successor's log and state contain another cluster's memberships, which takes one rule in the boot and one in the log writer.

### Pledges, as in Paxos

A forced promotion has no old cluster to decide between rivals. These were tried on paper, each with the run that breaks it:

| Rule | How it fails |
|---|---|
| The last command to ask a standby wins it | Two commands interleave, and each gets a part. The loser's nodes may have the later lineage, and halt the winner |
| Ballots, for forced promotions only | A, B and C serve as a planned successor. D and E never saw the last entry, and are forced by themselves |
| A held standby follows any fellow | A fellow that a later command has asked passes it a last entry, and it joins a second successor |
| **Every run takes a pledge from each standby, must include half of each earlier run's, and moves the hold only once it has all** | The model finds nothing: 0.8 million states for two commands, and 52 million for three |

A pledge is never withdrawn. That would need a second protocol, and a stale one costs little: a later forced promotion must name half of those standbys.

A standby takes its seat as a confirmed disk only if that very process took the pledge. Otherwise it may be a snapshot of a voter from before the promotion, so it counts as rebooted.

### The archive is one more acceptor

A claim is the next manifest, with the successor's id and voters. The command makes it before a forced successor begins, and the successor's archiver otherwise. A later claim replaces an earlier rival's by the same rule of half the voters,
so that an interrupted command can be run again without one dead standby. An archive that does not answer for 10 s is skipped with a warning, since it may have been lost with the region.

### The successor calls the old members

The fence only counts a node's own dialling, at its members' addresses, and a promoted cluster is never there. Without an archive, a region whose power returned would sell again. So each new member sends the old addresses its claim,
under an HMAC of the cluster's secret. It counts only if it names the receiver's cluster as a predecessor, since a restored copy has the secret too.

### A standby restarts to become a member

Changing roles inside a process would save the opening of the state, but the two have different drivers, and the boot is where a disk's identity is judged. The identity in the log is the one commit point in both directions.
The command line may stay as it was. An operator who had to edit five units within the pause would miss the 5 s.

## What building it showed

- **A successor that has no majority yet must feed.** If one standby has the last entry and the old region then dies, the others can get it only there, and that node serves nothing until they have it.
- **The standbys had never dialled each other.** A firewall or a certificate between them would have stopped the old cluster for a successor that cannot elect. A pledge now needs a handshake with every fellow.
- **A new standby could restore lost writes.** Just after a forced promotion the archive still ends with the old cluster's last runs. It now restores only as far as the successor's seed.
- **The first election waited for two timeouts.** A node that starts in a term beyond its log lets the others campaign first, and so did every voter of a successor. That was 0.6 s of a pause of 0.8 s, and would have grown with `--election-timeout`.
- The first random scenario cut the power of all three old nodes every 40 ticks for ever, and demanded a last entry meanwhile. One seed of 300 never had a leader. Its faults now end before that is judged.

## Measured

`make drill`, with five nodes in each region. There was one run of each, with all nodes and the load on one busy machine, and the data in memory. So they leave out the disks and the distance between regions.

| Mode | Writes a second | Pause of the move, and of the move back | A forced successor served after | Acknowledged writes lost with the region | Writes checked |
|---|---|---|---|---|---|
| Strict | 5,000 | 0.2 s, 0.2 s | 0.8 s | 0 | 138,988 |
| Strict | 40,000 | 0.2 s, 0.3 s | 0.8 s | 20 | 866,597 |
| Relaxed | 40,000 | 0.3 s, 0.2 s | 0.7 s | 3,554 | 951,318 |

No move lost a write or fetched any state, and `possible_loss` covered every loss. While the first election still waited, the pauses were 0.7 to 0.9 s, and 2.9 s with an election timeout of 1 s.

## What is left

- The pause at 2 TB was not measured. It is one snapshot, one restart and one election, and copies nothing.
- A forced promotion does not first read the archive, which may be further than every standby. It is usually 0.3 s behind them.
- An old member that has the lost writes cannot keep the rest of its state, and is copied again.
- A planned promotion makes no claim beforehand. So a forced one of other standbys, within those seconds, wins beside it until one of them reads the archive.
- The simulator has the replicas and the commands, but not a standby's change into a member.
