# History in a damaged state blocked its replacement

**Case** `nearly-full-node-fetches`, which failed in six runs of six. It passed twice with `--history-retention 0`, and four times at 6aff338.

**How it showed** A node started on a nearly full disk with a damaged table. With 5 MB free it refused to fetch 53 KB, and waited for the operator.

**Cause** A fetch must leave a quarter of the reserve free, which was 12 MiB. Trimming the log used to give the node 36 MB, because the overwritten values in those segments had been collected.
History now keeps those values, and the state shares their files with the log. A sound state gives up its history when space is short. A damaged one cannot tell what is history, so only the fetch could free that space.

**Fix** While a node keeps a damaged state, its ballast counts towards that quarter. The fetch still leaves 2 MiB, so it does not by itself release any ballast.

**Test** That case, unchanged.

## What is still open

Such a node still needs room for the values that it has missed and for a set of tables, and its history may fill that room. It then says how much it needs.
