//! Serves a standby's reads from its own state, and passes every other call to its source.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_kv::{Command, Context, Patch, Refusal, Request, revision};
use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::feed::cluster_replaced;
use super::freshness::Freshness;
use super::message::{Message, addressee_of, is_relayed};
use super::{LinkId, Output};
use crate::admission::Attempt;
use crate::applying::Applying;
use crate::barrier::Pass;
use crate::call::{Answer, CALL_TICKS_MAX, Call, CallHandle, Operation, Origin, Reply};
use crate::failure::Failure;
use crate::reads::{ApplyWaits, Overdue, Read, ShownByPeers, history_missing, needs_store};
use crate::reply_memory::ReplyMemory;
use crate::round::Round;
use crate::writes::Limits;

/// What the calls need to know of the rest of the standby.
pub(super) struct Situation {
    pub clock: Duration,
    /// The link on which to ask, if its source's log has met ours, and that source is in touch with a leader.
    pub link: Option<LinkId>,
    /// The last entry that the store has applied.
    pub applied: Index,
    pub context: Context,
    /// The cluster that the state is of.
    pub cluster_id: Option<u64>,
    /// Whether users are on, or this is not known.
    pub has_users: bool,
}

pub(super) struct Calls {
    /// Ticks since the start.
    now: u64,
    staleness_max: Duration,
    pub applying: Applying,
    pub freshness: Freshness,
    shown_by_sources: ShownByPeers,
    /// The reads that have asked nobody, those that have a read index, and those of either kind that need the store.
    waits: [ApplyWaits; 3],
    /// A copy of each read of a past revision that a worker has, since the source may have older history.
    past_reads: BTreeMap<CallHandle, Call>,
    /// The calls to pass on, and those that have been.
    unsent: Vec<Call>,
    sent: BTreeMap<u64, (LinkId, Call)>,
    sent_count: u64,
    round: Round,
    pub reply_memory: ReplyMemory,
    pub answers: Vec<(CallHandle, Answer)>,
}

const LOCAL: usize = 0;
const CONFIRMED: usize = 1;
const IN_STORE: usize = 2;

impl Calls {
    pub fn new(limits: Limits, applied: Index, staleness_max: Duration) -> Self {
        Self {
            now: 0,
            staleness_max,
            applying: Applying::new(applied, limits),
            freshness: Freshness::default(),
            shown_by_sources: ShownByPeers::default(),
            waits: std::array::from_fn(|_| ApplyWaits::new()),
            past_reads: BTreeMap::new(),
            unsent: Vec::new(),
            sent: BTreeMap::new(),
            sent_count: 0,
            round: Round::new(limits.round_max),
            reply_memory: ReplyMemory::new(limits.reply_bytes_max),
            answers: Vec::new(),
        }
    }

    pub fn route(&mut self, attempt: Attempt, situation: &Situation) {
        let Attempt { handle, operation, allowance, cancellation, has_passed } = attempt;
        let operation = match operation {
            Operation::Record(record) => match record.decode() {
                Ok(request) => Operation::Kv(Arc::new(request)),
                Err(refusal) => return self.answers.push((handle, Err(refusal.into()))),
            },
            operation => operation,
        };
        let (origin, deadline) = (Origin::Client(handle), self.now + CALL_TICKS_MAX);
        let call = Call { origin, operation, deadline, allowance, cancellation, term: None };
        if call.operation.is_read() && !needs_leaders_time(call.request()) {
            let shown = self.applying.shown();
            match has_passed.then_some(shown).or_else(|| self.local_index(&call, situation)) {
                Some(index) => self.await_state(LOCAL, index, call),
                None => self.freshness.push(call),
            }
        } else if is_relayed(&call.operation) {
            self.unsent.push(call);
        } else {
            let why = "this node is a standby: send that to a member".to_owned();
            self.answer(&call, Err(Failure::Rejected(why)));
        }
    }

