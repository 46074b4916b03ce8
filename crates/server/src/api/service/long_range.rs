//! Answers a range that is too large to be held in memory, as one message of any size up to protobuf's limit.
//!
//! Kubernetes fills its caches with pages of 10,000 objects, whatever their size. A shorter page would do for it,
//! but not for a client that takes a short page for the last one.
//!
//! A gRPC message begins with its length. So the range is read twice at one revision, a *piece* at a time: first to
//! measure it, and then to send it as fast as its client reads.

use std::sync::{Arc, Weak};

use bytes::{BufMut, Bytes};
use prost::Message;
use tidemark_core::{Allowance, Failure};
use tidemark_etcd::pb::range_request::{SortOrder, SortTarget};
use tidemark_etcd::pb::{RangeRequest, RangeResponse};
use tidemark_kv::{Refusal, Request};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::api::backend::Backend;
use crate::api::budget::{Account, Charge, Pool};
use crate::api::call::caller::{Fallback, Terms, encoded, mismatched_reply};
use crate::api::call::requester::Requester;
use crate::api::call::{Replies, Responder};

/// The size that each piece aims for, going by the rows of the one before.
const PIECE_BYTES: usize = 1 << 20;
const PIECE_ROWS_MAX: usize = 8192;
/// Each attempt with less would cost two round trips, if another member reads the piece.
const PIECE_ALLOWANCE: Allowance = Allowance { costly: true, reply_bytes: 2 * PIECE_BYTES };
/// No client can decode a longer message.
const MESSAGE_BYTES_MAX: usize = i32::MAX as usize;
/// A piece whose rows are larger than was expected can take as much memory as any other reply.
const PIECES_AT_ONCE: usize = 2;

/// What the long ranges of one node share.
pub(in crate::api) struct LongRanges {
    backend: Arc<Backend>,
    thread: Handle,
    reading: Semaphore,
}

impl LongRanges {
    pub fn new(backend: Arc<Backend>, thread: Handle) -> Arc<Self> {
        Arc::new(Self { backend, thread, reading: Semaphore::new(PIECES_AT_ONCE) })
    }

    /// How to answer `request` if it turns out to be too large. Only a range in the order of its keys has pieces.
    pub fn fallback(
        self: &Arc<Self>,
        request: &Request,
        requester: &Requester,
    ) -> Option<Fallback> {
        let (Request::Range(range) | Request::Page(range)) = request else { return None };
        let is_in_order =
            range.sort_target() == SortTarget::Key && range.sort_order() != SortOrder::Descend;
        if range.range_end.is_empty() || range.count_only || !is_in_order {
            return None;
        }
        // A call that waits in the driver's mailbox must not keep the node's files open.
        let (shared, range, requester) = (Arc::downgrade(self), range.clone(), requester.clone());
        Some(Box::new(move |responder: Responder| {
            let Some(shared) = Weak::upgrade(&shared) else { return };
            let Some(mut replies) = responder.into_replies() else { return };
            shared.thread.clone().spawn(async move {
                let account = Arc::clone(&replies.account);
                let pieces = Pieces::new(&shared, &account, &requester, range);
                let outcome = answer(pieces, &mut replies).await;
                replies.end(&outcome);
            });
        }))
    }
}

async fn answer(mut pieces: Pieces<'_>, replies: &mut Replies) -> Result<(), Failure> {
    let (head, rows_bytes) = tokio::select! {
        measured = measure(pieces.clone()) => measured?,
        () = replies.abandoned() => return Ok(()),
    };
    let mut opening = vec![0];
    opening.put_u32((head.encoded_len() + rows_bytes) as u32);
    head.encode(&mut opening).expect("a vector grows as needed");
    let batch_permit = replies.batch_permit().await;
    replies.send_covered(opening.into(), batch_permit)?;

    pieces.pin(head.header.unwrap_or_default().revision);
    let mut unsent_bytes = rows_bytes;
    while unsent_bytes > 0 {
        let batch_permit = replies.batch_permit();
        let (batch_permit, piece) = tokio::select! {
            both = async { (batch_permit.await, pieces.next().await) } => both,
            () = replies.abandoned() => return Ok(()),
        };
        let (piece, charge) = piece?.ok_or_else(changed)?;
        let rows = rows_of(piece).encode_to_vec();
        unsent_bytes = unsent_bytes.checked_sub(rows.len()).ok_or_else(changed)?;
        replies.send_batch(rows.into(), charge, batch_permit)?;
    }
    Ok(())
}

