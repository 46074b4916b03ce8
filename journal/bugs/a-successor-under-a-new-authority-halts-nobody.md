# A successor under a new members' authority halts no old node

**Found by** a reviewer who tried the leads of version 0.1: `successor-with-a-new-authority`.

**How it shows.** Three of five nodes are down, and a backup is restored on the other two under a new authority. The three return, and sell the successor's slots.

**Cause.** An old node halts when it learns of a successor from a peer. The TLS handshake fails before that.

| Earlier attempt | Why it was rejected |
|---|---|
| `recover`, `restore` or `init` insists on the old authority | We ran what such a check would allow: the cluster is made under the old authority, which is replaced afterwards. A slot was sold twice all the same: `successor-replaces-its-authority-later`. |
| The successor refuses a new authority until it has seen the old nodes halt | Machines that are lost for good never halt, and nothing tells them from those that are only down. So a stolen certificate could never be shut out after a recovery. |
| The tools fence the old nodes | Those are down while the tools run, or else there would be no recovery. |
| The successor keeps its old certificate, to tell old nodes | In the first case it has none: its machines were emptied. A backup must not hold one, since a member's key can rewrite the ledger. Where the old files survive, [the runbook's order](../../docs/runbook.md#after-a-disaster) keeps them in use. To do that unasked, a node would have to copy a key that its operator means to retire. |
| Old nodes halt at a failed handshake | Any stranger at a member's address, or one wrong certificate, would halt a sound cluster. |
| The successor proves itself outside TLS, by a secret in the data | All that it has is a backup. So any reader of a backup could do the same, without a member's certificate. Nodes of version 0.1 would not listen either. |

Only the first was run. The others are arguments.

**Fix.** The last of these after all, from cluster version 12 on: see [decision 361](../decisions/361-a-successor-proves-itself-by-a-secret.md).

**Tests.** `a_successor_under_a_new_authority_or_without_tls_halts_the_old_majority`, `a_stranger_that_relays_a_members_address_to_a_rehearsal_halts_nobody`.
