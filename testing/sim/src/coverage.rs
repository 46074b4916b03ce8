//! The rare things that a run can reach. Counting them shows what a soak has really tried, and
//! the nemesis lies in wait for some.

macro_rules! sights {
    ($($name:ident: $words:literal,)+) => {
        /// Something worth counting.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum CoverageMark { $(#[doc = $words] $name,)+ }

        impl CoverageMark {
            /// Each, with what it means.
            pub const ALL: &[(Self, &str)] = &[$((Self::$name, $words),)+];
        }
    };
}

sights! {
    WriteAnswered: "writes acknowledged",
    ReadAnswered: "reads answered",
    ClaimRefused: "writes answered that wrote nothing",
    NotApplied: "calls answered \"not applied\"",
    OutcomeUnknown: "calls answered \"outcome unknown\"",
    Created: "requests to init answered with their cluster",
    WatchAnswered: "responses with events sent to watchers",
    WatchCompacted: "watchers told that their revision was compacted",
    Booted: "boots",
    BootFailed: "boots cut short by a crash or a failing disk",
    Killed: "kills",
    PowerLost: "power losses",
    LogFailed: "logs stopped in the middle of an operation",
    Voted: "votes sent",
    Elected: "leaders elected",
    ElectedInDoubt: "leaders elected with votes in doubt (relaxed)",
    LeaderMoved: "leaders moved on request",
    SuffixTruncated: "suffixes cut",
    PrefixTruncated: "logs trimmed",
    Reset: "logs restarted past their end",
    OldEntriesRead: "reads of old entries for a follower",
    Replayed: "batches applied from the log",
    Torn: "boots on a torn tail",
    Doubt: "boots on a log that is possibly lost",
    DoubtAgain: "of those, already in doubt",
    DoubtWithoutMark: "of those, damaged and without the runtime copy",
    Intent: "boots on a log that ends below its intent",
    DoubtEnded: "doubts ended",
    EntriesLost: "losses of committed entries (relaxed)",
    StateAhead: "boots with the state ahead of the log",
    MetaLost: "logs set aside for want of a vote",
    CopyFound: "old copies revealed by their files or the runtime directory",
    CopyWitnessed: "new ids taken on a peer's word",
    Wiped: "disks wiped because their history was wrong",
    Diverged: "of those, after a loss (relaxed)",
    LogCorruptionFound: "rot found in a log",
    StateCorruptionFound: "rot found in a state",
    Installed: "checkpoints installed",
    FetchedTooOld: "checkpoints that were too old when they arrived",
    FetchFailed: "fetches failed",
    MembershipAppended: "membership entries appended",
    MembershipChanged: "changes of membership by an operator",
    UndetectableCopy: "left out: rollbacks that too few voters had witnessed",
    EveryCopyDestroyed: "runs cut short: every copy of an early commit was destroyed",
    UndetectableDivergence: "runs cut short: a majority's states had strayed",
    MajorityServed: "runs in which a bare majority served",
    Healed: "runs that healed",
    AwaitsOperator: "runs that rightly waited for an operator",
}

/// How often each [`CoverageMark`] was seen.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage([u64; CoverageMark::ALL.len()]);

impl Default for Coverage {
    fn default() -> Self {
        Self([0; CoverageMark::ALL.len()])
    }
}

impl Coverage {
    /// How often it was seen.
    pub fn of(&self, sight: CoverageMark) -> u64 {
        self.0[sight as usize]
    }

    pub(super) fn count(&mut self, sight: CoverageMark) {
        self.0[sight as usize] += 1;
    }

    pub(super) fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, count)| *sum += count);
    }
}
