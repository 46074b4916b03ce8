//! The call with which one node, or a backup, asks another node for parts of its state.
//!
//! Every request has one reply, and can be repeated. So a broken connection loses nothing.
//!
//! ```text
//! request = 0 checkpoint value_request | 1 after at_least | 2 checkpoint at_least
//!         | 3 checkpoint file offset   | 4 checkpoint suspect+1 | 5 key_len key | 6 checkpoint
//!         | 7 row_request | 8 first last | 30 first last | 21 0
//! reply   = 0 value_reply | 1 snapshot value_bytes later_bytes table_bytes log_bytes+1
//!         | 2 listing     | 3 bytes | 4 | 5 reason
//!         | 6 term index hash is_last (key_len value_len key value)* | 7 listing | 8 row_reply
//!         | 9 term index hash end | 10 (index term kind payload_len payload)* | 21 is_reconciled
//! ```
//!
//! Reply 9 is a page without records that ends before a bad block. Only a program of version 12 knows request 21.
//!
//! Numbers are LEB128. The peer transport adds a checksum, but a backup's does not. So the receiver checks
//! each value and each file, and at last that every row has its value.

use std::path::Path;

use bytes::Bytes;
use tidemark_kv::Progress;
use tidemark_log::{Entry, Index, Position, Term};

use super::changes::{RowReply, RowRequest};
use super::listing::{Listing, is_valid_path};
use crate::blobs::{ValueReply, ValueRequest};
use crate::database::page::{LAST_END, Page};
use crate::varint::{numbers, put};

/// What is asked of a donor. A checkpoint is named by a random number that the receiver chooses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StateRequest {
    /// Values, or a list of them. This keeps the checkpoint from expiring, if there is one.
    Values(u64, ValueRequest),
    /// A [`Summary`].
    Summary {
        /// The last entry whose values the receiver has.
        after: Index,
        /// If this is given, the donor first applies that far and takes a snapshot.
        at_least: Option<Index>,
    },
    /// Make a checkpoint that has applied this index, and list its files. The donor collects none of
    /// its values until the first piece is asked for.
    Checkpoint(u64, Index),
    /// One piece of a checkpoint's file. The earlier files of the listing are no longer needed.
    Piece {
        /// The checkpoint.
        checkpoint: u64,
        /// The file's place in the listing.
        file: u64,
        /// Where the piece begins.
        offset: u64,
    },
    /// The checkpoint is no longer needed. If one of its files failed its checksum, this has its place.
    Release(u64, Option<u64>),
    /// The records from this key on, for a member that cannot read its own. A damaged state answers too.
    Page(Bytes),
    /// List the node's files as they are, as a checkpoint of this name. A damaged state answers too.
    RawFiles(u64),
    /// What has changed in a range of a checkpoint's rows. No piece may have been asked for yet.
    Rows(RowRequest),
    /// The first of these entries that the log has. They need not be committed, so the receiver must prove them.
    Entries {
        /// The first that is wanted.
        first: Index,
        /// The last that is wanted.
        last: Index,
        /// Whether those that damage has cut off the log are wanted too. The reply may then have gaps.
        with_cut_off: bool,
    },
    /// These ranges of records, by their first and last keys, are known to differ between members.
    Differences(Vec<[Vec<u8>; 2]>),
    /// Whether the state [is reconciled](crate::Store::is_reconciled). It is declined while rows are known to differ.
    IsReconciled,
}

/// The reply to a [`StateRequest`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each answers the request of the same name")]
pub enum StateReply {
    Values(ValueReply),
    Summary(Summary),
    Checkpoint(Listing),
    Piece(Bytes),
    Released,
    Page(Page),
    RawFiles(Listing),
    Rows(RowReply),
    Entries(Vec<Entry>),
    Differences,
    IsReconciled(bool),
    /// The donor cannot help now, for this reason.
    Declined(String),
}

/// How far a donor's state has come, and about how large a copy of it would be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    /// The index of its last snapshot. Every checkpoint that it makes from now on reaches this far.
    pub snapshot: Index,
    /// The size of its live values.
    pub value_bytes: u64,
    /// The size of those among them that the receiver lacks.
    pub later_bytes: u64,
    /// The size of its tables.
    pub table_bytes: u64,
    /// The size of the entries that the receiver lacks, if the donor's log still has them all.
    pub log_bytes: Option<u64>,
}

impl Summary {
    /// About how much room the receiver needs to catch up: by the log if it can, or else by a transfer.
    pub fn catch_up_bytes(&self) -> u64 {
        self.log_bytes.unwrap_or(self.later_bytes.saturating_add(self.table_bytes))
    }
}

