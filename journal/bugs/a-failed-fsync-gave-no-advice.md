# A node whose log failed did not say what to do

**Cases.** `failed-fsync-gives-no-advice`.

**How it showed.** The last line named the file and the I/O error, although the runbook promises advice.

**Cause.** Of the log's errors, that one had none.

**Fix.** It says to check the path and its disk, and then to restart.

**Tests.** `serving::a_node_whose_log_fails_exits_and_says_why` now looks for those words.

**Cost.** None.
