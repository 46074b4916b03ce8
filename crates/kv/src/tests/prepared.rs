//! A prepared write against the same write as the sequencer evaluates it.

use bytes::Bytes;
use tidemark_etcd::pb::compare::CompareTarget;
use tidemark_etcd::pb::request_op::Request::RequestPut;
use tidemark_etcd::pb::{AddRequest, Compare, PutRequest, RequestOp, TxnRequest};
use tidemark_log::Index;

use crate::prefetch::prefetch_unprepared;
use crate::testing::{ENTRY_BYTES_MAX, Requests, Serial, put};
use crate::{
    Cost, Heading, MemoryState, Meter, Outcome, Prefetched, Receipt, Refusal, Request, Sequencer,
    Source, Turn, View, prefetch, revision,
};

#[test]
fn preparing_a_write_changes_no_byte_of_its_entry_or_its_answer() {
    let mut prepared = 0;
    for seed in 0..300 {
        let (mut requests, mut model) = (Requests::with_adds_from(200, seed), Serial::default());
        for _ in 0..200 {
            let at = model.state.applied().index;
            let request = requests.next(revision(at));
            if request.validate().is_err() {
                continue;
            }
            let rng = &mut requests.rng;
            let heading =
                Heading { link: rng.bool().then_some(5), forwarded_as: rng.bool().then_some(6) };
            // The revisions in a receipt take more bytes at the later indexes.
            let index = Index(at.0 + [1, 2, 200, 20_000][rng.usize(..4)]);
            let entry_bytes_max = [20, ENTRY_BYTES_MAX, ENTRY_BYTES_MAX][rng.usize(..3)];
            let room = [20, usize::MAX, usize::MAX][rng.usize(..3)];
            let [with, without] = [true, false].map(|prepares| {
                let mut sequencer = Sequencer::new(at, entry_bytes_max);
                let ticket = sequencer.begin();
                let mut batch = if prepares {
                    prefetch(&model.state, &request)
                } else {
                    prefetch_unprepared(&model.state, &request)
                };
                prepared += usize::from(batch.prepared[0].is_some());
                let turn = Turn { index, heading, reply_bytes_max: room };
                let request = |_| Source::Request(&request);
                format!("{:?}", sequencer.order(&ticket, &mut batch, 0, request, turn))
            });
            assert_eq!(with, without, "seed {seed}: {request:?}");
            drop(model.run(&request));
        }
    }
    assert!(prepared > 5000, "only {prepared} writes were prepared");
}

/// The view lags, the batch's memory is reused, and the revisions cross from one byte to two.
#[test]
fn the_writes_of_a_batch_have_the_outcomes_that_they_would_have_one_by_one() {
    let mut prepared = 0;
    for seed in 0..200 {
        let (mut requests, mut model) = (Requests::with_adds_from(100, seed), Serial::default());
        let (mut state, mut batch) = (MemoryState::default(), Prefetched::default());
        let mut sequencer = Sequencer::new(Index(0), ENTRY_BYTES_MAX);
        while model.log.len() < 200 {
            let lag = requests.rng.usize(..4);
            let unapplied = &model.log[state.applied().index.0 as usize..];
            state.apply(&unapplied[..unapplied.len().saturating_sub(lag)]).unwrap();
            sequencer.applied(state.applied().index);
            let (ticket, count) = (sequencer.begin(), requests.rng.usize(1..8));
            let drawn = std::iter::repeat_with(|| requests.next(revision(state.applied().index)));
            // The sequencer may refuse a range of a past revision as contended.
            let is_wanted = |it: &Request| it.validate().is_ok() && it.highest_revision() == 0;
            let writes: Vec<_> = drawn.filter(is_wanted).take(count).collect();
            batch.begin(&state);
            for write in &writes {
                batch.add(&state, Source::Request(write), &Meter::new(Cost::UNLIMITED), None);
            }
            batch.finish();
            prepared += batch.prepared.iter().flatten().count();
            for (number, write) in writes.iter().enumerate() {
                let (index, heading) = (model.next_index(), Heading::default());
                let turn = Turn { index, heading, reply_bytes_max: usize::MAX };
                let outcome =
                    sequencer.order(&ticket, &mut batch, number, |_| Source::Request(write), turn);
                let (answer, payload) = match outcome {
                    Outcome::Write { effects, response } => (Ok(response), Some(effects)),
                    Outcome::Read { response, .. } => (Ok(response), None),
                    Outcome::Refused { refusal, .. } => (Err(refusal), None),
                    Outcome::ReplyTooLarge { .. } => unreachable!("no limit was set"),
                };
                let answer = answer.map(|it| it.to_encoded().decode(write).unwrap());
                assert_eq!(answer, model.run(write), "seed {seed}: {write:?}");
                assert_eq!(
                    payload.as_ref(),
                    model.log.get(index.0 as usize - 1).map(|it| &it.payload)
                );
            }
            sequencer.abandon(ticket);
        }
    }
    assert!(prepared > 5000, "only {prepared} writes were prepared");
}

