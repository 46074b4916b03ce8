use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use tidemark_etcd::grpc::Deframer;
use tidemark_etcd::pb;

use super::events::Events;
use super::*;
use crate::Failure;

/// Entry `index` changes the key `index % 3`, unless it is void.
fn event(index: u64) -> Option<pb::Event> {
    let (key, value) = (vec![b'0' + (index % 3) as u8].into(), vec![0; 20_000].into());
    let kv = pb::KeyValue { key, value, mod_revision: index.cast_signed(), ..Default::default() };
    (!index.is_multiple_of(5)).then(|| pb::Event { kv: Some(kv), ..Default::default() })
}

/// What a client knows of one watcher.
struct Seen {
    key: Bytes,
    /// It has had everything up to here.
    through: u64,
    compacted: bool,
}

impl Seen {
    /// Takes the server's word that nothing is missing up to `revision`.
    fn reach(&mut self, revision: u64) {
        assert!(!self.compacted && revision >= self.through, "it went back to {revision}");
        let mut skipped = (self.through + 1..=revision).filter_map(event);
        assert!(skipped.all(|event| event.kv.unwrap().key != self.key), "a gap before {revision}");
        self.through = revision;
    }
}

fn receive(frames: Vec<u8>, seen: &mut [Seen]) {
    let mut deframer = Deframer::new(usize::MAX);
    deframer.push(frames.into());
    while let Some(message) = deframer.pop().unwrap() {
        let response = pb::WatchResponse::decode(message).unwrap();
        let revision = response.header.unwrap().revision as u64;
        let Ok(id) = usize::try_from(response.watch_id) else {
            seen.iter_mut().filter(|it| !it.compacted).for_each(|it| it.reach(revision));
            continue;
        };
        let seen = &mut seen[id];
        if response.canceled {
            assert!(response.compact_revision as u64 > seen.through + 1);
            seen.compacted = true;
            continue;
        }
        for kv in response.events.into_iter().filter_map(|event| event.kv) {
            seen.reach(kv.mod_revision as u64 - 1);
            assert_eq!(kv.key, seen.key);
            seen.through += 1;
        }
        seen.reach(revision);
    }
}

#[test]
fn no_event_is_skipped_or_repeated_and_no_report_of_progress_lies() {
    for seed in 0..200 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (mut watchers, mut seen) = (Watchers::default(), Vec::new());
        let (mut first, mut applied) = (1, 50);
        for step in 0..400 {
            match rng.u32(..if step < 150 { 8 } else { 1 }) {
                1 | 2 => applied += rng.u64(..20),
                3 => first = (first + rng.u64(..10)).min(applied),
                4 => watchers.schedule_progress(applied),
                5 => watchers.schedule_periodic_progress(applied),
                6 => {
                    let (key, from) = (vec![b'0' + rng.u8(..3)].into(), rng.u64(1..applied + 9));
                    seen.push(Seen { key, through: from - 1, compacted: false });
                    let create = pb::WatchCreateRequest {
                        key: seen.last().unwrap().key.clone(),
                        start_revision: from.cast_signed(),
                        progress_notify: rng.bool(),
                        ..Default::default()
                    };
                    watchers.create(&create, pb::ResponseHeader::default(), |_| Ok(())).unwrap();
                }
                _ if watchers.wanted_index() <= applied => {
                    let read = |from: u64| {
                        // As from the feed's memory, a read may begin early, and end beyond the limit.
                        let (begin, last) =
                            (from.saturating_sub(rng.u64(..4)), from + rng.u64(..30));
                        let events = (begin..=last).filter_map(event).collect();
                        let changes =
                            Arc::new(Changes { first: begin, last, events, previous_in: None });
                        Ok(if from < first {
                            Read::Compacted { first }
                        } else {
                            Read::Changes(changes)
                        })
                    };
                    let (header, mut frames) = (pb::ResponseHeader::default(), Vec::new());
                    let mut has_read = false;
                    let mut read = read;
                    let read = |Wanted { from, .. }| {
                        has_read = true;
                        read(from)
                    };
                    watchers.advance(applied, header, read, &mut frames).unwrap();
                    assert!(has_read || !frames.is_empty(), "a turn did nothing");
                    assert!(frames.len() < 2 * BATCH_BYTES);
                    receive(frames, &mut seen);
                }
                _ => {}
            }
        }
        assert!(watchers.wanted_index() > applied, "seed {seed} never comes to rest");
        for seen in seen.iter_mut().filter(|it| !it.compacted && it.through < applied) {
            seen.reach(applied);
        }
    }
}

#[test]
fn no_progress_is_reported_below_the_revision_that_a_majority_confirmed() {
    let header = pb::ResponseHeader { revision: 10, ..Default::default() };
    let create = pb::WatchCreateRequest { progress_notify: true, ..Default::default() };
    let mut watchers = Watchers::default();
    watchers.create(&create, header, |_| Ok(())).unwrap();
    watchers.schedule_progress(12);
    watchers.schedule_periodic_progress(12);

    let mut reports_at = |limit: u64| {
        let nothing =
            |first| Changes { first, last: limit, events: Events::default(), previous_in: None };
        let mut frames = Vec::new();
        let read = |Wanted { from, .. }| Ok(Read::Changes(Arc::new(nothing(from))));
        watchers.advance(limit, header, read, &mut frames).unwrap();
        assert!(watchers.wanted_index() > limit, "the stream would spin");
        let mut deframer = Deframer::new(usize::MAX);
        deframer.push(frames.into());
        std::iter::from_fn(|| deframer.pop().unwrap()).count()
    };
    assert_eq!([10, 11, 12, 12].map(&mut reports_at), [0, 0, 2, 0]);
}

