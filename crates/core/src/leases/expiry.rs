//! The background task that ends leases. It holds a few thousand deadlines at most, however many leases exist.
//!
//! While there are leases it advances the cluster's clock five times a second, and whenever a deadline is
//! due. Each such step is followed by a *round*, which reads the deadlines that the clock has passed and
//! sends them to the sequencer in batches. Only a round without a failure moves the point from which the
//! next one reads. While there are no leases it makes no request until one is granted.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tidemark_kv::lease::{
    AdvanceClock, Close, Closed, Deadline, Due, Expire, Expired, FindDue, Revoke,
};
use tidemark_kv::{Command, Refusal, Request};
use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::background_tasks::{BackgroundTask, Leading, Moment, body};
use crate::call::{Answer, Reply};
use crate::failure::Failure;

/// An election makes every lease later by up to this much, besides the time without a leader.
const ADVANCE_MILLIS_MAX: u64 = 200;
/// So many leases of one key each fit the prefetch of an ordinary write.
const BATCH_MAX: usize = 100;
const BATCHES_OPEN_MAX: usize = 16;
/// When millions fall due together, this leaves room for the clients' writes.
const DEADLINES_PER_SECOND_MAX: f64 = 50_000.0;

#[derive(Default)]
pub(crate) struct Expiry {
    deadlines_per_tick: usize,
    /// How many requests have not been answered, and how many of those are from an earlier term.
    open: usize,
    outdated: usize,
    /// It exists while this node leads.
    work: Option<Work>,
}

/// What the background task knows within one term.
#[derive(Default)]
struct Work {
    leading: Leading,
    deadlines_left_in_tick: usize,
    leases: Leases,
    /// The leader's time at the last step of the clock, and at the next. That is `None` during a step.
    advanced_at: u64,
    advance_at: Option<u64>,
    /// Every deadline before this time of the cluster's clock has been seen to.
    swept: u64,
    wants_round: bool,
    round: Round,
    /// Whether the last round met more tombstones than an ordinary read may.
    is_finding_costly: bool,
    /// This falls while leases turn out to have many keys.
    batch_len: usize,
    /// The closed leases whose keys are to be deleted. One at a time is, so that
    /// no round waits for them.
    closed: BTreeSet<i64>,
    step: Option<Step>,
    /// How many requests to close a lease are under way. No step begins beside one, which may spoil it.
    closing: usize,
}

/// A request under way that deletes the keys of a closed lease.
struct Step {
    id: i64,
    /// The lease's deadline, if that has passed meanwhile. Moving it rewrites the lease's row, and so waits for the step.
    /// Otherwise a lease whose steps each take over a second, as on a cold disk, would never end.
    overdue: Option<Deadline>,
}

/// Whether any lease exists, as far as the last round saw.
#[derive(Clone, Copy, Default, PartialEq)]
enum Leases {
    #[default]
    Unknown,
    NoneAt(Index),
    Some,
}

#[derive(Default)]
struct Round {
    /// How many of its requests have not been answered.
    open: usize,
    waiting: VecDeque<Deadline>,
    /// Those that cost too much even in a batch of their own.
    to_close: Vec<Deadline>,
    /// How far it will have swept, unless something has failed.
    swept: Option<u64>,
}

impl Expiry {
    pub fn new(tick: Duration) -> Self {
        let deadlines_per_tick = (tick.as_secs_f64() * DEADLINES_PER_SECOND_MAX).ceil() as usize;
        Self { deadlines_per_tick, ..Self::default() }
    }
}

impl BackgroundTask for Expiry {
    fn observe(&mut self, moment: Moment) {
        if self.work.as_ref().map(|it| it.leading.term) != moment.leading.map(|it| it.term) {
            self.work = None;
            self.outdated = self.open;
        }
        let Some(leading) = moment.leading else { return };
        let first = || Work { advance_at: Some(0), batch_len: BATCH_MAX, ..Work::default() };
        let work = self.work.get_or_insert_with(first);
        work.leading = leading;
        work.deadlines_left_in_tick = self.deadlines_per_tick;
        work.wants_round |= match work.leases {
            Leases::Unknown => work.round.is_over(),
            Leases::NoneAt(index) => work.round.is_over() && index < leading.last_grant,
            Leases::Some => false,
        };
    }

    fn requests_max(&self) -> usize {
        BATCHES_OPEN_MAX + 2
    }

