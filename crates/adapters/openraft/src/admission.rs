//! Decides what a member may take part in. It is the state behind a [`Gate`](crate::Gate).
//!
//! After a reboot, a disk that was rolled back looks like an honest one. A store never learns who else has voted, so
//! the member asks the others what it may have forgotten. Once it has [sat out](Confirmation), it has three stages:
//!
//! | Stage | It follows | It votes for | It campaigns |
//! |---|---|---|---|
//! | Asking | Nobody | Nobody | No |
//! | Bounded | A leader that nobody had deposed | A later candidate whose log reaches the bound | No |
//! | Confirmed, once its own disk reaches the bound | Any leader | Any candidate | Yes |

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use openraft::RaftTypeConfig;
use openraft::raft::VoteRequest;
use openraft::type_config::alias::{LogIdOf, VoteOf};
use openraft::vote::{RaftLeaderId, RaftVote};
use tidemark_log_member::{
    Awaited, Claim, Confirmation, Contradiction, Handle, History, generation,
};

use crate::Error;
use crate::sign::Sign;
use crate::succession::Succession;
use crate::term::{EntryTerm, pair, term_of, term_of_leader};
use crate::testimony::{Bound, Testimonies, Testimony};

/// What the store tells the gate.
pub(crate) struct Stored<C: RaftTypeConfig> {
    /// The furthest entry that the log has been given.
    pub reached: Option<LogIdOf<C>>,
    pub durable: Option<LogIdOf<C>>,
    /// In doubt: no entry that was acknowledged and then lost lies beyond this.
    pub floor: Option<LogIdOf<C>>,
    /// The last leader or candidate that it has accepted.
    pub vote: Option<C::LeaderId>,
    pub durable_vote: Option<C::LeaderId>,
    /// The terms of the log's entries, and of those that it has purged.
    pub history: History<EntryTerm<C>>,
    /// The last entry that is known to be committed, in this run or an earlier one.
    pub committed: Option<LogIdOf<C>>,
    /// It has recorded durably that its cluster has been replaced.
    pub is_replaced: bool,
}

impl<C: RaftTypeConfig> Stored<C> {
    pub fn note_durable(&mut self, id: Option<LogIdOf<C>>) {
        self.durable = self.durable.take().max(id);
    }

    pub fn note_committed(&mut self, id: Option<LogIdOf<C>>) {
        self.committed = self.committed.take().max(id);
    }

    pub fn note_appended(&mut self, entries: Vec<(EntryTerm<C>, u64)>) {
        for entry in entries {
            self.history.add(entry);
        }
    }

    /// The entries from `index` on are gone.
    pub fn note_truncated(&mut self, index: u64) {
        self.history =
            index.checked_sub(1).map(|last| self.history.through(last)).unwrap_or_default();
    }
}

pub(crate) struct Admission<C: RaftTypeConfig> {
    pub stored: Stored<C>,
    /// It is known once the host runs the gate.
    pub me: Option<C::NodeId>,
    /// The host has taken its settings from the gate.
    pub is_attended: bool,
    /// The history that came with the last snapshot.
    pub senders_history: History<EntryTerm<C>>,
    /// The loss that the member has accepted, until no old member is in its way.
    pub succession: Option<Succession<C>>,
    /// The old members that are fenced or have given way.
    pub out_of_the_way: BTreeSet<C::NodeId>,
    contradiction: Option<Contradiction>,
    log: Handle,
    confirmation: Confirmation,
    /// It tells the next start that this one was not confirmed.
    unconfirmed: Sign,
    heard: Testimonies<C>,
    /// The last leader or candidate that has called is asked too, since this disk may know no present member.
    caller: Option<C::NodeId>,
    bound: Option<Bound<C>>,
}

impl<C: RaftTypeConfig> Admission<C> {
    pub fn new(
        stored: Stored<C>,
        log: Handle,
        confirmation: Confirmation,
        unconfirmed: Sign,
    ) -> Self {
        Self {
            stored,
            me: None,
            is_attended: false,
            senders_history: History::default(),
            succession: None,
            out_of_the_way: BTreeSet::new(),
            contradiction: None,
            log,
            confirmation,
            unconfirmed,
            heard: Testimonies::new(),
            caller: None,
            bound: None,
        }
    }

