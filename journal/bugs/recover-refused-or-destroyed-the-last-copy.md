# `recover` refused the last copy, or destroyed it

**Cases** `seed-deletes-later-writes`, `survivor-with-rot`, `lagging-last-copy`, `state-without-log-refused`, `pruned-last-copy`.

**How it showed** After a disaster, the only disk had one flipped bit in one value. `recover` refused all of it. If the log still began at the first entry, it
deleted the state, and `init` then reset the log: 121 of 128 intact rows ended on no disk. It also refused an intact state whose log was gone, or had
skipped ahead of it.

**Cause** `recover` knew only a state that was whole or corrupt, needed the log for its identity, and kept nothing that it did not use.

**Fix** One rule: it takes all that can be read, names the rest, and sets aside what it gives up. It chooses between the live state, the one in `damaged/` and a
rebuild from the log. A damaged state is written again from its readable rows and values, with a sound slot for each lost value, so that other members can copy it
even if a slot was damaged. A disk without a log takes its cluster from its state, and its name from its first start.

**Tests** All of `crates/cli/tests/e2e/last_copy.rs`, of which `with_any_one_file_damaged_all_else_is_served_and_what_is_lost_is_named` flips a bit in each file, and
deletes each. Each of them failed on the binary from before the fix. `crates/store/src/tests/readable.rs` needs the fix to compile.

**Cost** A recovery from a damaged state writes its tables again, and needs room for them and for each damaged blob file. The tools now check each value against its slot.
