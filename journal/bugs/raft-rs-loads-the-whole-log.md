# A restarted raft-rs member loaded its whole log into memory

**Cases.** `raft-rs-long-log`.

**How it showed.** With the README's settings, the first poll after a restart read all 512 MiB of a log that had no snapshot. An
election timeout did the same, whatever the settings. With 50 GB, every start would run out of memory.

**Cause.** raft-rs reads without a limit in three places: for the committed entries of a `Ready`, before a campaign, and when a
candidate learns a commit index from a vote. The last two look for changes of membership. A host that applies later was also handed
all committed entries, however far behind it was.

**Fix.** A poll hands out at most 16 MiB, and nothing while the host has 64 MiB to apply. A node is a candidate only while the
entries that raft-rs would search are in memory. Otherwise it applies them first.

**Tests.** All four in `crates/adapters/raft-rs/tests/members/long_log.rs` failed without the fix:
`with_the_settings_of_the_readme_a_restart_does_not_load_the_whole_log_at_once`,
`an_election_timeout_does_not_load_the_whole_log_at_once`, `a_refused_vote_does_not_load_the_whole_log_at_once` and
`a_host_that_applies_later_is_handed_the_log_only_as_fast_as_it_applies`.

**Cost.** Availability: a member that has just restarted, or is more than 16 MiB behind in applying, campaigns only once it has applied
the older entries that it knows to be committed. It votes meanwhile.
