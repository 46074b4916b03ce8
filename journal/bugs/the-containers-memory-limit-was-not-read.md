# A node took more memory than its container allowed

**Cases** `container-has-384-mib`.

**How it showed** With the default settings, a node took 520 to 540 MiB where its cgroup allowed 384.

**Cause** The default of `--memory-limit` was 2 GiB everywhere.

**Fix** The default is at most three quarters of the lowest limit of the process's cgroup and those above it, in either version of cgroups. A given limit above the cgroup's is warned of.

**Tests** Those in `config/memory.rs`. Like the case, they only write the cgroup's files. No test runs under an enforced limit.

**Cost** The limit is read once, at the start, and only under `/sys/fs/cgroup`. The quarter that is left for the page cache was not measured.
