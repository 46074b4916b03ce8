# A stream's status said "not applied" of sales that had happened

**Cases** `node-stream-says-not-applied-of-sales`

**Found by** a tester of the clients.

**How it showed** In 7 of 10 stops, a Node.js program got no reply to 20 to 300 `Add`s that were stored, and then the words "not applied. Try again".

**Cause** The stream ended with the status of a single call. gRPC's library for Node.js drops the messages that it still holds when an error comes.

**Fix** The status keeps its code and its cause, and says that a write without a reply may have happened. Ending with `OK` would have saved the replies, but released clients go by that code.

**Tests** `the_status_of_a_stream_keeps_its_code_and_cause_and_vouches_for_no_request`

**Cost** None. Such a program still loses those replies.
