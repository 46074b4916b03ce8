# A caller of another release went unnoticed by `init` and by the status

**Cases** None, since they need an earlier build.

**Found by** a tester of the operator's tools.

**How it showed** Three nodes of five served on an earlier build. The other two were recovered with this one, and `init --from-seed` succeeded. The three halted, and the new cluster lacked their
last sale. And a member that was upgraded alone said that the others were silent, and pointed to the recovery from a disaster.

**Cause** A caller with another peer protocol was refused in the handshake, and only the log said so. `init` learnt of a live cluster from a field of the hello that the earlier build does not send.

**Fix** Such a caller counts as a node of a cluster that may be alive. It holds up `init`, and a member without a majority gives it as the reason.

**Tests** `init_is_refused_while_another_release_calls` and `a_member_that_was_upgraded_alone_names_the_releases_and_not_a_disaster` in `crates/cli/tests/e2e/formats.rs`.

**Cost** The old nodes must be stopped before `init`, even if they have no leader. A caller with version 1 of the peer protocol sends no hello that this build reads, and still goes unnoticed.

**The way back** Operating said that a build which refuses its peers changes nothing. That was false, because a node converts its directory when it opens it. The code still does. [Upgrading](../../docs/operating.md#upgrading) now says so, and how to go back.
