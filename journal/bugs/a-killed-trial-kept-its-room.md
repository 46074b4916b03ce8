# A killed trial of a quota kept its room

**How it showed** A node was killed just after a refused write. Its state's directory kept a file `probe` of 425 MiB through the restart. It could have had half of the free space.

**Cause** The trial deleted its file only at its end.

**Fix** It deletes the file before it writes to it.

**Test** `killed-trial-keeps-no-room`.
