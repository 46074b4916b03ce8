# One wrong clock pruned backups, or stopped a restore

**Found by** a tester of the operator's tools, and the simulator once each process had a clock.

**How it showed** A backup on a clock that was a year fast pruned all but the last earlier one. One that was three days fast made `restore` refuse, with no way round. In the simulator, a leader that also wrote pruned by its own marks, and a slow taker made its base look old.

**Cause** A base's date was one machine's word, and the two clocks that pruning compared could be the same.

**Fix** A backup also reads its node's clock. It prunes by the earlier, and dates by the later, and no base is dated before the archive's last mark. A member prunes only by another's marks, and after a jump of over two intervals only by the date of the last pruning. `restore` refuses only if a second date agrees, and has `--trust-clock`.

**Cost** After a quiet time, pruning catches up one interval later. A cluster of one whose clock stays wrong for a day is still pruned by it. A node of the last release does not tell its time.

**Tests** `fast-clock-prunes-an-archive-of-backups`, `archive-is-restored-beside-a-base-from-a-fast-clock`, and the mutant `PruneByOneClock`
