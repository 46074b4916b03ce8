# 39. Splitting the ledger, and layering the store

**The problem.** One crate held both the evaluation of requests and RocksDB. So the simulator could not be built without
about 40 CPU-minutes of C++. Inside the store, `scripts/check-cycles` found 7 import cycles: the blob code called RocksDB
to read tombstones, and RocksDB's listener called the blob code before each flush. Blob files used `std::fs`, so a crash
could be tested only through FUSE, where the four tests of the state take 46 s.

**The split.** `tidemark-kv` has everything that does no I/O, and `tidemark-store` the rest. The etcd client is behind a
feature, so that `tidemark-kv` needs neither tokio nor h2. Its tests still do, because one compares it with a real etcd.

**The cycles.** Each direction of the cycle became an interface that the lower layer owns. The blobs read tombstones
through the trait `BlobTombstones`, and RocksDB calls a closure before a flush. Only `database.rs` knows both. The trait
also lets a map stand in for RocksDB in the crash test.

**The file seam** lacked three things that the blob code used.

| It needed | What we did |
|---|---|
| `fsync`, where the seam had only `fdatasync` | Added `File::sync_all`. A linked segment's bytes are durable already, and its count of links is what the sync is for |
| Creating a file only if it is new | Look first, then create. The directory's lock and unique numbers leave no race |
| Evicting a range from the page cache | The writer evicts from an offset to the end, which is the same range. The deleter still calls `fadvise` itself |

The deleter, and the links and received files of a checkpoint, still use `std::fs`. They handle RocksDB's files too, and
RocksDB cannot use the seam. The FUSE tests cover them.

**The crash test** (`blobs/tests.rs`) crashes once and cuts the power eight times before every change to the disk, with
copied blobs and with shared segments. It found no bug. A second test leaves out each of five syncs in turn, and the first
must then fail. We guessed that there were only five, and there was a sixth: recovery syncs its move of an unlisted file
to the trash. Nothing depends on that one. The test cannot show that the sync of a linked segment is needed, because
`FaultDisk` does not model link counts on the medium.

**The cycle check** is a script that reads `use` declarations, and takes under a second. It compares siblings, and allows
a module to use its own parent. It does not see a method that one module adds to another's type.
