# After 33 restarts, a witness no longer exposed an original

**Found by** a tester of disks and the operator's procedures.

**How it showed** C moved on a snapshot, and sold a slot with A, while its first machine kept restarting its node. The original then met B, which had seen only the copy's start, and they sold the slot again.

**Cause** A disk kept its last 32 starts. Once it had dropped the one at which the copies parted, it passed for a later start of the copy.

**Fix** A disk drops no start until a majority has saved a later one. After 256 starts without that, it counts as rebooted.

**Tests** `original-outlives-its-witness-by-restarts`, `no_number_of_restarts_acquits_an_original`, and `a_sound_disk_that_restarts_often_while_a_peer_is_away_stays_confirmed`.

**Cost** Up to 26 KB more in the identity, and 7 KB in each status, during a crash loop.
