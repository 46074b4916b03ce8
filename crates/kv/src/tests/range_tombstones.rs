//! Large deletes, their sweeps and other writes in any order, against a model that lists every key that it deletes.

use std::collections::{BTreeMap, VecDeque};

use tidemark_etcd::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{Compare, DeleteRangeRequest, RangeRequest, RequestOp, TxnRequest};

use crate::entry::kind;
use crate::testing::{ENTRY_BYTES_MAX, Requests, Twins, everything, put, round_of_sweep};
use crate::{
    Command, Cost, Draft, DraftReply, DraftTicket, Keys, MemoryState, Meter, Outcome, Refusal,
    Request, Response, Sequencer, Span, Table, View, Write, prefetch, revision, writes_of,
};

/// A leader whose log is that of the hiding twin, and whose state lags behind it.
struct Leader {
    twins: Twins,
    state: MemoryState,
    sequencer: Sequencer,
}

impl Leader {
    fn new() -> Self {
        let sequencer = Twins::default().hiding.sequencer();
        Self { twins: Twins::default(), state: MemoryState::default(), sequencer }
    }

    fn apply(&mut self, count: usize) {
        let unapplied = self.twins.hiding.log.iter().skip(self.state.applied().index.0 as usize);
        self.state.apply(&unapplied.take(count).cloned().collect::<Vec<_>>()).unwrap();
        self.sequencer.applied(self.state.applied().index);
    }

    /// Returns whether the write was decided.
    fn write(&mut self, request: &Request) -> bool {
        let (ticket, index) = (self.sequencer.begin(), self.twins.hiding.next_index());
        let outcome =
            self.sequencer.evaluate(ticket, request, prefetch(&self.state, request), index);
        self.check(request, outcome, |response| response)
    }

    fn draft(&self, request: &Request, weight_max: usize) -> Draft {
        let (limits, meter) = ((ENTRY_BYTES_MAX, weight_max), Meter::new(Cost::UNLIMITED));
        Draft::within(&self.state, request, self.twins.hiding.context, limits, &meter)
    }

    fn adopt(&mut self, ticket: DraftTicket, request: &Request, mut draft: Draft) -> bool {
        let index = self.twins.hiding.next_index();
        let outcome = self.sequencer.adopt(ticket, request, &mut draft, index, usize::MAX);
        self.check(request, outcome, DraftReply::finish)
    }

    fn check<R>(
        &mut self,
        request: &Request,
        outcome: Outcome<R>,
        finish: fn(R) -> Response,
    ) -> bool {
        let answer = match outcome {
            Outcome::Refused { refusal, .. } if refusal.is_transient() => return false,
            Outcome::Refused { refusal, .. } => Err(refusal),
            Outcome::Read { response, .. } => Ok(finish(response)),
            Outcome::Write { effects, response } => {
                self.twins.hiding.append(kind::EFFECTS, effects);
                Ok(finish(response))
            }
            Outcome::ReplyTooLarge { .. } => unreachable!("no limit was set"),
        };
        if !matches!(request, Request::Command(Command::Sweep(_) | Command::NoteSwept(_))) {
            assert_eq!(answer, self.twins.listing.run(request), "{request:?}");
        }
        self.twins.level();
        true
    }
}

fn keys_of(state: &MemoryState, table: Table) -> Vec<Vec<u8>> {
    let mut keys = Vec::new();
    let mut add = |row: crate::Row<'_>| {
        keys.push(row.key.to_vec());
        Ok(())
    };
    state.scan(table, Span::From(&[]), &mut add).unwrap();
    keys
}

/// Sweeps all that is hidden. No row or attachment may then be left over, and each value was freed once at most.
fn check_after_sweep(twins: &mut Twins) {
    while twins.sweep(100) {}
    for table in [Table::Keys, Table::Attachments, Table::RangeTombstones] {
        assert_eq!(keys_of(&twins.hiding.state, table), keys_of(&twins.listing.state, table));
    }
    let [hiding, listing] = [&twins.hiding, &twins.listing].map(|model| {
        let writes = model.log.iter().flat_map(writes_of).flatten();
        writes.filter(|write| matches!(write, Write::Garbage(..))).count()
    });
    assert_eq!(hiding, listing);
}

