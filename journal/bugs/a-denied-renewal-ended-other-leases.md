# One denied renewal ended a client's other leases

**Found by** the tester of rights, in `revoked-right-ends-other-leases` and `neighbour-ends-others-leases`.

**How it showed** A Go client lost the right to five of its leases, and then lost up to 13 of its 20 others. Another user could cause that, by attaching keys to the five.

**Cause** The first denial ended the stream, with all answers that were ready. The client met it again on each new stream.

**Fix** A stream that has named several leases leaves a denied renewal unanswered, and reports the denial once its client has closed its side. A stream of one lease ends at once, as before.
Answering with TTL 0 would have called a lease ended that was not.

**Test** `a_denied_renewal_does_not_end_the_stream_of_other_leases`.

**Cost** Such a client learns of the denial only by its own timeout. The node logs it.
