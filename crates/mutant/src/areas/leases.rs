//! Bugs that end a lease early, or keep it or its keys for ever.

macro_rules! leases {
    ($($others:tt)*) => {
        declare_mutants! { $($others)* Leases {
            /// A lease ends at its first deadline, although it has been renewed.
            ExpireRenewedLease,
            /// A put takes a lease that has ended.
            AttachToEndedLease,
            /// A leader adds the whole of its term to the stored clock each time.
            CountLeadersTimeAgain,
            /// A leader takes a jump of its clock for time that has passed.
            CountClockJumps,
            /// Advances of the leases' clock add up although none of them commits.
            CountTimeWithoutCommits,
            /// Every election gives every lease its whole TTL again.
            RestartLeasesAtElection,
            /// Leases keep their deadlines although renewals may have been lost.
            KeepDeadlinesAfterLoss,
            /// The leader never looks again at leases that it has failed to end.
            SweepPastFailure,
            /// Overload delays and refuses renewals like any other write.
            RenewalsWaitTheirTurn,
            /// A blind put replaces a row that has a lease, and leaves the key attached.
            FollowLeasedRow,
        } }
    };
}
