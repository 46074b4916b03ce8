# 571. `Snapshot` streams a base, and `MemberUpdate` is a removal and an addition

Every backup job for etcd runs `etcdctl snapshot save`, and its operators move members with `member update`. Both were refused.

## Snapshot

| Option | Room on the node | Verdict |
|---|---|---|
| Stream the keys, and load them at a restore | None | A fourth builder of states, with its own rules for users, leases and revisions |
| Make a backup in a folder, and send that as a tar file | The whole state | A node with 2 TB seldom has it |
| Give the archive's [sink](470-objects-lie-behind-the-disk.md) a stream in place of a bucket | The tables' links, and the slots | Chosen |

An object's id is its place in the file, so the file needs no index, and a restore reads it in place. The restore first reads all of it for its SHA-256, as etcd's does.

**A wrong guess** was that a backup without a base reads nothing back from its sink. It reads each file's slots, to prove that every row has its value. So the sink is told which objects are slots, and keeps those.

The file is no bbolt database, so `etcdctl snapshot status` and `snapshot restore` fail on it. Its size is not known beforehand, so `remaining_bytes` is 0. We have tried states of under 1 GB only.

## MemberUpdate

A disk keeps its vote only at its own address, which is what tells a copy from its original. An update that kept the vote would end that rule. So the leader removes the member and adds a vacant seat in one change, with the checks of a removal. The seat keeps the public id.

Two calls from the API server would have needed no new message. But a crash between them leaves half a move, and a repeated call could not find the id.

In etcd a member serves until it restarts, so a script may update all members first. Here that would leave one voter. So no voter moves while another seat waits to vote.
The simulator gives a machine only one address, so in its scenarios another machine takes the moved seat.
