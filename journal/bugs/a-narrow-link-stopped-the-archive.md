# A narrow but sound link stopped the archive

**Found by** a tester of the operator's tools.

**How it showed** Over 8 or 16 Mbit/s, three members sent 440 MiB of a 64 MiB backlog and archived nothing. `verify` failed, and `restore` crawled.

**Cause** Each request had 30 s in all. Many large ones shared the link, ran out of time together, and began again. Since the archive stood still, every member sent the same runs.

**Fix** A reply may take any time, if it does not stand still for 30 s. An upload's limit grows with its size. Runs begin at 256 KiB after a failure, and grow while each takes under a second or two.

**Cost** A server that takes an upload of 8 MiB and never answers holds that member up for five minutes. `AWS_TIMEOUT` and the library's other undocumented settings for connections no longer apply, apart from its proxy and its two for TLS.

**Tests** `archive-*-over-a-narrow-link`, `a_request_may_take_long_but_not_stand_still`, `five_members_send_a_backlog_over_narrow_links_less_than_twice`
