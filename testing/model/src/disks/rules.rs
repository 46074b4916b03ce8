//! The rules under test. Each is a named function, and each can be replaced by a [`Mutant`].

use super::state::{Entry, Kind, Leadership, Membership, Node, Position, SEATS_MAX, Seat, State};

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
    /// The vote of an unconfirmed voter completes a majority.
    CountUnconfirmedVote,
    /// So does its acknowledgement.
    CountUnconfirmedAck,
    /// So does its answer to the question that confirms a read.
    CountUnconfirmedAnswer,
    /// Any leader confirms a rebooted voter, even one that has been replaced.
    ConfirmByAnyLeader,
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
    /// A voter that has lost entries stands in for the one more that rebooted voters need.
    ExcuseDoubt,
    /// A rebooted sole voter leads without having asked the other nodes that its settings name.
    SoleVoterAsksNobody,
    /// A log is extended by an entry that follows another entry than its last.
    ExtendAnyLog,
    /// A rebooted sole voter leads although its learner has a longer log.
    IgnoreLongerLearner,
    /// A node takes a membership on the word of one outsider.
    BelieveOneOutsider,
    /// A read goes by the leader's commit index, although followers count commits too.
    ReadAtLeadersCommit,
    /// A voter tells a reader only of what its present process has shared.
    ForgetShares,
    /// A voter that may have lost entries tells a reader that it has shared no more than it holds.
    TrustSharesInDoubt,
    /// A follower counts entries that follow a change of membership with the voters from before it.
    CountPastMembership,
    /// A follower counts its leader's copy of an entry.
    CountLeadersCopy,
    /// In relaxed mode, a majority of votes in doubt is enough.
    RelaxedMajorityInDoubt,
    /// In relaxed mode, a candidate wins although a majority may have synced more than it has.
    RelaxedIgnoreMarks,
    /// In relaxed mode, a leader that was elected in doubt appends no void entries.
    RelaxedNoVoids,
    /// In relaxed mode, a node acknowledges any number of entries beyond its last fsync.
    RelaxedNoWindow,
    /// In relaxed mode, a disk that has lost its id counts as gone, although it holds more than the candidate.
    LongerStateIsGone,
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
    pub hides_rollbacks: bool,
    pub has_counters: bool,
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

    /// Whether the voters that agree are a quorum. `unconfirmed` has one item for each of them. A
    /// majority that needs an unconfirmed voter needs one more, unless there is no other.
    fn is_quorum(ours: &Membership, unconfirmed: impl Iterator<Item = bool>) -> bool {
        let (agreed, confirmed) =
            unconfirmed.fold((0, 0), |(all, sure), it| (all + 1, sure + usize::from(!it)));
        confirmed >= ours.majority() || agreed > ours.majority() || agreed == ours.voter_count()
    }

    /// The change between two voters and three that `log` holds after `ours`, if it holds one.
    fn pending_joint(ours: &Membership, log: &[Entry]) -> Option<Membership> {
        let changes = log.iter().skip(ours.index.into()).filter_map(|entry| match entry.kind {
            Kind::Membership(voters) => Some(Membership { voters, ..*ours }),
            _ => None,
        });
        changes
            .into_iter()
            .find(|it| matches!((ours.voter_count(), it.voter_count()), (3, 2) | (2, 3)))
    }

    /// The highest index that the acknowledgements commit. From a change between two voters and three
    /// on, an entry needs a quorum of the new voters as well.
    pub fn commit_index(self, ours: &Membership, log: &[Entry], leadership: &Leadership) -> u8 {
        let has_quorum = |membership: Membership, index: u8| {
            let holders = membership.voter_seats().filter(|seat| leadership.acks[*seat] >= index);
            let unconfirmed =
                |seat| leadership.unconfirmed[seat] && !self.has(Mutant::CountUnconfirmedAck);
            Self::is_quorum(&membership, holders.map(unconfirmed))
        };
        let commits = |&index: &u8| {
            let mutant = |next: &Membership| match next.voter_count() {
                2 => Mutant::CommitWithOldVotersAlone,
                _ => Mutant::CommitWithoutThird,
            };
            let next = Self::pending_joint(ours, &log[..index.into()]);
            has_quorum(*ours, index)
                && next.is_none_or(|next| self.has(mutant(&next)) || has_quorum(next, index))
        };
        leadership.acks.into_iter().filter(commits).max().unwrap_or(0)
    }

    /// Whether a quorum could tell `leader`, or a node that follows it, that it has seen no later term.
    /// With the `mutant`, unconfirmed voters count in full.
    pub fn is_current(self, state: &State, leader: &Node, mutant: Mutant) -> bool {
        let ours = leader.membership.expect("a leader belongs to a cluster");
        self.knows_no_later_term(state, &ours, leader, mutant)
    }

    /// Whether catching up with `leader` confirms a rebooted node.
    pub fn confirms(self, state: &State, leader: &Node) -> bool {
        let ours = leader.membership.expect("a leader belongs to a cluster");
        let next = Self::pending_joint(&ours, &leader.log);
        let mut quorums =
            next.filter(|_| !self.has(Mutant::ConfirmWithoutThird)).into_iter().chain([ours]);
        quorums.all(|it| self.knows_no_later_term(state, &it, leader, Mutant::ConfirmByAnyLeader))
    }

    fn knows_no_later_term(
        self,
        state: &State,
        voters: &Membership,
        leader: &Node,
        mutant: Mutant,
    ) -> bool {
        let present = state.present_voters(voters).map(|seat| &state.nodes[seat]);
        let willing = present.filter(|voter| voter.term <= leader.term);
        Self::is_quorum(voters, willing.map(|it| it.is_unconfirmed && !self.has(mutant)))
    }

    /// Judges an election for a log that ends at `last`. `heard` are the voters that take part,
    /// the candidate among them, and `gone` is the number of seats that answer with another disk.
    pub fn judge(self, ours: &Membership, last: Position, heard: &[&Node], gone: usize) -> Outcome {
        let voters = ours.voter_count();
        let willing = || heard.iter().filter(|voter| voter.last() <= last);
        let is_above = |voter: &&&Node| voter.doubt > Some(last);
        let unconfirmed = |it: &&Node| it.is_unconfirmed && !self.has(Mutant::CountUnconfirmedVote);
        if self.mode == Mode::Strict {
            // A node never votes for a log that ends before its ack mark.
            let grants = willing().filter(|it| !is_above(it) || self.has(Mutant::VoteBelowMark));
            let is_excused = self.has(Mutant::ExcuseDoubt)
                && willing().count() == voters
                && grants.clone().count() >= ours.majority();
            let has_won = is_excused || Self::is_quorum(ours, grants.map(unconfirmed));
            return if has_won { Outcome::Won } else { Outcome::Lost };
        }

        let granted = willing().count();
        let is_unanimous = granted + gone == voters || self.has(Mutant::RelaxedMajorityInDoubt);
        let may_have_synced_more = willing().filter(is_above).count() + gone >= voters.div_ceil(2)
            && !self.has(Mutant::RelaxedIgnoreMarks);
        if Self::is_quorum(ours, willing().filter(|it| it.doubt.is_none()).map(unconfirmed)) {
            Outcome::Won
        } else if Self::is_quorum(ours, willing().map(unconfirmed))
            && is_unanimous
            && !may_have_synced_more
        {
            Outcome::WonInDoubt
        } else {
            Outcome::Lost
        }
    }

    /// How many voters' seats answer with another disk, which holds no more than a log that ends at `last`.
    pub fn gone(self, state: &State, ours: &Membership, last: Position) -> usize {
        let holds_more =
            |seat: Seat| state.nodes[seat].last() > last && !self.has(Mutant::LongerStateIsGone);
        ours.voter_seats()
            .filter(|seat| !state.is_present(ours, *seat) && !holds_more(*seat))
            .count()
    }

    /// Whether two voters, one of them unconfirmed, must wait for a third that holds more than the
    /// candidate, whose log promotes it.
    pub fn awaits_third(self, state: &State, candidate: &Node, heard: &[&Node]) -> bool {
        let ours = candidate.membership.expect("a candidate belongs to a cluster");
        let is_ahead = |voters: [Option<_>; SEATS_MAX], seat: usize| {
            let is_promoted = voters[seat].is_some() && ours.voters[seat].is_none();
            is_promoted && state.nodes[seat].last() > candidate.last()
        };
        let promotes_one_ahead = |entry: &Entry| match entry.kind {
            Kind::Membership(voters) => (0..state.nodes.len()).any(|it| is_ahead(voters, it)),
            _ => false,
        };
        !self.has(Mutant::IgnoreThirdVoter)
            && ours.voter_count() == 2
            && heard.iter().any(|it| it.is_unconfirmed)
            && candidate.log.iter().skip(ours.index.into()).any(promotes_one_ahead)
    }

    /// Whether the candidate is a rebooted sole voter, and not every other node would agree with it.
    pub fn may_not_be_alone(self, state: &State, candidate: Seat) -> bool {
        let node = &state.nodes[candidate];
        let is_outranked = !self.has(Mutant::IgnoreLongerLearner)
            && state.nodes.iter().any(|other| other.last() > node.last());
        !self.has(Mutant::SoleVoterAsksNobody)
            && node.is_unconfirmed
            && node.is_sole_voter()
            && (is_outranked || state.shows_membership_unknown_to(candidate, node))
    }

    /// Whether the candidate's log shrinks three voters to two, and one of those does not vote for it.
    /// `heard` has a bit for each seat that takes part.
    pub fn awaits_pair(self, state: &State, candidate: &Node, heard: u8) -> bool {
        let ours = candidate.membership.expect("a candidate belongs to a cluster");
        let agrees =
            |seat: usize| heard & 1 << seat != 0 && state.nodes[seat].last() <= candidate.last();
        let pair = Self::pending_joint(&ours, &candidate.log).filter(|it| it.voter_count() == 2);
        !self.has(Mutant::ElectWithoutPair) && pair.is_some_and(|it| !it.voter_seats().all(agrees))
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

    /// Whether a node whose membership is `ours` takes a later one that only outsiders show it.
    pub fn is_seconded(self, state: &State, ours: &Membership, claimed: Membership) -> bool {
        let outsiders = claimed.voter_seats().filter(|seat| ours.voters[*seat].is_none());
        let claimants = outsiders.filter(|seat| state.nodes[*seat].shown() == Some(claimed));
        claimants.count() >= if self.has(Mutant::BelieveOneOutsider) { 1 } else { 2 }
    }

    /// Whether the voters of `membership` have a leader or can elect one, if all of them answer, and the operator
    /// gives up what only a disk without its id holds.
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
