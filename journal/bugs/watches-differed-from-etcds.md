# Watches and observers gave answers that etcd would not

**Found by** the testers of clients, of known bugs and of long random runs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `proxied-feed-falls-silent`: after a delete of 38 MB, a watch through etcd's proxy showed nothing more. | The proxy always asks for `prev_kv`, and over 32 MiB of those cancelled the watch. | Such a revision is sent in pieces, as a large delete is. | `previous_values_of_any_size_are_sent_and_are_those_of_the_revision_before` |
| If a transaction put a key and deleted it, the deletion's `prev_kv` was the row just put. etcd 3.4.23 shows that of the revision before, or none. | Events took the row that their effect replaced. | They take the row before the entry. | The same |
| `future-watch-resumes-early`: a watch from revision 43 resumed at 4. | `created` named the present revision. | It names the revision before the start. | `no_header_is_ahead_of_what_its_watcher_has_been_sent` |
| One negative revision or id ended all watches of a stream. | It was an error of the call. | That watch alone is cancelled as "compacted", and a negative id other than -1 is served. | `a_negative_revision_or_id_ends_no_other_watcher` |
| `Observe` skipped a leader after a large delete. | It learned the revision of a change by encoding its event, and went to the present if that needed the disk. | It takes the revision without encoding. | `an_observer_skips_no_leader_after_a_large_delete` |
| `observer-without-a-leader`: `Observe` and `LeaseKeepAlive` with `hasleader` stayed open on a node that was cut off. | Only watches looked after they had begun. | All three share one wait. | `open_streams_that_require_a_leader_end_when_there_is_none` |

The recorder in `soak` had only counted skipped leaders, old values of campaigns and such `prev_kv`s. It now fails for each.

**Cost** The header of `created` can be ahead of the present revision.

**A fix that was undone** A slow node serves a watch from before an acknowledged `Compact`, with the right events. A linearizable read before the verdict cured that. But `created` is sent before the verdict,
so a later `Compact` then cancelled 30 of 60 watches that were already open, as the tester of the fixes found (`open-watch-is-compacted`). That is worse. A right fix must hold `created` back.
