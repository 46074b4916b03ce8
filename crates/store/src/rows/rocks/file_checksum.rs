//! Has RocksDB take the CRC-32C of each new table with our code, which chooses its instructions at run time.
//!
//! RocksDB's own chooses them when it is compiled, and is slow without flags that `cargo install --git` does not
//! pass. See journal/decisions/191-no-compile-flags.md.
#![expect(unsafe_code, reason = "it calls file_checksum.cc")]

use std::ffi::c_void;

use crc_fast::Digest;
use rust_librocksdb_sys::rocksdb_options_t;
use rust_rocksdb::{AsRawPtr, Options};

#[repr(C)]
struct Calls {
    create: extern "C" fn() -> *mut c_void,
    update: unsafe extern "C" fn(digest: *mut c_void, bytes: *const u8, length: usize),
    value: unsafe extern "C" fn(digest: *mut c_void) -> u32,
    drop: unsafe extern "C" fn(digest: *mut c_void),
}

unsafe extern "C" {
    fn tidemark_set_file_checksum(options: *mut rocksdb_options_t, calls: Calls);
}

pub(super) fn add_to(options: &mut Options) {
    let calls = Calls { create, update, value, drop: drop_digest };
    // SAFETY: the options are borrowed mutably.
    unsafe { tidemark_set_file_checksum(options.as_raw_ptr(), calls) }
}

extern "C" fn create() -> *mut c_void {
    Box::into_raw(Box::new(crate::files::checksum::digest())).cast()
}

unsafe extern "C" fn update(digest: *mut c_void, bytes: *const u8, length: usize) {
    // SAFETY: `digest` is from `create`, and only the writer of one file uses it. The slice is never empty or null.
    unsafe { (*digest.cast::<Digest>()).update(std::slice::from_raw_parts(bytes, length)) }
}

unsafe extern "C" fn value(digest: *mut c_void) -> u32 {
    // SAFETY: `digest` is from `create`, and lives as long as the generator that calls this.
    unsafe { &*digest.cast::<Digest>() }.finalize() as u32
}

unsafe extern "C" fn drop_digest(digest: *mut c_void) {
    // SAFETY: only the generator's destructor calls this, so nothing uses the box afterwards.
    drop(unsafe { Box::from_raw(digest.cast::<Digest>()) });
}

#[cfg(test)]
mod tests {
    use std::fs;

    use rust_rocksdb::DB;

    use super::*;
    use crate::files::checksum::crc32c;
    use crate::rows::rocks::manifest::file_checksums;

    #[test]
    fn the_manifest_gets_the_crc_of_the_whole_table() {
        let directory = tempfile::tempdir().unwrap();
        let read = |name: &str| fs::read(directory.path().join(name.trim_matches(['/', '\n'])));
        let mut options = Options::default();
        options.create_if_missing(true);
        add_to(&mut options);

        let db = DB::open(&options, directory.path()).unwrap();
        for key in 0..10_000_u32 {
            db.put(key.to_be_bytes(), fastrand::u128(..).to_be_bytes()).unwrap();
        }
        db.flush().unwrap();

        let manifest = read(str::from_utf8(&read("CURRENT").unwrap()).unwrap()).unwrap();
        let recorded: Vec<u32> = file_checksums(&manifest).unwrap().into_values().collect();
        assert_eq!(recorded, [crc32c(&read(&db.live_files().unwrap()[0].name).unwrap())]);
    }
}
