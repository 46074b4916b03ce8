//! The commands that remove the rows which a [range tombstone](RangeTombstone) hides.
//!
//! A *round* [finds](FindHidden) the next hidden rows of the oldest range tombstone, [sweeps](Sweep) them in batches, and then
//! [notes](NoteSwept) how far it has come. No later entry can add to the rows that a range tombstone hides, so what any view finds is
//! enough. Each row is judged again when it is swept.

use bytes::Bytes;
use prost::Message;
use tidemark_formats::ClusterVersion;
use tidemark_mutant::mutant;

use super::kind::{Access, Kind, Rows};
use crate::refusal::Refusal;
use crate::rows::attachments::OfLease;
use crate::rows::effect::remove_key;
use crate::rows::keys::{Keys, Row, scan_while};
use crate::rows::range_tombstones::RangeTombstone;
use crate::rows::span::Span;
use crate::rows::table::Table;

/// A search ends once it has visited this many rows, or has found keys of this size.
const VISITED_ROWS_MAX: usize = 16_384;
const FOUND_BYTES_MAX: usize = 96 << 10;
/// What a key takes in [`Hidden`] besides its own bytes.
const KEY_OVERHEAD_BYTES: usize = 4;
/// The row of [`Table::Settings`] that holds the [`Ended`] range tombstones.
const ENDED_KEY: &[u8] = b"ended-clears";
const ENDED_BYTES_MAX: usize = if cfg!(test) { 40 } else { 8 << 10 };

/// Finds the next rows that the oldest range tombstone hides.
#[derive(Clone, PartialEq, Message)]
pub struct FindHidden {
    /// The most keys that are wanted.
    #[prost(uint32, tag = "1")]
    pub keys_max: u32,
}

/// The answer to [`FindHidden`].
#[derive(Clone, PartialEq, Message)]
pub struct Hidden {
    /// The keys of those rows.
    #[prost(bytes = "bytes", repeated, tag = "2")]
    pub keys: Vec<Bytes>,
    /// What to send once all of them have been swept. It is absent if no range tombstone is open.
    #[prost(message, optional, tag = "3")]
    pub note: Option<NoteSwept>,
    /// How many range tombstones are open.
    #[prost(uint32, tag = "4")]
    pub range_tombstones: u32,
}

impl Kind for FindHidden {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::LocalRead;
    type Reply = Hidden;

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![(Table::Keys, Span::From(&[]))]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Hidden, Refusal> {
        let range_tombstones = rows.before.range_tombstones();
        let Some((name, range_tombstone)) =
            range_tombstones.iter().min_by_key(|(_, range_tombstone)| range_tombstone.hidden_at)
        else {
            return Ok(Hidden::default());
        };
        let (mut keys, mut next, mut visited, mut bytes) = (Vec::new(), None, 0, 0);
        let visit = |row: Row<'_>| {
            if visited == VISITED_ROWS_MAX
                || bytes >= FOUND_BYTES_MAX
                || keys.len() == self.keys_max as usize
            {
                next = Some(Bytes::copy_from_slice(row.key));
                return Ok(false);
            }
            visited += 1;
            if row.meta.value_id().index.0 < range_tombstone.hidden_at {
                bytes += row.key.len() + KEY_OVERHEAD_BYTES;
                keys.push(Bytes::copy_from_slice(row.key));
            }
            Ok(true)
        };
        let unswept = (Table::Keys, range_tombstone.unswept());
        match range_tombstone.lease {
            Some(lease) => scan_while(&OfLease { keys: rows.before, lease }, unswept, visit)?,
            None => scan_while(rows.before, unswept, visit)?,
        };
        let note =
            Some(NoteSwept { name: name.clone(), hidden_at: range_tombstone.hidden_at, next });
        Ok(Hidden { keys, note, range_tombstones: range_tombstones.iter().count() as u32 })
    }
}

/// Removes the rows of those among some distinct keys that are hidden.
#[derive(Clone, PartialEq, Message)]
pub struct Sweep {
    /// Keys that [`FindHidden`] has found.
    #[prost(bytes = "bytes", repeated, tag = "1")]
    pub keys: Vec<Bytes>,
}

