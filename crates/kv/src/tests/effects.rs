//! What a write's entry holds besides the new value: previous rows, leases and other tables.

use bytes::Bytes;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{Compare, DeleteRangeRequest, PutRequest, RequestOp, TxnRequest};
use tidemark_log::Index;

use crate::entry::link;
use crate::state::layer::{Layer, Layered};
use crate::testing::{ENTRY_BYTES_MAX, Requests, Serial, contents, put};
use crate::{
    Effect, Effects, Heading, Keys, Meta, Outcome, Previous, Request, Response, Sequencer, Source,
    Span, Table, ValueId, View, attachment_key, prefetch, revision,
};

fn last_effects(model: &Serial) -> Vec<Effect> {
    Effects::of(model.log.last().unwrap()).map(Result::unwrap).collect()
}

fn rows(keys: &impl Keys, table: Table, span: Span<'_>) -> Vec<(Vec<u8>, Meta, Bytes)> {
    let mut rows = Vec::new();
    let scanned = keys.scan(table, span, &mut |row| {
        rows.push((row.key.to_vec(), row.meta, row.load(keys)?));
        Ok(())
    });
    scanned.map(|()| rows).unwrap()
}

fn delete_everything() -> Request {
    let (key, range_end) = ("\0".into(), "\0".into());
    Request::DeleteRange(DeleteRangeRequest { key, range_end, prev_kv: false })
}

/// The tests of the overlay and of drafts compare their entries with the serial model's.
#[test]
fn each_effect_has_the_whole_row_that_it_replaces() {
    let (mut model, mut requests) = (Serial::default(), Requests::new(4));
    let (mut rows, mut replaced) = (std::collections::BTreeMap::new(), [0, 0]);
    for _ in 0..5000 {
        let _ = model.run(&requests.next(revision(model.state.applied().index)));
    }
    for effect in model.log.iter().flat_map(Effects::of).map(Result::unwrap) {
        let old = match effect.content {
            Some(content) => rows.insert(effect.key, content),
            None => rows.remove(&effect.key),
        };
        let expected = old.map(|(meta, value)| {
            replaced[usize::from(value.len() > 128)] += 1;
            let short_value = if value.len() > 128 { Bytes::new() } else { value };
            Previous::Whole { meta, short_value, hidden_at: None }
        });
        assert_eq!(effect.previous, expected);
    }
    assert!(replaced.iter().all(|count| *count > 20), "{replaced:?}");
}

#[test]
fn a_delete_is_not_refused_for_the_size_of_its_previous_rows() {
    let (mut model, count) = (Serial::default(), ENTRY_BYTES_MAX / 128);
    for number in 0..count {
        model.run(&put(number.to_string(), vec![7; 128])).unwrap();
    }
    model.run(&delete_everything()).unwrap();
    assert_eq!(contents(&model.state), Ok(Vec::new()));
    let is_abridged = |it: &&Effect| matches!(it.previous, Some(Previous::Abridged(_, 128)));
    assert_eq!(last_effects(&model).iter().filter(is_abridged).count(), count);
}

#[test]
fn neither_a_lost_claim_nor_an_untaken_branch_puts_its_value_in_the_log() {
    let branch = |key: &'static str, byte| {
        let value = vec![byte; 1000].into();
        let put = PutRequest { key: key.into(), value, ..PutRequest::default() };
        vec![RequestOp { request: Some(Op::RequestPut(put)) }]
    };
    let claim = |failure| {
        let compare = vec![Compare { key: "slot".into(), ..Compare::default() }];
        Request::Txn(TxnRequest { compare, success: branch("slot", 1), failure })
    };
    let mut model = Serial::default();
    for failure in [branch("waiting", 2), branch("waiting", 2), Vec::new()] {
        model.run(&claim(failure)).unwrap();
    }
    assert_eq!(model.log.len(), 2);
    for (entry, byte) in model.log.iter().zip([1, 2]) {
        assert!(entry.payload.ends_with(&[byte; 1000]) && entry.payload.len() < 1040);
    }
}

