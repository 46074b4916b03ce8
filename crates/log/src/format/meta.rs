//! The meta record: the host's [`Meta`], and what ties the log's other files to it.
//!
//! ```text
//! log id u64 | nonce u64 | earlier nonce u64 | epoch u64 | mark 16
//! term u64 | has vote u8 | vote u64 | the host's bytes
//! ```

use bytes::{BufMut, Bytes};

use super::frame::{self, Fields};
use crate::{Meta, Position, Term};

pub(crate) const MAGIC: frame::Magic = b"TDMKmeta";

/// The earlier nonce of a log that a salvage has written, until its first open.
pub(crate) const SALVAGED: u64 = u64::from_le_bytes(*b"salvaged");

#[derive(Clone, Debug, Default)]
pub(crate) struct MetaRecord {
    /// Chosen when the log was created.
    pub log_id: u64,
    /// Chosen at the latest open. A runtime copy is trusted only if it has one of these nonces.
    pub nonce: u64,
    /// That of the runtime copy which that open trusted, and may have died before replacing.
    pub earlier_nonce: u64,
    /// The list's epoch at this save, or 0 if the log was still being created.
    pub epoch: u64,
    /// The log was durable this far. It counts only while the list has the same epoch.
    pub mark: Position,
    pub meta: Meta,
}

impl MetaRecord {
    pub fn encode(&self) -> Vec<u8> {
        let mut body = Vec::new();
        for field in [self.log_id, self.nonce, self.earlier_nonce, self.epoch] {
            body.put_u64_le(field);
        }
        frame::put_position(&mut body, self.mark);
        body.put_u64_le(self.meta.term.0);
        body.put_u8(self.meta.vote.is_some().into());
        body.put_u64_le(self.meta.vote.unwrap_or(0));
        body.put_slice(&self.meta.host);
        body
    }

    pub fn decode(mut fields: Fields<'_>) -> Option<Self> {
        Some(Self {
            log_id: fields.u64()?,
            nonce: fields.u64()?,
            earlier_nonce: fields.u64()?,
            epoch: fields.counter()?,
            mark: fields.position()?,
            meta: Meta {
                term: Term(fields.u64()?),
                vote: fields.flag()?.then_some(fields.u64()?),
                host: Bytes::copy_from_slice(fields.0),
            },
        })
    }
}