/// Returns the response without its rows, and the size of those.
async fn measure(mut pieces: Pieces<'_>) -> Result<(RangeResponse, usize), Failure> {
    let (mut head, mut rows_bytes) = (RangeResponse::default(), 0);
    while let Some((piece, _charge)) = pieces.next().await? {
        if head.header.is_none() {
            (head.header, head.count) = (piece.header, piece.count);
        }
        head.more = piece.more;
        rows_bytes += rows_of(piece).encoded_len();
        if head.encoded_len() + rows_bytes > MESSAGE_BYTES_MAX {
            return Err(Refusal::RangeTooLarge.into());
        }
    }
    Ok((head, rows_bytes))
}

/// Encoded after another response, this adds the piece's rows to that.
fn rows_of(piece: RangeResponse) -> RangeResponse {
    RangeResponse { kvs: piece.kvs, ..RangeResponse::default() }
}

fn changed() -> Failure {
    Failure::Unavailable("the range's revision was lost while its reply was sent".to_owned())
}

/// The part of a range that has yet to be read.
#[derive(Clone)]
struct Pieces<'a> {
    shared: &'a LongRanges,
    account: &'a Arc<Account>,
    requester: &'a Requester,
    /// It is `None` after the last piece.
    rest: Option<RangeRequest>,
    /// Whether the client asked for the present, and so could not understand "compacted".
    is_present: bool,
    /// Whether the range has been counted, and its revision is known.
    is_pinned: bool,
    rows: usize,
}

impl<'a> Pieces<'a> {
    fn new(
        shared: &'a LongRanges,
        account: &'a Arc<Account>,
        requester: &'a Requester,
        range: RangeRequest,
    ) -> Self {
        let is_present = range.revision <= 0;
        Self {
            shared,
            account,
            requester,
            rest: Some(range),
            is_present,
            is_pinned: false,
            rows: 1,
        }
    }

    /// Has all further pieces show the revision of the first.
    fn pin(&mut self, present: i64) {
        self.is_pinned = true;
        if let Some(rest) = &mut self.rest {
            rest.serializable = true;
            rest.revision = if self.is_present { present } else { rest.revision };
        }
    }

    async fn next(&mut self) -> Result<Option<(RangeResponse, Charge)>, Failure> {
        let Some(mut rest) = self.rest.take() else { return Ok(None) };
        let (piece, charge) = loop {
            if rest.limit > 0 {
                self.rows = self.rows.min(rest.limit as usize);
            }
            match self
                .read(RangeRequest { limit: self.rows.cast_signed() as i64, ..rest.clone() })
                .await
            {
                Err(Failure::Refused(Refusal::RangeTooLarge)) if self.rows > 1 => {
                    self.rows = self.rows.div_ceil(16);
                }
                Err(Failure::Refused(Refusal::PastRevision | Refusal::BelowFloor))
                    if self.is_present =>
                {
                    return Err(Refusal::RangeTooLarge.into());
                }
                outcome => break outcome?,
            }
        };
        let count = piece.kvs.len();
        let fitting = count * PIECE_BYTES / piece.encoded_len().max(1);
        self.rows = fitting.min(8 * count).clamp(1, PIECE_ROWS_MAX);
        if let Some(last) =
            piece.kvs.last().filter(|_| piece.more && rest.limit != count.cast_signed() as i64)
        {
            rest.key = [&last.key[..], &[0]].concat().into();
            rest.limit = (rest.limit.max(0) - count.cast_signed() as i64).max(0);
            self.rest = Some(rest);
        }
        if !self.is_pinned {
            self.pin(piece.header.unwrap_or_default().revision);
        }
        Ok(Some((piece, charge)))
    }

    /// Reads a piece, and again if it has turned out larger than the memory that could be had for it.
    async fn read(&self, range: RangeRequest) -> Result<(RangeResponse, Charge), Failure> {
        let LongRanges { backend, reading, .. } = self.shared;
        let mut bytes = PIECE_BYTES;
        loop {
            let (mut charge, _place) = self.account.reserve_with_place(bytes, reading).await;
            let request = if self.is_pinned { Request::Page } else { Request::Range };
            let terms = Terms { allowance: PIECE_ALLOWANCE, ..Terms::default() };
            let reply =
                encoded(backend.call_on(terms, self.requester, request(range.clone())).await?)?;
            bytes = reply.body_len();
            if bytes > 2 * PIECE_BYTES && range.limit > 1 {
                return Err(Refusal::RangeTooLarge.into());
            }
            if charge.cover(Pool::Batches, bytes).is_ok() {
                let piece = RangeResponse::decode(Bytes::from(reply.body.concat()))
                    .map_err(|_| mismatched_reply())?;
                let header = Some(backend.status.header(reply.revision));
                return Ok((RangeResponse { header, ..piece }, charge));
            }
        }
    }
}
