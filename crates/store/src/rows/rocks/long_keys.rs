//! Keeps the indexes of RocksDB's tables small when keys are long.
//!
//! An index has one key for each block: as much as tells that block's last key from the next one's first. Where keys share
//! thousands of bytes, blocks of 4 KiB would put every key whole into each level of the index. So there a block grows to 32
//! times that length, and a table ends early. The format is the same, and so are the tables of short keys.
#![expect(unsafe_code, reason = "it calls long_keys.cc")]

use rust_librocksdb_sys::rocksdb_options_t;
use rust_rocksdb::{AsRawPtr, Options};

unsafe extern "C" {
    fn tidemark_suit_long_keys(options: *mut rocksdb_options_t);
}

/// Call this once `options` have their block-based tables.
pub(super) fn add_to(options: &mut Options) {
    // SAFETY: the options are borrowed mutably, and no database uses their table factory yet.
    unsafe { tidemark_suit_long_keys(options.as_raw_ptr()) }
}
