# Every later backup inherited a value that its base lacked

**Cases** `backup-inherits-loss`, `base-keeps-lost-value`.

**How it showed** A sector could not be read while one backup was taken, so that backup held zeroes for a value. The cluster served the value again,
but the next backup with `--base` still lacked it, and advised deleting the key.

**Cause** A file of the base, or of an earlier try with `--resume`, was linked if its slots matched. The slot of a missing value does match.

**Fix** A backup does not use a file that misses a live value, and fetches that file's values again. A node still does, since it repairs the value later.

**Tests** `a_value_that_a_base_or_an_earlier_try_lacks_is_fetched_once_the_node_has_it_again`, which failed without the fix.

**Cost** While a value stays lost, each backup fetches the values of its blob file again, which is at most about 64 MiB.
