# A closed JSON call lived on, a revocation went unlogged, and two calls could starve

**Found by** a tester of [the fixes for late writes](../decisions/780-a-lock-writes-only-what-it-has-read.md). The first bug is older than those, and they caused the others.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A JSON `Unlock` on a closed connection ended the next hold, and a `Lock` won for nobody, if a line end or another request followed it (`closed-json-*`, `closed-pipelined-*`) | hyper looks for the connection's end only while it has no unread byte | During these calls the connection reads up to 16 KiB ahead | `a_waiter_over_json_leaves_when_it_hangs_up_whatever_it_has_sent_behind_its_request` |
| A `LeaseRevoke` that timed out deleted 10,000 keys without a line in the audit log (`timed-out-revoke-is-not-audited`) | Only the last step was logged, and the leader finishes a closed lease by itself | The closing is logged, and so is any unknown outcome | `a_revocation_whose_deadline_passes_after_it_has_begun_is_audited` |
| A busy lock kept a distant client from a free one (`busy-lock-starves-a-free-one`) | Their keys shared a slot of the leader's table | A slot knows its last key, and the hash has a random seed | `no_put_is_forgotten_and_a_busy_key_counts_against_no_other` |
| A distant `Resign` never ended while the leader proclaimed 40 times a second (`proclamations-starve-a-resign`) | It deletes only at the revision that it has read | **It still cannot resign,** since each proclamation could be its own client's next call. After 16 attempts it fails, and says to delete the key or revoke the lease | `a_release_whose_key_keeps_being_written_ends_and_names_the_remedy` |

**Cost** Up to 16 KiB for a JSON connection that pipelines behind such a call. A revocation of a large lease has two lines.
