# The openraft adapter read back other entries than it had stored

**Cases.** `openraft-entry-changes`.

**How it showed.** With `skip_serializing_if`, the command `{book: 7}` was read back as `{release: 7}`, without an error. A
tagged enum that held a `SocketAddr` was stored and could never be decoded, so the member did not start again. `Some(None)`
was read back as `None`.

**Cause.** Entries and the vote were MessagePack with fields by position, and nothing checked that they read back. serde
also reads the inside of a tagged or flattened type as human-readable, although it had been written in the compact form.

**Fix.** Fields are stored by name and in their human-readable form. Each value is decoded before it is stored, and refused
unless it makes the same calls to a serializer as the original, and its `Debug` text has the same words. A first fix lacked
that second check, so an untagged `Book(7)` read back as `Release(7)`, and a flattened `None` as `Some`. Comparing the encoded bytes would miss `Some(None)`, and
would refuse hash maps. Entries and votes in the old encoding are still read. An old entry whose field was left out still
reads wrongly, since its bytes do not say which field that was.

**Tests.** In `crates/adapters/openraft/tests/store/payloads.rs`, these six failed without the fix:
`a_flattened_none_is_kept_or_refused`, `an_untagged_variant_is_kept_or_refused`,
`a_field_that_is_left_out_does_not_take_the_value_of_the_next`, `an_entry_that_was_stored_can_be_read`,
`an_entry_that_would_read_back_as_another_is_refused` and `hash_tables_are_kept_although_they_read_back_in_another_order`.
`a_log_with_positional_fields_is_still_read_and_appended_to` guards the old encoding.

**Cost.** Format: entries have kind 1 and the vote's record begins with `openraft2`, so an earlier build refuses a log once
this one has opened it. An entry is longer by the names of its fields, which is about 40 bytes for openraft's own. Speed:
each append also decodes the entry and formats and hashes it twice, which has not been measured. Availability: an entry is refused if a
field that serde skips shows in its `Debug` text with another value than the default, or if that text has an address.
