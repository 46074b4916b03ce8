# One outsider's word is not enough

## The problem

A node that was away must believe members that were added meanwhile, or [a sound majority never serves](../bugs/members-ignore-later-members.md). A removed member can make the same claim,
and [gave a node without a leader a false membership](../bugs/a-removed-member-gave-a-false-membership.md).

## Options

| Option | Result |
|---|---|
| A chain of hashes over the memberships | The liar can extend it |
| Each membership is signed by a majority of the one before | Closes it against any number of outsiders. It needs keys on every disk, and a chain that is never trimmed. Not built |
| Distrust only the names that this node knows to be removed | A member that was added and removed while it was away still misleads it |
| Require a majority of the claimed membership | The liar chooses that membership |
| Two outsiders on different hosts show the same membership, or the operator lists a new name | Chosen |

A majority of three or more has two nodes beside the one that was away, so it still serves unaided. Only a majority of two can wait.
So can an old copy of a disk that knows the only other member as removed. One of 40,000 random seeds met that. We considered believing one outsider on a disk that is no member,
but a liar can first make a member give up its id. The status names the remedy (`an_old_copy_joins_although_it_knows_the_only_voter_as_removed`, which is expected to fail).
So can a removed disk that is added again with its old command line, if that names only one of the members, however many are up. Nobody calls a vacant seat, so no second outsider reaches it.
Seed 75000014541 met that at `291e7290` (`a_removed_disk_joins_although_its_command_line_has_only_one_voter`, which is expected to fail).

One outsider is still heard as a witness. A node that was rolled back to when it was alone may have only one later member, and must stop for it. A liar can abuse that to take a node's id, but not its data.

## What is left

Two outsiders that agree on a lie are believed. So is a removed member, by a node that does not know of the removal.
