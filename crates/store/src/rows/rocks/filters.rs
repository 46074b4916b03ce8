//! Spends the filters' memory where it saves the most reads.
//!
//! A new key passes through the filter of every level, and each false positive costs it a read of the disk. The bottom
//! level has nine tenths of the keys, so it gets Ribbon filters, which are 30% smaller than Bloom filters and take three
//! times as long to build. The others get generous Bloom filters. Under 1% of new keys then read the disk, at 1.1 bytes a key.
//!
//! Earlier builds read both kinds.
#![expect(unsafe_code, reason = "it calls filters.cc")]

use rust_librocksdb_sys::rocksdb_options_t;
use rust_rocksdb::{AsRawPtr, Options};

/// These give 0.1% of false positives.
const UPPER_BITS: f64 = 16.0;
/// These give 0.6%, as a Bloom filter of so many bits would.
const BOTTOM_BITS: f64 = 11.0;

unsafe extern "C" {
    fn tidemark_set_filters(
        options: *mut rocksdb_options_t,
        upper: f64,
        bottom: f64,
        ingested_at_bottom: bool,
    );
    fn tidemark_filter_may_have(
        filter: *const u8,
        filter_len: usize,
        key: *const u8,
        key_len: usize,
    ) -> bool;
}

/// Asks one piece of a table's filter, through RocksDB's own reader of its kind.
pub(super) fn may_have(filter: &[u8], key: &[u8]) -> bool {
    // SAFETY: it reads only within the two slices, and keeps neither.
    filter.is_empty()
        || unsafe {
            tidemark_filter_may_have(filter.as_ptr(), filter.len(), key.as_ptr(), key.len())
        }
}

/// Call this once `options` have their block-based tables. A table that is written outside the database has no level,
/// so the caller says whether those `are_ingested_at_bottom`.
pub(crate) fn add_to(options: &mut Options, are_ingested_at_bottom: bool) {
    // SAFETY: the options are borrowed mutably, and no database uses their table factory yet.
    unsafe {
        tidemark_set_filters(options.as_raw_ptr(), UPPER_BITS, BOTTOM_BITS, are_ingested_at_bottom);
    }
}
