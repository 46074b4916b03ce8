//! Makes each table say which cluster it is of, and repeat its far-reaching records.
//!
//! A table's *label* is a property with a copy of the state's record of its membership. That record lies in
//! one block of one table. If it were all that named the cluster, then with that block damaged, `recover`
//! would take another cluster's state for the node's own.
//!
//! A label is as of the time at which its table was written, and is no part of the state. Tables that a
//! cluster has inherited from its seed keep the earlier cluster's label until they are compacted.
//!
//! A [far-reaching](far_reaching_keys) record decides about any number of keys. So a second property has a copy of
//! exactly those records of the table that put or delete one. Nearly always it says that there are none.
//! Version 0.1 copied only the range tombstones, and earlier builds nothing. A table without a copy may have held any of them.
//!
//! RocksDB's C API cannot add a property, which is why `label.cc` exists.
#![expect(unsafe_code, reason = "it calls label.cc")]

use std::ffi::c_void;

use rust_librocksdb_sys::rocksdb_options_t;
use rust_rocksdb::{AsRawPtr, Options};

use super::layout::{MEMBERSHIP_KEY, far_reaching_keys};
use super::table::{COPY_NAME, LABEL_NAME, WIDE_COPY_NAME};
use super::view::RecordView;

/// A larger copy is left out, since RocksDB keeps the properties of open tables in memory.
const COPY_BYTES_MAX: usize = 1 << 20;

unsafe extern "C" {
    fn tidemark_copy_add(
        to: *mut rocksdb_options_t,
        name: *const u8,
        name_len: usize,
        bounds: *const *const u8,
        lens: *const usize,
        count: usize,
        bytes_max: usize,
    );
    fn tidemark_label_add(to: *mut rocksdb_options_t, name: *const u8, len: usize) -> *mut c_void;
    fn tidemark_label_set(label: *const c_void, value: *const u8, len: usize);
    fn tidemark_label_drop(label: *mut c_void);
}

/// The copier calls this for each key that a flush or a compaction writes. RocksDB has no other hook that runs so often.
#[unsafe(no_mangle)]
extern "C" fn tidemark_note_table_key() {
    tidemark_task::give_way_sometimes();
}

/// Copies the far-reaching records of every table that is written with these `options`.
pub(super) fn copy_far_reaching_records(options: &mut Options) {
    Label::named(WIDE_COPY_NAME, options).set(b"far-reaching");
    copy_records(options, &far_reaching_keys());
}

fn copy_records(options: &mut Options, ranges: &[std::ops::Range<Box<[u8]>>]) {
    let bounds = ranges.iter().flat_map(|range| [&range.start, &range.end]);
    let (bounds, lens): (Vec<_>, Vec<_>) = bounds.map(|key| (key.as_ptr(), key.len())).unzip();
    // SAFETY: the options are borrowed mutably, and the name and the keys are copied.
    unsafe {
        tidemark_copy_add(
            options.as_raw_ptr(),
            COPY_NAME.as_ptr(),
            COPY_NAME.len(),
            bounds.as_ptr(),
            lens.as_ptr(),
            bounds.len(),
            COPY_BYTES_MAX,
        );
    }
}

/// The label that tables get from now on. There is none until it is set.
pub(super) struct Label(*mut c_void);

// SAFETY: label.cc guards all that can change with a mutex.
unsafe impl Send for Label {}
// SAFETY: as above.
unsafe impl Sync for Label {}

impl Label {
    /// Labels every table that a flush, a compaction or an `SstFileWriter` writes with these `options`.
    pub fn add_to(options: &mut Options) -> Self {
        Self::named(LABEL_NAME, options)
    }

    fn named(name: &[u8], options: &mut Options) -> Self {
        let (name, len) = (name.as_ptr(), name.len());
        // SAFETY: the options are borrowed mutably, and the name is copied.
        Self(unsafe { tidemark_label_add(options.as_raw_ptr(), name, len) })
    }

