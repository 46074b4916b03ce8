# `verify` passed damage, and `recover` and `restore` kept quiet about lost values

**Cases** `verify-passes-damage`, `lost-value-unmentioned`.

**How it showed** `verify` exited with 0 on a flipped bit in `meta.a`, in `list.a` and in the MANIFEST, and on a backup that lacked a value. With a lost value,
`recover` said that the disk held everything, and `restore` said nothing.

**Cause** `verify` asked only whether a mirrored record could be read from either copy. The tools checked whole files, and a file that holds a lost value is sound.

**Fix** The log's inspection lists the copies that it could not read. `verify`, `backup` and `recover` check each row's value against its slot, and name the keys that lack one.
`verify` fails on those. `restore` prints their revisions. It also reads the log's record of truncations and the logs that a node has emptied, which it passed over at first.

**Tests** `verify_fails_on_a_flipped_bit_in_any_file_that_a_node_relies_on` and `every_command_mentions_a_value_that_is_lost_and_verify_fails`. Both failed on the binary
from before the fix. So did `verify_fails_on_damage_in_a_log_that_was_emptied`.

**Cost** `verify` now also fails after a power cut that tore one copy of a mirrored record, until the node has been started.
