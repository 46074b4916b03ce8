# A leader that received no large packets kept its seat

**Found by** a tester of the core, who dropped the packets of over 1,400 bytes that were sent to the leader.

**How it showed.** For the 60 s of the case, every write through the other four nodes failed. All five were ready, and none logged a warning.

**Cause.** Forwarded writes timed their connections out. Pings, statuses and acknowledgements are small, and passed on each new connection. The leader judged itself by those, and by the writes that had reached it.

**Fix.** A leader that loses one node's connection twice within 10 s asks each follower for a ping of 16 KiB. A follower that loses two connections in a row with such a ping unanswered logs that, and stops answering the leader's pings.
If most do, the leader gives way by the existing rule, to a follower that has shown that its own large packets arrive. No message is new.

We did not count a ping that is only late, since overload would then look like this fault. Nor is one follower's word enough, since the fault may be its own.

**Tests.** `a_leader_that_receives_no_large_packets_gives_way` fails without the fix. Its first version [was wrong](../runs/tests-that-were-wrong.md#new-scenarios-that-lacked-their-fault). `a_follower_that_can_send_no_large_packets_deposes_nobody` is its control.
In `half-dead-link-large-in`, service resumes after 5 s.

**Cost.** Each follower sends 16 KiB whenever the leader asks.

**A regression.** At first any lost connection called for probes. A tester showed that a planned stop then stalled short writes for good, and caused elections, where followers could send no large packets and had needed none (`probes-stall-small-writes`).
One stop no longer does that. A long write through such a follower still did. After one such write, short writes stayed at about 60% of their rate, with no election (`probes-outlast-one-long-write`). The build before this fix kept its rate. Each lost probe ended a connection, and so made the leader ask for the next.

We had thought that probes would need a connection of their own. It was enough to break that loop: a follower that has lost two now sends one a minute, and holds back its answers only while the leader has asked within 10 s.
The case then kept 93% of its rate in the first 5 s, and all of it afterwards. Each later probe still stalls that follower's short writes for one timeout.
