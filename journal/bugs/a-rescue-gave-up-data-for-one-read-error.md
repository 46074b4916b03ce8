# A rescue gave up data for one read error

**Cases** None.

**Found by** a developer.

| What failed | What happened | Fix | Test |
|---|---|---|---|
| One read of the log, in `recover` or `backup --local` | Rows and values that the log could have supplied were named as lost | The read is tried twice. So is that of a table or the MANIFEST, which has no test | `one_read_error_in_the_log_costs_a_rescue_nothing` |
| Examining a table, in a state without a MANIFEST | The table was passed over | The rescue fails, unless the inode is on a bad sector | `a_rescue_without_a_manifest_passes_over_no_table_that_it_cannot_examine` |
| RocksDB's own opening of `CURRENT` or the MANIFEST, or its reading of a new `OPTIONS` file | It reports an invalid argument, which counted as damage | Those messages count as I/O errors | `a_failed_open_that_rocksdb_blames_on_its_options_is_no_damage`, which checks only the messages |
| The only good copy of the log's meta record | `recover` failed, and named no way on | It says to move that file away if the error lasts | `a_recovery_says_how_to_get_past_a_vote_that_cannot_be_read` |

Each test was seen to fail without its fix.

**Cost** A rescue reads each bad sector twice.

**The first fix left out the blob files**, as a tester of the fixes found. If a file had one damaged value, one failed `open` cost a recovery all 48 of its values.
Each open and read of a salvage is now tried twice too. `one_read_error_hides_no_value_from_a_salvage` was seen to fail without that. It injects only failed reads.
