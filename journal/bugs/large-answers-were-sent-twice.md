# The large answer to a lost claim was sent twice

**How it showed** 3,000 claims at a follower each lost, and read the holder's value of 40,000 bytes. The members sent each other 80,835 bytes for each,
against 40,399 before followers counted commits. No release had it.

**Cause** The leader sent any reply of up to 128 KiB as an early answer, and again as the usual one. Only the second had its memory reserved. The first
took the connection for appends, whose queue is sized on the assumption that every large reply is reserved. An overflow of that queue was not provoked.

**Fix** Only a reply that needs no reservation, of up to 4 KiB, is sent early. That is also the limit for a receipt.

**Tests** `only_an_answer_that_needs_no_reserved_memory_is_sent_twice` in `testing/sim/src/tests/three_hops.rs`.

**Cost** A lost claim with a larger reply takes four hops, as a write with such a reply does.
