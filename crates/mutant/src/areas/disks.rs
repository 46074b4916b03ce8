//! Bugs in what a damaged, rebooted or rolled-back disk may do.

macro_rules! disks {
    ($($others:tt)*) => {
        declare_mutants! { $($others)* Disks {
            /// A node whose log may have lost entries is not put in doubt.
            NeverDoubt,
            /// A restart ends a doubt.
            ForgetDoubt,
            /// A doubt ends before the log has reached the leader's target.
            EndDoubtEarly,
            /// A doubt ends when the target is in the log, but not yet durable.
            EndDoubtBeforeDurable,
            /// In strict mode, a node votes for a log that ends before its ack mark.
            VoteBelowMark,
            /// A candidate counts its own vote as if it were not in doubt.
            OwnVoteBelowMark,
            /// The ack mark on disk is trusted although it may be too low.
            TrustStaleMark,
            /// A disk is trusted although its files show that it is a copy.
            IgnoreCopiedFiles,
            /// A disk keeps its id at another peer address.
            KeepIdElsewhere,
            /// A runtime directory confirms a disk however long ago its process ran.
            ConfirmForEver,
            /// The operator's word confirms a disk at once, although it has come from another machine.
            VouchAtOnce,
            /// The operator's word for one process confirms a later one.
            VouchForAnyProcess,
            /// A disk is trusted although a peer remembers it further along.
            IgnoreWitness,
            /// A disk compares what a peer remembers only with its latest start.
            CompareLatestStart,
            /// A starting node takes part before it has heard from a majority.
            SkipVerification,
            /// In strict mode, an entry is acknowledged after its own fsync, before the ack mark covers it.
            AckBeforeMark,
            /// A disk counts in full after a reboot, although nothing vouches for it.
            TrustRebootedDisk,
            /// A second start confirms a disk, because its runtime directory now vouches for it.
            RestartConfirms,
            /// Any leader confirms a rebooted voter, even one that has been replaced.
            ConfirmByAnyLeader,
            /// Two voters elect a leader after a reboot, without the third that their log promotes.
            IgnoreThirdVoter,
            /// One of two voters is confirmed after a reboot, without that third.
            ConfirmWithoutThird,
            /// A member's restart is noticed only by its count of opens, or once it has got further.
            IgnoreNewProcess,
            /// A late message from before a member's rollback hides all that the member sends afterwards.
            KeepOutlivedOpen,
            /// A node whose machine has lost time goes on as it was.
            IgnoreLostTime,
            /// A member is heard after a long silence, before it has seen the listener's clock.
            HearAfterSilence,
            /// A member that has rebooted never shows that a node has lost time.
            IgnoreAgeOfProcess,
            /// A late message from before a member's rollback, or one from its clone, is taken for a later process's.
            BelieveAgeOfAnyCopy,
            /// A node that has lost its log no longer knows who opened the last term of its state.
            ForgetOpeningWithLog,
            /// A relaxed cluster gives up entries that a moved directory holds.
            LongerCopyIsGone,
            /// It gives up those in the state of a disk that has lost its log.
            LongerStateIsGone,
            /// The operator's word also covers the members that a node first meets long afterwards.
            VouchCoversLateMembers,
            /// It covers every member until the node has a leader, although it has met a majority.
            VouchLastsUntilLeader,
            /// A rebooted node is confirmed by voters that would forget its start in a crash.
            ConfirmByUnsavedWitness,
            /// A node counts a start that another member has told it is superseded.
            IgnoreReportedStarts,
            /// It neither saves nor passes on what it was told of a start.
            ForgetReportedStarts,
            /// A vote or an acknowledgement counts although it has overtaken its sender's news of a start.
            CountBeforeStatus,
            /// A leader gives its commit index to a follower that has yet to hear its news of a start.
            ReadBeforeStatus,
            /// What a process has said before it was known to be superseded still counts.
            KeepSupersededReplies,
            /// A disk drops its old starts although no majority has saved a later one.
            RestartsAcquit,
            /// A disk that has had to drop such a start stays confirmed.
            ManyRestartsAcquit,
            /// A disk stays confirmed for as long as its process runs.
            LeaseLastsWhileRunning,
            /// It stays confirmed while its log hangs.
            HungLogRenewsLease,
            /// It stays confirmed while it hears no majority.
            SilenceRenewsLease,
            /// Each restart gives a node that hears no majority another five minutes.
            RestartRenewsLease,
            /// A rebooted node elects a log that ends before a commit which its machine or the archive has.
            IgnoreKnownCommit,
            /// It does not wait for the archive's answer.
            ElectBeforeArchiveAnswers,
            /// A log that ends before the node's own state is taken for sound.
            TrustLogBehindState,
            /// A start that ends before its first tick renews the lease.
            FailedStartRenewsLease,
            /// An empty disk comes back under the id of the one that it replaces.
            ReuseDiskId,
        } }
    };
}