/// Encodes a number that may be absent.
fn optional(number: Option<u64>) -> u64 {
    number.map_or(0, |it| it.saturating_add(1))
}

impl StateRequest {
    /// No request is longer than this when it is encoded. One for rows may be the longest.
    pub const BYTES_MAX: usize = {
        assert!(ValueRequest::BYTES_MAX <= RowRequest::BYTES_MAX);
        11 + RowRequest::BYTES_MAX
    };

    /// The request as it is sent.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        match *self {
            Self::Values(checkpoint, ref request) => {
                put(&mut out, &[0, checkpoint]);
                request.encode(&mut out);
            }
            Self::Summary { after, at_least } => {
                put(&mut out, &[1, after.0, optional(at_least.map(|it| it.0))]);
            }
            Self::Checkpoint(checkpoint, at_least) => put(&mut out, &[2, checkpoint, at_least.0]),
            Self::Piece { checkpoint, file, offset } => {
                put(&mut out, &[3, checkpoint, file, offset]);
            }
            Self::Release(checkpoint, suspect) => {
                put(&mut out, &[4, checkpoint, optional(suspect)]);
            }
            Self::Differences(ref ranges) => {
                put(&mut out, &[20, ranges.len() as u64]);
                for key in ranges.as_flattened() {
                    put(&mut out, &[key.len() as u64]);
                    out.extend_from_slice(key);
                }
            }
            Self::Page(ref from) => {
                put(&mut out, &[5, from.len() as u64]);
                out.extend_from_slice(from);
            }
            Self::IsReconciled => put(&mut out, &[21, 0]),
            Self::RawFiles(checkpoint) => put(&mut out, &[6, checkpoint]),
            Self::Entries { first, last, with_cut_off } => {
                put(&mut out, &[if with_cut_off { 30 } else { 8 }, first.0, last.0]);
            }
            Self::Rows(ref request) => {
                out.push(7);
                request.encode(&mut out);
            }
        }
        out
    }

    /// Decodes a request from an untrusted source.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        if let [7, request @ ..] = bytes {
            return RowRequest::decode(request).map(Self::Rows);
        }
        let [kind, first] = numbers(&mut bytes)?;
        if kind == 0 {
            return ValueRequest::decode(bytes).map(|request| Self::Values(first, request));
        }
        if kind == 5 {
            return (bytes.len() as u64 == first)
                .then(|| Self::Page(Bytes::copy_from_slice(bytes)));
        }
        if kind == 20 {
            let mut key = || {
                let [len] = numbers(&mut bytes)?;
                bytes.split_off(..len as usize).map(<[u8]>::to_vec)
            };
            let ranges: Option<Vec<_>> =
                (0..first).map(|_| Some([key()?, key()?]).filter(|it| it.is_sorted())).collect();
            return ranges.filter(|_| bytes.is_empty()).map(Self::Differences);
        }
        if kind == 21 {
            return (first == 0 && bytes.is_empty()).then_some(Self::IsReconciled);
        }
        if kind == 6 {
            return bytes.is_empty().then_some(Self::RawFiles(first));
        }
        let [second] = numbers(&mut bytes)?;
        let request = match kind {
            1 => Self::Summary { after: Index(first), at_least: second.checked_sub(1).map(Index) },
            2 => Self::Checkpoint(first, Index(second)),
            3 => Self::Piece {
                checkpoint: first,
                file: second,
                offset: numbers::<1>(&mut bytes)?[0],
            },
            4 => Self::Release(first, second.checked_sub(1)),
            8 | 30 => {
                Self::Entries { first: Index(first), last: Index(second), with_cut_off: kind == 30 }
            }
            _ => return None,
        };
        bytes.is_empty().then_some(request)
    }
}

