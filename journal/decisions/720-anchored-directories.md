# A node reaches its files through the directories that it examined

**The problem** [A late mount erased a volume](../bugs/a-volume-that-was-mounted-during-a-start-was-erased.md). The rule is that a node overwrites or deletes nothing that it has not examined, whatever is mounted meanwhile.

| Option | Verdict |
|---|---|
| Create a fresh log's files with `O_EXCL`, and let the first database refuse to commit beside another | It mends the two steps that were seen. Recycling, the trash, a fetch and every later deletion still go by name |
| Check before each step that the name still leads to the locked directory | It narrows the window, and does not close it |
| `openat` on the directory's descriptor | RocksDB takes only paths, and the server and the store have about 150 direct calls of `std::fs`. Each new one would be a new hole |
| `fchdir`, and relative paths | It holds one directory, and `log` and `state` may be mount points too. A library must not change its host's directory |
| A private mount namespace | It needs privileges |
| **`/proc/self/fd/N` as the directory's path** | Chosen. All code that is given the path is covered, RocksDB included |

**Two users of one anchor.** The server replaces the paths in its settings. The library cannot: a host's `Disk` may look at paths or map them, and errors must name the host's directory. So `RealDisk` translates paths under a directory for as long as it has that locked.

**What it costs.** Such paths reach messages, so each way out puts the names back: standard output and error, the log, the status and the errors of calls. The machine's record is still keyed by name.
Without `/proc`, as on macOS, paths are used by name, and only the check of each second is left.

**A wrong guess** was that a node could simply go on in the covered directory. That is safe, but it would fill the root disk unseen, and an empty node would wait beside its own volume. So it starts again.
