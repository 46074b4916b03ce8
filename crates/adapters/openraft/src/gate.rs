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

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use openraft::errors::{Fatal, RaftError};
use openraft::raft::VoteRequest;
use openraft::storage::RaftStateMachine;
use openraft::type_config::TypeConfigExt;
use openraft::type_config::alias::{LogIdOf, VoteOf};
use openraft::vote::{RaftLeaderId, RaftVote};
use openraft::{Raft, RaftTypeConfig};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::sign::Sign;
use crate::testimony::{Bound, Testimonies, Testimony};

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
}

enum Stage<C: RaftTypeConfig> {
    /// The last leader or candidate that has called is asked too, since this disk may know no present member.
    Asking {
        heard: Testimonies<C>,
        caller: Option<C::NodeId>,
    },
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

impl<C: RaftTypeConfig> Gate<C> {
    pub(crate) fn new(
        unconfirmed: Sign,
        stored: Stored<C>,
        is_doubt_over: watch::Receiver<bool>,
    ) -> Self {
        let asking = Stage::Asking { heard: Testimonies(BTreeMap::new()), caller: None };
        let stage = if unconfirmed.is_there() { asking } else { Stage::Confirmed };
        Self { state: Arc::new(Mutex::new(State { stage, unconfirmed, stored })), is_doubt_over }
    }

    pub(crate) fn note(&self, change: impl FnOnce(&mut Stored<C>)) {
        change(&mut self.state.lock().stored);
    }

    /// Whether this member takes a full part: its disk is confirmed, and it is not in doubt.
    pub fn is_open(&self) -> bool {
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
        let admits = match &mut self.state.lock().stage {
            Stage::Asking { caller, .. } => {
                *caller = Some(request.vote.leader_id().node_id().clone());
                false
            }
            Stage::Bounded(bound) => {
                bound.allows_vote(request.vote.leader_id(), request.last_log_id.as_ref())
            }
            Stage::Confirmed => true,
        };
        admits && *self.is_doubt_over.borrow()
    }

    /// Whether to pass on an append with this vote and `leader_commit`, or a snapshot, which has no commit.
    pub fn admits_leader(&self, vote: &VoteOf<C>, commit: Option<&LogIdOf<C>>) -> bool {
        let State { stage, stored, .. } = &mut *self.state.lock();
        if let Stage::Asking { heard, caller } = stage {
            *caller = Some(vote.leader_id().node_id().clone());
            let Some(bound) = heard.bound_by_commit(vote.leader_id(), commit) else { return false };
            *stage = Stage::Bounded(bound);
        }
        let Stage::Bounded(bound) = stage else { return true };
        // Once the disk has the later vote, openraft itself tells a deposed leader so.
        [Some(vote.leader_id()), stored.durable_vote.as_ref()]
            .into_iter()
            .any(|it| bound.later_than(it).is_none())
    }

    /// The answer to another member that [asks](Self::run).
    pub async fn testify<SM: RaftStateMachine<C>>(
        &self,
        raft: &Raft<C, SM>,
    ) -> Result<Testimony<C>, Fatal<C>> {
        let (vote, reached) = {
            let stored = &self.state.lock().stored;
            // A member in doubt cannot be elected, so nobody may wait for its log.
            (stored.vote.clone(), stored.reached.clone().filter(|_| *self.is_doubt_over.borrow()))
        };
        let members = raft.with_raft_state(|it| it.membership_state.effective().clone()).await?;
        Ok(Testimony { vote, reached, members: (*members).clone() })
    }

    /// Asks the other members until the gate is open, and then lets `raft` campaign. It fails if that has stopped.
    ///
    /// `ask` fetches a new [testimony](Self::testify) from the member with this id and, if that is known, this node.
    /// It gives `None` after a failure or a timeout.
    pub async fn run<SM: RaftStateMachine<C>, F: Future<Output = Option<Testimony<C>>>>(
        self,
        raft: Raft<C, SM>,
        mut ask: impl FnMut(C::NodeId, Option<C::Node>) -> F,
    ) -> Result<(), RaftError<C>> {
        let me = raft.node_id().clone();
        while !self.is_open() {
            let own = self.testify(&raft).await?;
            for (id, node) in self.hear(me.clone(), own) {
                if let Some(testimony) = ask(id.clone(), node).await {
                    self.hear(id, testimony);
                }
            }
            if let Some(forgotten) = self.confirm_if_caught_up() {
                raft.vote(forgotten).await?;
            }
            C::sleep(PAUSE).await;
        }
        raft.runtime_config().elect(true);
        Ok(())
    }

    /// Takes a testimony, and returns who has yet to be asked.
    fn hear(&self, id: C::NodeId, testimony: Testimony<C>) -> Vec<(C::NodeId, Option<C::Node>)> {
        let stage = &mut self.state.lock().stage;
        let Stage::Asking { heard, caller } = stage else { return Vec::new() };
        heard.0.entry(id).or_insert(testimony);
        let Some(bound) = heard.bound_by_all() else { return heard.unheard(caller.clone()) };
        *stage = Stage::Bounded(bound);
        Vec::new()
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
