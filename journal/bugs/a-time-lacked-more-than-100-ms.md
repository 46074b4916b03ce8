# `--until TIME` lacked more than 100 ms

**Found by** a tester of the operator's tools.

**How it showed** With an election timeout of 10 s a time lacked up to 0.81 s, and over slow links up to 0.55 s.

**Cause** A mark was made at a tick, and only one was under way at a time.

**Fix** The leader notes the time in each round in which something has committed. A mark carries that time, for 90 ms of commits, whenever it is sent. Up to 16 are under way.

**Cost** One reading of the clock in each such round of a leader with `--archive`.

**Tests** `archive-times-with-a-long-election-timeout`, `each_write_is_dated_within_100_ms_over_any_link_and_then_the_marks_end`
