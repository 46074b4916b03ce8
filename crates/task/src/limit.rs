//! Guards against a library that aborts the process if the system refuses it a thread.

use std::cell::Cell;
use std::path::Path;
use std::sync::Once;
use std::time::Duration;
use std::{fs, io, thread};

use parking_lot::RwLock;

const REFUSED: &str = "the system refused a thread";
const ADVICE: &str = "raise the limit on threads (`ulimit -u`, `TasksMax` or `kernel.pid_max`)";

thread_local! {
    /// What this thread does inside [`exit_if_it_aborts`].
    static STEP: Cell<Option<&'static str>> = const { Cell::new(None) };
}

/// Fails unless `count` more threads can run at once. Another process may still take them afterwards.
pub fn require_threads(count: usize) -> io::Result<()> {
    let gate = RwLock::new(());
    let wait = || {
        drop(gate.read());
        fs::read_link("/proc/thread-self").map(|own| Path::new("/proc").join(own))
    };
    thread::scope(|scope| {
        let shut = gate.write();
        let start = |_| thread::Builder::new().name("probe".into()).spawn_scoped(scope, wait);
        let threads: io::Result<Vec<_>> = (0..count).map(start).collect();
        drop(shut);
        // Linux still counts a thread for a moment after it has been joined.
        for entry in threads?.into_iter().filter_map(|thread| thread.join().ok()?.ok()) {
            for _ in (0..1000).take_while(|_| entry.exists()) {
                thread::sleep(Duration::from_millis(1));
            }
        }
        Ok(())
    })
    .map_err(|error: io::Error| refusal(&error))
}

/// Runs a `step` in which a library starts threads. If that aborts, the process exits with advice instead.
///
/// A C++ library throws an exception when it is refused a thread. Rust can neither catch that nor learn its cause.
pub fn exit_if_it_aborts<T>(step: &'static str, run: impl FnOnce() -> T) -> T {
    static HANDLER: Once = Once::new();
    HANDLER.call_once(|| {
        // SAFETY: the handler reads a thread-local that needs no initialization, and makes system calls.
        #[expect(unsafe_code, reason = "rustix does not wrap signal handlers")]
        let _former =
            unsafe { libc::signal(libc::SIGABRT, on_abort as *const () as libc::sighandler_t) };
    });
    STEP.set(Some(step));
    let result = run();
    STEP.set(None);
    result
}

/// Any other abort goes on as usual.
#[expect(unsafe_code, reason = "only these calls are allowed in a signal handler")]
extern "C" fn on_abort(signal: libc::c_int) {
    let Some(step) = STEP.get() else {
        // SAFETY: neither call takes a pointer.
        unsafe {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
        return;
    };
    for words in ["tidemark: ", step, " aborted, as it does if ", REFUSED, ": ", ADVICE, "\n"] {
        // SAFETY: the pointer and the length are those of one string.
        unsafe { libc::write(libc::STDERR_FILENO, words.as_ptr().cast(), words.len()) };
    }
    // SAFETY: it takes no pointer.
    unsafe { libc::_exit(1) }
}

/// Adds to the system's error what was refused, and what to do.
pub fn refusal(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{REFUSED}, {error}: {ADVICE}"))
}

/// Whether `error` was made by [`refusal`].
pub fn is_refusal(error: &io::Error) -> bool {
    error.to_string().starts_with(REFUSED)
}
