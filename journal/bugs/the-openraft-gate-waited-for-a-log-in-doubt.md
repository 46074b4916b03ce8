# The openraft gate waited for a log that was in doubt

**Found by** a tester of [the gate](../decisions/287-a-gate-for-openrafts-network.md) (`openraft-damaged-log-is-the-longest`).

**How it showed** Three members lost power, and the longest log had a damaged end. All three were up, and nobody campaigned.

**Cause** The other two took that log as their bound, and its member could not be elected while it was in doubt.

**Fix** A member in doubt testifies to no log.

**Test** `rebooted_members_do_not_wait_for_a_longer_log_that_is_in_doubt` fails without the fix.

**Cost** None beyond the known gap for an old disk beside a damaged log.

## What that tester found besides

Neither was attempted, for lack of time.

- `openraft-back-on-the-old-host`: the first machine's runtime directory vouches for the original of a moved member without any limit. The server's rule would close it: that word lapses after five minutes, and a moved member waits as long.
- A leader that removes itself is no voter of the newest membership, so the gate does not ask it, although it still counts a forgotten acknowledgement. `openraft-old-disk-beside-a-leaving-leader` shows it. To count that leader's log could make the others wait for a log that cannot be elected.
