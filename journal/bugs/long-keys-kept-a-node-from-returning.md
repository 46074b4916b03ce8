# Long keys kept a node from returning

**How it showed** Three nodes had 60,000 keys, of which 360 had 16,000 bytes. One fell behind the log, and never served again. It logged `cannot fetch the state` and a reset connection at each try.

**Cause** A [request for rows](../decisions/129-a-return-fetches-changed-rows.md) names both ends of its range, but the donor took no request of over 20 KiB, and hung up. That limit had been derived from the requests for values.
It did for keys of 1 KiB, and not once [keys could have 16](../decisions/160-long-keys.md). The receiver blamed the donor, so it did not turn to copying tables either. The still longer keys of earlier releases had the same effect.

**Fix** The limit is derived from the longest key that any release has stored (`RowRequest::BYTES_MAX`). That also covers a mend's request for a page, which names one key.

**Tests** `a_node_returns_although_its_keys_are_long`, `members_that_return_from_each_other_in_turn_keep_the_same_rows` and the outside case `returns-leave-equal-hashes`
