# A salvage was silent on a relaxed log's end

**Found by** a tester of the library.

**How it showed.** A relaxed log was killed, and its last acknowledged entry was damaged. The salvage listed the others, and said nothing of the end.

**Cause.** It went by the synced mark, which lags in relaxed mode.

**Fix.** The end of a relaxed log that was not closed counts as unknown.

**Test.** `the_end_of_a_relaxed_log_is_unknown_unless_it_was_closed`, `library-salvage-is-silent-on-a-relaxed-end`.

**Cost.** None.