    fn poll(&mut self) -> Option<Request> {
        let command = self.work.as_mut().filter(|_| self.outdated == 0)?.next_command()?;
        self.open += 1;
        Some(Request::Command(command))
    }

    fn is_costly(&self, request: &Request) -> bool {
        match request {
            Request::Command(Command::FindDue(_)) => {
                self.work.as_ref().is_some_and(|work| work.is_finding_costly)
            }
            request => matches!(request, Request::Command(Command::Revoke(_))),
        }
    }

    fn handle_answer(&mut self, request: &Request, answer: Answer) {
        self.open -= 1;
        if self.outdated > 0 {
            self.outdated -= 1;
        } else if let (Some(work), Request::Command(command)) = (&mut self.work, request) {
            work.handle_answer(command, &answer);
        }
    }
}

impl Work {
    fn next_command(&mut self) -> Option<Command> {
        if self.round.is_over() {
            self.swept = self.round.swept.take().unwrap_or(self.swept);
        }
        let now = self.leading.millis;
        if self.leases == Leases::Some && self.advance_at.take_if(|at| *at <= now).is_some() {
            self.advanced_at = now;
            return Some(Command::AdvanceClock(AdvanceClock { swept: self.swept }));
        }
        if self.round.is_over() && std::mem::take(&mut self.wants_round) {
            self.round.open = 1;
            return Some(Command::FindDue(FindDue { swept: self.swept }));
        }
        if self.step.is_none()
            && self.round.to_close.is_empty()
            && self.closing == 0
            && let Some(id) = self.closed.pop_first()
        {
            self.step = Some(Step { id, overdue: None });
            return Some(Command::Revoke(Revoke { id, is_closed: true }));
        }
        self.next_batch().inspect(|_| self.round.open += 1)
    }

    fn next_batch(&mut self) -> Option<Command> {
        if self.round.open >= BATCHES_OPEN_MAX {
            return None;
        }
        if let Some(Deadline { at, id }) = self.round.to_close.pop() {
            self.closing += 1;
            return Some(Command::Close(Close { id, if_due_at: Some(at) }));
        }
        let len = self.round.waiting.len().min(self.batch_len).min(self.deadlines_left_in_tick);
        self.deadlines_left_in_tick -= len;
        let deadlines = self.round.waiting.drain(..len).collect();
        (len > 0).then_some(Command::Expire(Expire { deadlines }))
    }

    fn handle_answer(&mut self, command: &Command, answer: &Answer) {
        // The same request would be refused again in every round, so it must be made in another way.
        let is_too_costly =
            matches!(answer, Err(Failure::Refused(Refusal::TooCostly | Refusal::WriteTooLarge)));
        self.closing -= usize::from(matches!(command, Command::Close(_)));
        match command {
            Command::AdvanceClock(_) => {
                let is_behind = !self.round.is_over();
                self.advance_at =
                    Some(self.advanced_at + if is_behind { 1 } else { ADVANCE_MILLIS_MAX });
                self.wants_round = true;
                return;
            }
            // A closed lease keeps a deadline, so a later round comes back to it after a failure.
            Command::Revoke(_) => {
                self.round.to_close.extend(self.step.take().and_then(|step| step.overdue));
                return;
            }
            Command::FindDue(_) => {
                self.wants_round |= is_too_costly && !self.is_finding_costly;
                self.is_finding_costly = is_too_costly;
                let revision = answer.as_ref().ok().and_then(Reply::revision);
                if let Some((due, revision)) = body(answer).zip(revision) {
                    self.begin_round(due, revision);
                }
            }
            Command::Expire(Expire { deadlines }) if is_too_costly => self.split(deadlines),
            _ if answer.is_err() => self.round.note_failure(),
            Command::Close(Close { id, .. }) => {
                if body::<Closed>(answer).is_some_and(|it| it.is_closed) {
                    self.closed.insert(*id);
                }
            }
            _ => {
                let fitting = body::<Expired>(answer).and_then(|it| it.fitting);
                let len_max = fitting.map_or(BATCH_MAX, |it| (it as usize).clamp(1, BATCH_MAX));
                self.batch_len = (self.batch_len + 1).min(len_max);
            }
        }
        self.round.open -= 1;
    }

