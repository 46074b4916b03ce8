# Thresholds and rare cases in operation

This records the exact behaviour behind [the operator's manual](../docs/operating.md) and [the runbook](../docs/runbook.md), as it was when they were
shortened for version 0.1. An operator seldom needs it. It is not kept up to date, so the code decides.

## A full disk

A node keeps a **reserve** of free space. It is `disk-reserve` (by default 768 MiB, or 48 MiB with 4 MiB segments, and less on a small disk) plus
room for one compaction, which is the size of RocksDB's tables up to at most 1.6 GiB. That cap grows with the tables of a state beyond about 2 TB, to 12.5 GiB. A node also keeps a **ballast**:
`DIR/ballast` is a preallocated file of two segments plus 8 MiB, but at most `disk-reserve` or a sixteenth of the disk, which it releases if another program fills the disk.

| Free space | What the node does |
|---|---|
| Less than the reserve plus `disk-reserve` | It drops its retained log, its history and recycled segments. It takes a snapshot every second, collects garbage and compacts away deleted keys. It never deletes data that was set aside |
| Less than the reserve | It raises etcd's `NOSPACE` alarm. If a majority has room, it hands over leadership and the cluster goes on. If not, every request that contains a put is refused with `etcdserver: mvcc: database space exceeded`, while reads and deletes are served |
| Less than a quarter of `disk-reserve` | If a majority has room, it takes no new entries, passes its clients to the leader, and is not ready. It needs room from you, unless deletes leave a state that fits. It then fetches that by itself |
| Too little for a snapshot | It releases half of its ballast, up to three times. The rest is for a restart |
| None, and no ballast | Its log waits. If the log or the state fails, the node says so and passes its clients to the leader. It restarts in place, with the same process id, once it can write again. A node that is started now waits for room before it opens its ports |

A node never deletes any of its state to make room. One that has fallen behind the leader's log fetches only the values and the rows that it
has missed. So the disk of `DIR/state` must hold the old state, those values, their rows, and a quarter of the reserve. If its tables are damaged, it needs room for a second set.
The node asks for more than that least amount, so that its alarm ends too: the whole reserve, half of `disk-reserve`, and whatever its ballast lacks.
If every key was overwritten meanwhile, that is twice the state. A node that waits for room says how many more bytes it needs, in
`/readyz`, in its log, and as `room_needed_bytes` in `/status`. That figure includes the log or the values that it has missed, so it
grows while the cluster takes writes. A node that has no leader to ask, or no room to start, cannot know what it has missed.

Each step is undone by itself when space returns. The alarm ends at half of `disk-reserve` above the reserve, and
garbage is collected eagerly for another 30 s. A lack of file descriptors is treated like the last row.

- A member that is down, or whose log has hung for 1.5 s, does not count as having room. A node in the third row also takes entries
  whenever the others have failed to commit for four election timeouts (1.2 s by default), until they commit again.
- A node in the third row takes no entries, even if it is needed, while those that it has missed exceed its free space, half of its ballast and one segment. It thus keeps the room to vote.
- A program that also takes all that the nodes release stops deletes too, once the log's current segment is full.
- Deleted keys give their space back once they are a tenth of a blob file, or 2% of RocksDB's rows.
- The ballast is on the file system of `DIR`, and needs `fallocate`. On a copy-on-write file system it may hold nothing.
- A quota that `statvfs` does not show raises no alarm. Only the last row applies.

## A node that is behind

A node that has started becomes ready once it is *level*: it has applied what the leader had committed, within 150 ms of hearing of it. It does not matter which other members are down.
It stays ready until it is 10,000 entries or 4.8 s behind. Both times scale with `--election-timeout`.
While it is behind it passes reads and writes to the leader, so its clients do not wait for its catch-up.

`--background-rate` limits a catch-up, unless writes wait for it. They do while the quorum needs a voter that is behind, while a new leader replays its log,
and until a cluster that was made from a seed has enough voters. Every member then lifts its limit for catch-up and transfers.

## A node that makes no progress

A node answers `/readyz` with 503 and the reason once one of these has lasted for 16 election timeouts, which is 4.8 s by default:

- Its log has an fsync due, and finishes none.
- It hears its leader, but the leader answers nothing that it sends.
- Entries are waiting or a new term has begun, and it sees nothing commit, under however many leaders. That is how the other nodes show that a majority's logs hang.
  A follower whose leader has committed more says that it is behind, as it may be at a low `--background-rate`.

A leader whose log has stopped syncing hands over after two election timeouts, if a follower has committed more than it has synced. If nothing commits for 16
election timeouts, and an fsync or a read of old entries has hung for as long, the leader steps down, provided that the others can elect another.
If the others go on committing, a leader whose read for a lagging follower has hung for that long hands over to a voter that is up to date. That wait doubles each time, until the process restarts.

A node is ready again with the first progress. An idle cluster learns of a hung log only at its next write. A node that has been electing a leader, joining
or restarting for that long stops saying "no action is needed".

## A state that hangs

A node's state has **stalled** when applying a batch or reading a key has lasted three election timeouts (0.9 s by
default), or a snapshot or a short range has lasted 32 (9.6 s). Costly requests do not count, or any client could depose
the leader. The node then answers `/readyz` with 503 and the reason, hands
over leadership, lets the others campaign first, and passes its clients' requests to the leader. It still stores and
acknowledges entries. It recovers as soon as the operation returns.

