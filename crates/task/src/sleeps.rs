//! Tells a thread that has waited for something from one that has only lost its core for a while.

use std::mem::MaybeUninit;

/// How often the calling thread had gone to sleep, at some moment.
pub struct Sleeps(libc::c_long);

impl Sleeps {
    /// Takes one system call.
    pub fn so_far() -> Self {
        let mut usage = MaybeUninit::<libc::rusage>::zeroed();
        #[expect(unsafe_code, reason = "rustix does not wrap this system call")]
        // SAFETY: The kernel writes one `rusage` or nothing, and zeroes are a valid one too.
        let usage = unsafe {
            libc::getrusage(libc::RUSAGE_THREAD, usage.as_mut_ptr());
            usage.assume_init()
        };
        Self(usage.ru_nvcsw)
    }

    /// Whether this thread has slept since, as it does for a read from the disk, or the kernel does not say.
    pub fn may_have_grown(&self) -> bool {
        let now = Self::so_far().0;
        now != self.0 || now == 0
    }
}

#[test]
fn waiting_counts_and_yielding_does_not() {
    let counts = |act: fn()| {
        let sleeps = Sleeps::so_far();
        act();
        sleeps.may_have_grown()
    };
    assert!((0..10).any(|_| counts(|| std::thread::sleep(std::time::Duration::from_millis(20)))));
    assert!(Sleeps::so_far().0 == 0 || !(0..10).all(|_| counts(std::thread::yield_now)));
}
