# An idle shared log carried the same entries for ever

**Found by** a tester of the libraries.

**How it showed** Four groups with meta records of 1 MB and 120 MiB of entries wrote 13 GiB in 30 s while the host was idle, and `tidy()` never returned.

**Cause** Each piece of 256 KiB was followed by the whole summary of its group. The copy then exceeded the budget, and was carried again.

**Fix** A summary now stands for at least eight times its size in entries, or for all that its group has in the older half of the stream. A `tidy` carries nothing that was written after it began.
A record for a move alone would be cheaper, but earlier builds refuse a new tag. A first version filled a load from any of the group's entries, and carried some twice.

**Tests** `log_with_large_meta_records_comes_to_rest_after_carrying`, and the case `shared-log-carries-for-ever`.

**Cost** A group with a large meta record has some entries carried earlier than needed.
