//! Carries out what [`Admission`] decides: it answers the host, and asks the other members.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::entry::RaftEntry;
use openraft::errors::{Fatal, RaftError};
use openraft::membership::RaftMembership;
use openraft::raft::{AppendEntriesRequest, VoteRequest};
use openraft::storage::RaftStateMachine;
use openraft::type_config::TypeConfigExt;
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, VoteOf};
use openraft::vote::{RaftLeaderId, RaftVote};
use openraft::{Raft, RaftTypeConfig, ServerState};
use parking_lot::{Mutex, MutexGuard};
use tidemark_log_member::{Awaited, Claim, History, generation};

use crate::admission::Admission;
use crate::succession::Succession;
use crate::term::{pair, term_of_leader};
use crate::testimony::{Question, Testimony};

const PAUSE: Duration = Duration::from_millis(50);

/// Stands between the host's network and its `Raft`. The [crate's documentation](crate) lists the host's duties.
#[derive(Clone)]
pub struct Gate<C: RaftTypeConfig>(Arc<Mutex<Admission<C>>>);

impl<C: RaftTypeConfig> Gate<C> {
    pub(crate) fn new(admission: Admission<C>) -> Self {
        Self(Arc::new(Mutex::new(admission)))
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, Admission<C>> {
        let mut admission = self.0.lock();
        admission.advance();
        admission
    }

    /// Whether this member takes a full part: its disk is confirmed, and it is not in doubt.
    pub fn is_open(&self) -> bool {
        self.lock().is_open()
    }

    /// What this member waits for before its disk counts in full, for the host's own log.
    pub fn awaited(&self) -> Option<Awaited<C::NodeId>> {
        self.lock().awaited()
    }

    /// Fails with [`Error::Diverged`](crate::Error::Diverged) once a leader has contradicted what this member has committed, and
    /// with the log's `LeaseLapsed` after a pause that is longer than the [`LEASE`](crate::LEASE).
    ///
    /// The gate then admits nothing more. A voter stops with that error at its next campaign, but a learner has none.
    pub fn check(&self) -> crate::Result<()> {
        self.lock().check()
    }

    // Off by default, because a wrong word loses committed entries. It lets a majority serve after a reboot while a
    // voter is gone. See journal/decisions/287-a-gate-for-openrafts-network.md.
    /// For one start that an operator orders: this disk was not rolled back or restored, so the member is confirmed as
    /// soon as it has sat out. A host whose cluster never has a second voter may say so at every start.
    pub fn vouch_for_disk(&self) {
        self.lock().vouch();
    }

    /// For a member that has [accepted a loss](crate::LogStore::accept_loss), and has yet to lead: the operator has
    /// made sure that these old members never start again, so it does not wait for them.
    pub fn fence(&self, ids: impl IntoIterator<Item = C::NodeId>) {
        self.lock().out_of_the_way.extend(ids);
    }

    /// The settings for `Raft::new`, which fails unless this was called. They forbid campaigns until
    /// [`run`](Self::run) allows them.
    #[must_use]
    pub fn settings(&self, mut settings: openraft::Config) -> openraft::Config {
        self.lock().is_attended = true;
        settings.allow_log_reversion = Some(true);
        if !self.is_open() {
            settings.enable_elect = false;
            settings.enable_leader_restore = Some(false);
        }
        settings
    }

    /// Whether to pass a `vote` or a `pre_vote` on.
    pub fn admits_candidate(&self, request: &VoteRequest<C>) -> bool {
        self.lock().admits_candidate(request)
    }

    /// Whether to pass an append on.
    ///
    /// A full log would refuse entries, and so stop the member before it could apply and purge what it has.
    pub fn admits_append(&self, request: &AppendEntriesRequest<C>) -> bool {
        let ids = request
            .prev_log_id
            .iter()
            .cloned()
            .chain(request.entries.iter().map(RaftEntry::log_id));
        let entries = ids.map(|id| pair::<C>(&id));
        let mut admission = self.lock();
        admission.admits_leader(&request.vote, request.leader_commit.as_ref(), entries)
            && (request.entries.is_empty() || !admission.is_log_full())
    }

    /// Whether to install a snapshot. `ask` is as for [`run`](Self::run), and fetches the history of its sender.
    ///
    /// Without an answer, only a member that knows of no commit takes the snapshot.
    pub async fn admits_snapshot<F: Future<Output = Option<Testimony<C>>>>(
        &self,
        vote: &VoteOf<C>,
        meta: &SnapshotMetaOf<C>,
        ask: impl FnOnce(C::NodeId, Option<C::Node>, Question) -> F,
    ) -> bool {
        let question = Question { wants_history: true, ..Question::default() };
        let sender = vote.leader_id().node_id();
        let node = meta.last_membership.membership().get_node(sender).map(|it| it.node.clone());
        let ends = ask(sender.clone(), node, question).await.map(|it| it.history);
        if ends.is_none() && self.lock().stored.committed.is_some() {
            return false;
        }
        let end = meta.last_log_id.as_ref().map(pair::<C>);
        // The sender may since have taken later entries from another leader.
        let history =
            History::from_ends(ends.unwrap_or_default()).through(end.as_ref().map_or(0, |it| it.1));
        let mut admission = self.lock();
        let committed = admission.stored.committed.as_ref().map_or(0, LogIdOf::<C>::index);
        let evidence = history.evidence_for(committed).chain(end);
        admission.senders_history = history;
        admission.admits_leader(vote, None, evidence)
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
        // A copy of this member may know more.
        if self.lock().has_lapsed() {
            return Err(Fatal::Stopped.into());
        }
        if let Some(claim) = question.claim()
            && self.gives_way_to(raft, claim).await
        {
            return Ok(Testimony { gives_way: true, ..Testimony::empty() });
        }
        let mut own = self.own_testimony(raft).await?;
        if own.term() < question.term_min && !self.lock().abstains() {
            let role = raft.with_raft_state(|it| it.server_state).await?;
            if role == ServerState::Learner || !self.is_open() {
                self.raise_term(raft, question.term_min).await?;
                own = self.own_testimony(raft).await?;
            }
        }
        if question.wants_history {
            own.history = self.lock().stored.history.ends().to_vec();
        }
        Ok(own)
    }

    /// Stops this member if the claim is better than its own. Returns whether it will never serve beside that cluster.
    ///
    /// A leader and its followers cannot be stopped from here, so the claimant then goes on waiting.
    async fn gives_way_to<SM: RaftStateMachine<C>>(&self, raft: &Raft<C, SM>, claim: Claim) -> bool
    where
        C::Term: TryFrom<u64>,
    {
        let reaction = self.lock().claim(claim.old_term).react_to(claim);
        if reaction.stops {
            // openraft reports that it has stopped.
            _ = self.stop_as_replaced(raft).await;
        }
        self.lock().stored.is_replaced || !(reaction.stops || reaction.objects)
    }

    async fn own_testimony<SM: RaftStateMachine<C>>(
        &self,
        raft: &Raft<C, SM>,
    ) -> Result<Testimony<C>, Fatal<C>> {
        let mut own = {
            let admission = &mut *self.lock();
            let stored = &admission.stored;
            Testimony {
                vote: stored.vote.clone(),
                durable_term: term_of_leader::<C>(stored.durable_vote.as_ref()),
                reached: stored.reached.clone(),
                floor: stored.floor.clone(),
                is_succeeding: admission.succession.is_some(),
                ..Testimony::empty()
            }
        };
        let state = raft.with_raft_state(|it| {
            let leader =
                (it.server_state == ServerState::Leader).then(|| it.vote_ref().leader_id().clone());
            (it.membership_state.effective().clone(), it.local_committed().cloned(), leader)
        });
        let (members, committed, leader) = state.await?;
        own.members = (*members).clone();
        own.committed = committed;
        own.leads = leader.is_some() && leader == own.vote;
        Ok(own)
    }

    /// Asks the other members until the gate is open, and then lets `raft` campaign. It fails if that has stopped.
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
        self.lock().me = Some(raft.node_id().clone());
        while !self.is_open() && self.check().is_ok() {
            let succession = self.lock().succession.clone();
            match succession {
                Some(succession) => self.put_claim(&raft, &succession, &mut ask).await?,
                None => self.inquire(&raft, &mut ask).await?,
            }
            if !self.is_open() {
                C::sleep(PAUSE).await;
            }
        }
        raft.runtime_config().elect(true);
        Ok(())
    }

