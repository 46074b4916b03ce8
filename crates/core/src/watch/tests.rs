use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Waker};

use bytes::Bytes;
use prost::Message;
use tidemark_etcd::grpc::Deframer;
use tidemark_etcd::pb;
use tidemark_kv::{Meta, Previous, Span, ValueId};
use tidemark_log::Index;

use super::changes::Changes;
use super::events::Events;
use super::turn::BATCH_BYTES;
use super::*;
use crate::Failure;

/// A hub beside a log whose entries are given by a function.
struct Node {
    hub: Hub,
    entry: fn(u64) -> Vec<(pb::Event, Option<Previous>)>,
    first: u64,
    limit: u64,
    entries_read: u64,
    /// Whether there is memory for a batch of some size.
    has_room: Box<dyn FnMut(usize) -> bool>,
}

fn put(key: String, revision: u64, value_bytes: usize) -> (pb::Event, Option<Previous>) {
    let (key, value) = (key.into(), vec![0; value_bytes].into());
    let kv =
        pb::KeyValue { key, value, mod_revision: revision.cast_signed(), ..Default::default() };
    (pb::Event { kv: Some(kv), ..Default::default() }, None)
}

/// Entry `index` changes the key `index % 3`, unless it is void. A few also change a rare key.
fn busy(index: u64) -> Vec<(pb::Event, Option<Previous>)> {
    let rare = index.is_multiple_of(41).then(|| put(format!("rare/{}", index % 2), index, 1));
    let usual = (!index.is_multiple_of(5)).then(|| put((index % 3).to_string(), index, 20_000));
    rare.into_iter().chain(usual).collect()
}

fn one_slot_each(index: u64) -> Vec<(pb::Event, Option<Previous>)> {
    vec![put(format!("slot/{index}"), index, 1)]
}

fn at(revision: u64) -> pb::ResponseHeader {
    pb::ResponseHeader { revision: revision.cast_signed(), ..Default::default() }
}

fn watch(key: &str, start_revision: u64) -> pb::WatchCreateRequest {
    let (key, start_revision) = (key.to_owned().into(), start_revision.cast_signed());
    pb::WatchCreateRequest { key, start_revision, ..Default::default() }
}

impl Node {
    fn new(entry: fn(u64) -> Vec<(pb::Event, Option<Previous>)>, limit: u64, bytes: usize) -> Self {
        let (hub, has_room) = (Hub::new(bytes), Box::new(|_| true));
        let mut node = Self { hub, entry, first: 1, limit, entries_read: 0, has_room };
        node.commit(limit);
        node
    }

    fn commit(&mut self, limit: u64) {
        self.limit = limit;
        self.hub.set_last_readable(limit);
    }

    fn create(&mut self, stream: StreamId, request: &pb::WatchCreateRequest) -> pb::WatchResponse {
        self.hub.create(stream, request, at(self.limit), |_| Ok(())).unwrap()
    }

    fn read(&mut self, Wanted { from, through, .. }: Wanted) -> Read {
        if from < self.first {
            return Read::Compacted { first: self.first };
        }
        let mut events = Events::default();
        for (event, previous) in (from..=through).flat_map(self.entry) {
            events.encode(&event, previous.as_ref());
        }
        self.entries_read += through + 1 - from;
        Read::Changes(Arc::new(Changes::new(from, through, events)))
    }

    /// Moves every pass as far as it can go without a turn of any stream.
    fn move_passes(&mut self) {
        loop {
            while self.hub.can_step() {
                self.hub.step();
            }
            let wanted = self.hub.wanted_live().or_else(|| self.hub.choose_old_read());
            let Some(wanted) = wanted.map(|it| it.at_most(100)) else { return };
            let read = self.read(wanted);
            self.hub.handle_read(wanted, Ok(read));
        }
    }

    fn turn(&mut self, stream: StreamId) -> Vec<pb::WatchResponse> {
        let mut reserved_bytes = 0;
        let reserve = |need| {
            let Need::Batch(bytes) = need else { panic!("{need:?}") };
            let has_room = (self.has_room)(bytes);
            reserved_bytes = if has_room { bytes } else { reserved_bytes };
            has_room
        };
        let batch = self.hub.take_turn(stream, at(0), reserve).unwrap().encode().ok().unwrap();
        assert!(batch.frames.len() <= reserved_bytes);
        for id in batch.ended {
            self.hub.cancel(stream, id, at(0));
        }
        let mut deframer = Deframer::new(usize::MAX);
        deframer.push(batch.frames.into());
        let messages = std::iter::from_fn(|| deframer.pop().unwrap());
        messages.map(|message| pb::WatchResponse::decode(message).unwrap()).collect()
    }

