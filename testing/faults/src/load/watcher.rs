//! One watch of every key, which is resumed from node to node for the whole run.
//!
//! Each event goes into the history as an observation of its key, so the checker compares it with
//! the writes like any other answer.

use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use tidemark_etcd::grpc::{self, Deframer};
use tidemark_etcd::pb::event::EventType;
use tidemark_etcd::pb::watch_request::RequestUnion;
use tidemark_etcd::{method, pb};
use tokio::net::TcpStream;

use super::{Shared, wire};
use crate::history::{Answer, Operation, Outcome, Request};

/// The watch moves on after this long, so that it is resumed often and outlasts a paused node.
const STAY: Duration = Duration::from_millis(1500);
const WINDOW_BYTES: u32 = 4 << 20;

pub(super) async fn watch(shared: Arc<Shared>) {
    let mut next = 1;
    for node in (0..shared.endpoints.len()).cycle() {
        let _ = tokio::time::timeout(STAY, follow(&shared, node, &mut next)).await;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

async fn follow(shared: &Shared, node: usize, next: &mut i64) -> Option<()> {
    let address = &shared.endpoints[node];
    let socket = TcpStream::connect(address).await.ok()?;
    socket.set_nodelay(true).ok()?;
    let mut builder = h2::client::Builder::new();
    builder.initial_window_size(WINDOW_BYTES).initial_connection_window_size(WINDOW_BYTES);
    let (client, connection) = builder.handshake(socket).await.ok()?;
    let stream = async {
        let head = http::Request::post(format!("http://{address}{}", method::WATCH))
            .header("content-type", grpc::CONTENT_TYPE)
            .header("te", "trailers");
        let mut client = client.ready().await.ok()?;
        let (response, mut requests) = client.send_request(head.body(()).ok()?, false).ok()?;
        let (key, range_end) = ("k".into(), "l".into());
        let create =
            pb::WatchCreateRequest { key, range_end, start_revision: *next, ..Default::default() };
        let create = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
        requests.send_data(grpc::encode(&create), false).ok()?;

        let (mut body, mut messages) =
            (response.await.ok()?.into_body(), Deframer::new(usize::MAX));
        loop {
            let chunk = body.data().await?.ok()?;
            body.flow_control().release_capacity(chunk.len()).ok()?;
            messages.push(chunk);
            while let Some(message) = messages.pop().ok()? {
                let response = pb::WatchResponse::decode(message).ok()?;
                record(shared, node, next, &response);
                if response.canceled {
                    *next = response.compact_revision.max(*next);
                    return None;
                }
            }
        }
    };
    tokio::select! {
        ended = stream => ended,
        _ = connection => None,
    }
}

fn record(shared: &Shared, node: usize, next: &mut i64, response: &pb::WatchResponse) {
    let now = shared.clock.now();
    let events = response.events.iter().filter_map(|event| {
        let found = wire::found(event.kv.as_ref()?, shared.sizes);
        let shown = (event.r#type() == EventType::Put).then_some(found);
        let answer =
            Answer { revision: found.revision, wrote: false, found: shown.into_iter().collect() };
        let (request, outcome) = (Request::Watch(found.key), Outcome::Answered(answer));
        Some(Operation { id: shared.new_id(), node, sent: now, returned: now, request, outcome })
    });
    let events: Vec<_> = events.collect();
    let Some(last) = events.last().and_then(Operation::answer).map(|it| it.revision) else {
        return;
    };
    let (progress, recording) = &mut *shared.seen.lock();
    progress.events += events.len() as u64;
    recording.operations.extend(events);
    match recording.watched.last_mut() {
        Some(span) if span.end == *next => span.end = last + 1,
        _ => recording.watched.push(*next..last + 1),
    }
    *next = last + 1;
}
