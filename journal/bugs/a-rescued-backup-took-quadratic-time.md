# A rescued backup with a base took quadratic time

**Found by** a tester of the fix that caused it.

**How it showed.** With 30,000 damaged values in one file of an earlier build, `backup --local --base` took 35 s, and with 60,000 it was not done after 120 s. The result was right.

**Cause.** For each such value it searched the base for every later one, until it found one with a hash.

**Fix.** It looks only at slots that have a hash, and at the last first. The tester's two runs then took 0.8 s each.

That was still quadratic if the base shared none of the later hashes. The last value that a file of the base shares is now sought once, and remembered.

**Test.** `a_rescue_seeks_no_hash_in_its_base_twice` counts the searches, for 50 damaged values of 100. It allows 100, and counted 2,500 with only the first fix.

**Cost.** None.
