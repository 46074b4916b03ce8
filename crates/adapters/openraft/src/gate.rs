//! Keeps a member whose disk may have gone back in time out of every quorum, until others have said what it may
//! have forgotten.
//!
//! After a reboot, a disk that was rolled back looks like an honest one. A store never learns who else has voted, so
//! this needs the host's network. A rebooted member goes through three stages:
//!
//! | Stage | It follows | It votes for | It campaigns |
//! |---|---|---|---|
//! | Asking | Nobody | Nobody | No |
//! | Bounded | A leader that nobody had deposed | A later candidate whose log reaches the bound | No |
//! | Confirmed, once its own disk reaches the bound | Any leader | Any candidate | Yes |
//!
//! A member that has only restarted asks too, since it may be the original of a [moved](tidemark_log_member::moves)
//! one. It is confirmed as soon as a majority rules that out. Meanwhile it takes part [on probation](crate::probation),
//! and counts as rebooted once it meets the term of a move.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::errors::{Fatal, RaftError};
use openraft::raft::VoteRequest;
use openraft::storage::RaftStateMachine;
use openraft::type_config::TypeConfigExt;
use openraft::type_config::alias::{LogIdOf, VoteOf};
use openraft::vote::{RaftLeaderId, RaftVote};
use openraft::{Raft, RaftTypeConfig, ServerState};
use parking_lot::Mutex;
use tidemark_log_member::{generation, moves};
use tokio::sync::watch;

use crate::Start;
use crate::probation::Probation;
use crate::sign::Sign;
use crate::succession::Succession;
use crate::term::{term_of, term_of_leader};
use crate::testimony::{Bound, Question, Testimonies, Testimony};

const PAUSE: Duration = Duration::from_millis(50);

/// Stands between the host's network and its `Raft`. The [crate's documentation](crate) lists the host's duties.
#[derive(Clone)]
pub struct Gate<C: RaftTypeConfig> {
    state: Arc<Mutex<State<C>>>,
    is_doubt_over: watch::Receiver<bool>,
}

struct State<C: RaftTypeConfig> {
    stage: Stage<C>,
    /// It outlasts a restart of the process, after which the runtime directory vouches for the log.
    unconfirmed: Sign,
    stored: Stored<C>,
    /// The member was allowed to campaign before it was confirmed.
    probation: Option<Probation<C>>,
}

impl<C: RaftTypeConfig> State<C> {
    /// Whether the member has only restarted, and has neither seen a move nor ruled one out.
    fn is_presumed_unmoved(&self) -> bool {
        matches!(self.stage, Stage::Asking { is_vouched_for: true, .. })
    }

    /// Whether `term` may stem from a copy of this directory. If so, the member counts as rebooted from now on.
    fn notices_move_in(&mut self, term: u64) -> bool {
        let Stage::Asking { is_vouched_for, .. } = &mut self.stage else { return false };
        let own_term = term_of_leader::<C>(self.stored.vote.as_ref());
        if !moves::may_have_missed_one(own_term, term) {
            return false;
        }
        *is_vouched_for = false;
        self.probation.as_ref().inspect(|it| it.stop_campaigning());
        true
    }

    fn note_caller(&mut self, vote: &VoteOf<C>) {
        self.notices_move_in(term_of::<C>(vote));
        if let Stage::Asking { caller, .. } = &mut self.stage {
            *caller = Some(vote.leader_id().node_id().clone());
        }
    }
}

enum Stage<C: RaftTypeConfig> {
    /// The last leader or candidate that has called is asked too, since this disk may know no present member.
    Asking {
        heard: Testimonies<C>,
        caller: Option<C::NodeId>,
        /// The runtime directory vouches for the log, and nothing has shown a move.
        is_vouched_for: bool,
    },
    /// It has accepted a loss, and has yet to ask the old members whether one of them has too.
    Succeeding(Succession<C>),
    Bounded(Bound<C>),
    Confirmed,
}

/// What the store tells the gate. None of it ever falls.
pub(crate) struct Stored<C: RaftTypeConfig> {
    /// The last entry that the log has been given.
    pub reached: Option<LogIdOf<C>>,
    pub durable: Option<LogIdOf<C>>,
    /// The last leader or candidate that it has accepted.
    pub vote: Option<C::LeaderId>,
    pub durable_vote: Option<C::LeaderId>,
}