#[test]
fn a_requested_report_waits_for_a_watcher_that_starts_in_the_future() {
    let header = pb::ResponseHeader { revision: 10, ..Default::default() };
    let mut watchers = Watchers::default();
    for start_revision in [0, 15] {
        let create = pb::WatchCreateRequest { start_revision, ..Default::default() };
        watchers.create(&create, header, |_| Ok(())).unwrap();
    }
    watchers.schedule_progress(10);

    let reports_at = |limit: u64| {
        let nothing =
            |first| Changes { first, last: limit, events: Events::default(), previous_in: None };
        let mut frames = Vec::new();
        let read = |Wanted { from, .. }| Ok(Read::Changes(Arc::new(nothing(from))));
        watchers.advance(limit, header, read, &mut frames).unwrap();
        !frames.is_empty()
    };
    assert_eq!([10, 13, 14, 15].map(reports_at), [false, false, true, false]);
}

/// Another stream, which began its turn later, has filled the feed's memory beyond this turn's limit.
#[test]
fn no_report_of_progress_names_a_revision_before_an_event_that_was_sent() {
    let header = pb::ResponseHeader { revision: 10, ..Default::default() };
    let create = pb::WatchCreateRequest { key: "1".into(), ..Default::default() };
    let mut watchers = Watchers::default();
    watchers.create(&create, header, |_| Ok(())).unwrap();
    let events = (11..=16).filter_map(event).collect();
    let cached = Arc::new(Changes { first: 11, last: 16, events, previous_in: None });

    let mut seen = [Seen { key: "1".into(), through: 10, compacted: false }];
    for limit in [14, 16] {
        watchers.schedule_progress(limit);
        let mut frames = Vec::new();
        let read = |_| Ok(Read::Changes(Arc::clone(&cached)));
        watchers.advance(limit, header, read, &mut frames).unwrap();
        receive(frames, &mut seen);
        assert!(watchers.wanted_index() > limit, "the report is still due");
    }
    assert_eq!(seen[0].through, 16);
}

#[test]
fn a_watcher_that_etcd_would_serve_and_we_cannot_ends_its_stream() {
    let plain = pb::WatchCreateRequest { key: "slot".into(), ..Default::default() };
    let create = |request: &pb::WatchCreateRequest, charge: Result<(), Failure>| {
        Watchers::default().create(request, pb::ResponseHeader::default(), |_| charge)
    };
    let negative = pb::WatchCreateRequest { start_revision: -1, ..plain.clone() };
    assert!(matches!(create(&negative, Ok(())), Err(Failure::Invalid(_))));
    assert_eq!(create(&plain, Err(Failure::Overloaded)), Err(Failure::Overloaded));
}

#[test]
fn the_events_of_a_large_delete_take_a_few_times_the_size_of_its_entry() {
    let delete = |key: u32| pb::Event {
        r#type: pb::event::EventType::Delete.into(),
        kv: Some(pb::KeyValue {
            key: key.to_be_bytes().to_vec().into(),
            mod_revision: 1 << 40,
            ..Default::default()
        }),
        prev_kv: None,
    };
    let events: Events = (0..130_000).map(delete).collect();
    assert!(events.bytes() < 7 << 20, "{} bytes", events.bytes());
    let encoded: Vec<u8> = events.iter().flat_map(|it| it.encoded).copied().collect();
    let response = pb::WatchResponse::decode(&encoded[..]).unwrap();
    assert!(response.events.into_iter().eq((0..130_000).map(delete)));
}

#[test]
fn no_header_is_ahead_of_what_its_watcher_has_been_sent() {
    let header = pb::ResponseHeader { revision: 90, ..Default::default() };
    let revision = |response: pb::WatchResponse| response.header.unwrap().revision;
    let mut watchers = Watchers::default();
    let create = |(watch_id, start_revision)| {
        let request = pb::WatchCreateRequest { start_revision, watch_id, ..Default::default() };
        revision(watchers.create(&request, header, |_| Ok(())).unwrap())
    };
    let (past, compacted, now, future, duplicate) = ((1, 10), (2, 5), (3, 0), (4, 200), (3, 0));
    assert_eq!([past, compacted, now, future, duplicate].map(create), [9, 4, 90, 90, 4]);
    assert_eq!(revision(watchers.cancel(1, header).unwrap()), 9);

    let mut frames = Vec::new();
    watchers.advance(90, header, |_| Ok(Read::Compacted { first: 8 }), &mut frames).unwrap();
    let mut deframer = Deframer::new(usize::MAX);
    deframer.push(frames.into());
    let end = pb::WatchResponse::decode(deframer.pop().unwrap().unwrap()).unwrap();
    assert_eq!((end.compact_revision, revision(end)), (8, 4));
}
