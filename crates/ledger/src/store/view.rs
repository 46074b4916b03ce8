//! A RocksDB snapshot as a [`View`].

use std::sync::Arc;

use bytes::Bytes;
use rust_rocksdb::{DBPinnableSlice, ReadOptions, ReadTier, Snapshot};
use tidemark_log::Position;

use super::StoreError;
use super::database::Database;
use super::error::At;
use super::layout::{self, ROW, prefixed};
use super::values::Wanted;
use crate::{
    Keys, Membership, Meta, Prefetched, Progress, Refusal, Request, Row, Span, View, Visitor,
    prefetch,
};

self_cell::self_cell!(
    struct Pinned {
        owner: Arc<Database>,
        #[covariant]
        dependent: Snapshot,
    }
);

/// The state at one applied position. It stays readable after the store has moved on or been
/// replaced, and keeps old versions alive meanwhile, so hold it for a request and no longer.
///
/// A read that fails is refused as [`Refusal::StateUnreadable`], and the cause comes out of
/// [`Store::poll`](super::Store::poll).
#[derive(Clone)]
pub struct StoreView(Arc<Inner>);

struct Inner {
    options: ReadOptions,
    cached_options: ReadOptions,
    pinned: Pinned,
    progress: Progress,
}

impl Drop for Inner {
    fn drop(&mut self) {
        self.pinned.borrow_owner().values.unpin(self.progress.position.index);
    }
}

impl StoreView {
    /// The caller is the only writer, and `progress` is what it wrote last.
    pub(super) fn new(database: Arc<Database>, progress: Progress) -> Self {
        database.values.pin(progress.position.index);
        let pinned = Pinned::new(database, |database| database.db.snapshot());
        let [options, cached_options] = [ReadTier::All, ReadTier::BlockCache].map(|tier| {
            let mut options = ReadOptions::default();
            options.set_snapshot(pinned.borrow_dependent());
            options.set_read_tier(tier);
            options
        });
        Self(Arc::new(Inner { options, cached_options, pinned, progress }))
    }

    /// What [`prefetch`] would give, if that takes only single rows that are in memory. It never
    /// waits for the disk.
    pub fn prefetch_cached(&self, request: &Request) -> Option<Prefetched> {
        Some(prefetch(&Cached(self), request)).filter(|prefetched| prefetched.rows.is_ok())
    }

    /// The last entry applied and the running hash.
    pub fn progress(&self) -> Progress {
        self.0.progress
    }

    /// The latest membership entry applied.
    pub fn membership(&self) -> Result<Option<Membership>, StoreError> {
        let bytes = self.get(layout::MEMBERSHIP_KEY)?;
        let decode = |bytes: &[u8]| layout::decode_membership(bytes).ok_or_else(|| self.garbled());
        bytes.as_deref().map(decode).transpose()
    }

    pub(super) fn database(&self) -> &Arc<Database> {
        self.0.pinned.borrow_owner()
    }

    fn get(&self, key: &[u8]) -> Result<Option<DBPinnableSlice<'_>>, StoreError> {
        let database = self.database();
        let found = database.db.get_pinned_opt(key, &self.0.options);
        found.at(&database.path).map_err(|error| database.fail_read(error))
    }

    fn row<'a>(&self, key: &'a [u8], bytes: &'a [u8]) -> Result<Row<'a>, StoreError> {
        layout::decode_row(key, bytes).ok_or_else(|| self.garbled())
    }

    fn garbled(&self) -> StoreError {
        let database = self.database();
        database.fail(StoreError::damaged(&database.path, "a record is garbled or incomplete"))
    }
}

impl From<StoreError> for Refusal {
    fn from(_: StoreError) -> Self {
        Self::StateUnreadable
    }
}

impl Keys for StoreView {
    fn scan(&self, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        let end = match span {
            Span::Key(key) => {
                let Some(bytes) = self.get(&prefixed(ROW, key))? else { return Ok(()) };
                return visit(self.row(key, &bytes)?);
            }
            Span::Between(_, end) => prefixed(ROW, end),
            Span::From(_) => vec![ROW + 1],
        };
        let mut options = ReadOptions::default();
        options.set_iterate_upper_bound(end);
        let mut rows = self.0.pinned.borrow_dependent().raw_iterator_opt(options);
        rows.seek(prefixed(ROW, span.start()));
        while let Some((key, bytes)) = rows.item() {
            visit(self.row(&key[1..], bytes)?)?;
            rows.next();
        }
        // A damaged block ends the iteration just as the last key does.
        let database = self.database();
        Ok(rows.status().at(&database.path).map_err(|error| database.fail_read(error))?)
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        if layout::is_apart(meta.value_len) {
            return Ok(self.values(&[(key, meta)])?.remove(0));
        }
        let bytes = self.get(&prefixed(ROW, key))?.ok_or(Refusal::KeyNotFound)?;
        Ok(Bytes::copy_from_slice(self.row(key, &bytes)?.value.ok_or_else(|| self.garbled())?))
    }

    fn values(&self, rows: &[(&[u8], Meta)]) -> Result<Vec<Bytes>, Refusal> {
        let (mut values, mut wanted) = (vec![Bytes::new(); rows.len()], Vec::new());
        for (&(key, meta), value) in rows.iter().zip(&mut values) {
            if layout::is_apart(meta.value_len) {
                wanted.push(Wanted { id: meta.value_id(), len: meta.value_len, value });
            } else {
                *value = self.value(key, meta)?;
            }
        }
        let database = self.database();
        database.values.read(&mut wanted).map_err(|error| database.fail_read(error))?;
        Ok(values)
    }
}

impl View for StoreView {
    fn applied(&self) -> Position {
        self.0.progress.position
    }
}

/// A view that refuses whatever would need the disk. Nothing is blamed for that.
struct Cached<'a>(&'a StoreView);

impl Keys for Cached<'_> {
    fn scan(&self, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        let (Self(view), Span::Key(key)) = (self, span) else {
            return Err(Refusal::StateUnreadable);
        };
        match view.database().db.get_pinned_opt(prefixed(ROW, key), &view.0.cached_options) {
            Ok(bytes) => bytes.map_or(Ok(()), |bytes| visit(view.row(key, &bytes)?)),
            Err(_) => Err(Refusal::StateUnreadable),
        }
    }

    fn value(&self, _: &[u8], _: Meta) -> Result<Bytes, Refusal> {
        Err(Refusal::StateUnreadable)
    }
}

impl View for Cached<'_> {
    fn applied(&self) -> Position {
        self.0.applied()
    }
}
