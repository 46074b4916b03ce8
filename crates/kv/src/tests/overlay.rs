//! The sequencer, with reads, applying and new terms in any order, against the serial model.

use bytes::Bytes;

use crate::entry::kind;
use crate::request::request_ref::RequestRef;
use crate::testing::{ENTRY_BYTES_MAX, Requests, Serial, put};
use crate::{
    MemoryState, Outcome, Prefetched, ReadTicket, Refusal, Request, Sequencer, View, prefetch,
    revision,
};

struct Admitted {
    term: u32,
    ticket: ReadTicket,
    request: Request,
    prefetched: Option<Prefetched>,
}

/// A leader whose log is the model's, and whose state lags behind it.
struct Leader {
    model: Serial,
    state: MemoryState,
    term: u32,
    sequencer: Sequencer,
    admitted: Vec<Admitted>,
}

impl Leader {
    fn apply(&mut self, count: usize) {
        let rest = &self.model.log[self.state.applied().index.0 as usize..];
        self.state.apply(&rest[..count.min(rest.len())]).unwrap();
    }

    fn new_term(&mut self) {
        self.model.append(kind::EMPTY, Bytes::new());
        self.apply(usize::MAX);
        self.term += 1;
        self.sequencer = Sequencer::new(self.state.applied().index, ENTRY_BYTES_MAX);
    }

    /// Moves a request on by one stage. Returns `false` for a wrong answer.
    fn advance(&mut self, mut next: Admitted) -> bool {
        let Some(prefetched) = next.prefetched.take() else {
            next.prefetched = Some(prefetch(&self.state, &next.request));
            self.admitted.push(next);
            return true;
        };
        let (before, index) = (self.model.state.applied().index, self.model.next_index());
        let (unapplied, mut names_unapplied) =
            (revision(prefetched.at) + 1..revision(before), false);
        RequestRef::of(&next.request, &bumpalo::Bump::new()).each_range(&mut |it| {
            names_unapplied |= it.options.revision > 0 && unapplied.contains(&it.options.revision);
        });
        match self.sequencer.evaluate(next.ticket, &next.request, prefetched, index) {
            Outcome::Refused { refusal: Refusal::Stale, .. } => next.term < self.term,
            Outcome::Refused { refusal: Refusal::Contended, .. } => names_unapplied,
            Outcome::ReplyTooLarge { .. } => false,
            Outcome::Refused { refusal, saw } => {
                saw == before && self.model.run(&next.request) == Err(refusal)
            }
            Outcome::Read { response, saw } => {
                (saw, response.revision()) == (before, revision(before))
                    && self.model.run(&next.request) == Ok(response)
            }
            Outcome::Write { effects, response } => {
                response.revision() == revision(index)
                    && self.model.run(&next.request) == Ok(response)
                    && self.model.log.last().unwrap().payload == effects
            }
        }
    }
}

fn agrees_with_the_model(seed: u64) -> bool {
    let mut requests = Requests::with_adds_from(2000, seed);
    let mut leader = Leader {
        model: Serial::default(),
        state: MemoryState::default(),
        term: 0,
        sequencer: Sequencer::new(MemoryState::default().applied().index, ENTRY_BYTES_MAX),
        admitted: Vec::new(),
    };
    for _ in 0..1000 {
        let admitted = leader.admitted.len();
        match requests.rng.u8(..100) {
            0 => leader.new_term(),
            1 => leader.model.append(kind::MEMBERSHIP, "members".into()),
            2..10 => leader.apply(requests.rng.usize(..6)),
            10..20 => leader.sequencer.applied(leader.state.applied().index),
            20 if admitted > 0 => {
                let gone = leader.admitted.swap_remove(requests.rng.usize(..admitted));
                leader.sequencer.abandon(gone.ticket);
            }
            21..75 if admitted > 0 => {
                let next = leader.admitted.swap_remove(requests.rng.usize(..admitted));
                if !leader.advance(next) {
                    return false;
                }
            }
            _ => {
                let request = requests.next(revision(leader.model.state.applied().index));
                if request.validate().is_ok() {
                    let (term, ticket) = (leader.term, leader.sequencer.begin());
                    leader.admitted.push(Admitted { term, ticket, request, prefetched: None });
                }
            }
        }
    }
    for rest in std::mem::take(&mut leader.admitted) {
        leader.sequencer.abandon(rest.ticket);
    }
    leader.sequencer.applied(leader.model.state.applied().index);
    assert_eq!(leader.sequencer.bytes(), 0, "seed {seed}: the overlay leaks");
    true
}

#[test]
fn every_interleaving_gives_the_serial_answers() {
    for seed in 0..2500 {
        assert!(agrees_with_the_model(seed), "seed {seed}");
    }
}

#[test]
#[cfg(feature = "mutants")]
fn the_model_notices_each_mutant_of_the_sequencer() {
    use tidemark_mutant::Mutant::{
        AcceptForeignTicket, IgnoreOverlay, PruneLaterWrites, PruneUnderRead,
    };
    for mutant in [IgnoreOverlay, PruneUnderRead, PruneLaterWrites, AcceptForeignTicket] {
        let _active = tidemark_mutant::activate(Some(mutant));
        assert!(!(0..50).all(agrees_with_the_model), "nothing notices {mutant:?}");
    }
}

#[test]
fn a_view_from_a_replaced_or_later_state_is_never_evaluated() {
    let (mut model, request) = (Serial::default(), put("slot", "mine"));
    let empty = model.state.clone();
    model.run(&request).unwrap();
    let (next_index, mut sequencer) =
        (model.next_index(), Sequencer::new(model.state.applied().index, ENTRY_BYTES_MAX));
    model.run(&request).unwrap();

    for view in [empty, model.state] {
        let ticket = sequencer.begin();
        let outcome = sequencer.evaluate(ticket, &request, prefetch(&view, &request), next_index);
        assert!(matches!(outcome, Outcome::Refused { refusal: Refusal::Stale, .. }));
    }
}
