//! `HashKV`: a checksum of every key as it was at one revision, with its value, its revisions, its version and its lease.
//!
//! It reads only this node's state. Were a node that lacks the revision to ask another, as it does for a range, two
//! hashes could be equal because they were of the same disk. The state is read a *piece* at a time, at a backup's pace.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use prost::Message;
use tidemark_core::Failure;
use tidemark_etcd::pb::{HashKvRequest, HashKvResponse, RangeRequest};
use tidemark_kv::auth::Principal;
use tidemark_kv::{Refusal, Request, Response, View};
use tidemark_scheduler::Class;
use tokio::time::{sleep, timeout};

use crate::api::backend::Backend;
use crate::api::call::decode;
use crate::api::call::{Call, shutting_down};
use crate::api::service::Service;
use crate::api::watch_hub;
use crate::blocking;

/// The size that each piece aims for, going by the rows of the one before.
const PIECE_BYTES: usize = 1 << 20;
/// A row counts as this much larger than it is, because small rows take CPU and not the disk.
const ROW_BYTES: usize = 128;
/// The scheduler sees only the disk. So while the node applies so many entries a second, a hash also rests for so
/// many times as long as it has worked, and takes a fifth of a core.
const BUSY_ENTRIES_PER_SECOND: f64 = 1000.0;
const REST_FACTOR: u32 = 4;
/// Each value takes two random reads, one after another. So a hash of this much takes about six hours.
const STATE_GIB_MAX: u64 = 64;
/// How long the state may take to reach a revision that has been acknowledged.
const CATCH_UP_TIME_MAX: Duration = Duration::from_secs(30);

pub(in crate::api) async fn serve(service: Arc<Service>, mut call: Call) {
    let revision = match call.request().await.and_then(decode::flat) {
        Ok(HashKvRequest { revision }) => revision,
        Err(why) => return call.fail(&why, &service.metrics),
    };
    let Some((_, mut replies)) = call.into_stream() else { return };
    let mut stopping = service.stopping.subscribe();
    let hashed = tokio::select! {
        hashed = hash(&service, revision) => hashed,
        () = replies.abandoned() => Err(Failure::Abandoned),
        _ = stopping.wait_for(|stopping| *stopping) => Err(shutting_down()),
    };
    let outcome = hashed.and_then(|reply| replies.send(&reply));
    replies.end(&outcome);
}

async fn hash(
    Service { backend, hashing, .. }: &Service,
    wanted: i64,
) -> Result<HashKvResponse, Failure> {
    let present = await_present(backend, wanted).await?;
    check_size(backend.store.stats().copy_bytes)?;
    let hash_revision = if wanted > 0 { wanted } else { present };
    let _turn = hashing.acquire().await;
    let mut hasher = Hasher::new(hash_revision);
    let mark = || (Instant::now(), *backend.applied.borrow());
    let (began, first_index) = mark();
    while hasher.rest.is_some() {
        let piece_began = Instant::now();
        let store = Arc::clone(&backend.store);
        let step =
            blocking::run(move || hasher.add_piece(&store.view()).map(|cost| (hasher, cost)));
        let (advanced, cost) =
            step.await.map_err(|why| Failure::Unavailable(why.to_string()))??;
        hasher = advanced;
        let (now, index) = mark();
        if index.saturating_sub(first_index) as f64
            > BUSY_ENTRIES_PER_SECOND * (now - began).as_secs_f64()
        {
            sleep(REST_FACTOR * (now - piece_began)).await;
        }
        backend.scheduler.take_async(Class::Backup, cost, sleep).await;
    }
    Ok(HashKvResponse {
        header: Some(backend.status.header(present)),
        hash: hasher.digest.finalize() as u32,
        compact_revision: Some(backend.store.compacted().0)
            .filter(|it| *it > 0)
            .map_or(-1, u64::cast_signed),
        hash_revision,
    })
}

fn check_size(state_bytes: u64) -> Result<(), Failure> {
    if state_bytes <= STATE_GIB_MAX << 30 {
        return Ok(());
    }
    Err(Failure::Rejected(format!(
        "HashKV is refused above {STATE_GIB_MAX} GiB, and this state has {} GiB. It would read every value, for \
         many hours or days. The members keep comparing their rows, and `tidemark status` reports any difference",
        state_bytes.div_ceil(1 << 30)
    )))
}

/// Returns a revision that the state has reached. It covers `wanted`, or else every write acknowledged so far. A node
/// without a leader is hashed as it is, since that may be just the one in question.
async fn await_present(backend: &Backend, wanted: i64) -> Result<i64, Failure> {
    watch_hub::access(backend)?;
    let mut applied = backend.applied.clone();
    let reached = applied.borrow().cast_signed();
    if (1..=reached).contains(&wanted)
        || (wanted <= 0 && reached > 0 && !backend.status.has_leader())
    {
        return Ok(reached);
    }
    let latest = backend.latest_revision().await?;
    match timeout(CATCH_UP_TIME_MAX, applied.wait_for(|applied| *applied >= latest)).await {
        Ok(Ok(_)) => Ok(latest.cast_signed()),
        _ => Err(Failure::Unavailable("this node has not caught up yet".to_owned())),
    }
}

struct Hasher {
    digest: Digest,
    /// The next piece, or `None` after the last.
    rest: Option<RangeRequest>,
}

impl Hasher {
    fn new(revision: i64) -> Self {
        let all = Bytes::from_static(&[0]);
        let rest = RangeRequest {
            key: all.clone(),
            range_end: all,
            revision,
            limit: 1,
            ..Default::default()
        };
        Self { digest: Digest::new(CrcAlgorithm::Crc32Iscsi), rest: Some(rest) }
    }

    /// Adds the next piece, and returns its cost in bytes.
    fn add_piece(&mut self, view: &impl View) -> Result<usize, Refusal> {
        let Some(rest) = &mut self.rest else { return Ok(0) };
        let piece =
            match tidemark_kv::read(view, &Request::Page(rest.clone()).by(Principal::operator())) {
                Ok(Response::Range(piece)) => piece,
                Ok(_) => unreachable!("a page is answered as a range"),
                Err(Refusal::RangeTooLarge) if rest.limit > 1 => {
                    rest.limit = 1;
                    return Ok(PIECE_BYTES);
                }
                Err(why) => return Err(why),
            };
        let (mut cost, mut encoded) = (0, Vec::new());
        for row in &piece.kvs {
            encoded.clear();
            row.encode_length_delimited(&mut encoded).expect("a vector grows as needed");
            self.digest.update(&encoded);
            cost += encoded.len() + ROW_BYTES;
        }
        if let Some(last) = piece.kvs.last().filter(|_| piece.more) {
            let rows = piece.kvs.len();
            rest.key = [&last.key[..], &[0]].concat().into();
            rest.limit = (rows * PIECE_BYTES / cost).clamp(1, 8 * rows).cast_signed() as i64;
        } else {
            self.rest = None;
        }
        Ok(cost)
    }
}

#[test]
fn a_state_that_would_take_days_is_refused_with_its_size_and_the_limit() {
    assert!(check_size(64 << 30).is_ok());
    let refusal = check_size(2 << 40).unwrap_err().to_string();
    assert!(refusal.contains("above 64 GiB, and this state has 2048 GiB"), "{refusal}");
}
