# 37. One core for the server and the simulator

**The problem.** The server's driver reached through the core into the replica, and the simulator ran a copy of the driver
that was written by hand. A bug in the driver could not be found by any seed. The core itself was one type with its
methods in seven files, and only its reply memory had unit tests.

**What the copy had got wrong.** We found four differences when we replaced it.

| Where | The server | The simulator's copy |
|---|---|---|
| A blocked apply on a corrupt log | Told the replica of the corruption first | Told it second |
| A read for another node | Checked the reply's size and reserved memory for it | Did neither |
| A costly read or write | Returned an encoded reply | Returned a decoded one |
| After discarding the state at boot | Kept its examination of the log | Examined the log again |

None of them hid a bug that 20,000 seeds could find. The last three did not change the totals of seeds 0 to 499. The first
was removed together with the host's decision on whether to install a checkpoint, which did change them.

**Boot is a trait, not a sequence of outputs.** Everything else that the core wants is an `Output`, because the core must
not block. Boot may block, and each of its steps needs the result of the one before. As outputs it would have been a state
machine, and a core that exists before it has a replica. With `Storage`, the loop is twenty lines. We did
not build the other form.

**The server keeps its own `Event`.** Its channel could have carried `Input` directly. But the driver receives messages and
prefetches in batches, and needs a timestamp for its metrics and a certificate for its check of the sender. It converts
each event to inputs on the stack, and an input borrows the sender's name, so a request costs no new allocation.

**Components return calls and do not route them.** A component that cannot finish a call gives it back to the router. So
the queues, proposals, confirmations and forwards need no replica, and their tests pass them plain numbers.

**Still decided by the host.** The server checks certificates, waits out a shortage of disk space or descriptors, and
chooses which queued reads to hand back during a stall. The simulator has no counterpart of the first two, and never asks
a core to step down before it stops. The end-to-end tests cover those.
