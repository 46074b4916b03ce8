//! Bugs in how a cluster is created, changed or replaced, and in whom a node believes.

macro_rules! members {
    ($($others:tt)*) => {
        declare_mutants! { $($others)* Members {
            /// In relaxed mode, a node acknowledges any number of entries past its last fsync.
            NoAckWindow,
            /// A removed member's empty disk does not answer the sole voter that waits for it.
            EmptyDiskIgnoresSoleVoter,
            /// An empty disk joins a caller that the nodes in its settings do not know.
            JoinAnyCaller,
            /// An empty disk joins any caller while the nodes that it knows of are down.
            JoinUnopposedCaller,
            /// An empty disk believes no member that only its machine's record names.
            EmptyDiskIgnoresRecord,
            /// A rebooted sole voter serves although its machine has recorded a later membership.
            SoleVoterIgnoresRecord,
            /// It does so if that membership has no other member.
            RecordOfOneIsIgnored,
            /// A machine records the membership of a disk that may be an old copy.
            RecordUnconfirmed,
            /// A machine records a membership before its disk has saved it.
            RecordUnsaved,
            /// A status shows a membership that is not saved yet.
            ShowUnsavedMembership,
            /// A seed promotes the first learner that has copied its state.
            PromoteBeforeMajorityHasSeed,
            /// After a reboot, a sole voter believes what the operator has overruled.
            ForgetOverruledTestimony,
            /// A cluster is created although some initial members are missing.
            InitWithMajority,
            /// Empty disks create a cluster without the operator's request.
            InitUnasked,
            /// An empty disk gives an existing cluster no time to call it.
            InitWithoutListening,
            /// A leader changes the membership before it has committed an entry of its own term.
            ChangeBeforeCommit,
            /// A node that holds two new memberships does not take the earlier one as committed.
            IgnoreSupersededMembership,
            /// A node ignores the members that were added while it was away.
            IgnoreLaterMembers,
            /// A node that has rebooted takes part before members that it has forgotten can call.
            ServeWithoutListening,
            /// An empty disk takes up the membership of any cluster that it hears.
            JoinUnadmitted,
            /// An empty disk takes the invitation of a cluster that never had a seat on its command line.
            TakeAnyInvitation,
            /// A cluster is created from a seed whose state is not what the recovery said.
            InitFromPartialSeed,
            /// An empty cluster is created although the operator expects a seed.
            InitWithoutSeed,
            /// A cluster is made from a seed although its members' clocks disagree.
            IgnoreClocks,
            /// A cluster is created from a seed although another that has a leader is heard.
            InitBesideLiveCluster,
            /// A recovery reports a loss that starts after its log, and not after its last known commit.
            ReportLossFromLogEnd,
            /// A recovery reports only its own loss.
            ForgetEarlierLosses,
            /// A relaxed state is taken to know every loss, although its membership is of an earlier term.
            TrustLossesOfEarlierTerm,
            /// A cluster that is made from a seed goes on with the next revision.
            NoRevisionJump,
            /// A node goes on although a successor of its cluster answers at a member's address.
            NoFence,
            /// A starting node takes part before it has dialled every member.
            ServeBeforeDialling,
            /// A node that has stood still goes on at once.
            ServeOnWaking,
            /// It goes on once any member's address has refused, although another member has yet to answer.
            WakeAtAnyClosedAddress,
            /// It goes by addresses that refused before it stood still again.
            KeepClosedAddresses,
            /// A change of membership is acknowledged while only the leader knows that it has committed.
            AnswerChangeAtCommit,
            /// A successor that answered under a member's name counts, whatever address was dialled.
            FenceByNameAlone,
            /// Any later membership lifts a halt for a successor.
            LiftHaltOnAnyChange,
            /// `init` overlooks a live cluster whose calls are refused.
            IgnoreRefusedCallers,
            /// A node takes a membership from a disk that it knows to be an old copy.
            LearnFromOldCopy,
            /// A sole voter ignores the former members that show its disk to be a copy.
            IgnoreOutsidersTestimony,
            /// A rebooted sole voter serves before the other nodes that it knows of have answered.
            SoleVoterAsksNobody,
            /// A node that has a leader takes a membership from any other voter.
            BelieveBesideLeader,
            /// A node takes a membership on the word of one outsider.
            BelieveOneOutsider,
            /// A seed reports only the losses that its log has noted, although its state may be further on.
            TrustLossesOfLog,
            /// A seed reports no loss among its own revisions, although it has met another history of them.
            ForgetOtherHistory,
            /// Voters that have the state are removed while most of the rest are still fetching it.
            RemoveLastCopies,
            /// A restart ends the halt for a successor.
            RestartEndsHalt,
            /// The leader raises the cluster's version without asking what its members run.
            FinishWithoutEveryMember,
            /// A node stores a membership of a version that its program lacks.
            StoreLaterVersion,
            /// A node takes such a membership from a peer's status.
            AdoptLaterVersion,
            /// A raise that never committed still makes the old program refuse the disk.
            KeepFailedRaise,
        } }
    };
}
