//! Mutants: deliberate bugs, each of which breaks one safety rule.
//!
//! A test that passes proves little unless it fails when the code is wrong. So the simulator
//! activates each mutant in turn, and requires that some check notices. A rule marks the place where
//! it can be broken with [`mutant!`]:
//!
//! ```
//! # use tidemark_mutant::mutant;
//! fn allows_vote_for(ack_mark: u64, candidate_last: u64) -> bool {
//!     mutant!(VoteBelowMark => return true);
//!     candidate_last >= ack_mark
//! }
//! # assert!(!allows_vote_for(10, 9));
//! ```
//!
//! The macro expands to nothing unless this crate's `enabled` feature is on. Only the `mutants`
//! feature of a crate that tests them turns it on, and the `tidemark` binary then refuses to compile.

use std::cell::Cell;
use std::marker::PhantomData;
use std::str::FromStr;

/// Whether the mutants are compiled in.
pub const ENABLED: bool = cfg!(feature = "enabled");

/// Runs a statement, usually a `return`, if the named [`Mutant`] is active on this thread.
#[cfg(feature = "enabled")]
#[macro_export]
macro_rules! mutant {
    ($name:ident => $bug:expr) => {
        if $crate::Mutant::$name.is_active() {
            $bug;
        }
    };
}

/// Expands to nothing, because the `enabled` feature is off.
#[cfg(not(feature = "enabled"))]
#[macro_export]
macro_rules! mutant {
    ($name:ident => $bug:expr) => {};
}

macro_rules! declare_mutants {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// A deliberate bug.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Mutant {
            $($(#[$doc])* $name,)*
        }

        impl Mutant {
            /// Every mutant.
            pub const ALL: &[Self] = &[$(Self::$name,)*];

            /// The mutant's name in the code.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$name => stringify!($name),)*
                }
            }
        }
    };
}

