# 600. A standby's key keeps its name

## The problem

[A standby's certificate took a member's seat](../bugs/a-standbys-certificate-took-a-members-seat.md). But a promotion makes standbys members and members standbys with the same keys, and all nodes may share one.
A rule that refuses too much stops the members from hearing each other, and nothing can then commit its repair.

## The options

| Rule | Verdict |
|---|---|
| A second authority for standbys | A promotion would need new certificates within its pause |
| Refuse to admit a certificate that covers a member's host | It bars wildcards and old members, and misses a member that is added later |
| Refuse as a member every key that was admitted, except those of promoted voters | The runbook admits the old members *before* a move, so they need a second exception. A promotion would have to carry keys |
| **A key may use only the names that it was admitted under** | A node keeps its name through a promotion, so there is no exception |

The keys are in the standbys' row. In the membership they would reach an empty disk sooner, but that must fit beside the vote, and 256 standbys do not.

## A key that members have too

| Option | Verdict |
|---|---|
| A node accepts its own key under any name | The first member that gets a certificate of its own refuses all the others |
| The admission notices that members have the key, and reserves nothing | It fails for the next shared key, which is admitted before any member has it. It also gives up the protection without a word |
| Refuse such standbys | Two of our own tests have them |
| **`--shared-key`, and a refusal without it** | The operator says what only the operator knows. The flag also undoes a mistaken reservation |

The refusal runs the members' own rule on the certificates that they have shown. So it also catches the wrong file, and a standby that is named like the members' common name.

## Relatives

| Way round | What closes it |
|---|---|
| A renewal with a key that was never admitted | A certificate with a standby's name is that standby's, as for members |
| The standby's own name, at the address of a vacant seat | A key that is no longer admitted may claim no address, [except to join a seed](../bugs/a-seed-refused-members-that-had-been-standbys.md) |
| A member restarts from a snapshot before the admission, with later writes in its log | A change of the standbys is snapshotted at once, as one of users is |
| A member's state is damaged while it runs | The roster keeps the last standbys that were readable |

## What is left

- A node that lacks the admission accepts the key: one that was away, has an empty disk, or boots on a state whose row is unreadable. The first two have nothing that the standby was not trusted with, but can be misled.
- A certificate with a new key and no known name is like any other from that authority.
- A member that the admitting node has not met since its start is not protected from a mistaken admission. It is refused with the remedy.
