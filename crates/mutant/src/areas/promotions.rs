//! Bugs that let a promotion lose a write, or leave two clusters serving.

macro_rules! promotions {
    ($($others:tt)*) => {
        declare_mutants! { $($others)* Promotions {
            /// A leader takes writes and reads until it knows that its last entry has committed.
            ServeUntilLastEntryCommits,
            /// The old cluster applies the entries of a term that began after its last entry.
            ApplyBeyondLastEntry,
            /// An old node goes on although it has heard of a promoted successor.
            IgnorePromotedSuccessor,
            /// A standby obeys a command although it has pledged itself to a later one.
            ObeyEarlierBallot,
            /// A standby pledges itself although an earlier promotion could win without the standbys of the new one.
            PledgeBesideRival,
            /// A standby that is pledged to a forced promotion goes on taking entries.
            FollowWhilePledged,
            /// A forced promotion begins where its first standby is, and not its furthest.
            BeginAtAnyStandby,
            /// A promotion that is run again makes a new successor, although one has begun.
            IgnoreBegunSuccessor,
            /// A promotion finishes a successor although a later one has been chosen in its place.
            FinishGivenUpSuccessor,
            /// A planned promotion lets standbys take entries again, although a forced one may have claimed the archive.
            LiftHoldsOfForcedRun,
            /// A cluster hands over for a promotion that had set out to replace its predecessor.
            HandOverForAnyPredecessor,
            /// A forced promotion takes the archive from a rival that may have won.
            ClaimFromRival,
        } }
    };
}
