//! A watcher is sent the same events for a large delete as for one that lists its keys.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use tidemark_etcd::grpc::Deframer;
use tidemark_etcd::pb::{Event, WatchResponse};
use tidemark_kv::testing::{Requests, Serial, Twins};
use tidemark_kv::{Effects, History, Previous, Request, View, is_long, revision};
use tidemark_log::{Config, Entry, FaultDisk, Log, Meta, Op, Reader};

use super::PreviousValues;
use super::cleared::Options;
use super::index::Scope;
use super::turn::{FIRST_PIECE_BYTES, Piecemeal, Response, Source, Turn};

/// The messages of one response, and the number of batches that they took.
fn sent(
    model: &Serial,
    log: &Reader,
    cleared: Piecemeal,
    through: u64,
    piece_bytes: usize,
) -> (Vec<WatchResponse>, usize) {
    let source = Source::State(Box::new(cleared));
    let responses = [Response { watch_id: 1, through, source, may_fragment: false }].into();
    let mut next = Some(Box::new(Turn { responses, piece_bytes, ..Turn::default() }));
    let (mut deframer, mut batches) = (Deframer::new(usize::MAX), 0);
    while let Some(turn) = next {
        let reserved_bytes = turn.bytes();
        let batch = turn.read_and_encode(&PreviousValues { log, state: &model.state }).unwrap();
        assert!(batch.frames.len() <= reserved_bytes);
        deframer.push(batch.frames.into());
        (next, batches) = (batch.rest, batches + 1);
    }
    let messages = std::iter::from_fn(|| deframer.pop().unwrap());
    (messages.map(|it| WatchResponse::decode(it).unwrap()).collect(), batches)
}

fn listed(model: &Serial, entry: &Entry, scope: &Scope, options: Options) -> Vec<Event> {
    let with_previous = |(event, previous): (Event, Option<Previous>)| {
        let key = event.kv.clone()?.key;
        let is_wanted = scope.span().contains(&key) && !(options.no_put && event.r#type == 0);
        let Some(Previous::Whole { meta, short_value, .. }) = previous.filter(|_| options.prev_kv)
        else {
            return is_wanted.then_some(event);
        };
        let long =
            is_long(meta.value_len).then(|| model.state.long_values(&[(&[], meta)]).unwrap());
        let value = long.map_or(short_value, |mut it| it.remove(0));
        is_wanted.then(|| Event { prev_kv: Some(meta.key_value(key, value)), ..event })
    };
    Effects::of(entry).events_and_previous().flatten().filter_map(with_previous).collect()
}

#[test]
fn the_events_of_a_clear_are_one_response_however_many_pieces_they_take() {
    check_range_tombstones_among(Requests::next);
}

#[test]
fn the_end_of_a_large_lease_has_the_events_of_its_own_keys() {
    check_range_tombstones_among(Requests::next_with_leases);
}

fn check_range_tombstones_among(next: fn(&mut Requests, i64) -> Request) {
    let (mut twins, mut requests, mut long) = (Twins::default(), Requests::new(1), 0);
    for _ in 0..15_000 {
        _ = twins.run(&next(&mut requests, revision(twins.hiding.state.applied().index)));
        if requests.rng.u8(..6) == 0 {
            twins.sweep(2);
        }
    }
    let found = Log::examine(Arc::new(FaultDisk::new(0)), Config::new("/log", "/run")).unwrap();
    let log = found.accept_stepped(Meta::default()).unwrap();
    for (entry, twin) in twins.hiding.log.iter().zip(&twins.listing.log) {
        let rng = &mut requests.rng;
        let (key, range_end) =
            *rng.choice(&[("\0", "\0"), ("\0", "\0"), ("aa", "d"), ("b", "")]).unwrap();
        let scope = Scope { key: Bytes::from(key), range_end: Bytes::from(range_end) };
        let options = Options {
            no_put: rng.bool(),
            no_delete: false,
            prev_kv: rng.bool(),
            fragment: rng.bool(),
        };
        let expected = listed(&twins.listing, twin, &scope, options);
        if Effects::of(entry).flatten().all(|it| it.begun_range_tombstone().is_none()) {
            assert_eq!(listed(&twins.hiding, entry, &scope, options), expected);
            continue;
        }
        let cleared = Piecemeal::cleared(entry, scope, options);
        let (messages, batches) = sent(&twins.hiding, &log.reader(), cleared, entry.index.0, 0);
        assert!(messages.len() <= 1 || options.fragment);
        assert!(messages.iter().rev().enumerate().all(|(number, it)| it.fragment == (number > 0)));
        let events: Vec<_> = messages.into_iter().flat_map(|it| it.events).collect();
        assert_eq!(events, expected, "at {}", entry.index);
        long += usize::from(batches > 2);
    }
    assert!(long > 20, "{long}");
}

/// The history is given up at many moments, so that the lease's rows are swept, overwritten or still hidden.
#[test]
fn without_the_history_the_end_of_a_lease_cancels_only_the_watchers_of_its_keys() {
    let options = Options { no_put: false, no_delete: false, prev_kv: false, fragment: false };
    let (mut spared, mut cancelled) = (0, 0);
    for seed in 0..150 {
        let (mut twins, mut requests) = (Twins::default(), Requests::new(seed));
        for _ in 0..200 {
            _ = twins.run(&requests.next_with_leases(revision(twins.hiding.state.applied().index)));
            if requests.rng.u64(..12) < seed % 4 {
                twins.sweep(2);
            }
        }
        let Twins { mut hiding, listing } = twins;
        hiding.state.raise_floor(hiding.state.applied().index);
        let mut config = Config::new("/log", "/run");
        config.segment_size = 256 << 10;
        let found = Log::examine(Arc::new(FaultDisk::new(0)), config).unwrap();
        let mut log = found.accept_stepped(Meta::default()).unwrap();
        log.submit(Op::Append(hiding.log.clone())).unwrap();
        log.run_until_idle();
        for (entry, twin) in hiding.log.iter().zip(&listing.log) {
            let range_tombstone =
                Effects::of(entry).flatten().find_map(|it| it.begun_range_tombstone());
            let Some(range_tombstone) = range_tombstone.filter(|it| it.emptied().is_none()) else {
                continue;
            };
            for (key, range_end) in [("a", ""), ("aa", "c"), ("b", ""), ("c", "d"), ("d", "\0")] {
                let scope = Scope { key: Bytes::from(key), range_end: Bytes::from(range_end) };
                let is_owed = !listed(&listing, twin, &scope, options).is_empty();
                spared +=
                    usize::from(!is_owed && range_tombstone.span().overlap(scope.span()).is_some());
                cancelled += usize::from(is_owed);
                let cleared = Piecemeal::cleared(entry, scope, options);
                let (messages, _) =
                    sent(&hiding, &log.reader(), cleared, entry.index.0, FIRST_PIECE_BYTES);
                assert_eq!(messages.len(), usize::from(is_owed), "seed {seed}: {messages:?}");
                assert!(messages.iter().all(|it| it.canceled && it.compact_revision > 0));
            }
        }
    }
    assert!(spared > 50 && cancelled > 50, "{spared} {cancelled}");
}
