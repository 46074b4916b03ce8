//! etcd's `Compact`, which gives up the history before a revision.
//!
//! The *compacted revision* is one row of [`Table::Settings`], so it is the same on every member, and is
//! in every backup. Nothing can be read before it, and no watch can start there.

use bytes::Bytes;
use prost::Message;
use tidemark_etcd::pb::{CompactionRequest, CompactionResponse};
use tidemark_formats::ClusterVersion;
use tidemark_log::Index;

use super::kind::{Access, Kind, Rows};
use crate::refusal::Refusal;
use crate::rows::keys::{Keys, revision};
use crate::rows::span::Span;
use crate::rows::table::Table;
use crate::state::writes::Write;

/// The key of the compacted revision's row. Its value is the revision, in eight big-endian bytes.
pub const COMPACTED_KEY: &[u8] = b"compacted";

/// Decodes the value of that row.
pub fn compacted_in(value: &[u8]) -> Option<Index> {
    value.first_chunk().map(|bytes| Index(u64::from_be_bytes(*bytes)))
}

/// The revision of the last `Compact`, if there has been one.
pub(crate) fn compacted(keys: &impl Keys) -> Result<Option<i64>, Refusal> {
    let value = keys.find_value(Table::Settings, COMPACTED_KEY)?;
    value.map(|it| compacted_in(&it).map(revision).ok_or(Refusal::StateUnreadable)).transpose()
}

impl<B: std::ops::Deref<Target = [u8]>> Write<B> {
    /// The revision that this write compacts at, if it is that of a `Compact`.
    pub fn compaction(&self) -> Option<Index> {
        let Self::Row(Table::Settings, key, Some(content)) = self else { return None };
        compacted_in(&content.value).filter(|_| **key == *COMPACTED_KEY)
    }
}

impl Kind for CompactionRequest {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::Write;
    type Reply = CompactionResponse;

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![(Table::Settings, Span::Key(COMPACTED_KEY))]
    }

    fn named_revision(&self) -> Option<i64> {
        Some(self.revision)
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Self::Reply, Refusal> {
        // As in etcd, the first compaction may be at revision 0.
        if self.revision <= compacted(rows.before)?.unwrap_or(-1) {
            return Err(Refusal::PastRevision);
        }
        if self.revision.cast_unsigned() > rows.at.0 {
            return Err(Refusal::FutureRevision);
        }
        rows.set(
            Table::Settings,
            COMPACTED_KEY.into(),
            Bytes::copy_from_slice(&self.revision.to_be_bytes()),
        );
        Ok(CompactionResponse::default())
    }
}

/// Asks for the compacted revision. A node sends this to itself when a watch is created.
#[derive(Clone, PartialEq, Message)]
pub struct GetCompacted {}

/// The answer to [`GetCompacted`].
#[derive(Clone, PartialEq, Message)]
pub struct Compacted {
    /// The first revision that has not been given up. It is zero before the first `Compact`.
    #[prost(int64, tag = "2")]
    pub revision: i64,
}

impl Kind for GetCompacted {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::LocalRead;
    type Reply = Compacted;

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![(Table::Settings, Span::Key(COMPACTED_KEY))]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Self::Reply, Refusal> {
        Ok(Compacted { revision: compacted(rows.before)?.unwrap_or(0) })
    }
}
