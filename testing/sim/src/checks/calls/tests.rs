//! Each kind of false answer is noticed.

use std::sync::Arc;

use fastrand::Rng;
use tidemark_core::{Answer, Failure, Operation};
use tidemark_kv::{EncodedResponse, Outcome, Request, read};
use tidemark_log::{Mode, Position};
use tidemark_replica::Kind;

use super::{CallChecker, serially};
use crate::checks::fixtures::{append, at, broken, entry, history_of_three};
use crate::checks::history::History;
use crate::clients::{CallId, Clients, RequestKind};
use crate::plan::Plan;
use crate::violation::Promise;

/// Plays a cluster with one slot, and may lie about it.
struct Fixture {
    calls: CallChecker,
    history: History,
}

impl Fixture {
    fn new() -> Self {
        Self { calls: CallChecker::default(), history: history_of_three(Mode::Strict) }
    }

    fn begin(&mut self, kind: RequestKind) -> (CallId, Arc<Request>) {
        self.begin_at(0, kind)
    }

    fn begin_at(&mut self, machine: usize, kind: RequestKind) -> (CallId, Arc<Request>) {
        let clients = Clients::new(&Plan { keys: 1, ..Plan::plain(Mode::Strict, 3) });
        let request =
            Arc::new(clients.draw_request(kind, self.calls.next_id(), &mut Rng::with_seed(0)));
        (self.calls.begin(machine, Operation::Kv(request.clone()), 0), request)
    }

    /// Commits what the request makes of the state at `view`. Returns the answer and the checker's verdict.
    fn commit(&mut self, request: &Request, view: Position) -> (Answer, Option<Promise>) {
        let state = &self.history.record(view).unwrap().state;
        let Outcome::Write { effects, response } = serially(request, state) else {
            panic!("it writes nothing")
        };
        let parent = self.history.last_committed();
        let position = at(1, parent.index.0 + 1);
        append(&mut self.history, parent, &entry(position, Kind::Effects, effects), &[0, 1]);
        self.history.note_commit(position, at(0, 0)).unwrap();
        let checked =
            self.calls.check_commit(self.history.record(position).unwrap(), &self.history);
        (Ok(EncodedResponse::new(&response).into()), broken(checked))
    }

    fn answer(&mut self, id: CallId, answer: Answer) -> Option<Promise> {
        broken(self.calls.check_answer(id, answer, &self.history))
    }

    fn sell_the_slot(&mut self) {
        let (id, claim) = self.begin(RequestKind::Claim);
        let (answer, verdict) = self.commit(&claim, at(0, 0));
        assert_eq!((verdict, self.answer(id, answer)), (None, None));
    }
}

#[test]
fn a_second_sale_of_a_slot_is_noticed() {
    let mut it = Fixture::new();
    it.sell_the_slot();
    let (_, claim) = it.begin(RequestKind::Claim);
    assert_eq!(it.commit(&claim, at(0, 0)).1, Some(Promise::Linearizability));
}

#[test]
fn only_a_local_read_on_another_node_may_miss_a_write_that_was_acknowledged_before_it_began() {
    for (machine, kind, expected) in [
        (1, RequestKind::Read, Some(Promise::Linearizability)),
        (0, RequestKind::ReadLocally, Some(Promise::Linearizability)),
        (1, RequestKind::ReadLocally, None),
    ] {
        let mut it = Fixture::new();
        it.sell_the_slot();
        let (id, request) = it.begin_at(machine, kind);
        let stale = read(&it.history.record(at(0, 0)).unwrap().state, &request).unwrap();
        assert_eq!(it.answer(id, Ok(EncodedResponse::new(&stale).into())), expected);
    }
}

#[test]
fn a_write_that_was_refused_must_never_commit() {
    let mut it = Fixture::new();
    let (id, put) = it.begin(RequestKind::Put);
    assert_eq!(it.answer(id, Err(Failure::Overloaded)), None);
    assert_eq!(it.commit(&put, at(0, 0)).1, Some(Promise::NotApplied));
}

#[test]
fn a_write_that_has_committed_must_not_be_refused() {
    let mut it = Fixture::new();
    let (id, put) = it.begin(RequestKind::Put);
    assert_eq!(it.commit(&put, at(0, 0)).1, None);
    assert_eq!(it.answer(id, Err(Failure::Overloaded)), Some(Promise::NotApplied));
}