    /// Ends the sitting out in time.
    pub fn advance(&mut self) {
        if self.confirmation.is_sitting_out() {
            self.confirmation.advance(&self.log);
            self.record_confirmation();
        }
    }

    pub fn vouch(&mut self) {
        self.confirmation.vouch();
        self.record_confirmation();
    }

    fn record_confirmation(&self) {
        if self.confirmation.is_confirmed() {
            self.unconfirmed.remove();
        }
    }

    pub fn is_open(&self) -> bool {
        self.confirmation.is_confirmed() && self.stored.floor.is_none() && !self.abstains()
    }

    /// Whether the member takes no part at all.
    pub fn abstains(&self) -> bool {
        self.confirmation.is_sitting_out() || self.succession.is_some() || self.check().is_err()
    }

    /// Fails if the member must never take part again without a restart.
    pub fn check(&self) -> crate::Result<()> {
        self.log.check_lease()?;
        self.contradiction.clone().map_or(Ok(()), |it| Err(Error::Diverged(it)))
    }

    pub fn has_lapsed(&self) -> bool {
        self.log.check_lease().is_err()
    }

    pub fn awaited(&self) -> Option<Awaited<C::NodeId>> {
        let old_members = self.awaited_old_members();
        if !old_members.is_empty() && !self.confirmation.is_sitting_out() {
            return Some(Awaited::OldMembers(old_members));
        }
        self.confirmation.awaited(self.bound.is_none() && self.heard.show_a_sole_voter())
    }

    pub fn awaited_old_members(&self) -> Vec<C::NodeId> {
        let old_members = self.succession.iter().flat_map(|it| it.old_members().into_keys());
        let is_awaited =
            |id: &C::NodeId| !self.out_of_the_way.contains(id) && Some(id) != self.me.as_ref();
        old_members.filter(is_awaited).collect()
    }

    /// This member's claim against a rival whose old cluster had reached `old_term`.
    pub fn claim(&self, old_term: u64) -> Claim {
        let term = term_of_leader::<C>(self.stored.vote.as_ref());
        Claim { has_writes: self.succession.is_none(), term, old_term }
    }

    pub fn admits_candidate(&mut self, request: &VoteRequest<C>) -> bool {
        self.caller = Some(request.vote.leader_id().node_id().clone());
        if self.abstains() || self.stored.floor.is_some() {
            return false;
        }
        self.confirmation.is_confirmed()
            || self.bound.as_ref().map_or(self.outdates(&request.vote), |bound| {
                bound.allows_vote(request.vote.leader_id(), request.last_log_id.as_ref())
            })
    }

    pub fn is_log_full(&self) -> bool {
        self.log.is_full()
    }

    /// Whether to hear a leader that has committed `commit`, and has these `entries`.
    pub fn admits_leader(
        &mut self,
        vote: &VoteOf<C>,
        commit: Option<&LogIdOf<C>>,
        entries: impl IntoIterator<Item = (EntryTerm<C>, u64)>,
    ) -> bool {
        self.caller = Some(vote.leader_id().node_id().clone());
        if self.abstains() || self.finds_contradiction(vote, entries) {
            return false;
        }
        if self.confirmation.is_confirmed() {
            return true;
        }
        if self.bound.is_none() {
            self.bound = self.heard.bound_by_commit(vote.leader_id(), commit);
        }
        let Some(bound) = &self.bound else { return self.outdates(vote) };
        // Once the disk has the later vote, openraft itself tells a deposed leader so.
        [Some(vote.leader_id()), self.stored.durable_vote.as_ref()]
            .into_iter()
            .any(|it| bound.later_than(it).is_none())
    }

