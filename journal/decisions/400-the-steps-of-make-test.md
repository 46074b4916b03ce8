# 400. The steps of `make test` run side by side

**Problem.** From a fresh clone on 32 cores, `make test` took 2,234 s, and it failed by chance on a busy machine. Seven builds and 50 test programs ran in turn, so most cores were idle
while a fault run waited for its nodes. The simulator's seeds and scenarios ran twice, and one test tried all mutants on one thread.

## What was chosen

| Change | What it gains alone |
|---|---|
| nextest runs the workspace's tests from one queue, the longest first | They need 87 CPU-minutes and 11,000 s of slots at a load of 100 to 240, which is 345 s on 32 slots. The longest is a fault run of 285 s |
| The scenarios run only with the mutants compiled in, and `seeds::` only without | One run of each is saved: about 25 and 10 CPU-minutes |
| Each mutant has a test, which repeats only its scenario's runs with that mutant, up to the first that breaks the promise | The simulator's mutants take 290 s of slots, and the longest 50 s. Their one test took 11 minutes on 12 shared cores. The store's 35 take 41 s |
| The builds without RocksDB have target directories of their own, so they start at once | 52 CPU-minutes fill the cores that the main build leaves idle |
| The store's mutants are built with `-p` | That compiles one test program instead of those of all libraries |
| The store asks for the default features of `memchr` and `regex` in its build | RocksDB is compiled once. Those two features alone made `cargo build`, `cargo test` and `-p` compile three, at 40 CPU-minutes each |
| Each test has its own session, and searches and side builds run with `nice -n 19` | See below |

`cargo test -Zunstable-options --unit-graph` showed the two features. Clippy with `--all-targets` had always shared the tests' RocksDB.

A new clone of 780cc9cc, with only its dependencies already built, passed all of `.ci/run` at the first try: 2,933 tests and 26 expected failures. That took 217 CPU-minutes, and 1,404 s on a machine whose load was 130 to 310.
RocksDB and the other dependencies add an estimated 60 CPU-minutes, so 32 cores need at least 9 minutes. The longest chain is the main build, and then the strict fault run.

## What lost

- **One build with mutants for all unit tests,** and a plain one for the programs. It compiles the least. But the unit tests would not run the code that ships, the scenarios could not start before RocksDB is built,
  and two runs of nextest would each fill the machine with tests that have time limits.
- **Clippy in a target directory of its own,** to report sooner. It would compile RocksDB again. It takes 4 CPU-minutes after the main build.
- **A cgroup with `cpu.idle` for the searches.** It needs root, and differs between the versions of cgroups. We guessed that a session would not be enough, because a waking thread might wait for the end of a search's time slice.
  It does not: beside a busy loop at `nice -n 19` on the same core, a sleep overran by 100 µs at the 99th percentile in another session, and by 97 µs in the same one. With `chrt --idle`, it was 307 and 226 µs.
- **Moving the long searches out of `make test`.** It was not needed.

## Nothing was dropped

We listed the tests of the old builds with `--list`, and compared their names with those that passed in the new steps.

| | Tests |
|---|---|
| Before: the workspace's build, without the ignored tests | 2,481 |
| Before: the simulator and `kv` with mutants | 515 |
| Before: different names in those two, and the one test of the store's mutants | 2,501 |
| Gone: `every_mutant_is_caught`, `every_mutant_of_the_store_is_caught` and `the_model_of_rights_notices_each_broken_rule` | 3 |
| New: a test for each mutant, 224 in the simulator and 35 in the store | 259 |
| After: different names in `workspace-tests` (2,074), `mutants` (736) and `store-mutants` (35) | 2,757 |

The doc tests, the 67 tests with prost, the packages' examples, the lints and the outside cases are the same. Each mutant has the same seeds or scenario, and must break the same promise.
The three mutants that `random_runs_with_leases_keep_every_promise` tried have moved to their own tests. `REQUIRE_FUSE` is gone, since nothing set it. The last line counts the tests that did not run.

## Failures by chance

Those in [the last list](../runs/a-fifth-set-of-testers.md#tests-that-can-still-fail-by-chance) were starved, but for the livelock of openraft. All of `make test` had one share of the CPU, while each node of an outside case had its own.
No test, limit or seed was changed. We ran two of them on two cores beside 200 busy loops:

| Test | In the loops' session | In its own |
|---|---|---|
| `idle_connections_keep_no_client_out_and_displace_none_that_has_made_a_call` | 25, 28 and 31 s, and **one failure** | 4, 4, 4 and 5 s |
| `a_successor_that_is_just_as_distant_stays` | 49 and 63 s. It did not fail | 22, 23, 23 and 23 s |

All 2,074 tests of the workspace passed in their first run, beside other builds at a load of up to 240. That includes the run with collected segments, which had failed at a load over 200.
A kernel without autogroups gives no such share, and neither does a container with a CPU cgroup of its own. There, only `nice` protects the nodes.

## The first run with nothing beside it

A fresh clone of `8882e21c` took 1,014 s on 32 cores, of which the build took 424 s. The host stole 18% and 44% of the CPU time in two samples, and other work ran beside its first minutes. So 15 minutes have not been shown.

One test of 3,111 failed: `every_promise_is_kept_while_segments_are_shared_collected_and_used_again`, because a node did not catch up within 120 s. It had also failed at a load of 400. Alone it takes 34 s, and there it took 290 s, with calls of 2 s throughout.
**An equal share for each test was our mistake:** it gives one core to a test that has two clusters, their disks and their load, and as much to each unit test. That test now runs alone, as the fault runs nearly did before, and the other fault runs get six shares. Its limits, load and seeds are unchanged.
