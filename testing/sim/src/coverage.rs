//! Coverage marks: the rare things that a run can reach. Counting them shows what a soak has really
//! tried, and the nemesis uses some as triggers for its faults.

use crate::variants::VariantSet;

macro_rules! coverage_marks {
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

coverage_marks! {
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
    SuffixTruncated: "suffixes truncated",
    PrefixTruncated: "prefixes truncated",
    Reset: "logs restarted past their end",
    OldEntriesRead: "reads of old entries for a follower",
    OneEntryRead: "reads of one entry, for a follower or to compare logs",
    Replayed: "batches applied from the log",
    Torn: "boots on a torn tail",
    Doubt: "boots on a log that is possibly lost",
    DoubtAgain: "of those, already in doubt",
    DoubtWithoutMark: "of those, damaged and without the runtime copy",
    DoubtEnded: "doubts ended",
    EntriesLost: "losses of committed entries (relaxed)",
    StateAhead: "boots with the state ahead of the log",
    MetaLost: "logs set aside for want of a vote",
    CopyFound: "old copies revealed by their files or the runtime directory",
    CopyWitnessed: "new ids taken on a peer's word",
    Wiped: "disks wiped because their history was wrong (relaxed)",
    Diverged: "of those, after a loss",
    Contradicted: "nodes halted because their committed entries were contradicted (strict)",
    Fenced: "nodes halted because they found a successor of their cluster",
    JoinedWithState: "restarts of a seed, or of a state without its log, to join a cluster",
    LogCorruptionFound: "corruption found in a log",
    StateCorruptionFound: "corruption found in a state",
    Installed: "checkpoints installed",
    FetchedTooOld: "checkpoints that were too old when they arrived",
    FetchFailed: "fetches failed",
    MembershipAppended: "membership entries appended",
    MembershipChanged: "changes of membership by an operator",
    CopyConfirmed: "old copies that no witness revealed, and that caught up under their own id",
    LostTime: "nodes that noticed that their machine had lost time",
    Adopted: "rebooted disks that the operator vouched for",
    UndetectableCopy: "left out: unwitnessed rollbacks among too many other faults",
    UndetectableDivergence: "runs cut short: a majority's states had diverged",
    MajorityServed: "runs in which a bare majority served",
    Healed: "runs that healed",
    AwaitsOperator: "runs that rightly waited for an operator",
    Recovered: "clusters made from a seed",
}

/// How often each [`CoverageMark`] was reached, and which ones the latest step reached.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage {
    counts: [u64; CoverageMark::ALL.len()],
    latest: Vec<(usize, CoverageMark)>,
    /// The inputs, outputs and messages that were exercised.
    pub variants: VariantSet,
}

impl Default for Coverage {
    fn default() -> Self {
        Self {
            counts: [0; CoverageMark::ALL.len()],
            latest: Vec::new(),
            variants: VariantSet::default(),
        }
    }
}

impl Coverage {
    pub fn count(&self, mark: CoverageMark) -> u64 {
        self.counts[mark as usize]
    }

    /// Counts a mark that belongs to no machine.
    pub fn add(&mut self, mark: CoverageMark) {
        self.counts[mark as usize] += 1;
    }

    /// Counts a mark that this machine has reached in the present step.
    pub fn hit(&mut self, machine: usize, mark: CoverageMark) {
        self.add(mark);
        self.latest.push((machine, mark));
    }

    pub fn begin_step(&mut self) {
        self.latest.clear();
    }

    /// The first machine that reached one of these marks in the latest step.
    pub fn just_reached(&self, marks: &[CoverageMark]) -> Option<usize> {
        self.latest.iter().find(|(_, mark)| marks.contains(mark)).map(|(machine, _)| *machine)
    }

    /// Adds the counts of another run.
    pub fn merge(&mut self, other: &Self) {
        self.counts.iter_mut().zip(other.counts).for_each(|(sum, count)| *sum += count);
        self.variants.merge(&other.variants);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_is_a_trigger_for_one_step_and_is_counted_for_good() {
        let mut coverage = Coverage::default();
        coverage.hit(1, CoverageMark::Booted);
        coverage.hit(2, CoverageMark::Voted);
        assert_eq!(coverage.just_reached(&[CoverageMark::Voted]), Some(2));
        coverage.begin_step();
        assert_eq!(coverage.just_reached(&[CoverageMark::Voted]), None);
        assert_eq!(coverage.count(CoverageMark::Voted), 1);
    }
}