impl<C: RaftTypeConfig> Stored<C> {
    /// Whether openraft will reject a request with this vote, which tells its sender of the later term.
    fn outdates(&self, vote: &VoteOf<C>) -> bool {
        term_of_leader::<C>(self.durable_vote.as_ref()) > term_of::<C>(vote)
    }
}

impl<C: RaftTypeConfig> Gate<C> {
    pub(crate) fn new(
        start: Start,
        move_term: u64,
        unconfirmed: Sign,
        stored: Stored<C>,
        is_doubt_over: watch::Receiver<bool>,
    ) -> Self {
        let stage = if matches!(start, Start::New | Start::AcceptLoss) {
            Stage::Confirmed
        } else {
            let is_vouched_for = !unconfirmed.is_there();
            let heard = Testimonies::new(if is_vouched_for { 0 } else { move_term });
            Stage::Asking { heard, caller: None, is_vouched_for }
        };
        let state = State { stage, unconfirmed, stored, probation: None };
        Self { state: Arc::new(Mutex::new(state)), is_doubt_over }
    }

    pub(crate) fn succeed(&self, succession: Succession<C>) {
        self.state.lock().stage = Stage::Succeeding(succession);
    }

    pub(crate) fn note(&self, change: impl FnOnce(&mut Stored<C>)) {
        change(&mut self.state.lock().stored);
    }

    /// The store calls this before it saves a vote. That may come from an answer, which passes no gate.
    pub(crate) fn check_vote(&self, vote: &VoteOf<C>) -> io::Result<()> {
        let mut state = self.state.lock();
        if state.notices_move_in(term_of::<C>(vote)) {
            // With that term on its disk, the next start would not see that it has missed anything.
            state.unconfirmed.leave().map_err(io::Error::other)?;
        }
        let is_confirmed = matches!(state.stage, Stage::Confirmed);
        if !is_confirmed && state.probation.as_ref().is_some_and(|it| it.forbids(vote)) {
            return Err(io::Error::other(format!(
                "refusing to lead with {vote}, because a copy of this member may have run \
                 elsewhere: start it again, and it will catch up first"
            )));
        }
        Ok(())
    }

    /// Whether this member takes a full part: it is not in doubt, and its disk is confirmed or it has only restarted.
    ///
    /// A restarted member that no majority has answered yet closes again if it learns of a move.
    pub fn is_open(&self) -> bool {
        let state = self.state.lock();
        let is_on_probation = state.is_presumed_unmoved() && state.probation.is_some();
        drop(state);
        is_on_probation || self.is_confirmed()
    }

    fn is_confirmed(&self) -> bool {
        matches!(self.state.lock().stage, Stage::Confirmed) && *self.is_doubt_over.borrow()
    }

    // Off by default, because a wrong word loses committed entries. It lets a majority serve after a reboot while a
    // voter is gone. See journal/decisions/287-a-gate-for-openrafts-network.md.
    /// For one start that an operator orders: this disk was not rolled back or restored.
    pub fn vouch_for_disk(&self) {
        let mut state = self.state.lock();
        state.stage = Stage::Confirmed;
        state.unconfirmed.remove();
    }

    /// The settings for `Raft::new`. They forbid campaigns until [`run`](Self::run) allows them.
    #[must_use]
    pub fn settings(&self, mut settings: openraft::Config) -> openraft::Config {
        settings.allow_log_reversion = Some(true);
        if !self.is_open() {
            settings.enable_elect = false;
            settings.enable_leader_restore = Some(false);
        }
        settings
    }

    /// Whether to pass a `vote` or a `pre_vote` on.
    pub fn admits_candidate(&self, request: &VoteRequest<C>) -> bool {
        let mut state = self.state.lock();
        state.note_caller(&request.vote);
        let admits = match &state.stage {
            Stage::Asking { is_vouched_for: true, .. } | Stage::Confirmed => true,
            Stage::Asking { .. } | Stage::Succeeding(_) => state.stored.outdates(&request.vote),
            Stage::Bounded(bound) => {
                bound.allows_vote(request.vote.leader_id(), request.last_log_id.as_ref())
            }
        };
        admits && *self.is_doubt_over.borrow()
    }

