# 572. A preferred follower bids, and zones are only labels

An operator moved the leader next to the clients, restarted it, and leadership stayed elsewhere. Nothing warned of three voters in one zone.

## Priority

| Option | Verdict |
|---|---|
| raft-rs's priority, by which a voter refuses a candidate with a lower one | It changes who can be elected, and so touches the rules for doubt and reboots. It also never brings leadership back |
| Shorter election timeouts for preferred nodes | The failover after a kill uses no timeout, and nothing comes back |
| Priorities in the membership | A stored format, and a change of members for each change of a setting |
| The follower bids, and the leader hands over as for `move-leader` | Chosen. It only advises, and adds one message |

The danger is a fight with [the slow leader's policy](../../crates/core/src/slow_leader/mod.rs): the preferred node gives way, and bids again. Only that node knows that it has led and failed, so the pause is its own, and doubles from 1 to 16 minutes.
In the simulator a starved preferred node leads twice in 110 s. A node that keeps restarting forgets its pause, but bids only after 10 s without trouble.

The leader gathers bids for 2 s, so that of two preferred nodes that return together the higher gets it in one step. No write fails in the simulator's hand-overs. Its random runs give no machine a priority.

## Zones

A zone decides nothing, so it is in no message and no file. `tidemark status` asks every member anyway. The price is that a silent member has no known zone, and that no alert can use it.
The warning is for a zone whose loss leaves no majority, which two of four voters are too.
