# A damaged last write

## The problem

The mark on disk trailed the last fsync by up to 10 ms. If the power failed in that time and the last write
was then flipped, zeroed or truncated, the log took it for a torn write. The node voted as usual, and with the
two nodes that lacked the write it elected a leader without it. We had documented this as undetectable, and the
simulator and the fault runner both steered around it. It is detectable, at a price.

## Options

- **A, a second fsync.** Acknowledge only once the mark on disk covers the entry. Under load the mark rides
  with the next batch. This is what TigerBeetle does.
- **B, protocol-aware recovery.** The first fsync also records how far it means to go, the intent. A log that
  ends below its intent may have acknowledged that far, and its vote does not count for a shorter log, unless
  every voter is present.
- **C, a hybrid.** Commit when a majority has the mark, or when one voter more has synced. An election can
  then overrule one intent. [Rule 10](../docs/doubt.md#the-rules) states it in full.

All three are behind the environment variable `TIDEMARK_LAST_WRITE` until they have been measured.
