# A restore outgrew the node's memory

**Found by** [a tester of the store](../runs/attack-on-collection-and-restores.md). It was never released.

**How it showed** `tidemark restore --memory-limit 256MiB` took 390 MB for a backup of 1.5 GiB, and 1,190 MB for the same state in an archive. A restore runs on the node's volume, and so often in its container, where the kernel would kill each try. The copy of whole files had taken 60 MB.

**Cause** Once [every restore was a fetch](../decisions/470-objects-lie-behind-the-disk.md), it used the store's memory, and it always opened the store with the default. The cache of objects, the downloads of tables and the runs that are read ahead had fixed sizes.

**Fix** The store's memory follows `--memory-limit`, and the other three follow the store's. The cache now counts bytes, so that it still keeps many of a small node's short objects. From the default of 2 GiB on, the sizes are as before.
A first try gave the store what a node gives it. That took 643 MB of 512 MiB, since the values on their way take up to 400 MB beside the objects.

**Cost** A small limit makes it slower. These are single runs on a crowded machine, from an encrypted archive of 1.5 GiB in memory:

| `--memory-limit` | 256 MiB | 512 MiB | 768 MiB | 1 GiB | 1.5 GiB | 2 GiB |
|---|---|---|---|---|---|---|
| Peak, in MiB | 160 | 177 | 387 | 840 | 1,115 | 1,129 |
| Seconds | 15 | 17 | 10 | 9 | 6 | 5 |

`export`, and `backup` to an archive, have no such setting, and still take about 1 GB.

**Tests** `restore-within-its-memory`, `a_reader_with_little_memory_keeps_few_objects`
