# A linearizable MemberList lacked the change that its node had just acknowledged

**Cases.** `member-list-is-stale`.

**How it showed.** A list that followed an addition or a removal lacked it, 20 times in 20.

**Cause.** The list came from the status, which is published once a tick. The linearizable read before it proved nothing about that status,
and the leader may even have served it.

**Fix.** A node lists the latest membership that it has adopted or has acknowledged to a client. A linearizable list also waits until the published status
covers the revision of its read. A reviewer found that the first fix forgot across a restart, so every list is linearizable until the process has caught up once.

**Tests.** `members::a_list_shows_the_change_that_its_node_has_acknowledged_and_a_linearizable_one_any` and
`members::a_restarted_node_lists_no_members_until_it_has_caught_up` fail without the fix.

**Cost.** A linearizable list can take two ticks longer, and is refused after 5.1 s by a node whose state does not catch up. A node that restarts
without a majority refuses lists; `tidemark status` still shows its members.
