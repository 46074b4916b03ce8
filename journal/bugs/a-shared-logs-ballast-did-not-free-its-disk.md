# A shared log's ballast did not free its disk

**Found by** a second tester of the libraries.

**How it showed** After a trim of 600 MiB on a full disk, the log stopped again, and sometimes no trim fitted any more. With 1,000 meta records of 16 KiB it never opened. A member under either adapter stopped at its leader's first entry, before it could take a snapshot.

**Cause** The upkeep carried quiet groups' entries into the ballast, which was too small for one whole segment. The vote log's ballast ignored the size of the headers. And to a Raft library a refused append is fatal.

**Fix** A third file holds another segment, and room for the headers. Without its ballast the log carries in small steps, and only what leaves room for another trim. The adapters keep a leader's entries from a full log, and apply what it has.
Waiting for room inside the append would not do: it holds up openraft's core, which must also run the purge.

**Tests** `full_disk_is_freed_although_quiet_groups_fill_the_oldest_segments`, `full_disk_is_opened_although_the_headers_exceed_a_segment` and `member_with_a_full_shared_log_applies_what_it_has_and_follows_once_there_is_room`. The cases are `shared-log-carries-into-its-ballast`, `shared-log-carries-until-no-trim-fits`, `shared-log-headers-outgrow-the-ballast` and `shared-openraft-cannot-trim-a-full-disk`.

**Cost** One more segment of ballast, and six times the meta records if those are large.

## The larger ballast made a small volume useless

**Found by** a third tester. A new log on 200 MiB refused its first entry, and so did an upgraded one with 99 MiB free. Appends were refused whenever the ballast was missing, and the log's own spare segments took its room.

**Fix** They are refused only after an open has spent a ballast. A log takes one only on a volume of four times its size, and otherwise works as the last release did.

**Tests** `disk_that_cannot_spare_the_ballast_takes_entries_without_one`, and the cases `shared-log-takes-no-entry-*`.

## The logs' spare segments raced for the freed room

`full_disk_is_freed_although_quiet_groups_fill_the_oldest_segments` failed in five of 16 runs on a busy machine. Both logs reserved their spare segments as they opened, before they were told that space was short, and the vote log was never told. Both now begin short of space, and delete their free files first.