declare_mutants! {
    /// A node whose log may have lost entries is not put in doubt.
    NeverDoubt,
    /// A restart ends a doubt.
    ForgetDoubt,
    /// The leader still believes what a follower acknowledged before it restarted.
    NoRewind,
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
    /// In relaxed mode, votes in doubt count although some voter has not granted.
    NoUnanimity,
    /// A silent voter counts as a disk that is gone.
    SilenceIsGone,
    /// In relaxed mode, a candidate wins although half of the ack marks exceed its log.
    IgnoreMarksAbove,
    /// In relaxed mode, a node acknowledges any number of entries past its last fsync.
    NoAckWindow,
    /// In relaxed mode, a term's first entry or a membership is acknowledged before its fsync.
    NoSyncBarrier,
    /// A serializable read is served from the state as it is, although the node has shown more.
    ReadStateAsItIs,
    /// A serializable read does not wait for what the leader has shown to this node's clients.
    ForgetLeadersAnswers,
    /// The leader serves a forwarded serializable read without asking a majority.
    ForwardedReadMayBeStale,
    /// A leader that was elected with votes in doubt appends no void entries.
    NoVoidEntries,
    /// A state that is ahead of the log is not treated as a snapshot.
    IgnoreStateAhead,
    /// A node drops the log that its fetch will cover, although no majority has a state that far.
    FollowFetchTooFar,
    /// A node keeps committed entries that contradict the leader's log.
    KeepDiverged,
    /// A cluster is created although some initial members are missing.
    InitWithMajority,
    /// Empty disks create a cluster without the operator's request.
    InitUnasked,
    /// An empty disk gives an existing cluster no time to call it.
    InitWithoutListening,
    /// A disk is trusted although its files show that it is a copy.
    IgnoreCopiedFiles,
    /// A disk is trusted although a peer remembers it further along.
    IgnoreWitness,
    /// A disk compares what a peer remembers only with its latest start.
    CompareLatestStart,
    /// A starting node takes part before it has heard from a majority.
    SkipVerification,
    /// Messages are sent before the term and vote in them are durable.
    SendBeforeVoteSynced,
    /// Watchers read committed indexes that the log has not written yet.
    WatchUnwritten,
    /// A leader changes the membership before it has committed an entry of its own term.
    ChangeBeforeCommit,
    /// A node that holds two new memberships does not take the earlier one as committed.
    IgnoreSupersededMembership,
    /// A node whose state has stalled goes on leading and reading.
    IgnoreStall,
    /// A leader whose log hangs stays until a follower has committed more than it has synced.
    LeadWithHungLog,
    /// A full node takes no entries although the others commit nothing without it.
    SitOutWhileNeeded,
    /// A voter whose log hangs counts towards the majority that has room.
    CountRoomOfHungLog,
    /// A leader with a slow link or too little CPU goes on leading.
    IgnoreSlowLeader,
    /// A slow leader gives way although the followers are as slow.
    GiveWayWithoutComparing,
    /// A leader gives way because of delays that its own load explains.
    OverloadIsSlowness,
    /// A slow leader gives way although the last change of leader did not help.
    NoBackoff,
    /// After a change of leader that did not help, the leader stays even while writes time out.
    BackOffWhileWritesTimeOut,
    /// In strict mode, an entry is acknowledged after its own fsync, before the ack mark covers it.
    AckBeforeMark,
    /// A disk counts in full after a reboot, although nothing vouches for it.
    TrustRebootedDisk,
    /// A second start confirms a disk, because its runtime directory now vouches for it.
    RestartConfirms,
    /// Any leader confirms a rebooted voter, even one that has been replaced.
    ConfirmByAnyLeader,
    /// The acknowledgement of an unconfirmed voter completes a majority.
    CountUnconfirmedAck,
    /// The answer of an unconfirmed voter completes a majority for a read.
    CountUnconfirmedAnswer,
    /// Three voters shrink to two, although only one of those holds the change.
    CommitWithOldVotersAlone,
    /// Two voters elect a leader after a reboot, without the third that their log promotes.
    IgnoreThirdVoter,
    /// Two voters commit after a reboot, without that third.
    CommitWithoutThird,
    /// One of two voters is confirmed after a reboot, without that third.
    ConfirmWithoutThird,
    /// Three voters whose log shrinks them to two elect a leader without one of those.
    ElectWithoutPair,
    /// A voter grants the same vote again, to a candidate that has forgotten its campaign.
    RepeatVote,
    /// A member's restart is noticed only by its count of opens, or once it has got further.
    IgnoreNewProcess,
    /// A late message from before a member's rollback hides all that the member sends afterwards.
    KeepOutlivedOpen,
    /// A leader stays in office with a majority that is no quorum.
    LeadWithoutQuorum,
    /// A strict node sets its data aside when its committed entries are contradicted.
    WipeWhenContradicted,
    /// A node ignores the members that were added while it was away.
    IgnoreLaterMembers,
    /// A node that has rebooted takes part before members that it has forgotten can call.
    ServeWithoutListening,
    /// An empty disk takes up the membership of any cluster that it hears.
    JoinUnadmitted,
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
    /// A change of membership is acknowledged while only the leader knows that it has committed.
    AnswerChangeAtCommit,
    /// A successor that answered under a member's name counts, whatever address was dialled.
    FenceByNameAlone,
    /// Any later membership lifts a halt for a successor.
    LiftHaltOnAnyChange,
    /// `init` overlooks a live cluster whose calls are refused.
    IgnoreRefusedCallers,
    /// A node whose machine has lost time goes on as it was.
    IgnoreLostTime,
    /// Such a node keeps the uncommitted entries that it has proposed.
    KeepProposalsAfterLostTime,
    /// A member is heard after a long silence, before it has seen the listener's clock.
    HearAfterSilence,
    /// A new process takes entries from a leader that has yet to see its clock.
    AppendBeforeAnswer,
    /// A member that has rebooted never shows that a node has lost time.
    IgnoreAgeOfProcess,
    /// A late message from before a member's rollback, or one from its clone, is taken for a later process's.
    BelieveAgeOfAnyCopy,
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
    /// A candidate counts votes that their disks may have forgotten since.
    NoRecount,
    /// Rebooted voters elect a leader although another voter answers with a longer log.
    IgnoreLongerVoter,
    /// A node takes a checkpoint although the leader has forgotten the term of its last commit.
    TrustForgottenTerms,
    /// A record of terms that starts late is never completed from another member's.
    KeepShortRecord,
    /// A follower takes up the record of terms in a status that has arrived late.
    TakeUpOutdatedRecord,
    /// A leader cuts off an entry that it cannot read, and all later ones, although it has the only copies.
    CutOnlyCopies,
    /// It does so because another voter's log has them, which may be damaged too.
    CutOnAnothersWord,
    /// A disk that has lost entries stands in for the one more voter that rebooted voters need.
    ExcuseBadDisk,
    /// A strict node fetches a state once it has a directive, although that had no record to compare.
    FetchAfterAnyDirective,
    /// It takes an entry of the leader's term in its log for such a comparison.
    FetchInSameTerm,
    /// A relaxed leader cuts off the last copies of entries that it cannot read, and the cluster reports their loss.
    CutForElectionInDoubt,
    /// While three voters shrink to two, a candidate waits for the vote of one that is in doubt beyond its log.
    AwaitPairInDoubt,
    /// A strict node that has lost its state fetches one before it has compared its log with the leader's.
    FetchWithoutComparing,
    /// A strict node stores entries after one whose hash it lacks, before it has the leader's directive.
    AppendWithoutComparing,
    /// A follower takes its last entry for committed because the leader holds it too.
    CommitAnySample,
    /// A node takes a membership from a disk that it knows to be an old copy.
    LearnFromOldCopy,
    /// It believes anybody who says that its members have moved.
    BelieveUnknownMove,
    /// A node that has lost its log no longer knows who opened the last term of its state.
    ForgetOpeningWithLog,
    /// A sole voter ignores the former members that show its disk to be a copy.
    IgnoreOutsidersTestimony,
    /// A node takes a checkpoint before it has saved who opened its last term.
    SaveOpeningsLate,
    /// A node that has a leader takes a membership from any other voter.
    BelieveBesideLeader,
    /// A node whose log is empty keeps no hash of its base.
    ForgetHashOfBase,
    /// Only a follower that is behind the leader's log is sent the record of terms.
    RecordOnlyIfBehind,
    /// A relaxed cluster gives up entries that a moved directory holds.
    LongerCopyIsGone,
    /// A rebooted node is confirmed by voters that would forget its start in a crash.
    ConfirmByUnsavedWitness,
    /// A node takes a checkpoint from a majority that has led the term of its last commit a second time.
    TrustRepeatedTerm,
    /// A seed reports only the losses that its log has noted, although its state may be further on.
    TrustLossesOfLog,
    /// A rebooted node serves from its own state once it has caught up with any leader.
    ReplayUnconfirmed,
    /// A node takes a peer's word that a position is committed, whichever entry it holds there.
    CommitByPosition,
    /// A node that finds a fork of its term gives up its own entries.
    GiveWayAtFork,
    /// A leader goes on although a member has more entries of its term than it has itself.
    IgnoreLongerLog,
    /// A restart ends the halt for a real successor that spells its addresses differently.
    FenceByAddressAlone,
    /// An empty disk comes back under the id of the one that it replaces.
    ReuseDiskId,
    /// A leader evaluates requests before it has applied its own first entry.
    EvaluateBeforeFirstEntry,
    /// A leader serves the calls that a node which is not a member has forwarded.
    AcceptOutsidersRequests,
    /// A leader queues any number of writes.
    UnboundedQueue,
    /// A connection may have any number of calls under way.
    UnboundedShare,
    /// A write whose outcome is unknown is attempted again.
    RepeatUnknownOutcome,
    /// A leader writes at full speed although its compaction has fallen behind.
    IgnoreCompactionPressure,
    /// A leader's overlay outlives its term.
    KeepOverlayAcrossTerms,
    /// A write is answered when its index commits, whatever the term of the entry there.
    IgnoreEntryTerm,
    /// A leader proposes a write that was forwarded to it in an earlier term.
    ProposeInAnyTerm,
    /// A leader proposes a forwarded write that its sender has fenced.
    IgnoreFence,
    /// A leader answers a fence before the entries that precede it are committed.
    AnswerFenceEarly,
    /// A follower sends a write again before it has searched its log as far as the cutoff.
    ResendBeforeCutoff,
    /// A follower sends a write again although it has skipped entries that may hold the receipt.
    ResendPastSkippedEntries,
    /// A follower sends a write again although void entries may have replaced its entry.
    ResendPastVoidEntries,
    /// A follower sends a write again although it has found a receipt without a reply.
    ResendDespiteReceipt,
    /// A request that writes nothing is answered before what it saw has committed.
    AnswerFromUncommitted,
    /// A read is answered before a majority has confirmed the leader.
    SkipLeadershipCheck,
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
    /// A request does not see the entries that are sequenced but not yet applied.
    IgnoreOverlay,
    /// An applied entry leaves the overlay while an older read is outstanding.
    PruneUnderRead,
    /// Pruning an entry from the overlay also drops later changes to the same key.
    PruneLaterWrites,
    /// A read sees recent rows although the store lacks an entry before them.
    ShowRowsPastGap,
    /// A read sees recent rows in place of the store's later ones.
    PatchOverLaterView,
    /// What was read for one term's sequencer is judged by another's.
    AcceptForeignTicket,
}

