# 161. Rights are checked where a request is evaluated

## The problem

A reporting service's certificate could delete every key, and no log named it. etcd's users and roles were to be served so that nothing succeeds after its
revocation was acknowledged, at no cost while they are off, and for at most a twentieth of the capacity while they are on. [The manual](../../docs/operating.md#users-and-roles) has the rules.

## The options

Only the chosen ones were built. The others lost on reasoning, and have no figures.

| Question | Option | Verdict |
|---|---|---|
| Where to check | At the node that receives the call | A node that lags would allow what has been revoked, and refuse a new token |
| | By reading the user's rows with each request | Exact, but two or three more reads for each write, and one with users off |
| | **Against a policy in memory that is part of each view** | Exact, and reads nothing. The store updates it as it applies |
| A change that is not applied yet | Evaluate nothing past it | Every write would wait for the store, which takes up to a tick |
| | **The sequencer keeps the changed policy, and judges older prefetches and drafts again** | Only a write that was denied and is now allowed, or that names a lease, is retried |
| Tokens | A row for each login | A flood of logins would be a flood of writes |
| | An HMAC under one key of the cluster, checked by the receiving node | A lagging node may lack the key or the user |
| | **An HMAC under the password's hash, checked with the request** | No node needs any state to pass it on, and it ends with its password |
| A put with a lease | Check each key of the lease, as etcd does | Grows with the lease |
| | **Seek from permission to permission among its keys** | Two seeks for a user with one prefix |
| Serializable reads | Judge by the node's own policy, as etcd does | A node that is cut off would go on serving a revoked user |
| | **Make them linearizable while users are on** | They then need a majority |
| A rescue with a gap in the table | Always lock | Most tables span that table's keys, so it would lock out clusters that never had users |
| | **Lock if the state has a sign of users** | The sign is the lowest key of all, so the MANIFEST shows it even if its table is lost |

## What it costs

Five nodes on tmpfs and the load generator shared 20 cores of a busy machine. Each run had a new cluster, and a user with a token and one permission.

At 150,000 small writes/s, in this order, with p50 / p99 in ms for each of two seconds. No write failed.

| Users | First second | Second second |
|---|---|---|
| Off | 6.0 / 25 | 5.1 / 18 |
| On, and profiled | 5.5 / 19 | 6.6 / 17 |
| On | 6.6 / 22 | 7.0 / 21 |
| Off | 10.2 / 29 | 9.8 / 35 |
| Off | 7.3 / 18 | 6.7 / 24 |
| On | 8.1 / 26 | 6.9 / 22 |

The difference is within the noise. In the profile, the functions of tokens and rights had about 0.4% of all nodes' samples, 6.6% of the prefetching threads' and 0.03% of the drivers'.
Those samples include polling, and leave out what was inlined and the decoding of one more header.

**The capacity itself was not resolved.** Offered 300,000/s, the four runs (off, on, on, off) committed 136,000, 131,000, 186,000 and 166,000 in their last second.
A build without this feature was not timed either. While users are off, a write pays for one look at its headers, a count of references and a few branches.

At 40,000 `harbor` writes/s, the three seconds of one run each had these figures. The flood was 100 connections that logged in without a pause, three quarters with wrong passwords.

| | p50 | p99 |
|---|---|---|
| Users off | 0.73, 0.64, 0.68 | 4.1, 2.5, 3.5 |
| Users on | 0.75, 0.88, 0.76 | 5.4, 2.7, 5.6 |
| A flood, with bcrypt on one core of each node at the lowest priority | 1.37, 1.22, 1.17 | 5.9, 7.3, 5.3 |

With a rest of 150 ms after each wrong password, six further runs with users on had these, in this order. Each flood got 28 or 29 logins and 80 refusals.

| | p50 | p99 |
|---|---|---|
| No flood | 0.88, 0.94, 0.78 | 4.8, 3.6, 3.0 |
| A flood | 1.02, 0.98, 0.88 | 5.2, 4.0, 3.8 |
| A flood | 1.14, 1.00, 1.04 | 6.2, 5.1, 4.8 |
| No flood | 0.69, 0.71, 0.71 | 6.0, 2.6, 2.4 |
| No flood | 0.68, 0.73, 0.73 | 3.3, 2.4, 3.1 |
| A flood | 1.11, 0.88, 0.84 | 5.7, 2.8, 5.0 |

**So a flood still slows the writes here:** the median second goes from 0.73 / 3.1 to 1.00 / 5.0 ms. The cause was not found. The flood's own clients shared the cores.

## Wrong guesses

- **The lowest priority alone would hide a flood.** It did not, and the rest after a wrong password only about halves its cost.
- **`init` should need root.** That broke the runbook's recovery for no gain, since an empty node knows no users and takes the same request.
- **A node's own policy is good enough for a local backup.** One without a state has an empty policy. So a change of rights starts a snapshot, and a file outside the state says that users are on.
- **etcd 3.4.23 could be the reference for every verdict.** It let a user with the right up to `d` read to the last key, and kept two copies of a permission whose type was changed. We do neither.
