# Large replies piled up before the driver

**How it showed.** 400 JSON clients each asked for a value of 1 MiB. A node with `--memory-limit 256MiB` took 347 to 477 MiB, while about 30 MiB were charged to its clients.

**Cause.** A read of one key is charged, or refused, only when the driver takes its reply. Sixteen threads made replies faster than the driver freed them, and its mailbox has no bound.
The gateway only made it easy to show: one gRPC client took a node to 208 MiB, and one of 6aff338 to 160 MiB.

**Fix.** A thread that hands over more than 128 KiB of replies waits until the driver has taken them, for at most a second.

**Tests.** The cases `burst-of-large-json-gets`, which failed, and `burst-of-large-gets`.

**Cost.** Such a thread idles for a turn of the driver. The rate of large reads was not timed. Small replies cost one addition each.
