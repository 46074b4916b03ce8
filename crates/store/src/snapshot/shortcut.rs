//! Lets an [update](super::update) compare only the keys that have been written, and read no other rows.
//!
//! There is one rule: *a key is skipped only if both ends had the same running hash at a [`Waypoint`], and neither has
//! written that key since.* Its row is then as certain as it would be after a catch-up by log.

use std::ops::ControlFlow;

use rust_rocksdb::DB;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::changes::{RowRequest, WRITTEN_BYTES_MAX, Wanted};
use super::donors::{Session, unexpected};
use crate::error::StoreError;
use crate::rocks::LaterWrites;
use crate::rocks::layout::{OTHER_ROW, ROW, WAYPOINT};
use crate::rocks::scan::{KeyRange, scan};
use crate::waypoint::Waypoint;

/// What the receiver has written since the last waypoint that it shares with its donor.
pub(super) struct Shortcut {
    pub waypoint: Index,
    own: LaterWrites,
}

impl Shortcut {
    /// Looks for such a waypoint, up to the entry `last`. The tables of `base` must stay as long as the result does.
    /// `sources` name its database and the donor's.
    pub fn find(
        session: &Session<'_>,
        base: &DB,
        [own_source, donors_source]: [u64; 2],
        last: Index,
    ) -> Result<Option<Self>, StoreError> {
        let (keys, mut own) = (vec![WAYPOINT]..vec![WAYPOINT + 1], Vec::new());
        scan(base, &keys, |_, value| {
            own.extend(Waypoint::decode(value, own_source).filter(|it| it.index <= last));
            Ok(ControlFlow::Continue(()))
        })?;
        if own.is_empty() {
            return Ok(None);
        }
        let request = RowRequest {
            checkpoint: session.checkpoint,
            since: last,
            keys,
            wanted: Wanted::Changes,
        };
        let changes = session.changes(&request)?;
        if request.unchanged_hash(&changes) != 0 {
            return Err(unexpected());
        }
        let donors: Vec<_> = changes
            .changed
            .iter()
            .filter_map(|(_, it)| Waypoint::decode(it, donors_source))
            .collect();
        own.retain(|own| donors.iter().any(|donors| are_of_one_history(*own, *donors)));
        let Some(shared) = own.into_iter().max_by_key(|it| it.index) else { return Ok(None) };
        Ok(Some(Self { waypoint: shared.index, own: LaterWrites::since(shared.bookmark, base)? }))
    }

    /// A request for just the written keys at the beginning of `whole`, if we know which we have written there.
    pub fn narrow(&self, whole: &RowRequest) -> Option<RowRequest> {
        let KeyRange { start, end } = whole.keys.clone();
        // The other records do not follow from the log alone.
        let [prefix @ (ROW | OTHER_ROW), ..] = start[..] else { return None };
        let rows = start..end.min(vec![prefix + 1]);
        let (keys, end) = self.own_writes_among(&rows);
        let wanted = Wanted::Written { waypoint: self.waypoint, keys };
        Some(RowRequest { keys: rows.start..end, wanted, ..*whole })
            .filter(|it| !it.keys.is_empty())
    }

    /// After the waypoint, this node applied a sale that was then rolled back. The donor has never written that key.
    fn own_writes_among(&self, rows: &KeyRange) -> (Vec<Vec<u8>>, Vec<u8>) {
        mutant!(SkipOwnWrites => return (Vec::new(), rows.end.clone()));
        self.own.among(rows, WRITTEN_BYTES_MAX)
    }
}

/// This node sold a slot to Alice in a history that was rolled back, and the donor sold it to Bob. If a later waypoint
/// counted as shared by its index alone, neither would have written that key since, and each would keep its owner.
fn are_of_one_history(own: Waypoint, donors: Waypoint) -> bool {
    mutant!(SkipRowsOfOtherHistory => return own.index == donors.index);
    (own.index, own.hash) == (donors.index, donors.hash)
}