    /// Returns all that a stream is sent until it comes to rest.
    fn drain(&mut self, stream: StreamId) -> Vec<pb::WatchResponse> {
        let mut responses = Vec::new();
        for _ in 0..100_000 {
            self.move_passes();
            if !self.hub.has_turn_due(stream) {
                return responses;
            }
            responses.extend(self.turn(stream));
        }
        panic!("the stream never comes to rest")
    }
}

/// What a client knows of one watcher.
struct Seen {
    request: pb::WatchCreateRequest,
    /// It has had everything up to here.
    through: u64,
}

impl Seen {
    /// Takes the server's word that these are all its events up to `revision`.
    fn reach(&mut self, revision: u64, events: &[pb::Event]) {
        assert!(revision >= self.through, "it went back to {revision}");
        let span = Span::new(&self.request.key, &self.request.range_end);
        let all = (self.through + 1..=revision).flat_map(busy).map(|(event, _)| event);
        let wanted: Vec<_> = all.filter(|it| span.contains(&it.kv.as_ref().unwrap().key)).collect();
        assert!(wanted == events, "wrong events from {} to {revision}", self.through);
        self.through = revision;
    }
}

fn receive(responses: Vec<pb::WatchResponse>, seen: &mut BTreeMap<i64, Seen>) {
    for response in responses {
        let revision = response.header.unwrap().revision as u64;
        if response.watch_id == -1 {
            for seen in seen.values_mut() {
                seen.reach(revision, &[]);
            }
        } else if response.canceled {
            let mut seen = seen.remove(&response.watch_id).unwrap();
            seen.reach(revision.max(seen.through), &[]);
            assert!(
                response.compact_revision == 0
                    || response.compact_revision as u64 > seen.through + 1
            );
        } else {
            seen.get_mut(&response.watch_id).unwrap().reach(revision, &response.events);
        }
    }
}

fn random_watch(rng: &mut fastrand::Rng, limit: u64) -> pb::WatchCreateRequest {
    let scopes = [
        ("0", ""),
        ("1", ""),
        ("2", ""),
        ("1", "3"),
        ("2", "\0"),
        ("rare/", "rare0"),
        ("rare/1", ""),
    ];
    let (key, range_end) = rng.choice(scopes).unwrap();
    let start = if rng.u8(..4) == 0 { 0 } else { rng.u64(1..limit + 9) };
    pb::WatchCreateRequest {
        range_end: range_end.into(),
        progress_notify: rng.bool(),
        ..watch(key, start)
    }
}

#[test]
fn no_event_is_skipped_or_repeated_and_no_report_of_progress_lies() {
    for seed in 0..200 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut node = Node::new(busy, 50, 1 << rng.u32(12..25));
        let mut clients = [(); 3].map(|()| (node.hub.open(), BTreeMap::new()));
        // Reads take time, and the first client hardly reads.
        let mut reading: [Option<(Wanted, Read)>; 2] = [None, None];
        for _ in 0..1500 {
            let client = if rng.u8(..16) == 0 { 0 } else { rng.usize(1..3) };
            let (stream, seen) = (clients[client].0, &mut clients[client].1);
            match rng.u32(..40) {
                0..4 => node.commit(node.limit + rng.u64(..6)),
                4 => node.first = (node.first + rng.u64(..10)).min(node.limit),
                5 => node.hub.schedule_progress(stream, node.limit),
                6 => node.hub.schedule_periodic_progress(stream, node.limit),
                7 => {
                    let request = random_watch(&mut rng, node.limit);
                    let through =
                        (request.start_revision as u64).checked_sub(1).unwrap_or(node.limit);
                    seen.insert(node.create(stream, &request).watch_id, Seen { request, through });
                }
                8 => receive(
                    Vec::from_iter(node.hub.cancel(stream, rng.i64(0..30), at(node.limit))),
                    seen,
                ),
                9..12 => {}
                12..18 => node.hub.step(),
                choice @ 18..34 => match &mut reading[choice as usize % 2] {
                    done @ Some(_) => {
                        let (wanted, read) = done.take().unwrap();
                        node.hub.handle_read(wanted, Ok(read));
                    }
                    free => {
                        let wanted = if choice % 2 == 0 {
                            node.hub.wanted_live()
                        } else {
                            node.hub.choose_old_read()
                        };
                        *free = wanted
                            .map(|it| it.at_most(1 << rng.u32(..6)))
                            .map(|it| (it, node.read(it)));
                    }
                },
                _ => {
                    let responses = node.turn(stream);
                    assert!(
                        responses.iter().map(Message::encoded_len).sum::<usize>() < 2 * BATCH_BYTES
                    );
                    receive(responses, seen);
                }
            }
        }
        node.commit(node.limit + 10);
        for (stream, seen) in &mut clients {
            node.hub.schedule_progress(*stream, node.limit);
            receive(node.drain(*stream), seen);
            assert!(
                seen.values().all(|it| it.through == node.limit),
                "seed {seed} left one behind"
            );
            for id in seen.keys() {
                node.hub.cancel(*stream, *id, at(0)).unwrap();
            }
            assert!(node.hub.watcher_bytes(*stream) == 0 && node.hub.close(*stream));
        }
        node.commit(node.limit + 1);
        assert!(node.hub.wanted_live().is_none(), "the log is read for nobody");
    }
}

