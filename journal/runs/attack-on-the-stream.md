# An attack on the batched stream, `Add` and the client

A tester who had not written them ran real processes at `da683589`, on a machine with a load of about 150. That was the stream's first run since the connections' threads answer reads.
The 14 tests of `batches` and `buyers` passed. The cases `batch-*` use gRPC's own library, and share no code with the node.

## What held

| What was done | What was seen |
|---|---|
| Six streams sold and read, with deadlines from 1 ms, through nine killed, stopped or paused leaders | 41,232 orders took as many units. Each sale's reply had its own order's revision and sum, and no read was stale. None of about 5,700 requests that were "not applied" or refused was stored |
| Messages of up to 30 MB and 200,000 requests, at a node of 256 MiB, also with the replies unread | Each request had one reply or lay beyond `refused_from`, and exactly those with an OK were stored. The node took 128 MiB |
| A malformed message, and a stop, with 20 MB of replies unread | All replies arrived |
| Up to 2,000 streams on one connection, with 4 MB of reads, also unread | The memory was given back |
| Users turned on, a role revoked, a password changed and a token expired, under open streams of several users on one connection | The next request was refused, and the others' were not |
| A node of this program among two of `5eeee02e` | It served puts and reads, and refused `Add` at any depth. The same stream could add once the upgrade was finished |
| Fractions, exponents, the ends of 64 bits, odd texts, leases and repeated keys, for `Add` | As documented |
| The Rust client's bare `Add`s, while its node was removed, killed, paused or cut off, and its token ended | The counter always lay between the acknowledged ones, and those with the unknown ones |

## What broke

[The client stayed with nodes that cannot serve](../bugs/the-client-stayed-with-nodes-that-cannot-serve.md), in four ways.

Two sentences of the manual were wrong:

- A stream also ends with `refused_from` if its client reads every reply, but is megabytes ahead with its requests while memory is short. The alternative is to hold those uncharged.
- A branch may add to a key, and delete a range without an end that has it. That is etcd's rule for a put.

## Seen, and left

- Other clients' slowest put took 14 ms beside one flooding stream, and 76 to 91 ms beside 10 to 2,000 on one connection. Each is one run on the busy machine. Each stream has a turn of its own, where a connection's single calls share one.
- The gate under overload counts a stream's own open requests, and not those of the other streams on its connection. This was read, and not tested.

## Not tried

Power cuts, full disks and damaged files under a stream, TLS through faults, proxies, Go's and Java's libraries, and high rates.
