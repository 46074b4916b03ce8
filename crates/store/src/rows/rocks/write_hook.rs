//! Lets a closure pace what RocksDB's flushes and compactions write.
//!
//! RocksDB's own rate limiter waits until a time of day, so a clock that is set back by an hour
//! hangs a flush for an hour. Its C API takes no other limiter, which is why `write_hook.cc` exists.
#![expect(unsafe_code, reason = "it calls write_hook.cc")]

use std::ffi::c_void;

use rust_librocksdb_sys::rocksdb_options_t;
use rust_rocksdb::{AsRawPtr, Options};

#[repr(C)]
struct Hook {
    closure: *mut c_void,
    call: unsafe extern "C" fn(closure: *mut c_void, bytes: i64),
    drop: unsafe extern "C" fn(closure: *mut c_void),
    piece_bytes: i64,
}

unsafe extern "C" {
    fn tidemark_set_write_hook(options: *mut rocksdb_options_t, hook: Hook);
}

/// Has RocksDB's background threads call `before_write` with the size of each piece that they are
/// about to write, which is at most `piece_bytes`. It may block.
pub(super) fn set<F>(options: &mut Options, piece_bytes: u64, before_write: F)
where
    F: Fn(u64) + Send + Sync + 'static,
{
    unsafe extern "C" fn call<F: Fn(u64)>(closure: *mut c_void, bytes: i64) {
        // SAFETY: `closure` is the box below, which lives as long as the limiter that calls this.
        let before_write = unsafe { &*closure.cast::<F>() };
        before_write(bytes.cast_unsigned());
    }
    unsafe extern "C" fn drop_closure<F>(closure: *mut c_void) {
        // SAFETY: only the limiter's destructor calls this, so nothing uses the box afterwards.
        drop(unsafe { Box::from_raw(closure.cast::<F>()) });
    }

    let hook = Hook {
        closure: Box::into_raw(Box::new(before_write)).cast(),
        call: call::<F>,
        drop: drop_closure::<F>,
        piece_bytes: piece_bytes.cast_signed(),
    };
    // SAFETY: the options are borrowed mutably, and `F` may be called and dropped on any thread.
    unsafe { tidemark_set_write_hook(options.as_raw_ptr(), hook) }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use parking_lot::Mutex;
    use rust_rocksdb::DB;

    use super::*;

    #[test]
    fn every_byte_of_a_flush_passes_the_hook_in_pieces_and_the_hook_ends_with_the_database() {
        let directory = tempfile::tempdir().unwrap();
        let pieces = Arc::new(Mutex::new(Vec::new()));
        let mut options = Options::default();
        options.create_if_missing(true);
        let seen = pieces.clone();
        set(&mut options, 4096, move |bytes| seen.lock().push(bytes));

        let db = DB::open(&options, directory.path()).unwrap();
        drop(options);
        let value: Vec<u8> = std::iter::repeat_with(|| fastrand::u8(..)).take(100_000).collect();
        db.put("key", value).unwrap();
        db.flush().unwrap();

        let table_bytes = db.live_files().unwrap()[0].size as u64;
        assert_eq!(pieces.lock().iter().sum::<u64>(), table_bytes);
        assert_eq!(pieces.lock().iter().max(), Some(&4096));
        drop(db);
        assert_eq!(Arc::strong_count(&pieces), 1);
    }
}
