# Smaller fixes since version 0.1

[The page on upgrading](../docs/upgrading-from-0.1.md) has the bugs that could harm data, and [bugs/](bugs/README.md) has the causes.

## Last copies and hashes

- A relaxed leader that was restored with its memory, after a power cut on all the others, used a revision twice and reported no loss.
- After a start, the log drops no entry until the state's copy has been read, even on a full disk. A node with a damaged file that it cannot repair keeps that part of its log, and its status says so.
- From cluster version 12, each write has a hash of its effects, which takes 8 bytes. `recover` then corrects a flipped bit anywhere in the last write. It applies no entry that fails a hash of its own.
- A node whose damaged index had its only hash of a value takes no copy on one member's word.
- `recover` takes a damaged value from the data that the node has set aside, instead of naming it as lost. A rescued local backup no longer takes a replaced value from its base.
- The scrub also reads the state's lists of values and of damage.

## Others

- **Reads:** a follower could show an older state than it had just shown, in a serializable read or in `Status`. That could also name a new leader with the old term.
- **History:** a node that had just fetched its state called a recent revision "compacted" while another member was down, and a watch from its present revision too. A slow node served watches from before a `Compact`.
- **etcd's gRPC proxy:** a watch fell silent when it lost its right, or its node was removed. It now [ends with an error](../docs/api.md#etcds-grpc-proxy), or moves to another node. All its watches fell silent if one client asked for a watch with over 64 KiB of keys.
- **Watches:** a resumed watch from the future got earlier events, `prev_kv` was wrong for a key that one transaction put and deleted, and over 32 MiB of `prev_kv` cancelled a watch. A negative revision ended the whole stream. In Node's `etcd3`, watches fell silent beside one that lost its right.
- A role could not be deleted if its users' rows had over 1.9 MiB together.
- **Large leases** lost their keys at several revisions, cancelled watchers of `prev_kv`, or kept their keys while clients wrote. Two revocations of one could both succeed.
- **Leases:** one denied renewal cost a client its other leases. Time ran on while a majority's disks hung. `LeaseTimeToLive` was wrong then, and just after a restore. Leases that expired together stopped `make-mirror`.
- **Locks and elections:** `Observe` could skip a leader, and like `LeaseKeepAlive` it ignored `hasleader` once open. A stopping node left keys in a lock's queue.
- **Patroni** stayed with a removed member until it shut its primary down. A login that was over a day old renewed no lease on a new connection.
- **Load:** bursts of transactions or grants, or a user with many roles, deposed leaders. Several kinds of burst took a node over `--memory-limit`. One paused client got other watchers disconnected, and a large delete under many watchers refused puts for minutes.
- **Long calls:** a costly write failed after 5.1 s whatever its deadline, at the leader or through a follower. A stopping node cut off large replies.
- **Leaders:** one with a hung disk kept its seat for 5 s, and one that received no large packets kept it for good. One whose memory had corrupted an entry resent it for ever. A node that woke passed `/readyz` while it was behind.
- **Members:** a cluster could get stuck after a crash just behind `member remove`, after a reboot while two voters promoted a third, or if machines failed while they copied a seed. A removed member could unseat an adopted sole voter.
- **Damage:** a cluster now usually heals if each node has a different bad entry in its last segment, if bad blocks lie among deleted rows or the furthest node has trimmed its log, or if no database opens. Sound followers halted if a majority lost the ends of its logs just after an election.
- **Full disks:** deletes, expiring leases or compactions after a restart could fill a disk for good. A returning node could ask for too little room, or refuse a state that fitted.
- **Tools:** `backup --local` and `recover` could take hours beside an unreadable segment. A backup that got SIGINT, SIGTERM or SIGHUP left a directory `partial-backup-*`, which you can delete. A path such as `~/x` that no shell had expanded created a folder named `~`, and is now refused unless that exists. Version 0.1 refused a directory that `recover --rejoin` had emptied after an upgrade. `verify` called an unfinished fetch damage. `make-certificates` did not renew the operator's certificate.
- **The log:** one with hundreds of terms in its last segment did not open on a full disk, and segments that were sealed just before a stop kept their unused space. The raft-rs adapter refused a snapshot just under its limit of 1 MiB. Both adapters refused an entry that was larger than their segments.
