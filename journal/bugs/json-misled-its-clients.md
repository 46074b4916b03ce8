# A removed member kept Patroni, and JSON rounded a lease's id

**Found by** the testers of other stores' reports and of clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `patroni-beside-a-removed-member`: Patroni shut its primary down while two members served. | The removed member answered each call with 503. Patroni 3.0 tries another only when it gets no answer. | A node that turns gRPC clients away hangs up on calls over HTTP/1.1. It still answers probes and `Status`. | `a_removed_member_hangs_up_on_calls_and_still_answers_probes` |
| The id `7.587862054215463e18` named the lease 7587862054215462912. | It was read as a float. | A float from 2^40 on is refused. A first bound of 2^53 still let some through wrong. | `a_number_is_read_exactly_or_refused` |

**Cost** A client of such a node is no longer told that its write was not applied.
