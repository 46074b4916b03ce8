# One hung donor stopped a transfer that did not need it

**Cases** `hung-donor`.

**How it showed** A disk was being rebuilt from three followers, when the state's disk hung on one that only helped with values. The rebuild stood still for five minutes.

**Cause** A donor that is working on a reply says so, and is then awaited for five minutes. That suits the first donor, which may be taking a snapshot. The others had the same time.

**Fix** A further donor has 10 s for each request for values. If it misses that, the others give its share, and it is left alone for five minutes.

**Tests** `a_transfer_goes_on_without_a_further_donor_whose_reads_hang` in `cli/tests/e2e/hung_state.rs` was seen to fail without the fix.

**Cost** A helper whose `--background-rate` is below about 600 KB/s is left out too. A *first* donor that hangs is still awaited for five minutes before another is tried.
