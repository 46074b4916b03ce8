# `recover` joined a state to the log of another cluster

**Cases** None.

**Found by** a developer.

**How it showed** A directory had one cluster's state, and another's log that had lost both copies of its identity. The seed had the first one's early writes, and the other's later ones.

**Cause** Without an identity, only the position of the state's last entry tied the two together. Young clusters have the same terms at the same indexes.

**Fix** A log does not continue a state if it has another entry at the index of that state's membership.

**Tests** `a_recovery_joins_no_state_to_the_log_of_another_cluster` was seen to fail without the fix.

**Cost** None. A log that no longer has that index is still judged by the position alone.

## If the log has been trimmed

One of the state's rows that names an entry of the log must be in that entry. Since there may be no such row, the log's last change among the applied entries must now be in the state too.
`a_state_that_has_deleted_its_keys_lacks_the_last_change_of_another_log` shows that only the second rule catches its case. A log that shares no change with the state leaves nothing to compare.