#[test]
fn every_interleaving_of_clears_and_sweeps_gives_the_answers_of_plain_deletes() {
    let mut seen = BTreeMap::<_, usize>::new();
    for seed in 0..2000 {
        let (mut requests, mut leader) = (Requests::new(seed), Leader::new());
        let (mut open, mut round) = (Vec::new(), VecDeque::new());
        for _ in 0..600 {
            let now = revision(leader.twins.hiding.state.applied().index);
            let request = requests.next_with_leases(now);
            match requests.rng.u8(..16) {
                0..3 => leader.apply(requests.rng.usize(..6)),
                3..8 if !open.is_empty() => {
                    match open.swap_remove(requests.rng.usize(..open.len())) {
                        (ticket, request, Some::<Draft>(draft)) => {
                            let (is_late, before) =
                                (revision(draft.at) < now, leader.sequencer.last_range_tombstone());
                            leader.adopt(ticket, &request, draft);
                            *seen
                                .entry((is_late, leader.sequencer.last_range_tombstone() > before))
                                .or_default() += 1;
                        }
                        (ticket, request, None) => {
                            let is_ready = leader.state.applied().index >= ticket.after();
                            let draft =
                                is_ready.then(|| leader.draft(&request, seed as usize % 4 * 900));
                            open.push((ticket, request, draft));
                        }
                    }
                }
                8 if round.is_empty() => round = round_of_sweep(&leader.state, 2).into(),
                8 | 9 => drop(round.pop_front_if(|request| leader.write(request))),
                _ if request.validate().is_err() => {}
                10..13 if open.len() < 3 => {
                    open.push((leader.sequencer.begin_draft(&request), request, None));
                }
                _ => _ = leader.write(&request),
            }
            for revision in [0, requests.rng.i64(0..=now)] {
                let twins = &leader.twins;
                twins.check(&twins.hiding.state, RangeRequest { revision, ..everything() });
            }
        }
        check_after_sweep(&mut leader.twins);
    }
    assert!(seen[&(true, true)] > 200 && seen[&(false, true)] > 200, "{seen:?}");
}

fn delete(key: &str, range_end: &str) -> DeleteRangeRequest {
    let [key, range_end] = [key, range_end].map(|it| it.to_owned().into());
    DeleteRangeRequest { key, range_end, prev_kv: false }
}

#[test]
fn no_number_of_other_writes_makes_a_large_delete_or_compare_contended() {
    // The first fits one entry, and is hidden only because of the other writes.
    for (keys, overwritten) in [(1500, None), (20_000, None), (20_000, Some("slot/7"))] {
        let mut leader = Leader::new();
        assert!((0..keys).all(|number| leader.write(&put(format!("slot/{number}"), ""))));
        leader.apply(usize::MAX);
        let is_unchanged = Compare {
            result: CompareResult::Equal.into(),
            target: CompareTarget::Version.into(),
            key: "slot/".into(),
            range_end: "slot0".into(),
            target_union: Some(TargetUnion::Version(1)),
        };
        let request = Some(Op::RequestDeleteRange(delete("slot/", "slot0")));
        let (compare, success) = (vec![is_unchanged], vec![RequestOp { request }]);
        let request = Request::Txn(TxnRequest { compare, success, failure: Vec::new() });
        let ticket = leader.sequencer.begin_draft(&request);
        let draft = leader.draft(&request, ENTRY_BYTES_MAX);
        for number in 0..3000 {
            assert!(leader.write(&put(format!("slot/new{number}"), "")));
            assert!(
                leader.write(&Request::DeleteRange(delete(&format!("slot/{}", 3 * number), "")))
            );
        }
        assert!(overwritten.is_none_or(|key| leader.write(&put(key, "again"))));
        assert!(leader.adopt(ticket, &request, draft));
        assert_eq!(leader.twins.hiding.state.range_tombstones().is_empty(), overwritten.is_some());
        check_after_sweep(&mut leader.twins);
    }
}

#[test]
fn a_large_delete_is_refused_while_too_many_are_unswept() {
    let mut twins = Twins::default();
    let all = Request::DeleteRange(delete("a", "b"));
    for number in 0..=256 {
        twins.run(&put(format!("a{number}"), "")).unwrap();
        if number == 256 {
            assert_eq!(twins.hiding.run_hiding(&all), Err(Refusal::TooManyRangeTombstones));
            twins.sweep(1000);
        }
        twins.run(&all).unwrap();
    }
    check_after_sweep(&mut twins);
}
