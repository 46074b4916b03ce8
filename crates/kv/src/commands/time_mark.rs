//! A *time mark* says how far the log was committed at some time of day. The archive finds a time's revision by them.
//!
//! It is one row of [`Table::Settings`], which nothing reads. The entries that set it are what counts.

use prost::Message;
use tidemark_formats::ClusterVersion;
use tidemark_log::Entry;

use super::kind::{Access, Kind, Rows};
use crate::entry::{Effects, kind};
use crate::{Keys, Refusal, Span, Table};

const KEY: &[u8] = b"time";
/// No mark's payload is longer, so most entries need not be decoded.
const PAYLOAD_BYTES_MAX: usize = 96;

/// The leader sends this to itself.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct MarkTime {
    /// The leader's time, in milliseconds since 1970.
    #[prost(uint64, tag = "1")]
    pub millis: u64,
    /// An entry that had committed by then. Later ones may be ordered before the mark's own.
    #[prost(uint64, tag = "2")]
    pub through: u64,
}

impl MarkTime {
    /// The mark that `entry` sets, if it sets one.
    pub fn of(entry: &Entry) -> Option<Self> {
        let may_be_mark = entry.kind == kind::EFFECTS && entry.payload.len() <= PAYLOAD_BYTES_MAX;
        let effect = may_be_mark.then(|| Effects::of(entry).next())??.ok()?;
        let (_, value) =
            effect.content.filter(|_| effect.table == Table::Settings && effect.key == KEY)?;
        Self::decode(value).ok().filter(|it| it.through < entry.index.0)
    }
}

impl Kind for MarkTime {
    const SINCE: ClusterVersion = ClusterVersion::THIRD;
    const ACCESS: Access = Access::UrgentWrite;
    type Reply = ();

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![(Table::Settings, Span::Key(KEY))]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<(), Refusal> {
        rows.set(Table::Settings, KEY.into(), self.encode_to_vec().into());
        Ok(())
    }
}