/// The random requests have short values, and no entry of theirs has an allocation of its own.
#[test]
fn an_entry_of_any_length_is_the_same_with_every_heading_whether_or_not_it_is_prepared() {
    let mut model = Serial::default();
    model.run(&put("slot", vec![1; 300])).unwrap();
    for bytes in (1600..2060).chain([70_000]) {
        let request = Request::Put(PutRequest {
            key: "slot".into(),
            value: vec![2; bytes].into(),
            prev_kv: true,
            ..PutRequest::default()
        });
        for (link, forwarded_as) in
            [(None, None), (Some(5), None), (None, Some(6)), (Some(5), Some(6))]
        {
            let turn = Turn {
                index: Index(9),
                heading: Heading { link, forwarded_as },
                reply_bytes_max: usize::MAX,
            };
            let batches =
                [prefetch(&model.state, &request), prefetch_unprepared(&model.state, &request)];
            assert!(batches[0].prepared[0].is_some());
            let [with, without] = batches.map(|mut batch| {
                let mut sequencer = Sequencer::new(Index(1), usize::MAX);
                let (ticket, request) = (sequencer.begin(), |_| Source::Request(&request));
                format!("{:?}", sequencer.order(&ticket, &mut batch, 0, request, turn))
            });
            assert!(with == without && with.starts_with("Write"), "{bytes} bytes");
        }
    }
}

/// Prepares these writes together and orders them. Returns each entry, and whether its end lies where it was prepared.
fn entries_of(model: &Serial, writes: &[Request]) -> Vec<(Bytes, bool)> {
    let mut sequencer = Sequencer::new(model.state.applied().index, usize::MAX);
    let (ticket, mut batch) = (sequencer.begin(), Prefetched::default());
    batch.begin(&model.state);
    for write in writes {
        batch.add(&model.state, Source::Request(write), &Meter::new(Cost::UNLIMITED), None);
    }
    batch.finish();
    let mut entries = Vec::new();
    for (number, write) in writes.iter().enumerate() {
        let end = batch.prepared[number].as_ref().unwrap().effects().as_ptr_range().end;
        let index = model.next_index() + entries.len() as u64;
        let turn = Turn { index, heading: Heading::LONGEST, reply_bytes_max: usize::MAX };
        let outcome =
            sequencer.order(&ticket, &mut batch, number, |_| Source::Request(write), turn);
        if let Outcome::Write { effects, .. } = outcome {
            entries.push((Receipt::strip(effects.clone()), effects.as_ptr_range().end == end));
        }
    }
    entries
}

#[test]
fn puts_to_a_hot_key_leave_their_long_values_where_they_were_prepared() {
    let mut model = Serial::default();
    model.run(&put("other", "")).unwrap();
    let writes = [200, 9000, 300, 5, 100, 100, 9000, 200].map(|len| put("slot", vec![7; len]));
    let (entries, is_in_place): (Vec<_>, Vec<_>) = entries_of(&model, &writes).into_iter().unzip();
    for (write, entry) in writes.iter().zip(entries) {
        model.run(write).unwrap();
        assert_eq!(entry, model.log.last().unwrap().payload);
    }
    // A list has no room to grow by a previous value of 100 bytes.
    assert_eq!(is_in_place, [true, true, true, true, true, false, false, true]);
}

#[test]
fn the_one_winner_of_many_claims_does_not_keep_the_others_in_memory() {
    let mut model = Serial::default();
    model.run(&put("other", "")).unwrap();
    let claim = |key: &'static str| {
        let target = CompareTarget::Create.into();
        let put =
            PutRequest { key: key.into(), value: vec![7; 500].into(), ..PutRequest::default() };
        Request::Txn(TxnRequest {
            compare: vec![Compare { key: key.into(), target, ..Compare::default() }],
            success: vec![RequestOp { request: Some(RequestPut(put)) }],
            failure: Vec::new(),
        })
    };
    let is_in_place = |keys: [&'static str; 4]| {
        entries_of(&model, &keys.map(claim)).into_iter().map(|it| it.1).collect::<Vec<_>>()
    };
    assert_eq!(is_in_place(["a", "a", "a", "a"]), [false]);
    assert_eq!(is_in_place(["a", "b", "a", "c"]), [true; 3]);
}

#[test]
fn a_batch_that_holds_a_large_value_is_not_kept_for_reuse() {
    let mut model = Serial::default();
    model.run(&put("slot", vec![1; 100_000])).unwrap();
    let swap =
        Request::Put(PutRequest { key: "slot".into(), prev_kv: true, ..PutRequest::default() });
    let is_kept = |request: &Request| prefetch(&model.state, request).is_worth_reusing();
    assert_eq!(
        [put("slot", "a"), put("slot", vec![2; 100_000]), swap].each_ref().map(is_kept),
        [true, false, false]
    );
}

#[test]
fn an_order_that_was_prepared_as_sold_out_gets_what_has_been_given_back_since() {
    let add =
        |delta| Request::Add(AddRequest { key: "tonnes".into(), delta, ..Default::default() });
    let mut model = Serial::default();
    model.run(&put("tonnes", "1")).unwrap();
    let mut index = model.state.applied().index;
    let mut sequencer = Sequencer::new(index, ENTRY_BYTES_MAX);
    let refusals = [add(-2), add(1), add(-2), add(-2)].map(|request| {
        let (ticket, batch) = (sequencer.begin(), prefetch(&model.state, &request));
        assert!(batch.prepared[0].is_some());
        let outcome = sequencer.evaluate(ticket, &request, batch, index + 1);
        if let Outcome::Refused { refusal, saw } = outcome {
            return Some((refusal, saw));
        }
        index = index + 1;
        None
    });
    let sold_out_at = |index| Some((Refusal::OutOfBounds, Index(index)));
    assert_eq!(refusals, [sold_out_at(1), None, None, sold_out_at(3)]);
}
