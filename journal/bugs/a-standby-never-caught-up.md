# A standby never caught up, and refused a watch that a member serves

**Found by** [the attack on standbys](../runs/attack-on-standbys.md). Each test is an outside case that failed before its fix.

| How it showed | Cause | Fix |
|---|---|---|
| `standby-narrow-link`: at 2 Mbit/s, a standby that had missed 2 MB never caught up. | Only a whole message counted as a sign of life. A batch of 1 MiB took longer than the 2 s after which a source is given up, and began again on the next link. A lossy link between regions can be that slow. | A part of a message counts too. It catches up in 9 s. |
| `standby-source-cut-off`, `standby-disk-hang-log`: its source had lost the members, or had a hung log, and still answered. The members were in reach, but had dropped the next entry. The standby served nothing for as long as that lasted. | A fetch was considered only by a standby that had no source at all. | After 10 s without anything useful, it fetches from a source that has a leader. A shorter wait would cost it its log whenever a source with a longer one stumbled. |
| `standby-watch-from-fetched-revision`: a watch from the revision of a read, as Patroni makes it, was "compacted" on a new standby. | A member asks the others for the entry just before its log. A standby has no others, so it asked nobody. | It asks its source. A source that has fetched at that same revision lacks the entry too. |
