# Missing spans were forgotten, or answered from

**Found by** a tester of the fixes to rescues. The developer who fixed them found the seed's record and the lease's keys by reading.

| How it showed | Cause | Fix |
|---|---|---|
| `spans-of-an-old-seed`: a sold ticket was sold again | A seed of version 0.1 made a cluster of version 10, which has no list of spans | A node that starts on a seed with gaps raises the seed's version, as `recover` now does |
| `second-rescue-forgets-spans`: the same | The list is one row, and was in the bad block. A seed's own record of its gaps could go in the same way | Each table's properties repeat both, as they do the clears. If that copy is lost too, all keys are a span |
| `span-answers-a-delete-and-a-watch`: a sold ticket "did not exist" | Only reads and compares were refused | Deletes, watches and the keys of a lease are refused too |

**What was weighed** `init` could have refused an old seed, which would cost the operator a step in a disaster. A delete could have been served with an error in place of its count, but an error that says "applied" is a trap for every client.

**Tests** `a_span_that_was_never_released_outlasts_damage_to_its_list`, `the_spans_of_a_seed_outlast_damage_to_their_record`, `the_missing_spans_of_a_seed_from_version_0_1_are_refused` and
`nothing_is_read_or_sold_in_a_missing_span_until_the_operator_releases_it` were each seen to fail first.

**Cost** To delete a key before the release, an operator puts it with a lease, and revokes that. If version 0.1 has also run `init`, it has erased the seed's record, and nothing can refuse those spans.

## Two finds by a tester of that fix

| How it showed | Cause | Fix |
|---|---|---|
| `old-seeds-spans-are-forgotten-by-a-second-rescue`: a double sale | A table of version 0.1 copies only its clears, and passed for one without a list | A property marks the wider copy. Without it, a disk that may be a rescued seed gets a span of all keys |
| `span-from-the-first-key-stops-backups`: backups and `MemberList` gave `DATA_LOSS` | They learnt the present revision by reading the key `\0` | They read an empty range |

Both cases failed first. `a_copy_of_the_clears_alone_does_not_show_that_a_seed_had_no_spans` and `a_cluster_that_refuses_all_keys_still_gives_a_backup` were not run without the fixes.
A second run of an interrupted rescue of version 0.1's tables may now name that span too, and so ask for consent again.

A later merge dropped the refusal of a lease's keys. Another tester found that, and it is back.
