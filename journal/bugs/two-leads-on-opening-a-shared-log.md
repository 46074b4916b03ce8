# A removed group was fresh too soon, and a lost meta record of the stream cost every vote

**Found by** a tester of the libraries, by reading.

**How it showed** `examine_group` called a group fresh whose removal a crash could still undo. And without `stream/meta.*` the open failed with `MetaLost`, although deleting `stream/` kept every vote.

**Cause** The examination waited only for groups that exist. The open did not look at the vote log once the stream had failed.

**Fix** It waits for the last removal. The open sets such a stream aside, and goes on as if it were gone.
A third lead was that a damaged end can bring trimmed entries back. That is harmless, and true of a plain log too. A copy of each trim would cost an fsync of the vote log with the whole meta record, so the documents now say it.

**Tests** `removed_group_counts_as_fresh_only_once_that_is_durable` and `votes_outlast_the_streams_meta_records`.

**Cost** None.