#[test]
fn a_payload_that_the_sequencer_has_linked_is_not_copied_again() {
    let (model, request) = (Serial::default(), put("slot", vec![1; 1000]));
    let mut sequencer = Sequencer::new(Index(0), ENTRY_BYTES_MAX);
    let (ticket, mut batch) = (sequencer.begin(), prefetch(&model.state, &request));
    let heading = Heading { link: Some(5), forwarded_as: Some(6) };
    let turn = crate::Turn { index: Index(1), heading, reply_bytes_max: usize::MAX };
    let outcome = sequencer.order(&ticket, &mut batch, 0, |_| Source::Request(&request), turn);
    let Outcome::Write { effects, .. } = outcome else { panic!("{outcome:?}") };
    assert_eq!(link::join(Some(5), effects.clone()).as_ptr(), effects.as_ptr());
}

#[test]
fn a_key_is_detached_from_its_lease_when_it_is_deleted_or_put_without_that() {
    let keep = PutRequest { key: "slot".into(), ignore_lease: true, ..PutRequest::default() };
    for (request, lease) in
        [(delete_everything(), 0), (put("slot", ""), 0), (Request::Put(keep), 9)]
    {
        let (mut model, attachment) = (Serial::default(), attachment_key(9, b"slot"));
        let id = |ordinal| ValueId { index: Index(1), ordinal };
        let meta = Meta { create_revision: 1, version: 1, lease: 9, ..Meta::of_value(id(0), 0) };
        let content = Some((meta, Bytes::new()));
        model.append_effects(&[
            Effect { table: Table::Keys, key: "slot".into(), content, previous: None },
            Effect::set(Table::Attachments, attachment.clone().into(), Bytes::new(), id(1)),
        ]);
        if let Response::DeleteRange(response) = model.run(&request).unwrap() {
            assert_eq!(response.deleted, 1);
        }
        assert_eq!(contents(&model.state).unwrap().pop().map_or(0, |kv| kv.lease), lease);
        let attached = model.state.find_value(Table::Attachments, &attachment).unwrap();
        assert_eq!(attached.is_some(), lease != 0);
    }
}

#[test]
fn ranges_and_watches_show_only_the_clients_keys_and_no_key_that_was_hidden() {
    let mut model = Serial::default();
    for table in Table::ALL {
        model.write_row(table, "same".into(), Some(format!("{table:?}").into()));
    }
    let keys = contents(&model.state).unwrap();
    assert!(matches!(&keys[..], [only] if only.value == "Keys"));

    let (_, meta, short_value) = rows(&model.state, Table::Keys, Span::Key(b"same")).remove(0);
    let previous = Some(Previous::Whole { meta, short_value, hidden_at: Some(Index(4)) });
    let sweep = Effect { table: Table::Keys, key: "same".into(), content: None, previous };
    model.append_effects(&[sweep, Effect::remove(Table::RangeTombstones, "same".into())]);
    let events = model.log.iter().flat_map(|entry| Effects::of(entry).events());
    assert!(events.map(|event| event.unwrap().kv.unwrap()).eq(keys));
}

#[test]
fn a_layer_shows_every_table_as_the_state_will() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..50 {
        let mut model = Serial::default();
        let mut write_rows = |model: &mut Serial| {
            for _ in 0..40 {
                let value = (rng.u8(..3) > 0).then(|| vec![rng.u8(..); rng.usize(..300)].into());
                model.write_row(rng.choice(Table::ALL).unwrap(), vec![rng.u8(1..6)].into(), value);
            }
        };
        write_rows(&mut model);
        let (below, applied, mut above) = (model.state.clone(), model.log.len(), Layer::default());
        write_rows(&mut model);
        for entry in &model.log[applied..] {
            Effects::of(entry).for_each(|effect| above.add(entry.index, effect.unwrap()));
        }
        let layered = Layered { above: &above, below: &below };
        for table in Table::ALL {
            for span in [Span::Key(&[2]), Span::Between(&[2], &[4]), Span::From(&[])] {
                assert_eq!(rows(&layered, table, span), rows(&model.state, table, span));
            }
        }
    }
}
