//! Drafts and ordinary writes in any order, against the serial model.

use std::collections::BTreeMap;

use crate::testing::{ENTRY_BYTES_MAX, Requests, Serial, put};
use crate::{
    Cost, Draft, DraftTicket, EncodedResponse, MemoryState, Meter, Outcome, Refusal, Request,
    Response, Sequencer, View, prefetch, revision,
};

/// A leader whose log is the model's, and whose state lags behind it.
struct Leader {
    model: Serial,
    state: MemoryState,
    sequencer: Sequencer,
}

impl Leader {
    fn new() -> Self {
        let state = MemoryState::default();
        let sequencer = Sequencer::new(state.applied().index, ENTRY_BYTES_MAX);
        Self { model: Serial::default(), state, sequencer }
    }

    fn apply(&mut self, count: usize) {
        let rest = &self.model.log[self.state.applied().index.0 as usize..];
        self.state.apply(&rest[..count.min(rest.len())]).unwrap();
        self.sequencer.applied(self.state.applied().index);
    }

    fn write(&mut self, request: &Request) -> &'static str {
        let (ticket, rows) = (self.sequencer.begin(), prefetch(&self.state, request));
        let outcome = self.sequencer.evaluate(ticket, request, rows, self.model.next_index());
        self.check(request, outcome, |response| response)
    }

    fn draft(&self, request: &Request) -> Draft {
        Draft::new(
            &self.state,
            request,
            crate::Context::default(),
            ENTRY_BYTES_MAX,
            &Meter::new(Cost::UNLIMITED),
        )
    }

    fn adopt(&mut self, ticket: DraftTicket, request: &Request, mut draft: Draft) -> &'static str {
        let index = self.model.next_index();
        let outcome = self.sequencer.adopt(ticket, request, &mut draft, index, usize::MAX);
        self.check(request, outcome, |reply| {
            EncodedResponse::new(&reply.finish()).decode(request).unwrap()
        })
    }

    /// Panics unless the outcome is the model's, or one that asks for another attempt.
    fn check<R>(
        &mut self,
        request: &Request,
        outcome: Outcome<R>,
        finish: impl Fn(R) -> Response,
    ) -> &'static str {
        match outcome {
            Outcome::Refused { refusal: Refusal::Stale, .. } => "stale",
            Outcome::Refused { refusal: Refusal::Contended, .. } => "contended",
            Outcome::Refused { refusal, .. } => {
                assert_eq!(self.model.run(request), Err(refusal));
                "refused"
            }
            Outcome::Read { response, .. } => {
                assert_eq!(self.model.run(request), Ok(finish(response)), "{request:?}");
                "read"
            }
            Outcome::Write { effects, response } => {
                assert_eq!(self.model.run(request), Ok(finish(response)), "{request:?}");
                assert_eq!(self.model.log.last().unwrap().payload, effects);
                "written"
            }
            Outcome::ReplyTooLarge { .. } => unreachable!("no limit was set"),
        }
    }
}

#[test]
fn every_interleaving_of_drafts_gives_the_serial_answers() {
    let mut seen = BTreeMap::<_, usize>::new();
    for seed in 0..800 {
        let (mut requests, mut leader) = (Requests::with_adds_from(600, seed), Leader::new());
        let mut open: Vec<(DraftTicket, Request, Option<Draft>)> = Vec::new();
        // A slow prefetch, which keeps applied entries in the overlay for a while.
        let mut slow = leader.sequencer.begin();
        for step in 0..1000 {
            if step % 25 == 0 {
                let next = leader.sequencer.begin();
                leader.sequencer.abandon(std::mem::replace(&mut slow, next));
            }
            let request = requests.next(revision(leader.model.state.applied().index));
            let outcome = match requests.rng.u8(..10) {
                0..2 => {
                    leader.apply(requests.rng.usize(..6));
                    continue;
                }
                2..6 if !open.is_empty() => {
                    match open.swap_remove(requests.rng.usize(..open.len())) {
                        (ticket, request, Some(draft)) => {
                            ("draft", leader.adopt(ticket, &request, draft))
                        }
                        (ticket, request, None) => {
                            let ready = leader.state.applied().index >= ticket.after();
                            let draft = ready.then(|| leader.draft(&request));
                            open.push((ticket, request, draft));
                            continue;
                        }
                    }
                }
                _ if request.validate().is_err() => continue,
                6..8 if open.len() < 4 => {
                    open.push((leader.sequencer.begin_draft(&request), request, None));
                    continue;
                }
                8 => ("ordinary", leader.write(&request)),
                _ => ("ordinary", leader.write(&put(format!("elsewhere{}", step % 3), ""))),
            };
            *seen.entry(outcome).or_default() += 1;
        }
    }
    for outcome in ["written", "read", "refused", "contended"] {
        assert!(seen.get(&("draft", outcome)) > Some(&20), "{seen:?}");
    }
    assert!(seen.get(&("ordinary", "stale")) > Some(&20), "no bulk entry was missed: {seen:?}");
}

#[test]
fn an_outstanding_draft_does_not_pin_the_overlay() {
    let (mut leader, slow) = (Leader::new(), put("slow", ""));
    let (ticket, draft) = (leader.sequencer.begin_draft(&slow), leader.draft(&slow));
    for number in 0..100 {
        assert_eq!(leader.write(&put(number.to_string(), "")), "written");
    }
    leader.apply(usize::MAX);
    assert_eq!(leader.sequencer.bytes(), 0);
    assert_eq!(leader.adopt(ticket, &slow, draft), "written");
}

#[test]
fn a_draft_from_another_term_is_never_adopted() {
    let (mut old, mut new, request) = (Leader::new(), Leader::new(), put("slot", ""));
    let (ticket, draft) = (old.sequencer.begin_draft(&request), old.draft(&request));
    let _with_the_same_number = new.sequencer.begin_draft(&request);
    assert_eq!(new.adopt(ticket, &request, draft), "stale");
}