    /// Whether to pass on an append with this vote and `leader_commit`, or a snapshot, which has no commit.
    pub fn admits_leader(&self, vote: &VoteOf<C>, commit: Option<&LogIdOf<C>>) -> bool {
        let mut state = self.state.lock();
        state.note_caller(vote);
        let State { stage, stored, unconfirmed, .. } = &mut *state;
        if let Stage::Asking { heard, is_vouched_for: false, .. } = stage
            && let Some(bound) = heard.bound_by_commit(vote.leader_id(), commit)
            && unconfirmed.leave().is_ok()
        {
            *stage = Stage::Bounded(bound);
        }
        let bound = match stage {
            Stage::Asking { is_vouched_for: true, .. } | Stage::Confirmed => return true,
            Stage::Asking { .. } | Stage::Succeeding(_) => return stored.outdates(vote),
            Stage::Bounded(bound) => bound,
        };
        // Once the disk has the later vote, openraft itself tells a deposed leader so.
        [Some(vote.leader_id()), stored.durable_vote.as_ref()]
            .into_iter()
            .any(|it| bound.later_than(it).is_none())
    }

    /// The answer to another member that [asks](Self::run).
    ///
    /// A member that does not campaign first takes the term that the asker waits for. It may be a voter without
    /// knowing that, and after a reboot of the others nobody else would send it that term.
    pub async fn testify<SM: RaftStateMachine<C>>(
        &self,
        raft: &Raft<C, SM>,
        question: Question,
    ) -> Result<Testimony<C>, RaftError<C>>
    where
        C::Term: TryFrom<u64>,
    {
        let own = self.own_testimony(raft).await?;
        let is_succeeding = matches!(self.state.lock().stage, Stage::Succeeding(_));
        if own.term() >= question.term_min || own.is_in_doubt || is_succeeding {
            return Ok(own);
        }
        let role = raft.with_raft_state(|it| it.server_state).await?;
        if role == ServerState::Learner || !self.is_open() {
            raise_term(raft, &own, question.term_min).await?;
        }
        Ok(self.own_testimony(raft).await?)
    }

    async fn own_testimony<SM: RaftStateMachine<C>>(
        &self,
        raft: &Raft<C, SM>,
    ) -> Result<Testimony<C>, Fatal<C>> {
        let is_in_doubt = !*self.is_doubt_over.borrow();
        let durable_term = term_of_leader::<C>(self.state.lock().stored.durable_vote.as_ref());
        let (vote, reached) = {
            let stored = &self.state.lock().stored;
            // A member in doubt cannot be elected, so nobody may wait for its log.
            (stored.vote.clone(), stored.reached.clone().filter(|_| !is_in_doubt))
        };
        let (members, committed) = raft
            .with_raft_state(|it| {
                (it.membership_state.effective().clone(), it.local_committed().cloned())
            })
            .await?;
        Ok(Testimony {
            vote,
            durable_term,
            reached,
            committed,
            is_in_doubt,
            members: (*members).clone(),
        })
    }

    /// Asks the other members until this one is confirmed, and lets `raft` campaign while the gate is open.
    /// It fails if that has stopped.
    ///
    /// `ask` puts the question to [`testify`](Self::testify) on the member with this id and, if that is known, this node.
    /// It gives `None` after a failure or a timeout, and several calls may be under way at once.
    pub async fn run<SM: RaftStateMachine<C>, F: Future<Output = Option<Testimony<C>>>>(
        self,
        raft: Raft<C, SM>,
        mut ask: impl FnMut(C::NodeId, Option<C::Node>, Question) -> F,
    ) -> Result<(), RaftError<C>>
    where
        C::Term: TryFrom<u64>,
    {
        let me = raft.node_id().clone();
        while !self.is_confirmed() {
            let own = self.own_testimony(&raft).await?;
            let succession = match &self.state.lock().stage {
                Stage::Succeeding(succession) => Some(succession.clone()),
                _ => None,
            };
            let mut unheard = self.hear(me.clone(), own.clone());
            unheard.extend(succession.iter().flat_map(Succession::old_members));
            let mut answers = FuturesUnordered::new();
            for (id, node) in unheard.into_iter().filter(|(id, _)| *id != me) {
                let answer = ask(id.clone(), node, Question { term_min: self.term_min() });
                answers.push(async move { (id, answer.await) });
            }
            while let Some((id, answer)) = answers.next().await {
                let Some(testimony) = answer else { continue };
                if let Some(succession) = &succession {
                    if succession.is_rival(own.term(), &testimony) {
                        // The store refuses a term of a later generation, and stops for good as replaced.
                        let later = generation::begin(own.term(), 0).unwrap_or(u64::MAX);
                        raise_term(&raft, &own, later).await?;
                    }
                } else if self.hear(id, testimony).is_empty() {
                    break;
                }
            }
            if succession.is_some() {
                self.vouch_for_disk();
            }
            raise_term(&raft, &own, self.term_min()).await?;
            if let Some(forgotten) = self.confirm_if_caught_up() {
                raft.vote(forgotten).await?;
            }
            if !self.is_confirmed() {
                self.begin_probation_if_only_restarted(&raft);
                C::sleep(PAUSE).await;
            }
        }
        self.state.lock().probation = None;
        raft.runtime_config().elect(true);
        Ok(())
    }

