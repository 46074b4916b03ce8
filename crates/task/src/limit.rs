//! Finds out whether the system would grant some threads, for a library that aborts if it is refused one.

use std::path::Path;
use std::time::Duration;
use std::{fs, io, thread};

use parking_lot::RwLock;

const REFUSED: &str = "the system refused a thread";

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

/// Adds to the system's error what was refused, and what to do.
pub fn refusal(error: &io::Error) -> io::Error {
    let advice = "raise the limit on threads (`ulimit -u`, `TasksMax` or `kernel.pid_max`)";
    io::Error::new(error.kind(), format!("{REFUSED}, {error}: {advice}"))
}

/// Whether `error` was made by [`refusal`].
pub fn is_refusal(error: &io::Error) -> bool {
    error.to_string().starts_with(REFUSED)
}
