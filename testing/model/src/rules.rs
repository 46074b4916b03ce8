//! The rules under test. Each is a named function, and each can be replaced by a [`Mutant`].

use crate::state::{Ack, Entry, Kind, Membership, Node, Position, Recovery, Seat, State};

/// In relaxed mode, how many entries a node may acknowledge beyond its last fsync.
pub(crate) const WINDOW: u8 = 1;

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
    /// A node discards its data as soon as it hears of a recovered history.
    JoinAnyRecovery,
    /// A majority's fsyncs commit an entry, and a bad last write always counts as torn.
    LastWriteIsAlwaysTorn,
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
    /// A node joins a recovered history although it holds more than that history's origin.
    JoinWithMoreData,
    /// A node takes the word of a recovered directory that is served at another address.
    JoinRehearsal,
    /// A recovered history takes writes before a majority of the seats has joined it.
    ServeRecoveryAlone,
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
pub(crate) enum Outcome {
    Won,
    /// Relaxed mode only: the winner holds every committed entry that still exists.
    WonInDoubt,
    Lost,
}

/// The rules of one durability mode, with at most one of them broken.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rules {
    pub mode: Mode,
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
        if self.mode == Mode::Strict && !self.has(Mutant::CommitMembershipUnmarked) {
            held = held.min(Self::end_of_membership(node).max(marked));
        }
        Ack { held, marked }
    }

    /// The last entry before a membership that the node has not adopted. A node acknowledges nothing
    /// later without an ack mark, since a candidate could count its intent among the wrong voters.
    fn end_of_membership(node: &Node) -> u8 {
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

    /// Whether the node in `seat` may give up its history for a recovered one.
    ///
    /// An operator recovers n1 during an outage. The others return and sell slots. If they gave way
    /// when n1 is started, those sales would vanish.
    pub fn may_join_recovery(self, state: &State, seat: Seat, recovery: &Recovery) -> bool {
        let node = &state.nodes[seat];
        let Some(membership) = &node.membership else { return false };
        let answers_at_a_seat = recovery.seat.is_some_and(|it| membership.voters[it].is_some())
            || self.has(Mutant::JoinRehearsal);
        let loses_nothing = node.last() <= recovery.origin || self.has(Mutant::JoinWithMoreData);
        let recovered = recovery.seat.map(|it| &state.nodes[it]);
        // The recovered disk may have failed since, and this node may have the only other copy.
        let is_whole = recovered.is_none_or(|it| {
            it.history() == Some(recovery.new_history) && it.len() >= recovery.origin.index
        });
        let is_stuck =
            !self.can_work(state, membership) && node.last().term <= recovery.origin.term;
        self.has(Mutant::JoinAnyRecovery)
            || (answers_at_a_seat
                && is_whole
                && node.leadership.is_none()
                && (loses_nothing || is_stuck))
    }

    /// Whether the node in `seat` may leave a recovered history for the old one, which has a leader.
    /// It may not once it holds the membership with which the recovered history begins to serve.
    pub fn may_leave_recovery(state: &State, seat: Seat) -> bool {
        let node = &state.nodes[seat];
        let (Some(recovery), Some(ours)) = (state.recovery, node.membership) else { return false };
        let leads_old = |it: &Node| it.leadership.is_some() && it.history() != node.history();
        let establishes = |entry: &Entry| {
            matches!(entry.kind, Kind::Membership(voters)
                if entry.history == ours.history && voters.iter().flatten().count() >= ours.voters_min)
        };
        ours.history == recovery.new_history
            && recovery.seat != Some(seat)
            && state.nodes.iter().any(leads_old)
            && !node.log.iter().any(establishes)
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

    /// A recovered history takes no writes until a majority of the old seats has joined it. Until
    /// then, the old cluster may still be at work on the other seats.
    pub fn may_serve(self, membership: &Membership) -> bool {
        membership.voters_min == 0 || self.has(Mutant::ServeRecoveryAlone)
    }
}