impl Kind for Sweep {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::Write;
    type Reply = ();

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        self.keys.iter().map(|key| (Table::Keys, Span::Key(key))).collect()
    }

    /// A row is swept only if it is still hidden.
    ///
    /// The leader finds a hidden slot, and a claim of that slot is sequenced before the sweep. The new booking would be lost.
    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<(), Refusal> {
        let range_tombstones = rows.before.range_tombstones();
        for key in &self.keys {
            rows.before.scan(Table::Keys, Span::Key(key), &mut |row| {
                let hidden_at = row.hidden_at(range_tombstones);
                mutant!(SweepLaterPuts => if hidden_at.is_none() {
                    rows.effects.extend(remove_key(row, Some(rows.at)));
                });
                if hidden_at.is_some() {
                    rows.effects.extend(remove_key(row, hidden_at));
                }
                Ok(())
            })?;
        }
        Ok(())
    }
}

/// Records how far a range tombstone has been swept, or ends it. Any leader goes on from there.
#[derive(Clone, PartialEq, Message)]
pub struct NoteSwept {
    /// The key of its row.
    #[prost(bytes = "bytes", tag = "1")]
    name: Bytes,
    #[prost(uint64, tag = "2")]
    hidden_at: u64,
    /// The first key that the round has not looked at, if there is one.
    #[prost(bytes = "bytes", optional, tag = "3")]
    next: Option<Bytes>,
}

impl Kind for NoteSwept {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::Write;
    type Reply = ();

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![
            (Table::RangeTombstones, Span::Key(&self.name)),
            (Table::Settings, Span::Key(ENDED_KEY)),
        ]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<(), Refusal> {
        let Some(value) = rows.before.find_value(Table::RangeTombstones, &self.name)? else {
            return Ok(());
        };
        let range_tombstone =
            RangeTombstone::decode(value).map_err(|_| Refusal::StateUnreadable)?;
        let range_tombstone = RangeTombstone { hidden_at: self.hidden_at, ..range_tombstone };
        if let Some(swept_to) = self.next.clone() {
            let value = RangeTombstone { swept_to, ..range_tombstone }.encode_to_vec();
            rows.set(Table::RangeTombstones, self.name.clone(), value.into());
            return Ok(());
        }
        let mut ended = Ended::of(rows.before)?;
        ended.add(RangeTombstone {
            swept_to: Bytes::new(),
            ended_at: rows.at.0,
            lease: None,
            ..range_tombstone
        });
        rows.remove(Table::RangeTombstones, self.name.clone());
        rows.set(Table::Settings, ENDED_KEY.into(), ended.encode_to_vec().into());
        Ok(())
    }
}

/// The range tombstones that have ended, oldest first. They say where and when the stored counts included hidden rows.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Ended {
    #[prost(message, repeated, tag = "1")]
    pub range_tombstones: Vec<RangeTombstone>,
}

impl Ended {
    pub fn of(keys: &impl Keys) -> Result<Self, Refusal> {
        let value = keys.find_value(Table::Settings, ENDED_KEY)?;
        Self::decode(value.unwrap_or_default()).map_err(|_| Refusal::StateUnreadable)
    }

    /// To make room, the oldest two become one that covers the keys and the times of both.
    fn add(&mut self, range_tombstone: RangeTombstone) {
        self.range_tombstones.push(range_tombstone);
        while self.range_tombstones.len() > 1 && self.encoded_len() > ENDED_BYTES_MAX {
            let (oldest, next) = (self.range_tombstones.remove(0), &mut self.range_tombstones[0]);
            if next.span().end().is_some_and(|end| oldest.span().end().is_none_or(|it| it > end)) {
                next.range_end = oldest.range_end;
            }
            next.key = oldest.key.min(next.key.clone());
            next.hidden_at = oldest.hidden_at.min(next.hidden_at);
            next.ended_at = oldest.ended_at.max(next.ended_at);
        }
    }
}