    /// The index at which a read may be served without asking anybody, if it may. That takes a serializable read, no users, and
    /// a state that is known to be recent. It also waits for all that this node has passed on from its sources.
    ///
    /// A standby is cut off. Without the bound on staleness, it would show a sold slot as free for ever. With users on, it would
    /// serve a user whose rights had been revoked.
    fn local_index(&self, read: &Call, situation: &Situation) -> Option<Index> {
        let (request, shown) = (read.request(), self.applying.shown());
        mutant!(ServeAtAnyStaleness => if request.is_serializable() { return Some(shown) });
        let is_recent =
            self.freshness.lag(situation.clock).is_some_and(|it| it < self.staleness_max);
        let is_known = request.highest_revision() <= revision(shown);
        let may_be_local = request.is_serializable() && is_recent && is_known;
        mutant!(StaleReadWithUsers => if may_be_local && situation.has_users { return Some(shown) });
        mutant!(ForgetSourcesAnswers => if may_be_local && !situation.has_users { return Some(shown) });
        let bound = self.shown_by_sources.bound().filter(|_| may_be_local && !situation.has_users);
        bound.map(|it| it.max(shown))
    }

    fn await_state(&mut self, queue: usize, index: Index, read: Call) {
        self.waits[if needs_store(&read) { IN_STORE } else { queue }].push(index, read, self.now);
    }

    /// Takes the current source's answer to a question, and returns its index.
    pub fn handle_read_index(
        &mut self,
        id: u64,
        found: Option<(Index, Duration)>,
        clock: Duration,
    ) -> Option<Index> {
        let (index, reads) = self.freshness.handle_answer(id, found, clock)?;
        if self.shown_by_sources.awaits(id) {
            self.shown_by_sources.cover_refusals(index);
        }
        for read in reads {
            mutant!(ReadBeforeIndexIsReached => {
                self.await_state(CONFIRMED, Index(0), read);
                continue;
            });
            self.await_state(CONFIRMED, index, read);
        }
        Some(index)
    }

    /// Only the link that has carried a call can answer it.
    pub fn handle_answer(&mut self, link: LinkId, id: u64, answer: Answer) {
        if self.sent.get(&id).is_some_and(|(asked, _)| *asked == link) {
            let (_, call) = self.sent.remove(&id).expect("it is there");
            self.shown_by_sources.note_answer(&answer);
            self.answer(&call, answer);
        }
    }

    pub fn handle_served(&mut self, handle: CallHandle, answer: Answer) {
        match self.past_reads.remove(&handle) {
            Some(read) if answer.as_ref().is_err_and(|why| *why == history_missing()) => {
                self.unsent.push(read);
            }
            _ => self.answers.push((handle, answer)),
        }
    }

    /// The state has gone on from this cluster to a successor. Ends the waiting calls that were for that cluster alone.
    pub fn handle_cluster_replaced(&mut self, former: u64) {
        let is_bound = |it: &mut Call| addressee_of(&it.operation, Some(former)).is_some();
        for call in self.unsent.extract_if(.., is_bound).collect::<Vec<_>>() {
            self.answer(&call, Err(cluster_replaced()));
        }
    }

    pub fn is_owed_by(&self, link: LinkId) -> bool {
        self.sent.values().any(|(asked, _)| *asked == link)
    }

    /// A write that a lost link has carried is never sent again.
    ///
    /// The source has committed Ada's claim, and the answer is lost. Sent again, the claim would find the slot taken, and Ada
    /// would be told that she does not have it.
    pub fn handle_link_lost(&mut self, link: LinkId, why: &str) {
        let lost: Vec<_> = self.sent.extract_if(.., |_, (asked, _)| *asked == link).collect();
        for (_, (_, call)) in lost {
            mutant!(ResendToNextSource => {
                self.unsent.push(call);
                continue;
            });
            if call.operation.is_read() {
                self.unsent.push(call);
            } else {
                let why = format!("this standby has lost its source ({why})");
                self.answer(&call, Err(Failure::OutcomeUnknown(why)));
            }
        }
    }

