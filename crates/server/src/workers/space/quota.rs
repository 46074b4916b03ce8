//! Measures a quota that `statvfs` does not show, once it has refused a write.
//!
//! A *trial* writes a deleted file until it is refused. The free space that `statvfs` shows beyond that is
//! *hidden*, and is taken off every measurement until the next trial. A trial takes all the room for a moment, so a node
//! makes none without a reason. The empty file `DIR/quota` gives the next process that reason.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, fallocate};

use super::account::WORKING_BYTES;

/// A trial grows its file in so many steps at most.
const STEPS_MAX: u64 = 64;

pub(super) struct Quota {
    marker: PathBuf,
    /// It is `None` while no quota is suspected.
    hidden_bytes: Option<u64>,
}

impl Quota {
    pub fn in_dir(data_dir: &Path) -> Self {
        let marker = data_dir.join("quota");
        Self { hidden_bytes: marker.exists().then_some(0), marker }
    }

    pub fn is_suspected(&self) -> bool {
        self.hidden_bytes.is_some()
    }

    pub fn hidden_bytes(&self) -> u64 {
        self.hidden_bytes.unwrap_or(0)
    }

    /// Makes a trial in `dir`, where `statvfs` shows `shown_bytes` free. It forgets the quota if there are `enough_bytes`.
    /// It takes at most half of what is shown, so a disk that is merely full refuses nothing.
    pub fn measure(&mut self, dir: &Path, shown_bytes: u64, enough_bytes: u64) {
        if shown_bytes >= 2 * WORKING_BYTES
            && let Ok(refused_at) = try_write(dir, enough_bytes.min(shown_bytes / 2))
        {
            self.note(shown_bytes, refused_at);
        }
    }

    fn note(&mut self, shown_bytes: u64, refused_at: Option<u64>) {
        // Without the marker, the next process finds the quota when it is refused again.
        match (refused_at, self.hidden_bytes) {
            (Some(room_bytes), None) => {
                tracing::warn!(room_bytes, shown_bytes, "a quota leaves less room than `df` shows");
                let _ = File::create(&self.marker);
            }
            (None, Some(_)) => drop(fs::remove_file(&self.marker)),
            _ => {}
        }
        self.hidden_bytes = refused_at.map(|room_bytes| shown_bytes - room_bytes);
    }
}

/// Tries to take `wanted_bytes` in `dir` for a moment. If that is refused for lack of room, returns how much it got.
pub(super) fn try_write(dir: &Path, wanted_bytes: u64) -> io::Result<Option<u64>> {
    let (path, mut taken_bytes) = (dir.join("probe"), 0);
    let mut bytes = vec![0; WORKING_BYTES as usize];
    // Zeroes would take no room on a file system that compresses.
    fastrand::fill(&mut bytes);
    let tried = File::create(&path).and_then(|mut file| {
        // Without a name, the file cannot outlast a process that is killed.
        fs::remove_file(&path)?;
        file.write_all(&bytes)?;
        file.sync_data()?;
        taken_bytes = WORKING_BYTES;
        let step_bytes = (wanted_bytes / STEPS_MAX).max(WORKING_BYTES);
        while taken_bytes < wanted_bytes {
            fallocate(&file, FallocateFlags::empty(), taken_bytes, step_bytes)?;
            taken_bytes += step_bytes;
        }
        Ok(())
    });
    match tried.as_ref().map_err(io::Error::kind) {
        Err(ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => Ok(Some(taken_bytes)),
        Ok(()) | Err(ErrorKind::Unsupported) => Ok(None),
        Err(_) => tried.map(|()| None),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quota_is_suspected_through_a_restart_until_a_trial_finds_enough_room() {
        let dir = tempfile::tempdir().unwrap();
        let mut quota = Quota::in_dir(dir.path());
        assert!(!quota.is_suspected());
        quota.note(100, Some(30));
        assert_eq!(quota.hidden_bytes(), 70);

        let mut quota = Quota::in_dir(dir.path());
        assert!(quota.is_suspected());
        quota.measure(dir.path(), 1 << 30, 3 << 20);
        assert!(!quota.is_suspected());
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    }
}