    /// A deposed leader may lack a later commit, and one of a later generation stops this member as replaced.
    fn finds_contradiction(
        &mut self,
        vote: &VoteOf<C>,
        entries: impl IntoIterator<Item = (EntryTerm<C>, u64)>,
    ) -> bool {
        let Stored { vote: own, history, committed, .. } = &self.stored;
        if let Some(committed) = committed
            && Some(vote.leader_id()) >= own.as_ref()
            && !generation::is_later(term_of::<C>(vote), term_of_leader::<C>(own.as_ref()))
        {
            let ours = |index| Some(history.entry(index)?.0);
            self.contradiction = Contradiction::find(&pair::<C>(committed), ours, entries);
        }
        self.contradiction.is_some()
    }

    /// Whether openraft will reject a request with this vote, which tells its sender of the later term.
    fn outdates(&self, vote: &VoteOf<C>) -> bool {
        term_of_leader::<C>(self.stored.durable_vote.as_ref()) > term_of::<C>(vote)
    }

    /// Fails unless the host has a gate. It could otherwise follow a deposed leader without writing anything.
    pub fn check_attended(&self) -> io::Result<()> {
        if self.is_attended {
            return Ok(());
        }
        Err(io::Error::other(
            "this host has no gate, so one old disk could lose committed entries: pass openraft's \
             settings through `Gate::settings`, and do the other duties in the adapter's documentation",
        ))
    }

    /// Fails if the gate would have admitted no leader or candidate.
    pub fn check_takes_part(&self) -> io::Result<()> {
        self.check_attended()?;
        self.check().map_err(io::Error::other)?;
        if !self.abstains() && (self.confirmation.is_confirmed() || self.bound.is_some()) {
            return Ok(());
        }
        let reason = self.awaited().map_or(String::new(), |it| format!(" ({it})"));
        Err(io::Error::other(format!(
            "refusing to take part, because the gate is closed{reason}: the host must ask it about every request"
        )))
    }

    /// Fails if the store must not save this vote. A vote for itself only raises the term, until it is committed.
    pub fn check_vote(&self, vote: &VoteOf<C>) -> io::Result<()> {
        let is_own = Some(vote.leader_id().node_id()) == self.me.as_ref();
        if is_own && !vote.is_committed() && !self.abstains() {
            return Ok(());
        }
        self.check_takes_part()?;
        // A committed vote for another only follows a leader that others have elected.
        let decides = is_own || !vote.is_committed();
        if (decides && self.stored.floor.is_some()) || (is_own && !self.is_open()) {
            return Err(io::Error::other(format!(
                "refusing to vote for {vote}, because acknowledged entries may be lost: the host \
                 must keep this member out of elections until its gate is open"
            )));
        }
        Ok(())
    }

    /// Takes a testimony, and returns who has yet to be asked.
    pub fn hear(
        &mut self,
        id: C::NodeId,
        testimony: Testimony<C>,
    ) -> BTreeMap<C::NodeId, Option<C::Node>>
    where
        C::Term: TryFrom<u64>,
    {
        if !self.is_asking() {
            return BTreeMap::new();
        }
        self.heard.add(id, testimony);
        self.bound = self.heard.bound_by_all();
        if self.is_asking() { self.heard.unheard(self.caller.clone()) } else { BTreeMap::new() }
    }

    fn is_asking(&self) -> bool {
        !self.abstains() && !self.confirmation.is_confirmed() && self.bound.is_none()
    }

    /// The term that this member wants the voters to reach. They learn of it from its questions and refusals.
    pub fn term_min(&self) -> u64 {
        if self.is_asking() { self.heard.term_min() } else { 0 }
    }

    /// If the disk lacks a vote of the bound, returns a request for that instead, whose answer nobody gets.
    ///
    /// B votes for D in term 5, and boots on a snapshot of term 4. If it campaigned from there, it would vote in
    /// term 5 a second time.
    pub fn confirm_if_caught_up(&mut self) -> Option<VoteRequest<C>> {
        let (bound, stored) = (self.bound.as_ref()?, &self.stored);
        if stored.floor.is_some() || self.abstains() {
            return None;
        }
        if let Some(later) = bound.later_than(stored.durable_vote.as_ref()) {
            let vote = VoteOf::<C>::from_leader_id(later.clone(), false);
            return Some(VoteRequest::new(vote, stored.durable.clone()));
        }
        if stored.durable >= bound.reached {
            self.confirmation.confirm();
            self.record_confirmation();
        }
        None
    }
}
