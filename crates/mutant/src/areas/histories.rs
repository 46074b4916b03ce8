//! Bugs in how two logs are compared, and in how a node catches up.

macro_rules! histories {
    ($($others:tt)*) => {
        declare_mutants! { $($others)* Histories {
            /// A node that has crashed goes by the commit in its identity, which may be seconds old.
            ForgetCommitInMark,
            /// No log grows without a leader.
            NeverExtend,
            /// A node forgets where a term began, if its log loses that term before the record has it.
            ForgetPendingTerms,
            /// After a long absence, minutes of lost time pass for drift.
            TrustLongDrift,
            /// A rebooted voter is elected although only a learner may have the last writes.
            IgnoreLongerLearner,
            /// A log is extended by entries that follow another entry than its last.
            ExtendAnyLog,
            /// A state that is ahead of the log is not treated as a snapshot.
            IgnoreStateAhead,
            /// A node drops the log that its fetch will cover, although no majority has a state that far.
            FollowFetchTooFar,
            /// A full follower gives up its log, although no majority has a state and a log beyond it.
            SkipWheneverFull,
            /// A node keeps committed entries that contradict the leader's log.
            KeepDiverged,
            /// A strict node sets its data aside when its committed entries are contradicted.
            WipeWhenContradicted,
            /// Such a node keeps the uncommitted entries that it has proposed.
            KeepProposalsAfterLostTime,
            /// A relaxed leader wins an election in doubt with proposals that only it holds.
            KeepUnsharedProposals,
            /// A relaxed leader that keeps such proposals reports a loss only after them.
            ReportLossAfterProposals,
            /// Followers that have all lost power go on following their relaxed leader.
            FollowAlone,
            /// Such a leader does a write again whose entry it has given up.
            RepeatGivenUpProposals,
            /// A new process takes entries from a leader that has yet to see its clock.
            AppendBeforeAnswer,
            /// Two entries at one position are taken for the same, whatever their hashes.
            NeverCompareEntries,
            /// An entry's hash does not cover the entries before it.
            NoLinks,
            /// A follower stores entries after a fork of the leader's log.
            AppendToFork,
            /// A candidate counts the vote of a log that has forked from its own.
            CountForkedVote,
            /// A leader counts the acknowledgement of a log that has forked from its own.
            CountForkedAck,
            /// A rebooted voter is confirmed on the word of one whose entries the leader has forgotten.
            ConfirmBesideFork,
            /// A node takes a checkpoint although the leader has forgotten the term of its last commit.
            TrustForgottenTerms,
            /// A record of terms that starts late is never completed from another member's.
            KeepShortRecord,
            /// A follower takes up the record of terms in a status that has arrived late.
            TakeUpOutdatedRecord,
            /// A strict node fetches a state once it has a directive, although that had no record to compare.
            FetchAfterAnyDirective,
            /// It takes an entry of the leader's term in its log for such a comparison.
            FetchInSameTerm,
            /// A strict node that has lost its state fetches one before it has compared its log with the leader's.
            FetchWithoutComparing,
            /// A strict node stores entries after one whose hash it lacks, before it has the leader's directive.
            AppendWithoutComparing,
            /// A follower takes its last entry for committed because the leader holds it too.
            CommitAnySample,
            /// A node takes a checkpoint before it has saved who opened its last term.
            SaveOpeningsLate,
            /// A node whose log is empty keeps no hash of its base.
            ForgetHashOfBase,
            /// No hash outlasts its entry, except in the state, and no meeting is remembered.
            KeepNoRoundSamples,
            /// A member that is behind the log takes the state of a leader that has forgotten their last meeting.
            KeepNoMeetings,
            /// A member halts for a meeting that the leader has forgotten, although another remembers it.
            HaltOnLeadersWordAlone,
            /// No byte is kept of the entries that an absent member misses.
            KeepNoTrail,
            /// A member that is behind gives up its log before those bytes have arrived.
            SkipBeforeTrailArrives,
            /// A node takes a checkpoint from a majority that has led the term of its last commit a second time.
            TrustRepeatedTerm,
            /// A rebooted node serves from its own state once it has caught up with any leader.
            ReplayUnconfirmed,
            /// A restarted node shows its state without asking a quorum for a later term.
            ReplayInAnyTerm,
            /// A node takes a peer's word that a position is committed, whichever entry it holds there.
            CommitByPosition,
            /// A node that finds a fork of its term gives up its own entries.
            GiveWayAtFork,
            /// A leader halts for a fork that a replacement disk has brought along.
            HaltForStandIn,
            /// A relaxed node does not record who opened each term.
            NoOpeningsIfRelaxed,
            /// A relaxed node is in no hurry to save its first commit of a term.
            SaveCommitTermLate,
            /// A node does not compare its record of terms with that of a disk which has given up its id.
            IgnoreRecordOfUnseated,
            /// A leader goes on although a member has more entries of its term than it has itself.
            IgnoreLongerLog,
            /// A node takes a checkpoint whose rows contradict its own.
            IgnoreContradictedRows,
            /// A node takes a checkpoint whose landmarks contradict its own.
            IgnoreLandmarks,
            /// A node that gives up its log for a checkpoint forgets what it held as committed there.
            ForgetCommitBeforeGap,
        } }
    };
}
