# Some clients' large replies broke a standby's link

**Found by** a tester of the limits, and a tester of the regions.

**How it showed.** Six clients of a standby read 15 MB each, which it had to get from its source. The sources dropped it 26 times in 15 s, and 372 of 616 small puts of other clients ended as `UNKNOWN`.

**Cause.** Nothing was reserved for the reply to a call that a standby passes on. The only bound was to drop the link once 64 MiB were unsent, however fast the standby read.

**Fix.** A source has 32 MiB for the large replies of all its standbys. A write reserves its room before it runs, and a read once its size is known. A call without room is refused as overload, and such replies no longer count towards dropping the link.

**Tests.** `only_a_large_reply_is_refused_for_the_large_replies_of_others`, and the cases `standby-large-*` and `regions-past-reads-break-a-standbys-link`.

**Cost.** Large calls through standbys may be refused, and a refused read has run in vain. A standby that stalls keeps its room until its link times out.
