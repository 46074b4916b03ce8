# An early build's restored cluster is refused

**Found by** a tester of the operator's tools. Version 0.1 has it too. It is open.

**How it showed** 47201f2 or 84ff2b0 restored a backup, and served. This build then refused every disk, and changed nothing. The old build's backup restores whole.

**Cause** `was_recovered_in_place` refuses any identity with an era above zero. Those builds raised the era at a restore too, although they took a new cluster id.

**Not fixed** We did not try. Such a disk has terms of another form, and we have not checked that it is safe to serve. The manual now names this case and its remedy.

**Test** `old-history-restored` fails with either build as `OLD_BINARY`. `make outside` uses e089171, with which it passes.
