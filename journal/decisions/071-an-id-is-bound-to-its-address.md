# A disk keeps its id only at its own address

## The problem

Adopted copies of a majority's disks could run at other addresses, as a second cluster with the first one's ids. [Four rules](../bugs/a-staging-cluster-gave-production-its-members.md) tried to recognise
that cluster from outside. Five outside cases still failed, and one of those, `proxies-empty-disk`, failed only because of the rules.

## Options

| Option | Result |
|---|---|
| More rules about whom to believe | Two earlier ones had ignored a real witness, and sold a slot twice. Not tried again |
| Refuse to start at another address, until a command gives the disk a new id | A typing mistake would cost nothing, but every planned move would need a command on a stopped node, which is hard in a pod. Not built |
| Take a new id at another address, and keep the data | Chosen. All five cases pass, or end in that refusal |

The address is the node's own entry in `--initial-cluster`, compared without resolving it. The seat's address would not do: behind proxies it differs from that entry although nothing has moved.
The former id is kept with its address, so a mistake can be undone at that address with `recover --adopt`. A disk that has never held anything takes a new id too, and stays new for `init`.

## What went

The membership's `moves`, `note_address`, `may_be_from_staging` and `note_staging`, with one mutant.

## Wrong guesses

We meant to delete `is_exposed_by_outsider` and half of `is_hearsay` too. But clones that run at the same addresses in another network have not moved, and need no adoption if all of them start.
`staging-volume-same-term` does that, and then mounts the volume of a clone that has become a sole voter. We deleted `has_other_leader`, and that case sold a slot twice: the real members took the clone's membership beside
their own leader, so nobody was left to expose it. We put it back. Neither rule guesses from addresses, and their cost stays: `sole-voter-restored`.

## Cost

A majority cannot change its addresses at once, except through a seed. A member that changes its address needs a majority without it. A copy of a directory from before this rule is bound to wherever it first starts.
