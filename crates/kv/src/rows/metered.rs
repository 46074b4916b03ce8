//! Charges a [`Meter`] for every row and value that is read from a set of keys.

use bytes::Bytes;

use crate::rows::budget::ROW_OVERHEAD_BYTES;
use crate::{Keys, Meta, Meter, RangeTombstones, Refusal, Span, Table, Visitor};

/// Keys whose every use is charged to a meter.
pub(crate) struct Metered<'a, K> {
    pub keys: K,
    pub meter: &'a Meter<'a>,
}

impl<K: Keys> Keys for Metered<'_, K> {
    fn scan(&self, table: Table, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        self.meter.charge(1, 0)?;
        self.keys.scan_charging_skips(table, span, self.meter, &mut |row| {
            let value_len = row.value.map_or(0, <[u8]>::len);
            self.meter.charge(1, ROW_OVERHEAD_BYTES + row.key.len() + value_len)?;
            visit(row)
        })
    }

    fn count(&self, span: Span<'_>) -> Result<Option<u64>, Refusal> {
        self.keys.count_charging(span, self.meter)
    }

    fn range_tombstones(&self) -> &RangeTombstones {
        self.keys.range_tombstones()
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        self.meter.charge(0, meta.value_len)?;
        self.keys.value(key, meta)
    }

    fn values(&self, rows: &[(&[u8], Meta)]) -> Result<Vec<Bytes>, Refusal> {
        self.meter.charge(0, rows.iter().map(|(_, meta)| meta.value_len).sum())?;
        self.keys.values(rows)
    }
}
