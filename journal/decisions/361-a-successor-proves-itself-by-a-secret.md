# A successor proves itself by a secret in the data

An old node learns of a successor from its hello. Under a new members' authority the handshake fails first, and [the old majority sold the same slots](../bugs/a-successor-under-a-new-authority-halts-nobody.md).
That page rejects five other remedies. It rejected this one too, because any reader of a backup can then halt nodes. But that reader also needs a member's address, and `recover --resume` undoes a halt, while nothing undoes a double sale.

| What the proof rests on | Verdict |
|---|---|
| The cluster's id | Every reply and the metrics show it |
| The random number that opens a term | It has 64 bits from a fast generator, and an old node may lack that term |
| A row that the leader writes | A node has it only once its state has applied it, and a starting node must know before it takes part |
| **128 random bits in the membership** | Chosen. Every member has that at its start, and every backup and seed |

The exchange is in `server/src/peer/challenge.rs`, with HMAC-SHA256 from the `hmac` crate. The first design covered only a nonce and the lineage. A stranger at a member's address could then have relayed the challenge to a rehearsal, and halted a sound cluster without any secret.
So the challenge names the address that was dialled, and a node answers only for its own. The challenge has a tag too, so that nobody else learns the lineage.

On the wire the secret is one more former seat. With a field of its own, the last program could not have read the status that tells it to stop. `inspect` leaves the secret out.

## What remains

- Data from before cluster version 12 has no secret. Its successor has nothing that a stranger lacks, so the old nodes cannot tell the two apart. Falling back to the cluster's id would let any client with a member's address halt every cluster, for good.
- The successor's node must have the dialled address as its own, up to spelling. One that is reached through a proxy under another name proves nothing.
- A rehearsal that has a member's address in another network answers a relayed challenge. The manual forbids that address.
- The secret never changes, so a removed member keeps it.