thread_local! {
    static ACTIVE: Cell<Option<Mutant>> = const { Cell::new(None) };
}

impl Mutant {
    /// Whether this mutant is active on this thread. Code that ships uses [`mutant!`] instead.
    pub fn is_active(self) -> bool {
        ENABLED && ACTIVE.get() == Some(self)
    }
}

impl FromStr for Mutant {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let all = Self::ALL.iter().copied();
        all.clone().find(|mutant| mutant.name().eq_ignore_ascii_case(name)).ok_or_else(|| {
            format!("choose one of {}", all.map(Self::name).collect::<Vec<_>>().join(", "))
        })
    }
}

/// Keeps a mutant active on this thread until it is dropped.
#[must_use = "the mutant is active only while this is held"]
pub struct Activation {
    previous: Option<Mutant>,
    /// It must be dropped on the thread that made it.
    not_send: PhantomData<*const ()>,
}

/// Makes `mutant` the only active one on this thread, or none.
///
/// # Panics
///
/// If a mutant is asked for and they are not compiled in. The test would run the correct code.
pub fn activate(mutant: Option<Mutant>) -> Activation {
    assert!(ENABLED || mutant.is_none(), "{mutant:?} needs a build with `--features mutants`");
    Activation { previous: ACTIVE.replace(mutant), not_send: PhantomData }
}

impl Drop for Activation {
    fn drop(&mut self) {
        ACTIVE.set(self.previous);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_broken() -> bool {
        mutant!(NeverDoubt => return true);
        false
    }

    #[test]
    #[cfg_attr(not(feature = "enabled"), should_panic(expected = "--features mutants"))]
    fn a_mutant_is_active_only_on_its_own_thread_and_while_its_guard_lives() {
        let activation = activate(Some(Mutant::NeverDoubt));
        assert!(is_broken());
        assert!(!std::thread::spawn(is_broken).join().unwrap());
        drop(activation);
        assert!(!is_broken());
    }

    #[test]
    fn every_mutant_can_be_named() {
        for mutant in Mutant::ALL {
            assert_eq!(mutant.name().to_lowercase().parse(), Ok(*mutant));
        }
    }
}
