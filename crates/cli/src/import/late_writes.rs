//! Finds the writes that etcd has taken during an import.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use bytes::Bytes;
use tidemark_etcd::pb::event::EventType;
use tidemark_etcd::pb::watch_request::RequestUnion;
use tidemark_etcd::{Client, method, pb};

use super::pages::{self, ZERO};

/// Fails if etcd has changed since `revision`, except that keys of leases may have gone. Returns those, with their leases.
///
/// A watch shows this at once, where another pass over the keys would leave time for more writes.
pub async fn deleted_leased_keys(
    etcd: &Client,
    mut revision: i64,
) -> anyhow::Result<BTreeMap<Bytes, i64>> {
    let mut deleted = BTreeMap::new();
    let latest = pages::glance(etcd).await.context("cannot read from etcd")?.revision;
    if latest == revision {
        return Ok(deleted);
    }
    let create = pb::WatchCreateRequest {
        key: ZERO,
        range_end: ZERO,
        start_revision: revision + 1,
        prev_kv: true,
        progress_notify: true,
        ..Default::default()
    };
    let request = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
    let mut answers = etcd.stream(method::WATCH, &request).await.context("cannot watch etcd")?;
    while revision < latest {
        let answer: pb::WatchResponse = answers.next().await?.context("etcd has ended a watch")?;
        revision = follow(answer, revision, &mut deleted)?;
    }
    Ok(deleted)
}

/// Takes the next answer of a watch that has shown every change up to `revision`, and returns how far it has then got.
///
/// Each of etcd's revisions has an event. Some versions leave out a delete at whose revision they were compacted.
fn follow(
    answer: pb::WatchResponse,
    mut revision: i64,
    deleted: &mut BTreeMap<Bytes, i64>,
) -> anyhow::Result<i64> {
    const UNSEEN: &str = "etcd has changed during the import, and cannot show how";
    ensure!(!answer.canceled, "etcd cannot show its latest changes. {}", answer.cancel_reason);
    if answer.events.is_empty() && !answer.created {
        ensure!(answer.header.unwrap_or_default().revision <= revision, UNSEEN);
    }
    for event in answer.events {
        let is_delete = event.r#type() == EventType::Delete;
        let lease = event.prev_kv.map_or(0, |it| it.lease);
        let row = event.kv.unwrap_or_default();
        ensure!(is_delete && lease != 0, super::changed(&row.key));
        ensure!(row.mod_revision <= revision + 1, UNSEEN);
        revision = row.mod_revision;
        deleted.insert(row.key, lease);
    }
    Ok(revision)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_watch_that_skips_a_revision_fails_the_import() {
        let row =
            pb::KeyValue { key: "hold".into(), mod_revision: 7, lease: 1, ..Default::default() };
        let expiry = pb::Event {
            r#type: EventType::Delete.into(),
            kv: Some(row.clone()),
            prev_kv: Some(row),
        };
        let header = Some(pb::ResponseHeader { revision: 7, ..Default::default() });
        let after = |revision, events: &[pb::Event]| {
            let answer = pb::WatchResponse { header, events: events.into(), ..Default::default() };
            follow(answer, revision, &mut BTreeMap::new()).ok()
        };
        let events = [expiry];
        assert_eq!([after(6, &events), after(5, &events), after(6, &[])], [Some(7), None, None]);
    }
}
