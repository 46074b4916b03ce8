//! Finds the writes that etcd has taken during an import.

use anyhow::{Context, ensure};
use tidemark_etcd::pb::event::EventType;
use tidemark_etcd::pb::watch_request::RequestUnion;
use tidemark_etcd::{Client, method, pb};

use super::pages::{self, ZERO};

/// Fails if etcd has changed since `revision`, except that keys of leases may have gone.
///
/// A watch shows this at once, where another pass over the keys would leave time for more writes.
pub async fn ensure_none(etcd: &Client, mut revision: i64) -> anyhow::Result<()> {
    let latest = pages::glance(etcd).await.context("cannot read from etcd")?.revision;
    if latest == revision {
        return Ok(());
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
        ensure!(!answer.canceled, "etcd cannot show its latest changes. {}", answer.cancel_reason);
        if answer.events.is_empty() && !answer.created {
            revision = answer.header.unwrap_or_default().revision;
        }
        for event in answer.events {
            let is_delete = event.r#type() == EventType::Delete;
            let had_lease = event.prev_kv.is_some_and(|it| it.lease != 0);
            let row = event.kv.unwrap_or_default();
            ensure!(is_delete && had_lease, super::changed(&row.key));
            revision = row.mod_revision;
        }
    }
    Ok(())
}