#[test]
fn no_progress_is_reported_below_the_revision_that_a_majority_confirmed() {
    let mut node = Node::new(|_| Vec::new(), 10, 1 << 20);
    let stream = node.hub.open();
    node.create(stream, &pb::WatchCreateRequest { progress_notify: true, ..Default::default() });
    node.hub.schedule_progress(stream, 12);
    node.hub.schedule_periodic_progress(stream, 12);
    let reports_at = |limit| {
        node.commit(limit);
        node.drain(stream).len() + node.turn(stream).len()
    };
    assert_eq!([10, 11, 12, 12].map(reports_at), [0, 0, 2, 0]);
}

#[test]
fn a_requested_report_waits_for_a_watcher_that_starts_in_the_future() {
    let mut node = Node::new(|_| Vec::new(), 10, 1 << 20);
    let stream = node.hub.open();
    node.create(stream, &watch("a", 0));
    node.create(stream, &watch("a", 15));
    node.hub.schedule_progress(stream, 10);
    let reports_at = |limit| {
        node.commit(limit);
        node.drain(stream).len() + node.turn(stream).len()
    };
    assert_eq!([10, 13, 14, 15].map(reports_at), [0, 0, 1, 0]);
}

#[test]
fn a_stream_is_woken_by_its_own_events_and_reports_and_by_no_others() {
    struct Count(std::sync::atomic::AtomicUsize);
    impl std::task::Wake for Count {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        }
    }
    let mut node = Node::new(one_slot_each, 10, 1 << 20);
    let stream = node.hub.open();
    node.create(stream, &watch("slot/20", 0));
    node.hub.schedule_progress(stream, 15);
    let wakes_at = |limit| {
        let count = Arc::new(Count(0.into()));
        node.drain(stream);
        let waker = Waker::from(Arc::clone(&count));
        assert!(node.hub.poll_turn(stream, &Context::from_waker(&waker)).is_pending());
        node.commit(limit);
        node.move_passes();
        count.0.load(std::sync::atomic::Ordering::Relaxed)
    };
    assert_eq!([14, 15, 19, 20, 900].map(wakes_at), [0, 1, 0, 1, 0]);
}

#[test]
fn watchers_that_resume_together_share_their_reads_and_later_ones_skip_what_cannot_match() {
    let mut node = Node::new(one_slot_each, 100_000, 3 << 20);
    let stream = node.hub.open();
    for start in (1..100_000).step_by(500) {
        node.create(stream, &watch("slot/99999", start));
    }
    assert_eq!(node.drain(stream).len(), 200);
    // Each by itself, they would read ten million.
    assert!(node.entries_read <= 110_000, "{} entries were read", node.entries_read);

    node.entries_read = 0;
    node.create(stream, &watch("slot/777", 1));
    node.create(stream, &pb::WatchCreateRequest { range_end: "hold0".into(), ..watch("hold/", 1) });
    assert_eq!(node.drain(stream).len(), 1);
    assert!(node.entries_read < 1000, "{} entries were read", node.entries_read);
}

#[test]
fn a_client_that_does_not_read_holds_up_nobody_and_causes_no_reads_until_it_does() {
    let mut node = Node::new(one_slot_each, 0, 64 << 10);
    let (asleep, awake) = (node.hub.open(), node.hub.open());
    for stream in [asleep, awake] {
        node.create(stream, &pb::WatchCreateRequest { range_end: "\0".into(), ..watch("", 0) });
    }
    let events = |responses: Vec<pb::WatchResponse>| {
        responses.iter().map(|it| it.events.len()).sum::<usize>()
    };
    for limit in (10..=5000).step_by(10) {
        node.commit(limit);
        assert_eq!(events(node.drain(awake)), 10);
    }
    assert_eq!(node.entries_read, 5000);
    assert_eq!(events(node.drain(asleep)), 5000);
}