    /// Ends the calls that have waited too long, and have not been passed on. `why` says what they have waited for.
    pub fn tick(&mut self, applied: Index, why: impl Fn() -> String) {
        self.now += 1;
        self.applying.hurry();
        let now = self.now;
        let is_over = |call: &Call| call.is_expired(now) || call.cancellation.is_cancelled();
        let mut ended = self.freshness.take_reads(is_over);
        let (over, unsent) = self.unsent.drain(..).partition::<Vec<_>, _>(is_over);
        self.unsent = unsent;
        ended.extend(over);
        for waits in &mut self.waits {
            let overdue = waits.take_overdue(now, applied, |_| true).into_iter();
            ended.extend(overdue.map(|(Overdue::Expired(it) | Overdue::BetterOnLeader(it))| it));
        }
        for call in ended {
            let is_cancelled = call.cancellation.is_cancelled() && !call.operation.is_read();
            let failure =
                if is_cancelled { Refusal::Cancelled.into() } else { Failure::Unavailable(why()) };
            self.answer(&call, Err(failure));
        }
    }

    /// Serves the reads whose index the state has reached, and sends whatever waits for a source.
    pub fn poll(&mut self, situation: &Situation, outputs: &mut Vec<Output>) {
        let shown = self.applying.shown();
        self.freshness.note_shown(shown);
        for queue in [LOCAL, CONFIRMED] {
            while self.round.has_room()
                && let Some(read) = self.waits[queue].pop_applied(shown)
            {
                let patch = self.applying.patch_for(&read, &mut self.round);
                self.serve(read, patch, situation, outputs);
            }
        }
        while let Some(read) = self.waits[IN_STORE].pop_applied(situation.applied) {
            self.serve(read, Patch::default(), situation, outputs);
        }
        if !self.waits[IN_STORE].is_empty() {
            self.applying.hurry();
        }

        let Some(link) = situation.link else { return };
        // A cancelled call stays, and is answered at the next tick.
        for call in self.unsent.extract_if(.., |call| !call.cancellation.is_cancelled()) {
            self.sent_count += 1;
            let (id, attempt) = (self.sent_count, Some((call.operation.clone(), call.allowance)));
            let addressee = addressee_of(&call.operation, situation.cluster_id);
            outputs.push(Output::Send(link, Message::Call { id, addressee, attempt }));
            self.sent.insert(id, (link, call));
        }
        let covers_refusals = self.shown_by_sources.is_request_due(self.now);
        if let Some((id, question)) = self.freshness.ask(covers_refusals, situation.clock) {
            if covers_refusals {
                self.shown_by_sources.mark_sent(id, self.now);
            }
            outputs.push(Output::Send(link, question.into()));
        }
    }

    /// Returns whether this round may have left work for the next.
    pub fn end_round(&mut self) -> bool {
        self.round.end()
    }

    fn serve(
        &mut self,
        call: Call,
        patch: Patch,
        situation: &Situation,
        outputs: &mut Vec<Output>,
    ) {
        let pass = Pass::new(situation.applied, patch, situation.context);
        if let Operation::Barrier(_) = call.operation {
            return self.answer(&call, Ok(Reply::Passed(pass.into())));
        }
        let handle = handle_of(&call.origin);
        if call.request().highest_revision() > 0 {
            let (operation, cancellation) = (call.operation.clone(), call.cancellation.clone());
            let copy = Call { origin: Origin::Client(handle), operation, cancellation, ..call };
            self.past_reads.insert(handle, copy);
        }
        let read = Read::new(call, pass);
        match read.run_in_memory(&self.reply_memory, &mut self.round) {
            Some(answer) => self.handle_served(handle, answer),
            None => outputs.push(Output::Read(read)),
        }
    }

    fn answer(&mut self, call: &Call, answer: Answer) {
        self.answers.push((handle_of(&call.origin), answer));
    }
}

pub(super) fn handle_of(origin: &Origin) -> CallHandle {
    let Origin::Client(handle) = origin else { unreachable!("a standby has only clients") };
    *handle
}

/// The time that a lease has left depends on the cluster's latest loss, which only the members know.
fn needs_leaders_time(read: &Request) -> bool {
    matches!(read.body(), Request::Command(Command::TimeToLive(_)))
}