impl StateReply {
    /// The reply as it is sent. It is never empty.
    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Values(reply) => {
                let mut out = vec![0];
                reply.encode(&mut out);
                out
            }
            Self::Summary(it) => {
                let mut out = vec![1];
                put(&mut out, &[it.snapshot.0, it.value_bytes, it.later_bytes, it.table_bytes]);
                put(&mut out, &[optional(it.log_bytes)]);
                out
            }
            Self::Checkpoint(listing) => [&[2], &listing.encode()[..]].concat(),
            Self::Piece(bytes) => [&[3], &bytes[..]].concat(),
            Self::Released => vec![4],
            Self::Differences => vec![20],
            Self::IsReconciled(is_so) => vec![21, (*is_so).into()],
            Self::Page(page) => encode_page(page),
            Self::Entries(entries) => encode_entries(entries),
            Self::RawFiles(listing) => [&[7], &listing.encode()[..]].concat(),
            Self::Rows(reply) => {
                let mut out = vec![8];
                reply.encode(&mut out);
                out
            }
            Self::Declined(reason) => [&[5], reason.as_bytes()].concat(),
        }
    }

    /// Decodes a reply from an untrusted source. A checkpoint in an unknown format counts as declined.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (kind, mut rest) = bytes.split_first()?;
        Some(match kind {
            0 => Self::Values(ValueReply::decode(rest)?),
            1 => {
                let [snapshot, value_bytes, later_bytes, table_bytes, log_bytes] =
                    numbers(&mut rest)?;
                let (snapshot, log_bytes) = (Index(snapshot), log_bytes.checked_sub(1));
                Self::Summary(Summary {
                    snapshot,
                    value_bytes,
                    later_bytes,
                    table_bytes,
                    log_bytes,
                })
            }
            2 => Listing::decode(rest, Path::new("the donor's checkpoint"))
                .map_or_else(|error| Self::Declined(error.to_string()), Self::Checkpoint),
            3 => Self::Piece(Bytes::copy_from_slice(rest)),
            4 => Self::Released,
            5 => Self::Declined(String::from_utf8_lossy(rest).replace(char::is_control, " ")),
            6 => Self::Page(decode_page(rest)?),
            7 => Listing::decode_with(rest, Path::new("the donor's files"), is_valid_path)
                .map_or_else(|error| Self::Declined(error.to_string()), Self::RawFiles),
            8 => Self::Rows(RowReply::decode(rest)?),
            9 => {
                let progress = take_progress(&mut rest)?;
                Self::Page(Page { progress, records: Vec::new(), end: rest.to_vec() })
            }
            10 => Self::Entries(decode_entries(rest)?),
            20 => Self::Differences,
            21 => Self::IsReconciled(rest == [1]),
            _ => return None,
        })
    }
}

fn encode_page(Page { progress, records, end }: &Page) -> Vec<u8> {
    let (Progress { position: Position { term, index }, hash }, mut out) = (*progress, Vec::new());
    let is_last = end == LAST_END;
    if records.is_empty() && !end.is_empty() && !is_last {
        put(&mut out, &[9, term.0, index.0, hash]);
        out.extend_from_slice(end);
        return out;
    }
    put(&mut out, &[6, term.0, index.0, hash, is_last.into()]);
    for (key, value) in records {
        put(&mut out, &[key.len() as u64, value.len() as u64]);
        out.extend_from_slice(key);
        out.extend_from_slice(value);
    }
    out
}

fn decode_page(mut bytes: &[u8]) -> Option<Page> {
    let progress = take_progress(&mut bytes)?;
    let [is_last] = numbers(&mut bytes)?;
    let mut records = Vec::new();
    while !bytes.is_empty() {
        let [key_len, value_len] = numbers(&mut bytes)?.map(|len| len as usize);
        records.push((bytes.split_off(..key_len)?.into(), bytes.split_off(..value_len)?.into()));
    }
    if is_last == 0 {
        return Some(Page::through_last_record(progress, records));
    }
    Some(Page { progress, records, end: LAST_END.to_vec() })
}

fn take_progress(bytes: &mut &[u8]) -> Option<Progress> {
    let [term, index, hash] = numbers(bytes)?;
    Some(Progress { position: Position { term: Term(term), index: Index(index) }, hash })
}

fn encode_entries(entries: &[Entry]) -> Vec<u8> {
    let mut out = vec![10];
    for Entry { index, term, kind, payload } in entries {
        put(&mut out, &[index.0, term.0, (*kind).into(), payload.len() as u64]);
        out.extend_from_slice(payload);
    }
    out
}

fn decode_entries(mut bytes: &[u8]) -> Option<Vec<Entry>> {
    let mut entries = Vec::new();
    while !bytes.is_empty() {
        let [index, term, kind, len] = numbers(&mut bytes)?;
        let payload = Bytes::copy_from_slice(bytes.split_off(..len as usize)?);
        entries.push(Entry {
            index: Index(index),
            term: Term(term),
            kind: kind.try_into().ok()?,
            payload,
        });
    }
    Some(entries)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_bytes_make_a_decoder_panic() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..300_000 {
            let byte = |rng: &mut fastrand::Rng| if rng.bool() { rng.u8(..4) } else { rng.u8(..) };
            let bytes: Vec<_> = (0..rng.usize(..26)).map(|_| byte(&mut rng)).collect();
            if let Some(request) = StateRequest::decode(&bytes) {
                assert_eq!(StateRequest::decode(&request.encode()), Some(request));
            }
            if let Some(reply) = StateReply::decode(&bytes) {
                assert_eq!(StateReply::decode(&reply.encode()), Some(reply));
            }
        }
    }
}
