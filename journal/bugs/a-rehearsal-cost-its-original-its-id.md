# A rehearsal cost the member that it was copied from its id

**Cases.** `rehearsal-unseats-original`.

**How it showed.** A copy of n1 was recovered and served on n1's machine, with n1's `--runtime-dir`. At its next start, n1 took its own disk for an old copy.

**Cause.** The file in the runtime directory is named after the log's id, which the seed had kept.

**Fix.** A seed's log gets a new id.

**Tests.** `a_copy_under_a_new_id_leaves_the_runtime_file_of_its_original_alone`, which has its control inside it, and
`a_seed_leaves_the_runtime_file_of_its_former_log_alone` in `crates/server/src/recover/mod.rs`, which was seen to fail without the fix. The case failed before the fix.

**Cost.** None.
