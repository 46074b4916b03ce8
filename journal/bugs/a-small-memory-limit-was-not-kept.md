# A node accepted a `--memory-limit` that it could not keep

**Cases.** `small-memory-limit-is-not-kept`.

**How it showed.** Under load a node took up to 231% of a limit of 64 MiB, and 120% of 128 MiB. It stayed under 90% of 256 MiB.

**Cause.** The whole limit is divided among caches and queues. The program, its threads and the least size of each queue take about 100 MiB beside them.

**Fix.** A limit under 256 MiB is refused. The tests and the fault runner never needed a small limit, but small queues and caches, which fill within seconds. They now ask for
those with `--buffer-memory`, which gives exactly the sizes that they had, and promises nothing.

**Tests.** `a_contradiction_is_one_line_that_names_the_flag` fails without the fix.

**Cost.** A node whose settings have a smaller limit does not start until that is raised.
