//! Bugs in how requests are evaluated, and in what a read is shown.

macro_rules! ledger {
    ($($others:tt)*) => {
        declare_mutants! { $($others)* Ledger {
            /// A request does not see the entries that are sequenced but not yet applied.
            IgnoreOverlay,
            /// An applied entry leaves the overlay while an older read is outstanding.
            PruneUnderRead,
            /// Pruning an entry from the overlay also drops later changes to the same key.
            PruneLaterWrites,
            /// An `Add` stores a sum that is out of its bounds.
            AddIgnoresBounds,
            /// A read sees recent rows although the store lacks an entry before them.
            ShowRowsPastGap,
            /// A read sees recent rows in place of the store's later ones.
            PatchOverLaterView,
            /// A range sees only those recent rows that an earlier one has seen.
            RangeMissesNewestRows,
            /// What was read for one term's sequencer is judged by another's.
            AcceptForeignTicket,
            /// A node reads at a revision whose undo records it has dropped.
            ReadBelowFloor,
            /// A read at a past revision shows an old row that was put only after that revision.
            ShowRowBeforeItsPut,
            /// A revision can still be read after it has been compacted.
            ReadBelowCompaction,
            /// A watcher that asked for previous rows is sent the events that other watchers get.
            OmitPreviousRow,
            /// The index of the watchers finds none that watches a range.
            IndexOnlySingleKeys,
            /// A watcher that has yet to be sent the events of one read is moved on to those of the next.
            ForgetOwedEvents,
            /// A slow watcher goes on after a read that has left the node's memory.
            SkipForgottenRead,
            /// A watcher that skips a stretch of the log also skips the next entry.
            SkipBeyondDigest,
            /// A stream's progress is reported while one of its watchers is behind.
            ReportPastLaggard,
        } }
    };
}
