//! A buffer to which one thread appends, while any others read what it has appended so far.
#![expect(unsafe_code, reason = "readers borrow the front while the writer fills the rest")]

use std::cell::UnsafeCell;
use std::mem::MaybeUninit;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// The bytes before `len` are initialised and never change. Only the [`Appender`] touches the others.
pub(super) struct Arena {
    bytes: Box<[MaybeUninit<UnsafeCell<u8>>]>,
    len: AtomicUsize,
}

// SAFETY: by the rule above, no byte is written while another thread can read it.
unsafe impl Sync for Arena {}

impl Arena {
    /// All that has been appended.
    pub fn bytes(&self) -> &[u8] {
        let len = self.len.load(Ordering::Acquire);
        // SAFETY: these bytes were written before `len` was raised beyond them, and never change.
        unsafe { std::slice::from_raw_parts(self.bytes.as_ptr().cast(), len) }
    }
}

/// Asks the processor to load the bytes from `offset` on into its cache, and does not wait for them.
pub(super) fn prefetch(bytes: &[u8], offset: usize) {
    #[cfg(target_arch = "x86_64")]
    for line in [offset, offset + 48] {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every such processor has the instruction, and it faults at no address.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(bytes.as_ptr().wrapping_add(line).cast()) };
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (bytes, offset);
}

/// The only writer of an arena.
pub(super) struct Appender(Arc<Arena>);

impl Appender {
    /// The system provides the memory only as it is filled.
    pub fn new(capacity: usize) -> Self {
        Self(Arc::new(Arena { bytes: Box::new_uninit_slice(capacity), len: 0.into() }))
    }

    pub fn arena(&self) -> &Arc<Arena> {
        &self.0
    }

    /// Appends `parts`, which readers then see all at once. It panics if they do not fit.
    pub fn append(&mut self, parts: [&[u8]; 2]) {
        let mut len = self.0.len.load(Ordering::Relaxed);
        for part in parts {
            let target = UnsafeCell::raw_get(self.0.bytes[len..][..part.len()].as_ptr().cast());
            // SAFETY: the range is in bounds and beyond the published length, so nobody else refers to it.
            unsafe { std::ptr::copy_nonoverlapping(part.as_ptr(), target, part.len()) };
            len += part.len();
        }
        self.0.len.store(len, Ordering::Release);
    }
}
