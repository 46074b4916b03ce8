# A woken node was ready, and a moved one advised a recovery

**Found by** a tester of the known bugs.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `woken-node-is-ready` | The published status, and what the node knew of its leader, were from before the pause. | A status that is 1.5 s overdue is not ready. A node that has stood still measures its lag afresh. | `a_node_that_wakes_is_not_ready_before_it_has_caught_up`. Only the case tests the status's age. |
| `moved-member-blames-the-majority` | The diagnosis ignored that the disk had left its address. | It says so, and names `member add`. | `a_member_that_nobody_answers_at_its_new_address_says_that_it_has_moved` |

A disk that is known to be an old copy likewise said that no majority was left. It now adds that the others may be serving.
