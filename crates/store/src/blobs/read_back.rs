//! Reads a backup's blob files back from the disk while later ones are still being copied.
//!
//! It only saves the verification time. A file that fails here is simply read again by that, which names the damage.

use std::collections::HashSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Sender, channel};
use std::time::SystemTime;

use parking_lot::Mutex;

use super::file::BlobFile;
use crate::parallel::{both, fold_on_threads};

/// Each waits for one read at a time, and together they outrun the copy.
const THREADS: usize = 3;

/// Takes each blob file that has been written and synced.
pub(crate) struct WrittenFiles(Sender<Arc<BlobFile>>);

impl WrittenFiles {
    pub(super) fn add(&self, file: Arc<BlobFile>) {
        self.0.send(file).expect("the readers outlast the copy");
    }
}

/// The blob files in which every value has been read, and has matched its slot.
#[derive(Debug, Default)]
pub(crate) struct ReadBack(HashSet<Identity>);

/// The inode of a `.values` file, when it was written, and the checksums that it and its slots must have. A link has
/// the same, and a copy does not.
type Identity = (u64, SystemTime, [u32; 2]);

impl ReadBack {
    /// Runs `copy`, and reads back as many of its files as there is time for meanwhile.
    pub fn during<T>(copy: impl FnOnce(WrittenFiles) -> T) -> (Self, T) {
        let (sender, written) = channel::<Arc<BlobFile>>();
        let (written, has_ended) = (Mutex::new(written), AtomicBool::new(false));
        let read = |sound: &mut Vec<_>, file: Arc<BlobFile>| {
            let is_whole = |slots: Vec<_>| slots.len() as u64 == file.record().slot_count();
            sound.extend(identity(&file).filter(|_| file.read_whole().is_ok_and(is_whole)));
            Ok(())
        };
        let next = || written.lock().recv().ok().filter(|_| !has_ended.load(Relaxed));
        let (sound, copied) = both(
            || fold_on_threads(THREADS, std::iter::from_fn(next), Vec::new, read),
            || {
                let copied = copy(WrittenFiles(sender));
                has_ended.store(true, Relaxed);
                copied
            },
        );
        (Self(sound.into_iter().flatten().flatten().collect()), copied)
    }

    pub(super) fn has(&self, file: &BlobFile) -> bool {
        !self.0.is_empty() && identity(file).is_some_and(|it| self.0.contains(&it))
    }
}

fn identity(file: &BlobFile) -> Option<Identity> {
    let (found, record) = (fs::metadata(file.values_path()).ok()?, file.record());
    Some((found.ino(), found.modified().ok()?, [record.values.crc, record.slots.crc]))
}
