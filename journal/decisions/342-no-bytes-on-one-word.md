# No bytes are believed on one word

A node that had lost its only hash of a value [believed the only other copy](../bugs/a-lost-slot-let-in-a-wrong-last-copy.md), and a rewrite believed the only list of hashes.
That concerns replaced values, and rows from before version 0.1 that have no hash.

| Option | Verdict |
|---|---|
| Take a peer's bytes if they match its own listed hash | It catches a bit that flips on the way, but not a peer that has stored other bytes. |
| Search our own file for the peer's bytes | It reads up to 64 MiB for each value, and a neighbour with equal bytes would pass. |
| Ask the other members for their hashes at each read | Not needed. A member that has the hash repairs itself from the same copy, and then sends the bytes too. |
| **Two members must agree, and what is left of our own slot counts as one** | Built |

One flipped bit leaves a slot either its hash, or its id, place and length. So a cluster of two still heals that by itself.

Without a second witness the value is pending, and not lost. The read is refused, and the damaged file stays. A replaced value then leaves the history, which ends its repair.
A live one must be read at the member that has it, and put again. That is the cost, and it needs damaged slots on all members but one.

## A value that the node has given up

We first applied the rule without exception, and two tests showed its harm. A value without a hash had been given up on all members but one, whose disk then returned. That member served the value, while the others
went on calling it lost. Their refusal prevented no answer, and one more disk would have lost the value. So a node whose sound slots say that it has neither bytes nor hash takes the last copy,
if that matches the hash which its holder has stored and no member has another. That catches a bit that flips on the way. A holder that has stored wrong bytes under their own hash [cannot be caught](343-bytes-that-nothing-can-prove.md).

A transfer trusts its first donor's stored state until the comparison. But it took bytes that the donor had listed without a hash, so it now asks for those twice.
