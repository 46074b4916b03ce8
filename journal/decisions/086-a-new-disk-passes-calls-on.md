# A new disk passes calls to the leader

## The problem

etcd's Go client takes turns among the nodes that complete its handshake, and never resends a write. A node on a new disk refused all calls until it had caught up,
which takes about three hours at 2 TB. Vault lost 239 of 1,196 writes during one replacement.

## Once a committed membership names the disk

It forwards every call, and the leader serves a forwarded read as a linearizable one. The node's log and state take no part in any answer.
So its writes are not traced by their receipts, and a lost reply is `UNKNOWN`. That costs errors only if the leader dies during a replacement. A leader that is stopped answers first.

We expected that to follow from marking the writes as untraceable. Seed 98 of the simulator showed that a receipt in the new disk's log still answered a write ahead of the leader's reply.
That answer was right, but it came from the new disk, which now searches no entry.

The simulator used to require that such a node answers no call. It now requires that each of its answers has the revision of a leader's reply to that very call.

We had overlooked that an answer used to show that the node had its seat. The fault scenario `every-disk-replaced` relied on that, and wiped three disks within seconds.
It now waits until the node is a voter too, which is the moment at which it used to see the first answer. An operator's script may rely on the same through
`etcdctl endpoint health`, so a new disk still refuses the one read that this command makes.

## Before that

Only the last option was built.

| Option | Verdict |
|---|---|
| Keep the client port closed, as etcd does | `tidemark init` and `tidemark status` use that port |
| gRPC's health service | etcd's Go client does not ask it |
| Refuse each stream, or send GOAWAY | gRPC sends such a call again only once, so two such nodes would still fail writes |
| Hold the calls | They time out if the node cannot reach its peers |
| **Withhold the server's half of HTTP/2's handshake, unless the client sends a call or a ping without it** | Chosen. The Go client waits for that half, and our commands do not |

The price is that `etcdctl` times out on such a node, and does not print its reason. So a node that knows that nobody else serves completes the handshake as before.
That covers a new cluster whose members are up and wait for `init`.

A member that has halted, has been removed or has lost its majority also completes it, because `Maintenance.Status` must answer there.
