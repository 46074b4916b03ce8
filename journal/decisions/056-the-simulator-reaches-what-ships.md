# 56. The simulator must reach what ships

## The problem

The simulator [runs the server's own core](037-one-core.md), and we took that to mean that it tests all of the core. It did not.

- Its random runs never sent eight of the core's inputs. They never saw a node step down or quit, a reply in parts, or an
  unreadable request.
- The member check on forwarded calls, the bound on the leader's queue and the back-pressure from compaction could each be removed
  without any test of the core, the replica or the simulator failing.
- We then removed 53 guards of the core, one at a time. For 38 of them, every test of the core and the simulator still passed.

## What we chose

Each of the three measures finds something that the others miss, so we kept them all.

| Measure | What it shows | What it does not show | Commits |
|---|---|---|---|
| Record which variants of the inputs, outputs and messages the random runs exercise, and fail the suite if one is missing | No kind of input or output goes unused | That any check would notice a wrong answer to it | `989e138`, `8a3cd0c` |
| Give each of the three rules above a mutant and a scenario, with the new checks `MembersOnly` and `Bounds` | The suite fails without that rule | Anything about a rule that has no mutant | `bc0b39f` |
| Remove guards one at a time, and write tests for those whose loss nothing noticed | Which guards had no test | Anything about a guard that is added later, since `make test` does not repeat it | `d465fc3` |

The lists in `testing/sim/src/variants.rs` become matches without a wildcard. So a new variant does not compile until it is listed,
and the 3,000 seeds of `make test` then fail until one of them exercises it. No variant is exempt.

To reach the missing variants, random runs gained rolling restarts, reset connections, disks that are short of room, compaction that
falls behind, a member with the wrong `--durability`, cancelled calls and replies in parts. They also draw tiny limits on the overlay
and on reply memory. Two more fault plans, a distant leader and a leader whose state hangs, make the rarest variants common enough
that the check does not depend on luck.

## What it costs

Every seed shifted with `989e138`. A seed that an earlier entry names replays only at the commit of that entry.
