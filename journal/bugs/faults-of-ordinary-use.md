# Faults that users of other stores have reported

**Found by** a tester who replayed reports against etcd, k3s, RocksDB and cfssl. None lost a write. The cases are in `ordinary_use.py`, and each failed before its fix.

| How it showed | Cause | Fix |
|---|---|---|
| An authority with `C=NO+C=NO` stopped the node. Such a client was anonymous, and such a node's expiry went unnoticed. A `BMPString` gave a user's name with zeros | Three places parsed again what rustls had accepted, with a stricter library. One failed, and two took the failure for an absent field | One module reads the fields, with x509-parser, and compares names as bytes. A certificate that even it cannot read is refused, and never anonymous |
| Without hard links, a node served but gave no backup or transfer | Only the daily work fell back to a copy | One function links or copies, in pieces. A checkpoint keeps its copies when RocksDB changes its tables meanwhile. A segment that cannot be linked into `cut-off/` stays in place, as before |
| As process 1, `status` and `init` ignored Ctrl-C, and `backup` died of SIGSEGV | Linux gives process 1 only the signals that it handles | Process 1 handles the four that end a program, for every command, and exits with 128 plus the signal |
| For 512 MB, `backup` took 139 MiB, to an archive 344, and `export` 642, whatever the cgroup | Their store had a constant size | They size it as a restore does, from the cgroup: 33, 35 and 81 MiB in the smallest that they accept. The case only imitates the limit |
| kubeadm 1.34 refused version 3.5.13 | It wants 3.5.24 | We report that. No method differs between the two |
| With two learners up and two of five voters down, no page fired | The rule counted targets | Nodes export whether they vote, and how many do |
| `bench` ignored `TIDEMARK_ENDPOINTS` | It has flags of its own | They read the same variables |

[Leadership that went round](../decisions/570-few-requests-a-second.md) has its own entry.

## Older rows that ended with them

- **A patient Patroni stayed with a member that was cut off.** It moves on only when it gets no answer, and our error came before its timeout. A node without a leader now hangs up instead of answering 503, but only on Patroni's `User-Agent`.
  To hang up on everybody would take from them the reason, and the knowledge that a write did not happen. A refused stream now comes in chunks.
- **A sweep used up `--log-retain`.** The store counts the entries that only remove hidden rows, and the log keeps that much more, up to half of the spare disk. So the setting no longer bounds the log alone.
  The count is in memory, so a restart still loses such a watcher's place (`sweep-and-a-restart-outrun-a-watcher`). To count all entries during a sweep would be simpler, but would keep a busy cluster's writes too.
- [Probes](a-leader-without-large-packets-kept-its-seat.md) and [a step of the clock](setting-the-clock-deposes-the-leader.md) have their own files.
