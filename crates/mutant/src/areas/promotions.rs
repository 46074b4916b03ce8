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
            /// A planned promotion waits for a leader that held standbys cannot follow.
            KeepHoldsOfForcedRun,
            /// A command without `--accept-loss` finishes a forced successor that does not serve.
            FinishWithoutConsent,
            /// A standby joins a forced successor although it hears from the old cluster.
            BeginBesideLeader,
            /// A standby takes no notice of a leader that it cannot follow.
            HearOnlyWhileFollowing,
            /// A standby is forced without having tried the members that its list of sources lacks.
            AskOnlyListedSources,
            /// A standby takes a cluster that refuses it for a lost one.
            TakeRefusalForLoss,
            /// A voter of a forced successor that has never served stops the members that dial it.
            AnnounceUnservedSuccessor,
            /// A planned promotion reserves nothing in the archive.
            MoveWithoutReservation,
            /// A forced promotion gives up writes that the archive has.
            IgnoreArchivedWrites,
            /// A source takes a standby's change of the cluster, whichever cluster that was for.
            RelayToAnyCluster,
            /// A disk that has lost its log takes the last entry in its state for its own membership.
            StayInPredecessor,
            /// A cluster hands over for a promotion that had set out to replace its predecessor.
            HandOverForAnyPredecessor,
            /// A promotion goes on although a rival that may have won has the archive.
            ClaimFromRival,
        } }
    };
}