#[test]
fn a_read_that_fails_ends_only_the_streams_that_need_it() {
    let mut node = Node::new(one_slot_each, 100, 1 << 20);
    let (behind, live) = (node.hub.open(), node.hub.open());
    node.create(behind, &watch("slot/5", 1));
    node.create(live, &watch("slot/101", 0));
    node.hub.step();
    let wanted = node.hub.choose_old_read().unwrap();
    node.hub.handle_read(wanted, Err(Failure::Overloaded));
    assert_eq!(node.hub.take_turn(behind, at(0), |_| true).err(), Some(Failure::Overloaded));
    node.commit(101);
    assert_eq!(node.drain(live).len(), 1);
}

#[test]
fn an_old_read_that_hangs_ends_every_stream_that_waits_for_one_and_no_other() {
    let mut node = Node::new(one_slot_each, 100, 1 << 20);
    let streams = [1, 50, 0].map(|start| {
        let stream = node.hub.open();
        node.create(stream, &watch("slot/101", start));
        stream
    });
    node.hub.step();
    let wanted = node.hub.choose_old_read().unwrap();
    node.hub.handle_hung_read(wanted, Failure::Overloaded);
    assert_eq!(
        streams.map(|it| node.hub.take_turn(it, at(0), |_| true).is_err()),
        [true, true, false]
    );
}

#[test]
fn a_compaction_ends_only_the_watchers_that_are_created_after_it_and_start_before_it() {
    let mut node = Node::new(one_slot_each, 100, 1 << 20);
    let stream = node.hub.open();
    node.create(stream, &watch("slot/60", 10));
    node.hub.set_compacted(50);
    node.create(stream, &watch("slot/50", 49));
    node.create(stream, &watch("slot/50", 50));
    let summary = |it: pb::WatchResponse| (it.watch_id, it.compact_revision, it.events.len());
    let mut responses: Vec<_> = node.drain(stream).into_iter().map(summary).collect();
    responses.sort_unstable();
    assert_eq!(responses, [(0, 0, 1), (1, 50, 0), (2, 0, 1)]);
}

#[test]
fn a_large_revision_comes_in_fragments_only_to_a_watcher_that_asks_for_them() {
    let entry = |index| (0..5).map(|key| put(format!("{key}"), index, 400 << 10)).collect();
    for (fragment, expected) in
        [(false, &[(5, false)][..]), (true, &[(2, true), (2, true), (1, false)])]
    {
        let mut node = Node::new(entry, 1, 1 << 20);
        let stream = node.hub.open();
        node.create(
            stream,
            &pb::WatchCreateRequest { range_end: "\0".into(), fragment, ..watch("", 1) },
        );
        let responses = node.drain(stream);
        assert_eq!(
            responses.iter().map(|it| (it.events.len(), it.fragment)).collect::<Vec<_>>(),
            expected
        );
        let events = responses.into_iter().flat_map(|it| it.events);
        assert!(events.eq(entry(1).into_iter().map(|(event, _): (_, _)| event)));
    }
}

#[test]
fn a_watcher_of_previous_rows_gets_each_whole_revision_before_one_that_lacks_a_row() {
    let entry = |index| {
        let id = ValueId { index: Index(index - 1), ordinal: 0 };
        let whole = Previous::Whole {
            meta: Meta::of_value(id, 3),
            short_value: "old".into(),
            hidden_at: None,
        };
        let second = if index == 3 { Previous::Abridged(id, 3) } else { whole.clone() };
        vec![
            (put("a".into(), index, 1).0, Some(whole)),
            (put("b".into(), index, 1).0, Some(second)),
        ]
    };
    let mut node = Node::new(entry, 4, 1 << 20);
    let stream = node.hub.open();
    node.create(
        stream,
        &pb::WatchCreateRequest { range_end: "c".into(), prev_kv: true, ..watch("a", 2) },
    );
    let [events, end] = &node.drain(stream)[..] else { panic!("two responses are expected") };
    let previous = events.events.iter().map(|it| it.prev_kv.clone().map(|kv| (kv.key, kv.value)));
    assert!(previous.eq(["a", "b"].map(|key| Some((Bytes::from(key), "old".into())))));
    assert_eq!((end.canceled, end.compact_revision, end.header), (true, 4, Some(at(2))));
}

#[test]
fn a_watcher_that_etcd_would_serve_and_we_cannot_ends_its_stream() {
    let plain = watch("slot", 0);
    let create = |request: &pb::WatchCreateRequest, charge: Result<(), Failure>| {
        let mut hub = Hub::new(0);
        let stream = hub.open();
        hub.create(stream, request, pb::ResponseHeader::default(), |_| charge)
    };
    assert_eq!(create(&plain, Err(Failure::Overloaded)), Err(Failure::Overloaded));
}

