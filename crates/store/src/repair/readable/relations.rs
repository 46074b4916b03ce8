//! Checks that the rows of leases agree with each other and with the keys, as a rescue must leave them.

use std::collections::BTreeSet;

use bytes::Buf;
use tidemark_kv::lease::{Age, Repair};
use tidemark_kv::{Table, attachment_key};

use super::{ReadableState, range_tombstones_in};
use crate::error::{At, StoreError};
use crate::rows::rocks::layout::{OTHER_ROW, ROW, row_key, split_row_key};

impl ReadableState {
    /// The leases that will never end, or that have a key which will outlast them. It finds none if a table is damaged.
    pub fn broken_leases(&self) -> Result<BTreeSet<i64>, StoreError> {
        let (records, mut broken) = (self.records(), BTreeSet::new());
        let Some(db) = records.as_db() else { return Ok(broken) };
        let has = |table, key: &[u8]| {
            db.get(row_key(table, key)).at(records.path()).map(|it| it.is_some())
        };
        let range_tombstones = range_tombstones_in(records)?;
        for record in records.with_prefix(ROW).chain(records.with_prefix(OTHER_ROW)) {
            let record = record?;
            let mut row = records.row(&record)?;
            let lease = row.meta.lease;
            if let Some((Table::Leases, _)) = split_row_key(&record.0)
                && let Some((table, deadline, _)) =
                    Repair::default().note(Table::Leases, row, Age::Latest)
                && !has(table, &deadline)?
            {
                broken.extend(row.key.try_get_i64().ok());
            } else if lease != 0
                && row.hidden_at(&range_tombstones).is_none()
                && !(has(Table::Leases, &lease.to_be_bytes())?
                    && has(Table::Attachments, &attachment_key(lease, row.key))?)
            {
                broken.insert(lease);
            }
        }
        Ok(broken)
    }
}
