//! A read that gives up early if it is long.
//!
//! A request does not show how many keys its range has. So the server tries each with a ration, and
//! only those that use it up have to wait with the other long ones.

use std::cell::Cell;

use bytes::Bytes;
use tidemark_log::Position;

use crate::range::ROW_OVERHEAD_BYTES;
use crate::{Keys, Meta, Refusal, Request, Response, Span, View, Visitor, read};

/// What [`read`] would give, unless the rows that it visits and the values that it loads come to
/// more than `bytes_max`.
pub fn read_within(
    view: &impl View,
    request: &Request,
    bytes_max: usize,
) -> Option<Result<Response, Refusal>> {
    let rationed = Rationed { view, left_bytes: Cell::new(Some(bytes_max)) };
    let response = read(&rationed, request);
    rationed.left_bytes.get().map(|_| response)
}

struct Rationed<'a, V> {
    view: &'a V,
    /// `None` once more was wanted than there was.
    left_bytes: Cell<Option<usize>>,
}

impl<V> Rationed<'_, V> {
    fn take(&self, bytes: usize) -> Result<(), Refusal> {
        self.left_bytes.update(|left| left?.checked_sub(bytes));
        self.left_bytes.get().map(drop).ok_or(Refusal::RangeTooLarge)
    }
}

impl<V: Keys> Keys for Rationed<'_, V> {
    fn scan(&self, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        self.view.scan(span, &mut |row| {
            self.take(ROW_OVERHEAD_BYTES + row.key.len() + row.value.map_or(0, <[u8]>::len))?;
            visit(row)
        })
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        self.take(meta.value_len)?;
        self.view.value(key, meta)
    }

    fn values(&self, rows: &[(&[u8], Meta)]) -> Result<Vec<Bytes>, Refusal> {
        self.take(rows.iter().map(|(_, meta)| meta.value_len).sum())?;
        self.view.values(rows)
    }
}

impl<V: View> View for Rationed<'_, V> {
    fn applied(&self) -> Position {
        self.view.applied()
    }
}
