//! Bugs in elections, commits and the confirmation of reads.

macro_rules! agreement {
    ($($others:tt)*) => {
        declare_mutants! { $($others)* Agreement {
            /// The leader still believes what a follower acknowledged before it restarted.
            NoRewind,
            /// In relaxed mode, votes in doubt count although some voter has not granted.
            NoUnanimity,
            /// A silent voter counts as a disk that is gone.
            SilenceIsGone,
            /// In relaxed mode, a candidate wins although half of the ack marks exceed its log.
            IgnoreMarksAbove,
            /// In relaxed mode, a term's first entry or a membership is acknowledged before its fsync.
            NoSyncBarrier,
            /// In relaxed mode, a change of users is acknowledged before its fsync.
            AckUnsyncedRights,
            /// A leader that was elected with votes in doubt appends no void entries.
            NoVoidEntries,
            /// Messages are sent before the term and vote in them are durable.
            SendBeforeVoteSynced,
            /// Watchers read committed indexes that the log has not written yet.
            WatchUnwritten,
            /// A node whose state has stalled goes on leading and reading.
            IgnoreStall,
            /// A leader whose log hangs stays until a follower has committed more than it has synced.
            LeadWithHungLog,
            /// A full node takes no entries although the others commit nothing without it.
            SitOutWhileNeeded,
            /// A node that has dropped appends for lack of room does not ask for them again.
            DropAppendsSilently,
            /// A voter whose log hangs counts towards the majority that has room.
            CountRoomOfHungLog,
            /// The acknowledgement of an unconfirmed voter completes a majority.
            CountUnconfirmedAck,
            /// The answer of an unconfirmed voter completes a majority for a read.
            CountUnconfirmedAnswer,
            /// Three voters shrink to two, although only one of those holds the change.
            CommitWithOldVotersAlone,
            /// Two voters commit after a reboot, without that third.
            CommitWithoutThird,
            /// Three voters whose log shrinks them to two elect a leader without one of those.
            ElectWithoutPair,
            /// A voter grants the same vote again, to a candidate that has forgotten its campaign.
            RepeatVote,
            /// A leader stays in office with a majority that is no quorum.
            LeadWithoutQuorum,
            /// A candidate counts votes that their disks may have forgotten since.
            NoRecount,
            /// Rebooted voters elect a leader although another voter answers with a longer log.
            IgnoreLongerVoter,
            /// A leader cuts off an entry that it cannot read, and all later ones, although it has the only copies.
            CutOnlyCopies,
            /// It does so because another voter's log has them, which may be damaged too.
            CutOnAnothersWord,
            /// A disk that has lost entries stands in for the one more voter that rebooted voters need.
            ExcuseBadDisk,
            /// A relaxed leader cuts off the last copies of entries that it cannot read, and the cluster reports their loss.
            CutForElectionInDoubt,
            /// While three voters shrink to two, a candidate waits for the vote of one that is in doubt beyond its log.
            AwaitPairInDoubt,
            /// Only a follower that is behind the leader's log is sent the record of terms.
            RecordOnlyIfBehind,
            /// A follower serves a read on the leader's word, without any other voter's.
            TrustLeaderAlone,
            /// A voter confirms a term although it has seen a later one.
            ConfirmOldTerm,
            /// A learner counts itself towards the majority that confirms the leader.
            LearnerConfirms,
            /// A follower confirms the leader with a majority of a membership that the leader has left.
            ConfirmWithOldMembership,
            /// A follower numbers its rounds of confirmation from the same start in every process.
            ReuseRoundsAfterRestart,
            /// A read goes by the leader's commit index, although followers count commits too.
            ReadAtLeadersCommit,
            /// A voter tells a reader only of what its present process has shared.
            ForgetSharesAtRestart,
            /// A voter that has lost entries tells a reader that it has shared none.
            ForgetSharesInDoubt,
            /// A follower counts entries that follow a change of membership with the voters from before it.
            CountPastMembership,
            /// A follower counts old acknowledgements with the voters of a later term.
            CountWithLaterVoters,
            /// A follower counts its leader's copy of an entry.
            CountLeadersCopy,
            /// A follower passes an early answer on before the entry that follows it has committed.
            ReleaseEarlyAnswer,
        } }
    };
}
