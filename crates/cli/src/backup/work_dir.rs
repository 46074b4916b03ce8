//! The working directory of a backup that cannot be resumed. It is removed even if a signal ends the command.

use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{fs, io, thread};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tempfile::TempDir;

/// Whoever holds this knows that no signal has begun to remove the directory. Once one has, it never returns.
///
/// A backup that was given its name during the removal would go on losing its files under that name.
pub fn hold_off_removal() -> MutexGuard<'static, ()> {
    static REMOVAL: Mutex<()> = Mutex::new(());
    REMOVAL.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn create_in(parent: &Path) -> io::Result<TempDir> {
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    if !crate::signals::is_ignored(SIGHUP)? {
        signals.add_signal(SIGHUP)?;
    }
    crate::signals::take_over(&[SIGINT, SIGTERM, SIGHUP]);
    let dir = tempfile::Builder::new().prefix("partial-backup-").tempdir_in(parent)?;
    let path = dir.path().to_owned();
    thread::Builder::new().name("signals".into()).spawn(move || {
        let Some(signal) = signals.forever().next() else { return };
        let _until_the_end = hold_off_removal();
        // The other threads add files until they notice.
        while fs::remove_dir_all(&path)
            .is_err_and(|it| it.kind() == io::ErrorKind::DirectoryNotEmpty)
        {}
        crate::signals::die_of(signal);
    })?;
    Ok(dir)
}
