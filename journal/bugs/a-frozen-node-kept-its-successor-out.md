# A frozen node kept its successor out

**Cases.** `frozen-node-blocks-successor`.

**How it showed.** n3 froze, and its host name was moved to an empty machine. The others refused that machine as a copy for as long as we watched.

**Cause.** The frozen machine's kernel kept the connections open, so nobody dialled the name again.

**Fix.** A node that refuses a caller as a copy dials that name's address once more, at most once a second. It gives up its connections if another process answers.

**Tests.** `a_silent_occupant_is_given_up_once_a_refused_caller_answers_at_its_address`, which was seen to fail without the fix, as was the case.

**Cost.** None.