    fn begin_round(&mut self, mut due: Due, revision: Index) {
        if let Some(step) = &mut self.step
            && let Some(place) = due.deadlines.iter().position(|it| it.id == step.id)
        {
            due.swept = step.overdue.insert(due.deadlines.remove(place)).at;
            if due.deadlines.is_empty() {
                due.next_in = Some(u64::MAX);
            }
        }
        self.leases = if due.next_in.is_some() { Leases::Some } else { Leases::NoneAt(revision) };
        if let (Some(advance_at), Some(next_in)) = (&mut self.advance_at, due.next_in) {
            *advance_at = self.advanced_at + next_in.saturating_add(1).min(ADVANCE_MILLIS_MAX);
        }
        self.round.waiting = due.deadlines.into();
        self.round.swept = Some(due.swept);
    }

    fn split(&mut self, deadlines: &[Deadline]) {
        if let [deadline] = deadlines {
            return self.round.to_close.push(*deadline);
        }
        self.batch_len = deadlines.len() / 2;
        self.round.waiting.extend(deadlines);
    }
}

impl Round {
    fn is_over(&self) -> bool {
        self.open == 0 && self.waiting.is_empty() && self.to_close.is_empty()
    }

    /// A round in which a request has failed is made again.
    ///
    /// The leader's queue is full, and refuses a batch. If the next round began after that batch's
    /// deadlines, no round would ever find them, and those slots would be held for ever.
    fn note_failure(&mut self) {
        mutant!(SweepPastFailure => return);
        self.swept = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_closed_leases_row_is_left_alone_while_its_keys_are_being_deleted() {
        let (large, other) = (Deadline { at: 5, id: 1 }, Deadline { at: 6, id: 2 });
        let mut work = Work {
            closed: [large.id].into(),
            batch_len: BATCH_MAX,
            deadlines_left_in_tick: BATCH_MAX,
            ..Work::default()
        };
        let step = work.next_command().unwrap();
        work.begin_round(
            Due { deadlines: vec![large, other], swept: 9, next_in: Some(0) },
            Index(1),
        );
        assert_eq!(work.next_command(), Some(Command::Expire(Expire { deadlines: vec![other] })));
        assert_eq!((work.next_command(), work.round.swept), (None, Some(large.at)));

        work.handle_answer(&step, &Err(Failure::Overloaded));
        let close = Close { id: large.id, if_due_at: Some(large.at) };
        assert_eq!(work.next_command(), Some(Command::Close(close)));
    }

    /// See docs/known-issues.md.
    #[test]
    #[should_panic(expected = "some leases end late")]
    fn leases_that_fall_due_together_are_all_sent_within_a_second() {
        let mut work = Work {
            batch_len: BATCH_MAX,
            deadlines_left_in_tick: Expiry::new(Duration::from_secs(1)).deadlines_per_tick,
            ..Work::default()
        };
        work.round.waiting = (1..=100_000).map(|id| Deadline { at: 5, id }).collect();
        while work.next_command().is_some() {
            work.round.open -= 1;
        }
        assert!(work.round.is_over(), "some leases end late");
    }

    #[test]
    fn a_batch_that_does_not_fit_an_entry_is_split_until_each_lease_is_closed_alone() {
        for refusal in [Refusal::TooCostly, Refusal::WriteTooLarge] {
            let mut work =
                Work { batch_len: BATCH_MAX, deadlines_left_in_tick: 1000, ..Work::default() };
            work.round.waiting = (1..=5).map(|id| Deadline { at: 5, id }).collect();
            let mut closed = 0;
            while let Some(command) = work.next_command() {
                match command {
                    Command::Close(_) => closed += 1,
                    _ => work.handle_answer(&command, &Err(refusal.into())),
                }
            }
            assert_eq!(closed, 5, "{refusal:?}");
        }
    }

    #[test]
    fn batches_do_not_outgrow_what_may_share_an_entry() {
        let round = Round { open: 100, ..Round::default() };
        let mut work = Work { batch_len: 1, round, ..Work::default() };
        for (fitting, expected) in [(Some(4), 4), (Some(0), 1), (None, 21)] {
            let body = vec![prost::Message::encode_to_vec(&Expired { fitting }).into()];
            let reply = tidemark_kv::EncodedResponse { revision: 1, body };
            let answer = Ok(Reply::Encoded(reply, crate::Reservation::default()));
            for _ in 0..20 {
                work.handle_answer(&Command::Expire(Expire::default()), &answer);
            }
            assert_eq!(work.batch_len, expected);
        }
    }
}
