# 40. How quickly the NOSPACE alarm must act

**Problem.** The end-to-end test `large_values_fill_the_disks_and_deletes_give_the_space_back` failed
in a run of the whole suite. A node ran out of space and restarted in place, which the reserve is
meant to prevent. Eight copies of the test at once reproduce it.

The disk was measured at most every 20 ms, and the driver read the result on its next tick, up to
30 ms later. The test's tmpfs fills at 300 to 450 MB/s, so its reserve of 16 MiB lasts 35 to 55 ms.

**Options.** Each row is the unchanged test, run eight at a time on a busy machine whose load varied.

| Build | Failures |
|---|---|
| Before the server was restructured | 11 of 32 |
| After it was restructured | 20 of 32 |
| A filling disk is measured every 2 ms near its reserve, and the driver is told at once | 2 of 32 |
| The same, and the values that the state holds in memory are added to the reserve | 5 of 64 |

**Decision.** The third row is kept. The fourth was a wrong guess: it raised the alarm about 4 MiB
earlier and changed nothing, so it was not landed.

**A second wrong guess.** In the failures that remained the alarm was on time, and the node then used the whole
reserve anyway, within 60 ms or, once, two seconds later. The write that fails is always to a blob
file. We wrong_last_copies that the state copies values out of the log
without first checking that the copy fits. The default reserve is 768 MiB, 48 times that of the test.

**The cause.** A build that logged every blob flush showed otherwise. After its alarm, the failing node
shared three or four more whole segments and copied at most 2 MiB. It was the leader each time, and it
was still taking puts, because the router asked whether to refuse them only once a tick. It now asks for
each put. Eight at a time, the test failed 2 of 16 runs before that change, 8 of 24 and 3 of 23 with the
extra logging, and 0 of 48 after it.

**Still open.** In one run before the change, a follower was left with 5 MiB free while the other two
deleted all keys and recovered. It had freed nothing 23 s later, when the run was stopped. A node whose
space is critical takes no entries while a majority has room, so it probably never got the deletes.