    /// Asks once what this member may have forgotten.
    async fn inquire<SM: RaftStateMachine<C>, F: Future<Output = Option<Testimony<C>>>>(
        &self,
        raft: &Raft<C, SM>,
        ask: &mut impl FnMut(C::NodeId, Option<C::Node>, Question) -> F,
    ) -> Result<(), RaftError<C>>
    where
        C::Term: TryFrom<u64>,
    {
        let own = self.own_testimony(raft).await?;
        let unheard = self.lock().hear(raft.node_id().clone(), own);
        let question = Question { term_min: self.lock().term_min(), ..Question::default() };
        let mut answers = ask_others(raft.node_id(), unheard, &question, ask);
        while let Some((id, answer)) = answers.next().await {
            if answer.is_some_and(|testimony| self.lock().hear(id, testimony).is_empty()) {
                break;
            }
        }
        let term_min = self.lock().term_min();
        self.raise_term(raft, term_min).await?;
        let forgotten = self.lock().confirm_if_caught_up();
        if let Some(forgotten) = forgotten {
            raft.vote(forgotten).await?;
        }
        Ok(())
    }

    /// Asks the old members once to give way. That includes the fenced ones, in case the operator has erred.
    async fn put_claim<SM: RaftStateMachine<C>, F: Future<Output = Option<Testimony<C>>>>(
        &self,
        raft: &Raft<C, SM>,
        succession: &Succession<C>,
        ask: &mut impl FnMut(C::NodeId, Option<C::Node>, Question) -> F,
    ) -> Result<(), RaftError<C>>
    where
        C::Term: TryFrom<u64>,
    {
        // It fails once `raft` has stopped.
        raft.with_raft_state(|_| ()).await?;
        let own = self.lock().claim(succession.old_term());
        let question = Question::about(own);
        let mut answers = ask_others(raft.node_id(), succession.old_members(), &question, ask);
        while let Some((id, answer)) = answers.next().await {
            let Some(testimony) = answer else { continue };
            let rival =
                Claim { has_writes: !testimony.is_succeeding, term: testimony.term(), ..own };
            if testimony.gives_way {
                self.fence([id]);
            } else if generation::is_later(rival.term, own.old_term) && own.react_to(rival).stops {
                return self.stop_as_replaced(raft).await;
            }
        }
        let mut admission = self.lock();
        if admission.awaited_old_members().is_empty() {
            admission.succession = None;
        }
        Ok(())
    }

