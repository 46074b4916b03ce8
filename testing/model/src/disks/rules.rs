//! The rules under test. Each is a named function, and each can be replaced by a [`Mutant`].

use super::state::{Membership, Node, Position, State};

/// In relaxed mode, how many entries a node may acknowledge beyond its last fsync.
pub(super) const WINDOW: u8 = 1;

/// When a node acknowledges an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// Once it has synced the entry, and an ack mark that covers it.
    Strict,
    /// Once it has written the entry.
    Relaxed,
}

/// One wrong rule. The first two are rules that Tidemark once had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutant {
    /// Founders whose disks are all empty create a cluster without being told to.
    BootstrapWithoutInit,
    /// A majority's fsyncs commit an entry, whether or not their ack marks cover it.
    CommitUnmarked,
    /// A node in doubt votes for a log that ends before its mark.
    VoteBelowMark,
    /// Doubt ends as soon as a leader is heard.
    EndDoubtAtOnce,
    /// Doubt ends once the target is synced, before the ack mark covers it.
    EndDoubtUnmarked,
    /// An empty disk takes over the id of the disk before it.
    EmptyDiskKeepsId,
    /// An old copy of a disk is taken at its word.
    OldCopyKeepsId,
    /// In relaxed mode, a majority of votes in doubt is enough.
    RelaxedMajorityInDoubt,
    /// In relaxed mode, a candidate wins although a majority may have synced more than it has.
    RelaxedIgnoreMarks,
    /// In relaxed mode, a leader that was elected in doubt appends no void entries.
    RelaxedNoVoids,
    /// In relaxed mode, a node acknowledges any number of entries beyond its last fsync.
    RelaxedNoWindow,
}

/// How an election ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Won,
    /// Relaxed mode only: the winner holds every committed entry that still exists.
    WonInDoubt,
    Lost,
}

/// The rules of one durability mode, with at most one of them broken.
#[derive(Clone, Copy, Debug)]
pub(super) struct Rules {
    pub mode: Mode,
    pub mutant: Option<Mutant>,
}

impl Rules {
    pub fn has(self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    /// What a node may acknowledge of the first `matching` entries of its log.
    pub fn ack(self, node: &Node, matching: u8) -> u8 {
        if self.mode == Mode::Strict && !self.has(Mutant::CommitUnmarked) {
            return node.marked.min(matching);
        }
        let mut held = node.durable.min(matching);
        // A term's first entry is synced first, so that a power cut cannot hide the term.
        let continues_term = |at: u8| node.position(at).term == node.position(at + 1).term;
        let is_in_window = |at: u8| at < node.durable + WINDOW || self.has(Mutant::RelaxedNoWindow);
        while self.mode == Mode::Relaxed
            && held < matching
            && continues_term(held)
            && is_in_window(held)
        {
            held += 1;
        }
        held
    }

    /// The highest index that these acknowledgements commit.
    pub fn commit_index(membership: &Membership, acks: &[u8]) -> u8 {
        let mut indexes: Vec<u8> = membership.voter_seats().map(|seat| acks[seat]).collect();
        indexes.sort_unstable();
        indexes.into_iter().nth_back(membership.majority() - 1).unwrap_or(0)
    }

    /// Judges an election for a log that ends at `last`. `heard` are the voters that take part,
    /// the candidate among them, and `gone` is the number of seats that answer with another disk.
    pub fn judge(self, ours: &Membership, last: Position, heard: &[&Node], gone: usize) -> Outcome {
        let (voters, majority) = (ours.voter_count(), ours.majority());
        let willing = || heard.iter().filter(|voter| voter.last() <= last);
        let is_above = |voter: &&&Node| voter.doubt > Some(last);
        if self.mode == Mode::Strict {
            // A node never votes for a log that ends before its ack mark.
            let grants = willing().filter(|it| !is_above(it) || self.has(Mutant::VoteBelowMark));
            return if grants.count() >= majority { Outcome::Won } else { Outcome::Lost };
        }

        let granted = willing().count();
        let is_unanimous = granted + gone == voters || self.has(Mutant::RelaxedMajorityInDoubt);
        let may_have_synced_more = willing().filter(is_above).count() + gone >= voters.div_ceil(2)
            && !self.has(Mutant::RelaxedIgnoreMarks);
        if willing().filter(|voter| voter.doubt.is_none()).count() >= majority {
            Outcome::Won
        } else if granted >= majority && is_unanimous && !may_have_synced_more {
            Outcome::WonInDoubt
        } else {
            Outcome::Lost
        }
    }

    /// Whether a node that holds the first `matching` entries of the leader's log is sure again.
    ///
    /// The ack mark must cover the target. Otherwise a second damaged last write would look like a
    /// torn one, although the node had once acknowledged the entry.
    pub fn has_caught_up(self, node: &Node, matching: u8) -> bool {
        let held = if self.has(Mutant::EndDoubtUnmarked) { node.durable } else { node.marked };
        node.target.is_some_and(|target| matching.min(held) >= target)
            || self.has(Mutant::EndDoubtAtOnce)
    }

    /// Whether the voters of `membership` have a leader or can elect one, if all of them answer.
    pub fn can_work(self, state: &State, membership: &Membership) -> bool {
        let present: Vec<&Node> =
            state.present_voters(membership).map(|seat| &state.nodes[seat]).collect();
        let voters = membership.voter_count();
        let longest = present.iter().map(|node| node.last()).max().unwrap_or_default();
        let is_led = present.iter().any(|node| node.leadership.is_some());
        (is_led && present.len() >= membership.majority())
            || self.judge(membership, longest, &present, voters - present.len()) != Outcome::Lost
    }
}
