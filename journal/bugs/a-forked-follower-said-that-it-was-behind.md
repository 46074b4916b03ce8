# A follower that had forked from its leader said that it was only behind

**How it showed.** Two of three were rolled back, sold slots again in the same term, and trimmed their logs. The third had the only copies of the first sales. It took nothing from them, but did not halt either.
Its status said that it was behind and came no closer, and told the operator to check disks and `--background-rate`. One who replaced that disk would have erased those sales.

**Cause.** A follower halts for a fork only once a later term has outvoted it. In the same term that is left to the leader, which cannot see a fork that only the [round samples](../decisions/363-round-samples.md) show.
The status named a fork only while there was no leader. Every scenario for the samples restarts the others to outlive the witness's testimony, so each had a later term.

**Fix.** A node remembers each member that has forked, and says so if its leader is among them. It still halts only after the next election, since the rule for that is unchanged.

**Test.** `meeting-a-leader-that-has-forked-in-its-term`. No process can be restored with its memory there, so the witness is made to forget its testimony.
