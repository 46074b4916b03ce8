# 83. How a member is dialled, and when a leader counts as dead

## Dialling

**Problem.** One deadline of 1.2 s covered the lookup, every address and the handshake. A dead first name server makes each lookup take 5 s, so a restarted member [never came back](../bugs/a-slow-lookup-kept-a-member-out.md).

| Option | Verdict |
|---|---|
| A longer deadline | Any figure is too short for some resolver. Every start beside a dead machine would wait for all of it |
| A resolver library of our own | It would ignore `nsswitch.conf`, and so disagree with every other program on the machine |
| An HTTP client's race of addresses | It ends at the TCP connection, which a proxy or a frozen process accepts too. It keeps no earlier answer |
| **The system's resolver on a thread, and a race that includes the handshake** | Chosen, as `crates/dial` |

A name has one lookup at a time, and its answer is kept. A later dial gives the new lookup 25 ms, and then begins with the last addresses. Those are forgotten only if the name server says that the name is gone,
since they may then be another host's. Each address has 250 ms before the next joins.

A start takes no part until it has dialled every member. We did not let a slow lookup count as that dial. The members of a replaced cluster could then find each other while the lookup of their successor was still under way.
So a start waits for each lookup, for a minute at most.

## Dead leaders

**Problem.** The end of any connection made a follower campaign at once. That makes a killed leader's failover fast, but a proxy that closed idle connections [caused 4 or 5 elections in 52 s](../bugs/a-closed-connection-deposed-a-sound-leader.md).

**A wrong guess.** We had thought that a wrong hint costs one pre-vote. That holds for one follower. A proxy, a firewall or a mesh treats all alike.

| Option | Verdict |
|---|---|
| Only keep the connections busy | A proxy that reloads, or limits a connection's age, would still depose the leader |
| Drop the hint, as etcd has none | Every killed leader would cost 13 ticks of silence |
| Dead if the redial fails | A proxy before the leader's port that restarts fails every follower's redial, while they all hear the leader |
| **Dead if the redial fails, and the leader has hung up and not been heard since** | Chosen, with an empty frame on each connection every second |

A redial also fails if another process answers, or nobody does within a third of the election timeout. A proxy may hold a connection for seconds while it tries a dead process, and a supervisor may restart one at once.

We killed the leader of five local nodes nine times with each build, on a busy machine. The median time until a follower's next write was 10 ms before (7 to 18), and 8 ms after (6 to 11).

The rule only brings an election forward, as a timeout may. So it is no safety rule. The core still hears of every connection's end, and sends again what may have been lost.

**What is left.** A proxy that drops both directions and then refuses new connections looks just like a killed leader, and still costs an election.
