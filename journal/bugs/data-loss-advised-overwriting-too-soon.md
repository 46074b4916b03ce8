# `DATA_LOSS` advised overwriting a value that a replaced disk still had

**Cases** `data-loss-while-a-volume-has-the-value`.

**Found by** a developer, and repeated by a tester of the known bugs.

**How it showed** A value had rotted on two nodes, and the third ran without its volume. After 13 s a read said that the value was "damaged on every member", and "Overwrite or delete its key".
With the volume back, it was served. Whoever had followed the advice had lost it.

**Cause** Once the empty disk has taken the volume's seat, every member does lack the value. The refusal and the status concluded that no copy was left.

**Fix** No cluster can tell a discarded disk from one that is not mounted, so neither message claims that now. The client's refusal speaks of the present disks, says that a replaced one may have the value,
and advises no write. The status tells the operator to put that disk back first. The code stays `DATA_LOSS`, since no retry helps until an operator acts. To withhold it after every
replacement would withhold it for good.

**Tests** `overwriting_is_advised_only_after_a_replaced_disk_has_been_tried`. The case refused the code itself, and [now judges the words](../runs/tests-that-were-wrong.md).

**Cost** None.

**The code itself** is a documented exception, with the expected failure `data-loss-comes-beside-an-unmounted-volume`. [Decision 343](../decisions/343-bytes-that-nothing-can-prove.md) has the argument.
