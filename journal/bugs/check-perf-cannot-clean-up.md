# `etcdctl check perf` failed when it cleaned up

**How it shows** The minute of puts succeeds. The command then stops with "the write changes too much for one log entry", prints no verdict, and leaves its keys behind.

**Cause** It deletes all its keys with one request. At the smallest load those are 9,000 keys of 276 bytes, or 2.5 MB, and an entry holds 1.94 MiB.

**Fix** [Deletes of any size](../decisions/158-hide-and-sweep.md), which hide a range with one entry and remove its rows with later ones.

**Tests** `etcdctl_checks_the_performance_without_an_error_and_cleans_up`.
