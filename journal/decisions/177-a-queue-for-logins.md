# 177. Logins take turns, and the least suspect goes first

## The problem

[Decision 161](161-rights-are-checked-where-a-request-is-evaluated.md) left two faults. Logins waited in the order of their arrival, so wrong passwords on 100 connections to a node kept everybody out.
And a flood slowed the writes. Nothing limited the rate of right passwords, each of which costs a linearizable read, and wrong ones kept a quarter of a core busy for every 16.

## The options

| Option | Verdict |
|---|---|
| Answer a remembered password at once, and hold refusals back | A guesser need not wait for its refusals, so it could guess at any rate |
| Refuse an address or a user after some wrong passwords | Anybody could lock a user out, or all clients of one proxy |
| Take turns among addresses and users | No help if the flood has the victim's address and name, as behind a proxy while a password is being replaced |
| **One queue, in the order of recent wrong passwords by address and by user, and then of the connection's earlier logins** | Chosen, and the only one that was built |

A node begins at most 1,000 logins a second. Its rest after a wrong password grows from 50 ms to 1 s.

## The result

Five nodes on tmpfs, the load and the flood shared 20 cores. Each cell is one run of 3 s at 40,000 small writes/s. The flood and the victim had the same address and user, and the victim made a new connection for each login.

| Flood | Writes' p50 / p99 in ms, before | After | The victim's logins, before | After |
|---|---|---|---|---|
| None | 0.45 / 1.8 | 0.47 / 1.7 | Up to 0.09 s | Up to 0.09 s |
| 100 connections with the right password | 0.76 / 4.2 | 0.51 / 2.4 | Up to 0.01 s | Under 0.01 s |
| 100, three quarters of them with wrong ones | 0.51 / 2.9 | 0.47 / 1.7 | 3.4 s | 0.15 to 0.57 s |
| 500 with wrong ones | The load could not log in within 8 s | 0.60 / 5.3 | No answer in 4 s | 0.02 to 0.41 s |

The last run hashed less than the one before it, so we do not know why it was slower.

**What remains:** a flood with the victim's address and user, which also makes a new connection for each guess, cannot be told from the victim. Each of the victim's tries then has only a chance.
And during a flood of made-up names, the time that a refusal took [showed whether a name is a user's](../bugs/a-refusals-time-showed-a-user.md).
