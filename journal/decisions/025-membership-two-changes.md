# 25. Two changes of membership in a row

## The problem

Removing the rule "a leader changes no membership before it has committed in its term" passed 43,000
seeds and every test. Either the rule was needless, or the tests never met its case.

Our first guess was the well-known bug in single-server changes: two leaders propose rival changes, and
each counts a majority of its own. That cannot happen here, because a membership takes effect only when
it is committed, and the old majority that commits one rival excludes the other.

The rule did something else. A node acts on the newest membership that it *knows* to be committed, and it
learns that from the commit index in an append. A leader that has restarted has forgotten its commit
index. If it proposes a change at once, a follower can store two changes, know of neither, and still help
to commit the second. That follower counts the voters from before both changes, and a majority of those
need not overlap a majority of the present ones.

At `4fc1ac7`, a story in `crates/lab/src/sim/tests/membership.rs` lost an acknowledged write that way
without the rule, and kept it with the rule.

## The bug that this found

The rule was not enough. If the leader proposes the second change *before* it restarts, it obeys the rule,
and still sends both changes with a commit index of zero. The same story then lost an acknowledged write
in strict mode with every rule in force. It needs two changes, a restart of the leader between proposing
and committing the second, and a follower that gets appends but no reports. Reports travel on another
connection, so that can happen. Random runs never met it: they never shrank a cluster by two, and they
cut both connections together.

| Option | Verdict |
|---|---|
| At start, raise the commit index to the adopted membership | Covers the story. It leaves the follower's safety to the leader's memory, and a leader may have adopted a membership from a report before it held the entry |
| Store the proposer's commit index in the membership entry | Sound, but it changes a stored format in order to say what is already implied |
| Take a membership that another follows in the log as committed | Chosen. It is local, needs no new field, and holds because only one change is ever in flight |

Only the last was built.

## What the original rule is now

With the fix, the first story no longer loses a write without the rule, and we know of no run that does.
The rule stays as a second defense, since it costs one round trip after an election. The simulator checks
it directly at each proposal, so random runs notice its removal. The fix has a switch of its own,
`AdoptPredecessor`, and the story loses the write without it.
