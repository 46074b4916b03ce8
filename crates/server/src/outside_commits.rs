//! Keeps and fetches the [commits](KnownCommit) that are known outside the members' disks.
//!
//! The machine's is in a small file beside [its record](crate::machine_record), which is overwritten in place. A write that
//! is torn or fails leaves only less evidence, and nothing waits for one.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Buf;
use tidemark_archive::{Archive, ArchiveError, Location, Seal};
use tidemark_core::archive::Manifest;
use tidemark_log::Index;
use tidemark_replica::{CommitSource, KnownCommit};
use tidemark_task::BackgroundTask;

use crate::config::Config;
use crate::mailbox::Mailbox;

/// The shortest time between two writes of the machine's commit.
const RECORD_INTERVAL: Duration = Duration::from_secs(1);

/// Runs one job at a time, each on a thread of its own. A disk or a store that hangs thus keeps only one.
#[derive(Default)]
struct Errand(Arc<()>);

impl Errand {
    /// Returns false if the last job is still running.
    fn begin(&self, job: impl FnOnce() + Send + 'static) -> bool {
        if Arc::strong_count(&self.0) > 1 {
            return false;
        }
        let running = Arc::clone(&self.0);
        let run = move |_| {
            job();
            drop(running);
        };
        BackgroundTask::<()>::spawn("background", run).map(BackgroundTask::detach).is_ok()
    }
}

/// The file with the commit that this machine has last recorded.
pub(crate) struct CommitFile {
    path: PathBuf,
    written: Option<(KnownCommit, Instant)>,
    /// Whether the last write has failed.
    has_failed: Arc<AtomicBool>,
    errand: Errand,
}

impl CommitFile {
    pub fn beside(record: &Path) -> Self {
        let path = record.with_extension("commit");
        Self { path, written: None, has_failed: Arc::default(), errand: Errand::default() }
    }

    pub fn read(&self) -> Option<KnownCommit> {
        let bytes = fs::read(&self.path).ok()?;
        let mut fields = &bytes[..];
        let (cluster_id, index) = (fields.try_get_u64_le().ok()?, fields.try_get_u64_le().ok()?);
        let commit = KnownCommit { cluster_id, index: Index(index), source: CommitSource::Machine };
        (encode(commit) == bytes).then_some(commit)
    }

    /// Takes what the machine should record now, if anything. This never waits.
    pub fn tick(&mut self, commit: Option<KnownCommit>, now: Instant) {
        let is_due = |commit: &KnownCommit| {
            self.written.is_none_or(|(last, at)| {
                (last != *commit || self.has_failed.load(Relaxed)) && now >= at + RECORD_INTERVAL
            })
        };
        let Some(commit) = commit.filter(is_due) else { return };
        let (path, has_failed) = (self.path.clone(), Arc::clone(&self.has_failed));
        let record = move || {
            let outcome = write(&path, commit);
            if !has_failed.swap(outcome.is_err(), Relaxed)
                && let Err(why) = outcome
            {
                tracing::warn!(
                    "cannot write {}: {why}. Until that works, this machine cannot show that its volume was rolled back",
                    path.display()
                );
            }
        };
        if self.errand.begin(record) {
            self.written = Some((commit, now));
        }
    }
}

/// The cluster's id, the index, and the CRC-64 of those.
fn encode(commit: KnownCommit) -> Vec<u8> {
    let fields = [commit.cluster_id, commit.index.0].map(u64::to_le_bytes).concat();
    let checksum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &fields);
    [&fields[..], &checksum.to_le_bytes()].concat()
}

fn write(path: &Path, commit: KnownCommit) -> io::Result<()> {
    let (dir, is_new) = (path.parent().expect("a record is in a folder"), !path.exists());
    fs::create_dir_all(dir)?;
    let file = OpenOptions::new().write(true).create(true).truncate(false).open(path)?;
    let bytes = encode(commit);
    file.write_all_at(&bytes, 0)?;
    if file.metadata()?.len() > bytes.len() as u64 {
        file.set_len(bytes.len() as u64)?;
    }
    file.sync_data()?;
    if is_new { fs::File::open(dir)?.sync_all() } else { Ok(()) }
}

/// Asks the archive for its last commit.
pub(crate) struct ArchiveLook {
    archive: Option<(Location, Option<PathBuf>)>,
    answers: Mailbox<Option<KnownCommit>>,
    errand: Errand,
}

impl ArchiveLook {
    pub fn new(config: &Config, answers: Mailbox<Option<KnownCommit>>) -> Self {
        let archive = config.archive.clone().map(|it| (it, config.archive_key_file.clone()));
        Self { archive, answers, errand: Errand::default() }
    }

    /// Returns whether there is an archive. One that cannot be read answers that it has no commit.
    pub fn begin(&self) -> bool {
        let Some((location, key_file)) = self.archive.clone() else { return false };
        let read = move || -> Result<_, ArchiveError> {
            Archive::open(&location, Seal::from_file(key_file.as_deref())?)?.newest()
        };
        // A majority had synced each entry of a run before that was written. A base may be ahead of that.
        let commit = |Manifest { cluster_id, spans, .. }| {
            let index = spans.last()?.last.index;
            Some(KnownCommit { cluster_id, index, source: CommitSource::Archive })
        };
        let answers = self.answers.clone();
        self.errand.begin(move || answers.post(read().ok().flatten().and_then(commit)));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn commit(index: u64) -> KnownCommit {
        KnownCommit { cluster_id: 7, index: Index(index), source: CommitSource::Machine }
    }

    fn tick(file: &mut CommitFile, index: Option<u64>, now: Instant) -> Option<KnownCommit> {
        file.tick(index.map(commit), now);
        while Arc::strong_count(&file.errand.0) > 1 {
            std::thread::yield_now();
        }
        file.read()
    }

    #[test]
    fn the_latest_commit_is_recorded_once_a_second() {
        let (dir, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let file = &mut CommitFile::beside(&dir.path().join("new/volume-1"));
        assert_eq!(tick(file, None, now), None);
        assert_eq!(tick(file, Some(5), now), Some(commit(5)));
        assert_eq!(tick(file, Some(6), now), Some(commit(5)));
        assert_eq!(tick(file, None, now + RECORD_INTERVAL), Some(commit(5)));
        assert_eq!(tick(file, Some(9), now + RECORD_INTERVAL), Some(commit(9)));
    }

    #[test]
    fn a_write_that_has_failed_is_repeated_although_the_commit_stays() {
        let (dir, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let file = &mut CommitFile::beside(&dir.path().join("volume-1"));
        fs::create_dir(&file.path).unwrap();
        assert_eq!(tick(file, Some(5), now), None);
        fs::remove_dir(&file.path).unwrap();
        assert_eq!(tick(file, Some(5), now + RECORD_INTERVAL), Some(commit(5)));
    }

    #[test]
    fn a_damaged_file_shows_no_commit_and_is_written_again() {
        let dir = tempfile::tempdir().unwrap();
        let (file, sound) = (CommitFile::beside(&dir.path().join("volume-1")), encode(commit(5)));
        let flipped = (0..sound.len()).map(|at| {
            let mut bytes = sound.clone();
            bytes[at] ^= 1;
            bytes
        });
        for bytes in flipped.chain([Vec::new(), sound[..20].to_vec(), sound.repeat(2)]) {
            fs::write(&file.path, bytes).unwrap();
            assert_eq!(file.read(), None);
            write(&file.path, commit(6)).unwrap();
            assert_eq!(file.read(), Some(commit(6)));
        }
    }
}