#[test]
fn the_events_of_a_large_delete_take_a_few_times_the_size_of_its_entry() {
    let entry = |index: u64| {
        let delete = |key: u32| {
            let (key, mod_revision) = (key.to_be_bytes().to_vec().into(), index.cast_signed());
            let kv = Some(pb::KeyValue { key, mod_revision, ..Default::default() });
            (pb::Event { r#type: pb::event::EventType::Delete.into(), kv, prev_kv: None }, None)
        };
        (0..130_000).map(delete).collect()
    };
    let mut node = Node::new(entry, (1 << 40) - 1, 0);
    let stream = node.hub.open();
    node.create(stream, &pb::WatchCreateRequest { range_end: "\0".into(), ..watch("", 0) });
    node.commit(1 << 40);
    let wanted = node.hub.wanted_live().unwrap();
    let Read::Changes(changes) = node.read(wanted) else { panic!("it is in the log") };
    assert!(changes.bytes() < 7 << 20, "{} bytes", changes.bytes());
    let [response] = &node.drain(stream)[..] else { panic!("one revision is one response") };
    assert!(response.events.iter().eq(entry(1 << 40).iter().map(|(event, _)| event)));
}

#[test]
fn no_header_is_ahead_of_what_its_watcher_has_been_sent() {
    let revision = |response: &pb::WatchResponse| response.header.unwrap().revision;
    let mut node = Node::new(|_| Vec::new(), 90, 1 << 20);
    let stream = node.hub.open();
    let create = |(watch_id, start)| {
        revision(&node.create(stream, &pb::WatchCreateRequest { watch_id, ..watch("", start) }))
    };
    let (past, compacted, now, future, duplicate) = ((1, 10), (2, 5), (3, 0), (4, 200), (3, 0));
    assert_eq!([past, compacted, now, future, duplicate].map(create), [9, 4, 90, 199, 4]);
    assert_eq!(revision(&node.hub.cancel(stream, 1, at(90)).unwrap()), 9);

    node.first = 8;
    let end = &node.drain(stream)[0];
    assert_eq!((end.compact_revision, revision(end)), (8, 4));
}

#[test]
fn a_negative_revision_or_id_ends_no_other_watcher() {
    let mut node = Node::new(one_slot_each, 10, 1 << 20);
    let stream = node.hub.open();
    for (watch_id, start_revision) in [(1, -1), (2, i64::MIN), (-1, 0), (-2, 0)] {
        let request = pb::WatchCreateRequest { watch_id, start_revision, ..watch("slot/11", 0) };
        assert_eq!(node.create(stream, &request).canceled, watch_id == -1);
    }
    node.commit(11);
    let summary = |it: pb::WatchResponse| (it.watch_id, it.compact_revision, it.events.len());
    let responses: Vec<_> = node.drain(stream).into_iter().map(summary).collect();
    assert_eq!(responses, [(-2, 0, 1), (1, 1, 0), (2, 1, 0)]);
}

#[test]
fn a_turn_that_is_refused_memory_skips_no_event_and_no_report() {
    for seed in 0..20 {
        let (mut node, mut seen) = (Node::new(busy, 200, 8 << 20), BTreeMap::new());
        let mut rng = fastrand::Rng::with_seed(seed);
        node.has_room = Box::new(move |_| rng.bool());
        let stream = node.hub.open();
        for (key, range_end) in [("0", ""), ("1", "3"), ("rare/", "rare0"), ("quiet", "")] {
            let request = pb::WatchCreateRequest { range_end: range_end.into(), ..watch(key, 1) };
            seen.insert(node.create(stream, &request).watch_id, Seen { request, through: 0 });
        }
        node.hub.schedule_progress(stream, 200);
        receive(node.drain(stream), &mut seen);
        assert!(seen.values().all(|it| it.through == 200));
    }
}

#[test]
fn a_stream_asks_for_the_same_memory_until_it_has_had_that() {
    let entry = |index| vec![put("large".into(), index, 100_000), put("small".into(), index, 1)];
    let mut node = Node::new(entry, 1, 1 << 20);
    let stream = node.hub.open();
    for key in ["large", "small"] {
        node.create(stream, &watch(key, 1));
    }
    node.move_passes();
    node.has_room = Box::new(|bytes| bytes < 100_000);
    assert!((0..3).all(|_| node.turn(stream).is_empty()));
    node.has_room = Box::new(|_| true);
    assert_eq!(node.turn(stream).len(), 2);
}
