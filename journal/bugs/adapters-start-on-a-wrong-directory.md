# The adapters started on directories that they could know were wrong

**Cases.** `moved-old-copy`, `raft-rs-other-members-directory`.

**How it showed.** A directory was copied, the member ran once more on the original and voted, and the operator then started the
copy as `Moved`. The vote was forgotten. And member 2 started on the log of member 3, without its own votes and acknowledgements.

**Cause.** `Found::copied` gave one sign of a copy, and preferred "these are other files" to "the runtime directory remembers a later
state". `Moved` accepted either. Neither adapter stored the member's id.

**Fix.** The runtime directory's proof takes precedence, and `Moved` accepts only other files. Both adapters store the id beside the
vote, and refuse another with `OtherMember`. A log that has no id takes the first that opens it. openraft does not tell its store
the id, so the host passes it to `LogStore::open_as`. `LogStore::open` still works, and checks no id.

**Tests.** `copy_that_is_known_to_be_old_is_refused_even_as_moved` and raft-rs's `member_refuses_the_directory_of_another` failed
without the fix. openraft's test of that name needs the new call. `log_that_names_no_member_belongs_to_the_first_that_opens_it`
guards the old record.

**Cost.** Format: the raft-rs record begins with `raft-rs2`, so an earlier build refuses a log once this one has opened it.