A stalled leader does not hand over to a node that has itself stalled in the last five minutes, unless its own stall has
lasted another 2.7 s. So when every disk is slow, each node is tried once and then leadership stays where it is.

A request whose own read hangs fails after 17 election timeouts (5.1 s), with the reason. A watch on a stalled node is silent until the node recovers.

## A slow leader

A leader gives way only to a follower that has just shown that it would do the same work far better. The leader pings the other
voters ten times a second, behind its entries. While it has been slow for the last 0.6 s, each follower holds a *trial* at each ping.

| The leader is slow if | A follower wins a trial if |
|---|---|
| Its shortest round trip to a majority is at least 5 ms. That covers a delay, a full link and a path that drops large packets. | Its own round trip is at most half of that, less 2.5 ms, and it is not much shorter of CPU. |
| Its consensus thread waits for a core 40% of the time, and for longer than it runs. | It waits at most half as long as it runs, and a quarter as much as the leader does for each unit of work. Its round trip is at most 5 ms longer. |

To win, the follower must also send a burst of 64 KiB to 1 MiB to the other followers, at 1.5 times the rate at which the leader
sends. So a leader stays if every link is as full or as long as its own. It also stays if it is merely saturated with work,
as long as its pings are answered.

A follower offers to lead once it has won 16 of its last 32 trials, which takes about 2.2 s in all. Three wins in a row are enough while
*writes time out*. That means that no ping has been answered within 0.6 s, or that a write has waited on the leader for two election timeouts
(four if the leader's own client sent it).

Writes wait for up to four election timeouts while the successor is sent the end of the log. If writes time out, and that takes longer
or nothing commits, the successor campaigns without it. Entries that had not committed may then be overwritten, and their writes are sent
again. That can take a second election.

A change has helped once the new leader has outdone the old one for 3 s. Until then it stays, for up to five minutes, and so does a leader
that failed to hand over. **This back-off never holds while writes time out.** A node forgets it when it restarts.

Every election leaves a line `standing for election` in the candidate's log, with its cause: the leader was silent, has hung up and cannot be
dialled, is handing over, or was removed, or none was known. A deposed leader logs the longest recent gap between its own ticks. A gap
near the election timeout means that its machine or its driver stood still, and one of 25 ms points to the network.

- `etcdctl move-leader` to a node that is much further from the others is undone within seconds.
- A lack of CPU is seen only through Linux's `/proc/thread-self/schedstat`, and only a follower on a machine with idle cores can win.
- If every node has enough CPU to follow but not to lead, there are two needless changes of leader. The third leader stays for ten minutes, and each
  later one for twice as long, up to 80 minutes. While writes time out, those times are 30 s to 4 minutes.
- There is one needless change in five minutes if every link is too small, but lets an idle node send a burst at full speed. If writes time out as well, the leader changes
  every few seconds until the load falls.
- A slow leader causes a backlog, and shedding writes would hide it. So a node waits for a queue of 0.5 s before it sheds a load that it has served before,
  and for up to 3.6 s if it has just won a trial or seen a new term.
- A slow disk does not make a leader slow. A leader gives way only when its disk has stopped.

## Which member a certificate speaks for

A peer gives its name when it connects. It may use that name only if both of these hold:

1. Its certificate is valid for the host in that member's peer address.
2. If its certificate carries the name of any member, past or present, it carries this one. A certificate
   carries a name as a DNS subject alternative name, or as its common name.

So an ordinary certificate for each member's host is enough when every member has a host of its own. When members
share a host, or use wildcard certificates, also put each member's name in its certificate:

    subjectAltName = DNS:db.example, DNS:n1

Members that share one certificate cannot be told apart, and neither can members in plain text.

Everything on the connection then counts as that member's alone: Raft messages, status reports, forwarded calls,
answers and state transfers. Open connections are checked again at every change of membership.

## A removed member's certificate

Removing a member does not revoke its certificate. While that is valid, its holder can neither read nor write, and no node that follows a live leader believes it. These windows remain:

- A node that has yet to learn of the removal still takes the holder for a member.
- A node that hears of no leader, and either has no quorum or is in the first 1.5 s after a reboot, believes a membership that two such holders agree on. One alone can make it give up its id, which loses no data.
- The holder can take the name of a member that has yet to be added, which keeps that member out until the holder stops calling. It can also hold up `init`.
- The membership records about 8 KiB of former names, and a cluster that is made from a seed begins with none. A wildcard certificate for a name that is not among them can speak for any member.

So if you do not trust the machine that you have removed, revoke its certificate: replace the members' authority, and give it no new one.

## What a revocation promises

**Once a revocation is acknowledged, no later request that needs the right succeeds, at any node.** Each request is judged by the users and roles at its own revision. A denied write has not happened.

- While users are on, a user's serializable read is served as a linearizable one, and a new watch waits for a majority. A node that is cut off could not know of a revocation.
- A watch is sent no event from after the revocation, and its stream ends with "permission denied" or "invalid auth token". If other watches of that stream still have their rights,
  it ends with `UNAVAILABLE` instead, on which stock clients resume them.
- A change of members and each call of a backup are checked when they arrive. One that has passed is not stopped. A leader that still leads after 1 s without a majority, which takes a long `--election-timeout`, goes by its own word that users are off.
- `backup`, `vouch`, `Defragment` and `HashKV` must work without a majority. A node that hears from none within 1 s judges them, and the logins of our own commands, by the users that it has applied.
  If it has lost its state, the file `USERS` in its data directory tells it that users are on, and it admits only the operator's certificate.
- A node that has not yet heard of `auth enable` still serves those calls, and serializable reads and watches of the revisions before it, to anybody.
- A restore, a recovery or a relaxed cluster's power cut can lose a revocation like any other write. Check `possible_loss` in the status.

## How users differ from those of etcd

- A change of users or roles takes a revision, and each node then takes a snapshot. A login writes nothing.
- A password may have 72 bytes, and a name 1 KiB. `hashedPassword` is refused, and so is a new password for a user who was added without one.
- Granting a range that a role has already replaces its type.

## The audit log

The node that received a call logs it with the word `audit`. Names and keys are quoted and escaped.

    audit who="sales" by token at 10.0.0.7:41952 what=DeleteRange from "slot/" before "slot0" outcome=changed 5000 keys

| What is logged | At once, at most | Then, each second |
|---|---:|---:|
| Changes of users, roles, members or the leader, `init` and `vouch`, also if the outcome is unknown | 10,000 | 100 |
| Deletes, transactions and revocations of leases that change 1,000 keys or more. Writes of ranges whose outcome is unknown | 1,000 | 10 |
| Denied calls and failed logins | 100 | 1 |

The next line of a kind says how many were `skipped`. These lines are written with users off too, with the certificate's name and the address.

## Stopping

A stopping node waits up to 5.1 s for the calls under way, or 0.5 s if there is no leader. If its disk has not answered after 45 s, it exits with status 1, which is as safe as a kill.

## The machine

One bad sector can harm a node's log and its state together. A peer repairs that. A cluster of one has only its backups.

If the disk is virtio with a single queue, and there are eight other cores, a node keeps off the core that takes its
interrupts. Keep other busy programs off it too (why).

If one member's monotonic clock jumps forwards, all the others conclude that they have lost time, and restart as if rebooted.
With two of five members down, the cluster then waits for one of those, or for `tidemark vouch`.

A busy node keeps the memory that it has used, and gives back what is free when it is idle, or above three quarters of
`memory-limit`. That costs some latency, so set the limit well above what the node uses.

## Certificates and ports

Replace the files. A node uses them within about two seconds, or at once on SIGHUP (`systemctl reload tidemark`).
It keeps its old certificates, logs why, and sets `tidemark_certificate_reload_failed` if a file cannot be read, the
key does not match, or the certificate is expired or not yet valid. A new certificate for use between members must also pass the
node's own `--peer-ca-file` and name the node's host. An expired intermediate or cross-signature in the file is only warned of, unless it would replace one that is still valid.

From 14 days before a certificate or an authority expires, the node logs a warning every hour.
`tidemark_certificate_expiry_timestamp_seconds` gives the time for each file. It leaves out intermediates that are not on the certificate's path, and authorities
that had expired when the file was read, or that have a later certificate in it.

**Idle connections.** Each port holds a bounded number of connections. When it is full, it admits the newcomer and
closes the oldest idle connection of the address that has the most. On the client port, a connection counts as idle
only until its first call, and new clients are refused once every connection has made one. Anybody who may make calls
can therefore still fill that port: require client certificates.

**Files.** Data directories and backups are created with modes 0700 and 0600. At each start, a node also closes
`DIR/log` and `DIR/state` to other users. A backup that an earlier release made keeps its modes.

**systemd.** The unit gives a node no capabilities, and lets it write only to its two
directories. `systemd-analyze security` rates its exposure 1.4 out of 10. The unit has never been started under systemd, so try
it before you rely on it.

## Members and addresses

The new node's own entry in `--initial-cluster` must be the address that was added. If it is not, the node's status says so, and lists the vacant seats.
Its other entries may be out of date: the leader invites an empty disk that lists one of the latest removed seats.
The spelling of an IP address, and a name's case and final dot, make no difference. A name and the IP address that it resolves to are two addresses.

Once a node knows of a removal, it believes nothing more from the removed member, also on connections that were open.
The one exception is the answer to a call that it had already passed to that member while it was the leader. The
removed node is told that it is no longer a member, and waits to be stopped.

A node cannot tell a removed member from one that was added again while the node was away. So one caller that it does not know as a member is not enough.
It takes a later membership from two that agree, or from one whose name is new to it and is in its `--initial-cluster`. A node on an empty disk
takes its first membership from a peer that it can reach. So if
a removed machine may be in hostile hands, also replace the members' authority. Do that before
you replace a disk or use the removed member's name again.

The other members may keep their command lines. An address in `--initial-cluster` overrides the one that the cluster has on record, unless the cluster has removed that name from exactly that address.
So if you had overridden the member's old address, update that entry on each member. Do the same on a member that missed the removal and can reach no other member.
A cluster of one or two must first add a member at a new address, or use a seed.

`n4 is not a member as far as this node knows` usually means that a removed node is still running. Stop it. But if n4
is a member, this node has missed its addition, and catches up once it hears from a member that it knows. If none of
those has a leader, it believes any two new members that advertise the addresses of their seats. If n4 is the only one that is up,
add it to this node's `--initial-cluster`. That does not work for a name that has been used before, so bring back another member.

The old machine still vouches for the original for five minutes after its node stopped. So if you adopt or vouch for a disk that has come from another machine,
or that had another `--runtime-dir`, it counts in full only once its new process has run for five minutes. Until then it counts as rebooted, so the cluster serves at once if one voter more than a majority is up.
If the node restarts meanwhile, vouch for it again. To undo a move, move the latest copy back.

A machine is recognised after a reboot by `/etc/machine-id` and its host name, so those must not both be the same on two machines. A container needs the host's `/etc/machine-id` mounted, or it waits after each reboot of its host too.

## Backups

This command copies the state from a follower while it serves, paced like other background work. The copy holds
every write that was acknowledged before the command began. Before it gets its name, it is read back against its checksums
and opened, as a restore would open it, and every row's value is checked. If the backup meets a damaged value, the node repairs it and the
backup goes on. If that value is damaged on every member, the backup lacks it, and the command names its key.
An endpoint may be a load balancer. The command repeats each call until it reaches the chosen node, and needs no node's own address.

Without a majority, `--local` takes a node's state as it is, and names any value that the node cannot give. If that state is damaged, the command copies
the node's files and its log, and rescues what can be read as `tidemark recover` would. It names each span of
keys in which rows are missing, and so do `verify` and `restore`. Such a copy needs room for the log and twice the tables. It is not resumed, and takes from
`--base` or from an earlier try only the values that are damaged on the node. That needs their hashes there, or else a base that is no newer than the node's last snapshot and no older than its log. So try another base, and keep those directories if it lacks a value.
A local backup has only the writes that its node knows to be committed. Any member's disk may have later ones, which `tidemark recover` keeps, so **wipe no disk on the word of a local backup.**

With `--base`, the node sends only the values that the earlier backup lacks. The rest become hard links to that backup's
files, or copies on another file system. Each backup is complete by itself, so either can be deleted, but a bad sector in
a linked file harms both. With `--resume`, an interrupted backup stays in `/backups/tuesday.partial`, and the same command
goes on with the values that it has. After a power cut, it may need room for a second copy of the files that were unfinished. Delete that directory if you give the backup up. It is also kept if the resumed backup lacks anything.
A second run is refused while the first is alive. In the same way, only one of `serve`, `recover` and `restore` can use a data directory at a time.

Both options work from any node of the same cluster. The tables, which are about 3% of a state like Harborline's, are shared only with
a base from the same node, so that node is chosen if it is ready. A backup keeps each file of its base in which one value is still live,
so take one without `--base` from time to time. If the base is on another file system, the node collects no garbage while its values are copied.

## Recoveries and rescues

The range begins after the last write that the seed knew to be committed. The seed's later entries are kept, since they may have
been acknowledged. So some writes in the range survive, and **a write that was never acknowledged may take effect**, even one that
the old cluster had overwritten. Another leader may have acknowledged other writes at their revisions, so **each gets a new revision** at the
end of the range, unless the seed was the only voter. A comparison with its old one fails. Have the application check every write from
the beginning of the range.

| What is wrong | What is lost | What accepts that |
|---|---|---|
| The log is gone, or begins beyond the state | The writes after the state's last snapshot | `--accept-loss`, with `--after` if the log claims more |
| The node had fallen behind, and emptied its log to follow the leader | What it has received since. It kept the earlier entries in `DIR/log/emptied` | `--after` |
| An entry that the state has not applied | That entry and all later ones. Nothing, if only one of its bits has flipped and the next entry has its hash. So the log's last entry is never corrected | `--after` |
| An entry that the state has applied, or the log's term and vote | Nothing | `--accept-loss` |
| A value or its slot | That value, unless the log has a copy. Each key is listed under `DAMAGED VALUES` | `--accept-loss` |
| A part of a table | Some rows between two keys. Each such span is listed under `MISSING SPANS OF KEYS` | `--missing-spans` |
| The `MANIFEST` | Probably nothing, but no row can be vouched for. So there is one span, which has all keys | `--missing-spans` |
| `CURRENT`, `VALUES`, or any part of the state while the log begins at the first entry | Nothing | `--accept-loss` |

To read past a bad record in the log, the command copies the later entries to `$TMPDIR`.

A leader that says that it `cannot read entry N` keeps the entries behind that one, and tries again twice a second. If another voter has that entry, it lets that one lead, at most twice a minute. A relaxed leader also waits while too many of the others are in doubt to show that those entries never committed. If the error does not pass, copy its
directory before you go on. `recover` stops at that entry, and a salvage reads past it.

Start every member that is down. If one has an intact copy, the others repair themselves from it. Do not wipe or replace a disk
meanwhile, since it may hold that copy. If one has already been replaced, the new disk joins without the value. Put the old disk back if you
can: its node sets its data aside, joins again, and supplies the value from the state or the log that it set aside. Keep that until the warning has ended.
The other members may lack the hash of a value that was already damaged when they converted a state of version 2,
or whose slot was damaged on each of them before its row had a hash. They then believe only a copy in the old disk's own state, even one that does not open.
A copy in a log, even that of a member that was only killed and has fallen behind, or in data that was set aside, may be of another history. Its node saves the bytes as `state/aside*/value-INDEX-N`, logs `no member can vouch`, and catches up
without the value. If those bytes are right, put them in step 3.
