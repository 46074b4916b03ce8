# 33. Whom a node believes, and what a flood can do

## The problem

A peer's name was never compared with its certificate, and most messages were taken from any name. Tests on real
processes (`cli/tests/e2e/trust.rs` and `floods.rs`) showed these faults before the fix:

- A removed member forwarded a write on its open connection, with and without TLS.
- A certificate for 192.0.2.1 wrote to the ledger under the name of a member on 127.0.0.1.
- One member moved another to term 2,000 with a heartbeat from a third member's disk.
- A removed member ran `recover --accept-loss` on its own disk, and the cluster discarded its data to follow it.
- SIGHUP killed a node.
- 1,200 idle connections kept a restarted member out for the test's whole 90 s, and twenty probes of `/livez` did not
  finish in that time. On the client port they kept etcdctl out.

## Binding a certificate to a member

These options were weighed. Only the last was built.

| Option | Why not |
|---|---|
| The common name must be the member's name | Every existing certificate would stop working |
| Record each member's public key in the membership | Every renewal would be a change of membership, and a replaced machine could not rejoin unaided |
| Compare the connection's source address with the certificate, as etcd does | It fails behind NAT, and does not say which member is calling |
| The certificate must be valid for the member's host, and may be narrowed to a name | Chosen |

The first half asks nothing new of a certificate, because the others already require that host when they dial. The
second half tells apart members that share a host.

A check during the handshake is not enough. A removed member could connect as `n6` before `n6` exists, and wait. So a
connection is checked again for each membership, and the driver checks before it hands over each message, since a
message can be queued behind the change that condemns it. The result is cached for each membership.

## Telling a removed member from a new one

A node that has been away hears from a name that it does not know. That may be a new leader or a removed member. The
first idea was a list of removed names in the membership. It does not work: a removed member can choose a name that is
on no list. So a node believes only the members that it knows, and learns of new members through them.

The price is a node that knows none of the members that are up. It used to catch up from anybody, and now waits for the
operator to add a present member to its `--initial-cluster`. Trusting that flag as a whole would have been wrong, since
removed members stay in it for years. Each disk therefore remembers the names that it has seen, and believes only a name
that is new on its command line.

Two things are left open, and `docs/operating.md` says both:

- An empty disk has no membership to check against. A hostile removed member with a valid certificate could give it a
  false one, which it would then pass on under a member's name. Replacing the authority prevents that.
- A call that was passed to the leader can still be answered by it after its removal. Otherwise `member remove` of the
  leader, sent through a follower, could end as "outcome unknown" although it had succeeded.

## Floods

Every port stopped accepting, or refused, when it was full. Shorter timeouts only raise the rate that an attacker needs.
A full port now closes the oldest idle connection of the busiest source.

One pool for the peer port, which evicts the connection that has got least far, was rejected on paper. Connections that
finish the hello and then idle would fill it, and newcomers would evict each other from the last slot. So each stage has
its own pool.

One run by hand, on a machine that was busy with other work, had five nodes with peer TLS and 2,000 writes/s. Four peer
ports each got 1,000 connections a second, a third of them with a TLS ClientHello. The leader's HTTP and client ports
each got 2,000 a second. Every certificate was renewed during the run, and a follower was killed three times.

| | |
|---|---|
| `/livez`, 200 probes | Median 0.7 ms, longest 28 ms |
| From the follower's start until it was ready | 0.46, 0.37 and 0.09 s |
| Elections | 0 |
| Wrong answers, in 50,089 writes and 12,411 reads | 0 |

## What else went wrong

- The `x509-parser` crate turns on a feature of `syn`, which `bindgen` shares, so adding it would have rebuilt RocksDB.
  `x509-cert` does not.
- The first idea for the loss alert was to compare a gauge with its own past. That misses a loss which is reported after all nodes
  were down for longer than the window, and a second loss does not page while the first alert still fires. The
  revisions are now labels, so each loss is an alert of its own.
- `make audit-advisories` has not been run, because the advisory database could not be reached. The systemd unit has not
  been started under systemd. A node that joined, served, sent a backup and stopped under `strace` made 80 kinds of
  system call, all of which the unit's filter allows.

## Believing only known members sold a slot twice

We took the cost of believing only known members to be availability. It was also safety. A cluster was created on
one node and grew to five, and that node's volume was then rolled back to when it was alone. It ignored the four
members that called it, so it never learned that it was an old copy, and it led a second cluster. An outside check
found this within the hour, and the build from before the rule passed the same test.

Our first fix let any node believe a new name with a later membership, if it knew of no removed member or heard none
of its own members. The same check broke that in five minutes. A staging cluster made from copies of production's
disks added a member, and that member was started with production's addresses. Every production node took up the
staging membership and stopped serving. From inside a node, a fork that has moved on and a rollback of the node itself
look the same.

So only two kinds of node believe an outsider: a sole member, which has nobody else to ask, and a disk that is no
member and hears none. Two limits remain. If a majority of the voters is rolled back together, to before every
other running member joined, nobody whom they believe can tell them. And a cluster of one can be misled by a fork of
itself, or by a removed member whose certificate does not carry its name.

A later check found a third route for a fork. While production was down, one node started on an empty or copied disk,
and took up the membership of a staging copy that called it. The real voters then believed that membership because it came
under a member's name. A member now takes a membership only from a disk that belongs to that membership or to its own.
