# A member that had halted or was removed failed its share of all writes

**Test.** `the_go_client_stops_writing_to_a_member_that_was_removed`.

**How it showed.** etcd's Go client takes turns among its endpoints, and never resends a write. etcd exits when it is removed. Our node kept running in order to say why, and refused every write that it was sent.

**Cause.** Only [a new disk](../decisions/086-a-new-disk-passes-calls-on.md) withheld HTTP/2's handshake, and no node that kept running sent its clients away.

**Fix.** Such a node sends GOAWAY, and then withholds the handshake.

**Cost.** `etcdctl` and Python's client time out on that node, where they used to print its reason. `tidemark status`, `/readyz` and JSON still give it.

**What is still open.** A member that is only cut off keeps its clients, as in etcd. It must go on serving `Status` and serializable reads.
