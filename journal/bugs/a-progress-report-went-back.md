# A progress report named a revision before an event that had been sent

**Cases.** `progress-goes-back`.

**Found by** a tester of the clients.

**How it showed.** A stream got the event at revision 352, and then a report of progress at 351. A client that resumes from the report would get that event twice.

**Cause.** A stream takes its limit, and then waits for a read of the log. Another stream, with a later limit, filled the shared cache meanwhile.
The first sent all that was cached, and reported its own limit.

**Fix.** A turn sends no event beyond its limit.

**A relative.** The answers to a cancellation, and to a watch from a given revision, could name a revision before an event too. The first was up to 1 s old,
and the second was the applied index, which can be behind the events. Both now cover every event that the node has shown.

**Tests.** `no_report_of_progress_names_a_revision_before_an_event_that_was_sent`, and `one_stream_carries_filters_cancellation_progress_and_refusals` for the cancellation.

**Cost.** None.
