//! Hands sorted records to RocksDB's flush, which writes them as one table and commits that.
//!
//! RocksDB lets its user supply the class of its memtables. Ours, in `handover.cc`, stores nothing. It is given one
//! *marker* so that it counts as not empty, and then shows the flush our records, under the marker's sequence number.
//! It shows a reader nothing, so readers of RocksDB see only its tables.
//!
//! Ingesting a table would need no such class. But RocksDB appends an ingestion to the live MANIFEST, whatever its
//! options say, and a power cut can leave the durable records in that sector as noise.
//! See journal/decisions/113-memtables-of-our-own.md.
#![expect(unsafe_code, reason = "it calls handover.cc")]

use std::cell::Cell;
use std::ffi::c_void;
use std::sync::Arc;

use parking_lot::Mutex;
use rust_librocksdb_sys::rocksdb_options_t;
use rust_rocksdb::{AsRawPtr, DB, FlushOptions, Options, WriteOptions};

use crate::error::{At, StoreError};

/// Records in the order of their keys, each key once. They may be read on another thread.
pub(super) trait SortedRecords: Send {
    /// The next key, with its value or else its deletion.
    fn next(&mut self) -> Option<(&[u8], Option<&[u8]>)>;
}

/// The records that wait for a flush.
type Slot = Mutex<Option<Box<dyn SortedRecords>>>;

thread_local! {
    static IS_FLUSHING: Cell<bool> = const { Cell::new(false) };
}

/// RocksDB's flush must call this on its thread before it reads its memtable.
pub(super) fn note_flush_begins() {
    IS_FLUSHING.set(true);
}

#[repr(C)]
struct RawRecord {
    key: *const u8,
    key_len: usize,
    value: *const u8,
    value_len: usize,
}

#[repr(C)]
struct Source {
    slot: *const c_void,
    open: unsafe extern "C" fn(slot: *const c_void) -> *mut c_void,
    next: unsafe extern "C" fn(cursor: *mut c_void, record: *mut RawRecord) -> bool,
    close: unsafe extern "C" fn(cursor: *mut c_void),
    drop: unsafe extern "C" fn(slot: *const c_void),
}

unsafe extern "C" {
    fn tidemark_set_handover(options: *mut rocksdb_options_t, source: Source);
}

/// The only way by which records get into one database.
pub(super) struct Handover(Arc<Slot>);

impl Handover {
    pub fn add_to(options: &mut Options) -> Self {
        let slot = Arc::new(Slot::default());
        let source =
            Source { slot: Arc::into_raw(slot.clone()).cast(), open, next, close, drop: drop_slot };
        // SAFETY: the options are borrowed mutably, and the source may be used and dropped on any thread.
        unsafe { tidemark_set_handover(options.as_raw_ptr(), source) };
        // RocksDB would expect the table to have only the marker.
        options.set_flush_verify_memtable_count(false);
        Self(slot)
    }

    /// Adds `records` to `db`, all or none, and returns once they are durable. It waits while compactions are far behind.
    pub fn flush(&mut self, db: &DB, records: Box<dyn SortedRecords>) -> Result<(), StoreError> {
        *self.0.lock() = Some(records);
        let (mut write, mut flush) = (WriteOptions::new(), FlushOptions::new());
        write.disable_wal(true);
        flush.set_wait(true);
        // The write has waited for compactions already.
        flush.set_allow_write_stall(true);
        let flushed = db.put_opt("marker", "", &write).and_then(|()| db.flush_opt(&flush));
        let unread = self.0.lock().take();
        flushed.at(db.path())?;
        assert!(unread.is_none(), "RocksDB has flushed a memtable without reading it");
        Ok(())
    }
}

unsafe extern "C" fn open(slot: *const c_void) -> *mut c_void {
    // SAFETY: the factory that calls this holds a reference to the slot.
    let slot = unsafe { &*slot.cast::<Slot>() };
    let records = IS_FLUSHING.get().then(|| slot.lock().take()).flatten();
    records.map_or(std::ptr::null_mut(), |records| Box::into_raw(Box::new(records)).cast())
}

unsafe extern "C" fn next(cursor: *mut c_void, record: *mut RawRecord) -> bool {
    // SAFETY: `open` made the cursor, and one iterator owns it. That copies each record before it asks for the next.
    let records = unsafe { &mut *cursor.cast::<Box<dyn SortedRecords>>() };
    let Some((key, value)) = records.next() else { return false };
    let (value, value_len) = value.map_or((std::ptr::null(), 0), |it| (it.as_ptr(), it.len()));
    // SAFETY: the caller gives room for one record.
    unsafe { record.write(RawRecord { key: key.as_ptr(), key_len: key.len(), value, value_len }) };
    true
}

unsafe extern "C" fn close(cursor: *mut c_void) {
    // SAFETY: `open` made the cursor, and its iterator closes it once.
    drop(unsafe { Box::from_raw(cursor.cast::<Box<dyn SortedRecords>>()) });
}

unsafe extern "C" fn drop_slot(slot: *const c_void) {
    // SAFETY: only the factory's destructor calls this, with the reference that it was given.
    drop(unsafe { Arc::from_raw(slot.cast::<Slot>()) });
}