    fn begin_probation_if_only_restarted<SM: RaftStateMachine<C>>(&self, raft: &Raft<C, SM>) {
        let mut state = self.state.lock();
        if state.is_presumed_unmoved() && *self.is_doubt_over.borrow() {
            let term = term_of_leader::<C>(state.stored.vote.as_ref());
            state.probation.get_or_insert_with(|| Probation::begin(raft, term));
        }
    }

    /// Takes a testimony, and returns who has yet to be asked.
    fn hear(&self, id: C::NodeId, testimony: Testimony<C>) -> Vec<(C::NodeId, Option<C::Node>)>
    where
        C::Term: TryFrom<u64>,
    {
        let mut state = self.state.lock();
        state.notices_move_in(testimony.term());
        let State { stage, unconfirmed, .. } = &mut *state;
        let Stage::Asking { heard, caller, is_vouched_for } = stage else { return Vec::new() };
        heard.add(id, testimony);
        if !*is_vouched_for {
            heard.outlast_leaving_leaders();
        } else if heard.include_a_majority() {
            *stage = Stage::Confirmed;
            return Vec::new();
        }
        // This member must not wait for a term that it cannot take itself.
        if !*self.is_doubt_over.borrow() || C::Term::try_from(heard.term_min).is_err() {
            heard.term_min = 0;
        }
        let Some(bound) = heard.bound_by_all().filter(|_| unconfirmed.leave().is_ok()) else {
            return heard.unheard(caller.clone());
        };
        *stage = Stage::Bounded(bound);
        Vec::new()
    }

    /// The term that this member wants the voters to reach. They learn of it from its questions and refusals.
    fn term_min(&self) -> u64 {
        match &self.state.lock().stage {
            Stage::Asking { heard, .. } => heard.term_min,
            _ => 0,
        }
    }

    /// If the disk lacks a vote of the bound, returns a request for that instead, whose answer nobody gets.
    ///
    /// B votes for D in term 5, and boots on a snapshot of term 4. If it campaigned from there, it would vote in
    /// term 5 a second time.
    fn confirm_if_caught_up(&self) -> Option<VoteRequest<C>> {
        let state = self.state.lock();
        let (Stage::Bounded(bound), stored) = (&state.stage, &state.stored) else { return None };
        if !*self.is_doubt_over.borrow() {
            return None;
        }
        if let Some(later) = bound.later_than(stored.durable_vote.as_ref()) {
            let vote = VoteOf::<C>::from_leader_id(later.clone(), false);
            return Some(VoteRequest::new(vote, stored.durable.clone()));
        }
        if stored.durable < bound.reached {
            return None;
        }
        drop(state);
        self.vouch_for_disk();
        None
    }
}

/// Brings the member that gave the testimony `own` up to `term`, by a vote for itself that nobody counts.
///
/// A leader must learn the term from another member. After such a vote, openraft would neither lead nor campaign.
async fn raise_term<C: RaftTypeConfig, SM: RaftStateMachine<C>>(
    raft: &Raft<C, SM>,
    own: &Testimony<C>,
    term: u64,
) -> Result<(), RaftError<C>>
where
    C::Term: TryFrom<u64>,
{
    let Some(term) = C::Term::try_from(term).ok().filter(|_| term > own.term()) else {
        return Ok(());
    };
    if raft.with_raft_state(|it| it.server_state == ServerState::Leader).await? {
        return Ok(());
    }
    let vote = VoteOf::<C>::from_leader_id(C::LeaderId::new(term, raft.node_id().clone()), false);
    raft.vote(VoteRequest::new(vote, own.reached.clone())).await.map(drop)
}
