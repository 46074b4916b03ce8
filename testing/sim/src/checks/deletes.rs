//! Checks large deletes and their sweeps by what clients can see before and after each entry.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_etcd::pb::event::EventType;
use tidemark_etcd::pb::{Event, KeyValue, RangeRequest};
use tidemark_kv::auth::Principal;
use tidemark_kv::{Effects, Keys, MemoryState, Request, Response, Span, read, revision};
use tidemark_log::Entry;

use super::history::Record;
use crate::trace::At;
use crate::violation::{Checked, require};

fn visible(state: &MemoryState) -> BTreeMap<Bytes, KeyValue> {
    let all = RangeRequest { key: "\0".into(), range_end: "\0".into(), ..RangeRequest::default() };
    let Ok(Response::Range(all)) = read(state, &Request::Range(all).by(Principal::operator()))
    else {
        unreachable!("memory can be read")
    };
    all.kvs.into_iter().map(|kv| (kv.key.clone(), kv)).collect()
}

pub fn begins_range_tombstone(entry: &Entry) -> bool {
    Effects::of(entry).flatten().any(|effect| effect.begun_range_tombstone().is_some())
}

pub fn clears_part_of(entry: &Entry, span: Span<'_>) -> bool {
    let mut range_tombstones =
        Effects::of(entry).flatten().filter_map(|effect| effect.begun_range_tombstone());
    range_tombstones.any(|range_tombstone| range_tombstone.span().overlap(span).is_some())
}

/// The events that `entry` would have if it listed its keys. Our clients delete a range before they write anything else.
pub fn events_of(entry: &Entry, before: &MemoryState) -> Vec<Event> {
    let mut events = Vec::new();
    for effect in Effects::of(entry).flatten() {
        if let Some(range_tombstone) = effect.begun_range_tombstone() {
            for (key, _) in visible(before)
                .into_iter()
                .filter(|(key, it)| range_tombstone.deletes(key, it.lease))
            {
                let kv =
                    KeyValue { key, mod_revision: revision(entry.index), ..KeyValue::default() };
                events.push(Event {
                    r#type: EventType::Delete.into(),
                    kv: Some(kv),
                    prev_kv: None,
                });
            }
        }
        events.extend(effect.into_event(entry.index).map(|(event, _)| event));
    }
    events
}

/// While rows are hidden, an entry changes the keys by its events and in no other way. A sweep has none.
pub fn check_commit(record: &Record, before: &MemoryState) -> Checked {
    if before.range_tombstones().is_empty() && record.state.range_tombstones().is_empty() {
        return Ok(());
    }
    let mut expected = visible(before);
    for event in events_of(&record.entry, before) {
        match (event.r#type(), event.kv.unwrap_or_default()) {
            (EventType::Put, kv) => expected.insert(kv.key.clone(), kv),
            (EventType::Delete, kv) => expected.remove(&kv.key),
        };
    }
    let at = At(record.entry.position());
    require!(
        visible(&record.state) == expected,
        Linearizability,
        "{at} hides or shows a wrong row"
    );
    Ok(())
}
