# A standby that stood still showed its old lag

**Cases** `record-locks-*`, by chance.

**Found by** a tester of locks, after a pause. The recorder showed it again while a standby's disk failed.

**How it showed** `/status` said 0.085 s, while the standby lacked writes that were over 0.4 s old.

**Cause** The status is the last one that the driver has published.

**Fix** The lag includes the age of that status.

**Tests** `a_standbys_lag_grows_while_its_status_is_not_renewed`

**Cost** The lag reads up to a tick higher. `ready` in `/status` can still be old, and `/readyz` cannot.