    /// The store refuses a term of a later generation, and stops for good.
    async fn stop_as_replaced<SM: RaftStateMachine<C>>(
        &self,
        raft: &Raft<C, SM>,
    ) -> Result<(), RaftError<C>>
    where
        C::Term: TryFrom<u64>,
    {
        let term = term_of_leader::<C>(self.lock().stored.vote.as_ref());
        self.raise_term(raft, generation::begin(term, 0).unwrap_or(u64::MAX)).await
    }

    /// Brings this member up to `term`, by a vote for itself that nobody counts.
    ///
    /// A leader must learn the term from another member. After such a vote, openraft would neither lead nor campaign.
    async fn raise_term<SM: RaftStateMachine<C>>(
        &self,
        raft: &Raft<C, SM>,
        term: u64,
    ) -> Result<(), RaftError<C>>
    where
        C::Term: TryFrom<u64>,
    {
        let (own_term, reached) = {
            let admission = &mut *self.lock();
            admission.me = Some(raft.node_id().clone());
            (term_of_leader::<C>(admission.stored.vote.as_ref()), admission.stored.reached.clone())
        };
        let Some(term) = C::Term::try_from(term).ok().filter(|_| term > own_term) else {
            return Ok(());
        };
        if raft.with_raft_state(|it| it.server_state == ServerState::Leader).await? {
            return Ok(());
        }
        let vote =
            VoteOf::<C>::from_leader_id(C::LeaderId::new(term, raft.node_id().clone()), false);
        raft.vote(VoteRequest::new(vote, reached)).await.map(drop)
    }
}

/// Each member's id with its answer, as they arrive.
fn ask_others<
    Id: Clone + Eq,
    Node,
    F: Future,
    A: FnMut(Id, Node, Question) -> F,
    M: IntoIterator<Item = (Id, Node)>,
>(
    me: &Id,
    members: M,
    question: &Question,
    ask: &mut A,
) -> FuturesUnordered<impl Future<Output = (Id, F::Output)> + use<Id, Node, F, A, M>> {
    let ask_one = |(id, node): (Id, Node)| {
        let answer = ask(id.clone(), node, question.clone());
        async move { (id, answer.await) }
    };
    members.into_iter().filter(|(id, _)| id != me).map(ask_one).collect()
}
