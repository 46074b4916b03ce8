# Large replies piled up before the driver

**How it showed.** 400 JSON clients each asked for a value of 1 MiB. A node with `--memory-limit 256MiB` took 347 to 477 MiB, while about 30 MiB were charged to its clients.

**Cause.** A read of one key is charged, or refused, only when its reply reaches the connection's thread, by way of the driver. Sixteen threads made replies faster than that one freed them, and neither queue has a bound.
The gateway only made it easy to show: one gRPC client took a node to 208 MiB, and one of 6aff338 to 160 MiB.

**Fix.** A thread that hands over a reply of over 128 KiB waits until that has been charged or refused, for at most a second.
At first it waited only for the driver. The case then passed once, with 194 MiB, and failed on a busier machine with 323 MiB. It now takes 105 to 108 MiB, and by gRPC 66 to 68.

**Tests.** The cases `burst-of-large-json-gets`, which failed, and `burst-of-large-gets`.

**Cost.** Such a thread idles for a turn of the driver. The rate of large reads was not timed. Small replies cost one comparison each.
