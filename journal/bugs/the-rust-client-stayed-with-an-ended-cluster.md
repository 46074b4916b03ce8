# The Rust client stayed with a cluster that had ended

**Cases** `rust-client-stays-with-the-ended-cluster`, `rust-client-stays-with-the-ended-leader`

**Found by** a tester of the clients.

**How it showed** After a planned promotion, every call failed with "this cluster has handed over", unless the client followed the leader and had its address.

**Cause** The ended cluster still elects a leader, and its nodes said so. The client never left a leader for a follower.

**Fix** A node that is out reports no leader to clients. The client also leaves a leader that has said "unavailable" through two searches.

**Tests** `a_node_that_is_out_offers_clients_no_leader`, `a_node_whose_cluster_has_ended_sends_every_call_elsewhere`

**Cost** None.
