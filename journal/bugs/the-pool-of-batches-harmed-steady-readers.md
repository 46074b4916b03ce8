# The pool of batches harmed steady readers

**Found by** a tester of [that change](../decisions/255-a-pool-for-each-kind-of-clients-memory.md). All three were new, and none was released.

| How it showed | Cause | Fix |
|---|---|---|
| Of 120 watchers that each read 300 KB/s, 62 to 106 were closed. So was a sole client on a link of 8 Mbit/s | A nearly full pool evicted after 2 s of silence, but a steady reader frees its buffers in steps of megabytes. The rule of 10 s ignored progress | The rule of 2 s is deleted. A stream's memory is not stuck while its client reads |
| With 60 JSON watchers of a value of 1 MB, lines came in several chunks, and etcd3gw's watches died in silence | Lines were split while memory was short, which one fan-out now is by design | That rule is deleted. The text is charged, so the pool bounds it |
| Behind 1,500 paused watchers, another's event of 10 KB took 50 s | There was one line, and each eviction handed its memory to the next paused watchers | Those who ask for one size share one place in line. Connections that hold little have half as much again |

**Tests.** The cases of `steady_readers.py`, which failed first. `a_client_that_reads_slowly_and_in_steps_is_not_evicted_but_one_that_only_trickles_is` and
`the_watchers_of_one_large_event_have_one_place_in_line_and_hold_up_no_ordinary_event` were written with the fix.

**Cost.** The pools take 1/64 of `--memory-limit` more. Paused watchers are closed more slowly, so one who reads promptly, and wants the *same* large event as hundreds of them, waits for those before it.
