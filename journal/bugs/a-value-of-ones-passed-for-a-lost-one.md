# A value that `recover` had named as lost came back on some members

**Cases.** None. `a_flipped_bit_in_any_file_costs_only_what_is_named` failed once on a busy machine: a new member counted 38 lost values, and the seed 39.

**Cause.** A rescue gives a lost value zeroes, and a slot that they do not match. It made that slot from bytes of 1. One of the 39 values really consisted of such bytes, so a copy of it in the
state that had been set aside matched the slot, and was sent to the new member. The bytes were right, but the members disagreed about the key. Most likely the collector had usually removed that copy by then.

**Fix.** The slot has the hash of an empty value, which no value of its length matches.

**Test.** `no_bytes_pass_for_a_value_that_a_rescue_has_named_as_lost`.

**Cost.** None.
