# Where the tests spare the system

The simulator hid a second cluster by starting emptied founders with `--join`, which no operator would
remember to do. We then read the simulator, the fault runner, the fleet, the end-to-end tests and the
scenarios for every other place where a test is kinder than an operator, a client or a machine.

## Removed

| Where | What it spared | What removing it showed |
|---|---|---|
| Simulator | Emptied and restored founders got `--join` | [The second cluster](../decisions/024-init.md) |
| Simulator | Adding a member rewrote every command line to name every machine, with `--join` | The same. An empty disk must answer a member that is not on its command line |
| Simulator | Spares always had `--join` and a complete list | Nothing |
| Simulator | The founders' disks were never all empty or unmounted at once | Nothing, once `init` existed |
| Simulator | No disk was harmed before the first commit | A disk that loses its identity then blocks `init`, and one that returns with an unannounced cluster is refused. Both are right, but the first did not tell the operator to empty it. It does now, and the simulated operator obeys |
| Simulator | A cluster never shrank by more than one voter | A leader removed itself on a stale report, and left a sole voter with no state and no donor (one seed in 30,000). Fixed |
| Simulator | The two connections between a pair of nodes always failed together | With the row above, this hid [a lost write](../decisions/025-membership-two-changes.md), which a story found. Fixed |
| Simulator, fault runner | Nobody ran `init` on a cluster that exists | Nothing |
| Fault runner | A removed member was allowed to exit | Nothing |
| Fault runner | A removed member was always killed and emptied before it was added again | Nothing |
| Fault runner | The five nodes never started on unmounted disks, and every command line named all five | Nothing, once `init` existed |
| End to end | An added member always had `--join` | Nothing |

## Found later, and fixed

With command lines that never change and clusters that shrink, one of the first 40,000 seeds fails to heal
(seed 20918 at `60225de`). A node returns on a copy so old that no present member is in its membership or
on its command line. It believes only members, so it ignores the leader, and its log tells the operator to
add that leader to `--initial-cluster`. No answer is wrong, but the node does not catch up unaided.
Believing the caller would let a removed node feed it a membership. The simulator does not excuse this.
A disk that is not a member now trusts as an empty disk does, once the members that it knows are silent. A
disk that is still a member, and was away while every other member was replaced, still needs the operator.

Seed 24796 at `bdee154` lost a synced entry in relaxed mode. Two of three voters synced a removal, and the
one of them that remained then lost it. Its mark was one of two, which is no majority, so the election went
ahead. It now waits as soon as half of the marks exceed the winner's log.

## Dealt with separately

- Damage to the very last write after a power cut. The simulator left it out, and the fault runner's
  `forgetful_meets_two_behind` waited half a second to avoid it.
- Watches in the simulator.
- Full disks. The fault runner let such a node exit, and restarted it once there was room.
- Hung I/O on the state, as opposed to the log.

## Staying, because no system could do better

| Where | What it spares | Why |
|---|---|---|
| Simulator | A mistaken `init` is left out while no founder has a sound disk, and a majority is not harmed before the first commit | `init` may then rightly create a new cluster |
| Simulator, fault runner | A rollback in place that no majority witnessed, if it is not the only one, or too few other disks are sound. The simulator empties that disk instead. The runner rolls back one node at a time, to a copy at least a second old | [Nothing reveals it](../../docs/guarantees.md#what-nothing-can-detect) |
| Simulator | A run ends if a majority's states have gone wrong alike | They outvote the truth |
| Simulator | One copy of the vote is damaged only after a complete start | Otherwise the other copy may be half written, which is the separate fault of losing both |
| Simulator, fault runner | Relaxed clusters: a majority loses power, or has failing disks, only where the checker expects a loss | The mode does not promise more |
| Simulator | Forwarded requests are never duplicated | They travel once, over TCP |
| Simulator | Three seeds in four leave a majority of disks sound | Those runs must heal unaided. The fourth checks safety beyond that |
| Fault runner | Before a state becomes the only copy, its rot is scrubbed, at a higher rate if it is large. `three-damaged-tails` spares the leader | Otherwise no good copy exists |
| Fault runner | `every-disk-replaced` waits for each node to serve | That is the documented procedure. `accept-loss` covers the operator who does not wait |
| End to end | A test waits three seconds after a death before it expects a removal to be refused | A member can always die just after the check |
| End to end | The comparison with etcd avoids one request | etcd panics on it |
| Fleet | The machines that send load are spared all faults | They hold the record that is checked |

## Staying, and a gap

| Where | What it spares | Why it stays |
|---|---|---|
| Fault runner | `accept-loss` lets the clients rest first, shuts the survivor down cleanly if its log has rot, and restarts the others | Its check is that *no* write is lost, which holds only then. End-to-end tests recover with a loss, with rot, and beside running nodes, but not under load |
| Fault runner, fleet | No TLS, no learner that stays one, and never more than five members | The launcher has five fixed seats. The simulator and the end-to-end tests have these, but not under real load |
| Fault runner | Every fault is lifted, and the cluster heals, between stories | A failure then names its story. `chaos` and the simulator overlap faults |
| Simulator | It never runs `restore`, and of `recover` only the decisions | The rest works on RocksDB's files. The fault runner and the end-to-end tests run both |
| Simulator | While any one disk is full, every put that is refused for room is excused | The check cannot tell whether the others seemed silent to that node. The scenarios in `health.rs` require that a majority with room takes puts |
| Simulator | Rot while running strikes only three offsets of sealed segments, and never changes where the log ends | Damage to the end is a fault of its own, at a restart. The fault runner flips any bit |
| Simulator | A disk that is rolled back is emptied rather than unmounted, and a remount always loses the runtime directory | The checker tracks one old disk a machine. The fault runner remounts with the runtime directory intact |
| Fleet on many machines | Its own faults are kills and pauses, after a quiet first period | Power cuts and partitions come from whoever runs it |
| End to end | Election timeouts are 1 s or 5 s, not 300 ms, and most calls are retried | They must pass on two busy cores. The fault runner uses the default, and never retries |
| End to end, fault runner | `init` gets 80 s or 5 min, not 30 s | The same |
| Scenarios | They sync the disk before each cluster, let it settle between faults, bound the keys, and move a wiped directory aside rather than delete it | They measure one effect at a time, on five nodes that share one disk. They check no promise of safety |
