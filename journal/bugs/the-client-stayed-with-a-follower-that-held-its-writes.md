# The Rust client stayed with a cut-off follower that answered its reads

**Cases** None.

**Found by** an earlier tester of the client. [That fix](the-client-stayed-with-nodes-that-cannot-serve.md) left it open.

**How it showed** A client that kept making serializable reads left such a node only once a write had timed out there.

**Cause** It judged a node by its silence alone.

**Fix** It also times one open write, and treats a node that holds that for 1 s as silent.

**Tests** `the_client_leaves_a_cut_off_follower_that_still_answers_its_serializable_reads`

**Cost** A client whose writes take over 1 s asks the other nodes five times a second.
