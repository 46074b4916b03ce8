//! Tells a copy that is slow from one whose disk hangs.
//!
//! A donor frees no space while a backup keeps its checkpoint alive. So a backup does that only while its files grow.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// A copy that has not added a byte in this time counts as hung.
const STALL_MAX: Duration = Duration::from_mins(5);

/// Watches the files under one directory.
pub(super) struct Growth {
    path: PathBuf,
    measured_at: Instant,
    bytes: Option<u64>,
}

impl Growth {
    pub fn of(path: PathBuf, now: Instant) -> Self {
        Self { path, measured_at: now, bytes: None }
    }

    /// Whether they may still be growing. On a hung disk, this may hang too.
    pub fn goes_on(&mut self, now: Instant) -> bool {
        if now - self.measured_at < STALL_MAX {
            return true;
        }
        self.measured_at = now;
        self.bytes.replace(bytes_under(&self.path)) != self.bytes
    }
}

fn bytes_under(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes_under(&entry.path())).sum(),
        Err(_) => fs::symlink_metadata(path).map_or(0, |file| file.len()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_goes_on_until_it_has_added_nothing_for_minutes() {
        let (dir, began) = (tempfile::tempdir().unwrap(), Instant::now());
        fs::create_dir(dir.path().join("values")).unwrap();
        let mut growth = Growth::of(dir.path().into(), began);
        for round in 1..4 {
            fs::write(dir.path().join("values/1"), vec![0; round as usize]).unwrap();
            assert!(growth.goes_on(began + round * STALL_MAX));
        }
        assert!(growth.goes_on(began + 7 * STALL_MAX / 2));
        assert!(!growth.goes_on(began + 4 * STALL_MAX));
    }
}
