# A transfer that could not gain on the writes did not say so

**Cases** None. It was seen with a `--background-rate` below the rate of overwrites.

**How it showed** The transfer had not ended after 75 s, and its donor's state had doubled in size. The status said only that the state was being fetched, and gave a time left.

**Cause** Such a transfer has its donor keep the garbage until it has every value. A donor that is short of space gives that up before its reserve is touched, and the
transfer starts another round. Nothing told the operator that a higher rate would end this.

**Fix** The receiver compares what it has copied with how much less is left, every 512 MiB by default. If it has gained under a quarter, it warns in its log and its status, names
`--background-rate`, and gives no time left.

**Tests** `a_copy_says_whether_it_gains_on_the_writes` calls the new function, so it cannot be run without the fix.

**Cost** None.
