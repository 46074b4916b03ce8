//! The rules under test. Each is a named function, and each can be replaced by a [`Mutant`].

use super::state::{Ack, Kind, Membership, Node, Position, State};

/// In relaxed mode, how many entries a node may acknowledge beyond its last fsync.
pub(super) const WINDOW: u8 = 1;

/// When a node acknowledges an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// Once it has synced the entry.
    Strict,
    /// Once it has written the entry.
    Relaxed,
}

/// One wrong rule. The first three are rules that Tidemark once had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutant {
    /// Founders whose disks are all empty create a cluster without being told to.
    BootstrapWithoutInit,
    /// A majority's fsyncs commit an entry, and a bad last write always counts as torn.
    LastWriteIsAlwaysTorn,
    /// A log with an unreadable mark block goes by the other block, and so reports no intent.
    TrustOlderMarkBlock,
    /// Such a log reports an intent up to the end of its last entry's term, and not of its saved term.
    UnboundedIntentInLogTerm,
    /// A majority's fsyncs commit an entry, whether or not their ack marks cover it.
    CommitUnmarked,
    /// Elections take no notice of a last write that was not all there.
    IgnoreIntents,
    /// A node in doubt votes for a log that ends before its mark.
    VoteBelowMark,
    /// Doubt ends as soon as a leader is heard.
    EndDoubtAtOnce,
    /// Doubt ends once the target is synced, before the ack mark covers it.
    EndDoubtUnmarked,
    /// Fsyncs without ack marks commit a membership, or entries that follow one.
    CommitMembershipUnmarked,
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
    /// A follower acknowledges what a bare majority has announced.
    CountMajority,
    /// Entries of earlier terms are announced and counted too.
    CountEarlierTerms,
    /// A follower counts with the voters of a membership that its own log lacks.
    CountWithLaterVoters,
    /// A read goes by the leader's commit index alone.
    ReadAtLeadersCommit,
    /// A read takes a voter that has not answered to have announced nothing.
    SilenceIsNoAnnouncement,
    /// A voter tells a reader what it holds now, which a damaged tail may have lowered.
    AnswerWithWhatIsHeld,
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
    pub followers_count: bool,
    pub mutant: Option<Mutant>,
}

impl Rules {
    pub fn has(self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    /// What a node may acknowledge of the first `matching` entries of its log.
    pub fn ack(self, node: &Node, matching: u8) -> Ack {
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
        let marked = node.marked.min(matching);
        if self.mode == Mode::Strict {
            held = held.min(self.limit(node).max(marked));
        }
        Ack { held, marked }
    }

    /// The last entry before a membership that the node has not adopted. A node acknowledges nothing
    /// later without an ack mark, since a candidate could count its intent among the wrong voters.
    pub fn limit(self, node: &Node) -> u8 {
        if self.has(Mutant::CommitMembershipUnmarked) {
            return node.len();
        }
        let adopted = node.membership.map_or(0, |membership| membership.index);
        let is_change = |at: &u8| matches!(node.log[usize::from(*at)].kind, Kind::Membership(_));
        (adopted..node.len()).find(is_change).unwrap_or(node.len())
    }

    /// The highest index that these acknowledgements commit.
    ///
    /// In strict mode that takes a majority of ack marks, or the fsyncs of one voter more than a
    /// majority. With a bare majority of fsyncs, one damaged last write would look like a torn one,
    /// and its node would elect a leader together with those who never had the entry.
    pub fn commit_index(self, membership: &Membership, acks: &[Ack]) -> u8 {
        let reached_by = |count: usize, value: fn(&Ack) -> u8| {
            let mut values: Vec<u8> = membership.voter_seats().map(|it| value(&acks[it])).collect();
            values.sort_unstable();
            values.into_iter().nth_back(count - 1).unwrap_or(0)
        };
        let majority = membership.majority();
        if self.mode == Mode::Relaxed
            || self.has(Mutant::LastWriteIsAlwaysTorn)
            || self.has(Mutant::CommitUnmarked)
        {
            return reached_by(majority, |ack| ack.held);
        }
        reached_by(majority, |ack| ack.marked).max(reached_by(majority + 1, |ack| ack.held))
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
            // A voter with an intent counts only if the candidate knows its membership.
            let is_intact = |voter: &&&Node| voter.intent <= Some(last);
            let grants = grants.filter(|voter| {
                is_intact(voter) || voter.membership.is_some_and(|it| it.index <= ours.index)
            });
            let intact = grants.clone().filter(is_intact).count();
            // If every voter has been asked and none has more, the write was torn.
            let has_asked_all = willing().count() == voters;
            let has_won = grants.count() >= majority
                && (self.rules_out_unmarked_commit(voters, intact) || has_asked_all);
            return if has_won { Outcome::Won } else { Outcome::Lost };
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

    /// Whether too few voters can have synced an entry that the candidate lacks for it to have been
    /// committed without ack marks. The `intact` voters are known not to have synced one.
    fn rules_out_unmarked_commit(self, voters: usize, intact: usize) -> bool {
        let majority = voters / 2 + 1;
        voters - intact <= majority || self.has(Mutant::IgnoreIntents)
    }

    /// Whether a node that holds the first `matching` entries of the leader's log is sure again.
    ///
    /// The ack mark must cover the target. Otherwise a second damaged last write would leave only an
    /// intent for an entry that the node had once acknowledged as marked.
    pub fn has_caught_up(self, node: &Node, matching: u8) -> bool {
        let held = if self.has(Mutant::EndDoubtUnmarked) { node.durable } else { node.marked };
        node.target.is_some_and(|target| matching.min(held) >= target)
            || self.has(Mutant::EndDoubtAtOnce)
    }

    /// The intent of a strict log that cannot read one of its two mark blocks. That block may have
    /// announced any entry up to the node's saved term.
    ///
    /// A to D sync entry 10. It is damaged on C and D, and so is the mark block that C wrote with it.
    /// If C reported no intent, D's would be overruled, and C, D and E would elect a leader.
    pub fn intent_without_mark_block(self, node: &Node) -> Option<Position> {
        match self.mutant {
            Some(Mutant::TrustOlderMarkBlock) => None,
            Some(Mutant::UnboundedIntentInLogTerm) => Some(Position::end_of(node.last().term)),
            _ => Some(Position::end_of(node.term)),
        }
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
