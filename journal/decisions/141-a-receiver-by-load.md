# 141. The leader's receiver takes over by load

[Decision 106](106-the-leaders-hand-offs.md) left out a thread that reads the members' connections, because it gains nothing at 40,000 writes/s.
[Later runs](../runs/batches-hops-and-the-scheduler-alone.md#a-receiver-thread-on-the-leader) showed that the leader needs it to keep up with 250,000. It now starts at 80,000 committed entries a second.
