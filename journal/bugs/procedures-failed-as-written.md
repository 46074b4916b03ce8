# Procedures failed as the manual gave them

**Found by** the testers of the tools and of rights. The last two rows come from reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `upgrade finish` and `--rejoin`, the old program refused to restore there | `state/FORMAT` stayed raised | Setting a state aside lowers it | `a_state_that_is_set_aside_takes_its_version_with_it` |
| An old program rescued a later backup as if it were damaged | It read no `LISTING` in `state/damaged` | It does now. Version 0.1 itself cannot be changed | `old-program-rescues-a-new-backup` |
| `recover` said "holds no data" of a whole log without its identity | It took a membership only from a state | It takes the log's last one. It also prefers a whole log that was set aside | `a_whole_log_without_its_identity_makes_up_for_a_damaged_table` |
| `verify` called an unfinished fetch or restore damage | It knew neither | It names both, and still fails | `verify_calls_neither_an_unfinished_fetch_nor_an_unfinished_restore_damage` |
| Renewing left the operator's certificate to expire | The script made it only once | Any run renews it after half a year | `renewal-leaves-out-operator` |
| A state was joined to another cluster's trimmed log that had lost its identity | Only memberships were compared | A row is compared with the entry that put it | `a_recovery_joins_no_state_to_the_trimmed_log_of_another_cluster` |
| A `--runtime-dir` could reach a disk through a missing folder and `..`, and `[::ffff:127.0.0.1]` got a false warning | Neither was normalised | The first is refused, and the second counts as loopback | `a_runtime_directory_cannot_reach_a_disk_through_a_missing_folder`, for the first |

**Cost** None that is known.
