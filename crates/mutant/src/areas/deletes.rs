//! Bugs in deletes of many keys, which hide their rows and sweep them later.

macro_rules! deletes {
    ($($others:tt)*) => {
        declare_mutants! { $($others)* Deletes {
            /// A range tombstone also hides the rows that are put after it.
            HideLaterPuts,
            /// A sweep removes a row that was put after the leader had found its key.
            SweepLaterPuts,
            /// A large delete or compare ignores the writes that came while it was surveyed.
            IgnoreDrift,
            /// A write is evaluated without a range tombstone of its keys that has yet to be applied.
            EvaluatePastRangeTombstone,
            /// The recent rows take an entry that begins a range tombstone, and go on showing its keys.
            ShowRowsPastRangeTombstone,
            /// A read at a revision before a large delete lacks its keys.
            HideRowsInThePast,
            /// The leader notes a round as swept although one of its batches has failed.
            NoteFailedSweep,
        } }
    };
}