    /// Takes the value of the record [`MEMBERSHIP_KEY`].
    pub fn set(&self, membership: &[u8]) {
        // SAFETY: the pointer is valid until `drop`, and the bytes are copied.
        unsafe { tidemark_label_set(self.0, membership.as_ptr(), membership.len()) }
    }

    /// Takes the membership that `records` have, if that can be read.
    pub fn update_from(&self, records: &RecordView) {
        if let Ok(Some(membership)) = records.get(MEMBERSHIP_KEY) {
            self.set(&membership);
        }
    }
}

impl Drop for Label {
    fn drop(&mut self) {
        // SAFETY: nothing uses the pointer afterwards. RocksDB has its own references to the property.
        unsafe { tidemark_label_drop(self.0) }
    }
}

#[cfg(test)]
mod tests {
    use rust_rocksdb::{DB, SstFileWriter};
    use tidemark_log::Index;

    use super::*;
    use crate::StoreConfig;
    use crate::rows::rocks::layout::Batch;
    use crate::rows::rocks::{Rocks, SalvagedRecords, options};

    fn new_options() -> Options {
        let config = StoreConfig::small();
        let mut options = options::write_options(&config, &options::block_cache(&config)).unwrap();
        options.create_if_missing(true);
        options
    }

    fn labels_in(path: &std::path::Path) -> Vec<Vec<u8>> {
        SalvagedRecords::read(path).unwrap().labels().map(Vec::from).collect()
    }

    #[test]
    fn a_flush_and_a_compaction_label_their_tables_with_the_latest_membership() {
        let dir = tempfile::tempdir().unwrap();
        drop(DB::open(&new_options(), dir.path()).unwrap());
        let open = || Rocks::open(dir.path(), new_options(), Box::new(|_| Ok(()))).unwrap();
        for membership in [b"old", b"new"] {
            let (rocks, mut batch) = (open(), Batch::default());
            batch.record(MEMBERSHIP_KEY, membership);
            rocks.write(&batch, Index(1)).and_then(|()| rocks.flush_and_wait()).unwrap();
        }
        assert_eq!(labels_in(dir.path()), [b"new", b"old"]);
        open().compact_all();
        assert_eq!(labels_in(dir.path()), [b"new"]);
    }

    #[test]
    fn a_copy_of_the_clears_alone_does_not_show_that_a_seed_had_no_spans() {
        for is_old in [true, false] {
            let (dir, mut options) = (tempfile::tempdir().unwrap(), new_options());
            if is_old {
                copy_records(&mut options, &[crate::rows::rocks::layout::range_tombstone_keys()]);
            } else {
                copy_far_reaching_records(&mut options);
            }
            let db = DB::open(&options, dir.path()).unwrap();
            db.put("o", "").and_then(|()| db.put("z", "")).and_then(|()| db.flush()).unwrap();
            let table = dir.path().join(&db.live_files().unwrap()[0].name[1..]);
            drop(db);
            let mut bytes = std::fs::read(&table).unwrap();
            bytes[3] ^= 1;
            std::fs::write(table, bytes).unwrap();
            let mut state = crate::ReadableState::read(dir.path(), &[], &mut drop).unwrap();
            assert_eq!(state.missing_spans(), []);
            state.note_may_be_rescued_seed().unwrap();
            assert_eq!(state.missing_spans().iter().any(|it| it.contains(b"sold")), is_old);
        }
    }

    #[test]
    fn an_ingested_table_keeps_the_label_that_it_was_written_with() {
        let (dir, mut options) = (tempfile::tempdir().unwrap(), new_options());
        Label::add_to(&mut options).set(b"members");
        let (path, mut writer) = (dir.path().join("sorted"), SstFileWriter::create(&options));
        writer.open(&path).unwrap();
        writer.put("key", "value").and_then(|()| writer.finish()).unwrap();
        DB::open(&options, dir.path()).unwrap().ingest_external_file(vec![path]).unwrap();
        assert_eq!(labels_in(dir.path()), [b"members"]);
    }
}
