# In Node's client, a watch fell silent beside one that lost its right

**Found by** a tester of stock clients. Version 0.1 has it too.

**How it showed.** One client watched two prefixes, and lost the right to the first. The second watch got no more events, and no error (`node-watch-is-silent-beside-a-revoked-one`).

**Cause.** A revocation ends the stream, and the client resumes its watchers one by one. After a denial, `handleCreatedResponse` does not advance its queue. etcd never ends a stream at a revocation, so it does not meet that flaw there.

**Fix.** After denying a resumed watcher, the node ends a stream from Node's gRPC library. The client has dropped that watcher, and resumes the others on a new stream.
The status is `OK`, because for any other the library's `maybeOutputStatus` does not wait for the messages before it.

Two other ways were reasoned about, and not built. To cancel only the revoked watcher, the node would have to take its events out of a batch that is already encoded.
To create the watcher and then cancel it would make the client's `create()` succeed without the right.

**Test.** The case, and `nodes_client_is_made_to_open_another_stream_after_a_resumed_watch_is_denied`.

**Cost.** One more reconnection for each denied watcher. A denial of a watcher without a start revision is as in etcd, and still stalls the client's later ones.
