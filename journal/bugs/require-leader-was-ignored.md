# Only watches honoured "require a leader"

**Cases.** `require-leader-is-ignored`.

**How it showed.** A node that had been cut off for 4 s showed a sold slot as free, to a serializable read that required a leader.

**Cause.** The metadata `hasleader` was read only for `Watch`, and a new watch was served for 2 s before that was checked.

**Fix.** Every call that has it gets etcd's "no leader" from a node that neither leads nor has heard back from its leader lately.

**Tests.** `serving::a_call_that_requires_a_leader_is_refused_by_a_node_that_has_none` fails without the fix.

**Cost.** As in etcd, such a call now fails during an election, where it used to wait.
