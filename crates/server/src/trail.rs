//! Stores the replica's [trail](TrailAction) in the file `TRAIL` of the data directory, on a thread that exists only while there is one.
//!
//! The file is a row of blocks. Each has the bytes of consecutive entries, its owner, its number and a checksum. It is never
//! synced: a block that is lost, torn or another's reads as unknown, which only shows less.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};

use tidemark_log::Index;
use tidemark_replica::{TRAIL_UNKNOWN, TrailAction, TrailBytes, TrailOwner};
use tidemark_task::BackgroundTask;

use crate::mailbox::Mailbox;

const BLOCK_BYTES: usize = 4096;
/// A block ends with its cluster's id, its disk's id, its number, and the CRC-64 of all before that.
const ENTRIES_PER_BLOCK: usize = BLOCK_BYTES - 32;
/// The file stops growing at 16 GiB, which lasts for over four days at 40,000 writes a second.
const BLOCKS_MAX: u64 = 4 << 20;
/// The actions of a minute. A disk that hangs for longer loses the later ones.
const QUEUE_MAX: usize = 600;

/// Passes the replica's actions to the thread.
pub(crate) struct TrailKeeper {
    path: PathBuf,
    answers: Mailbox<(Index, TrailBytes)>,
    queue: Option<SyncSender<TrailAction>>,
}

impl TrailKeeper {
    pub fn new(data_dir: &Path, answers: Mailbox<(Index, TrailBytes)>) -> Self {
        Self { path: data_dir.join("TRAIL"), answers, queue: None }
    }

    /// This never waits.
    pub fn perform(&mut self, action: TrailAction) {
        let is_last = matches!(action, TrailAction::Drop);
        let queue = self.queue.take().or_else(|| self.start().ok());
        _ = queue.as_ref().map(|queue| queue.try_send(action));
        self.queue = queue.filter(|_| !is_last);
    }

    fn start(&self) -> io::Result<SyncSender<TrailAction>> {
        let (queue, actions) = mpsc::sync_channel(QUEUE_MAX);
        let (path, answers) = (self.path.clone(), self.answers.clone());
        let run = move |_| {
            let mut has_warned = false;
            for action in actions {
                match action {
                    TrailAction::Keep { owner, first, bytes } => {
                        if let Err(why) = keep(&path, owner, first, &bytes)
                            && !std::mem::replace(&mut has_warned, true)
                        {
                            tracing::warn!("cannot write {}: {why}", path.display());
                        }
                    }
                    TrailAction::Read { owner, through } => {
                        answers.post((through, read(&path, owner, through)));
                    }
                    TrailAction::Drop => _ = fs::remove_file(&path),
                }
            }
        };
        BackgroundTask::<()>::spawn("background", run)?.detach();
        Ok(queue)
    }
}

/// The number of an entry's block, and its place in that.
fn place_of(index: u64) -> (u64, usize) {
    (index / ENTRIES_PER_BLOCK as u64, (index % ENTRIES_PER_BLOCK as u64) as usize)
}

struct Block {
    number: u64,
    bytes: Vec<u8>,
}

impl Block {
    fn encode(&self, owner: TrailOwner) -> Vec<u8> {
        let fields = [owner.cluster_id, owner.disk.0, self.number].map(u64::to_le_bytes).concat();
        let block = [&self.bytes[..], &fields].concat();
        let checksum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &block);
        [&block[..], &checksum.to_le_bytes()].concat()
    }

    /// The block at that place in the file, if it is sound and that owner's.
    fn at(file: &File, owner: TrailOwner, place: u64) -> Option<Self> {
        let mut stored = [0; BLOCK_BYTES];
        file.read_exact_at(&mut stored, place * BLOCK_BYTES as u64).ok()?;
        let (bytes, fields) = stored.split_at(ENTRIES_PER_BLOCK);
        let number = u64::from_le_bytes(*fields[16..].first_chunk()?);
        Some(Self { number, bytes: bytes.to_vec() }).filter(|it| it.encode(owner) == stored)
    }

    /// The block with that number, in a file that begins with the block `origin`.
    fn find(file: &File, owner: TrailOwner, origin: u64, number: u64) -> Option<Self> {
        let place = number.checked_sub(origin).filter(|it| *it < BLOCKS_MAX)?;
        Self::at(file, owner, place).filter(|it| it.number == number)
    }
}

fn keep(path: &Path, owner: TrailOwner, first: Index, mut bytes: &[u8]) -> io::Result<()> {
    let file = OpenOptions::new().read(true).write(true).create(true).truncate(false).open(path)?;
    // The node's own account of room covers only the volumes of the log and the state.
    let volume = rustix::fs::fstatvfs(&file)?;
    make_way(&file, volume.f_bavail.saturating_mul(volume.f_frsize))?;
    let (mut number, mut at) = place_of(first.0);
    let origin = Block::at(&file, owner, 0).map(|it| it.number).filter(|it| *it <= number);
    let origin = origin.map_or_else(|| file.set_len(0).map(|()| number), Ok)?;
    while !bytes.is_empty() && number - origin < BLOCKS_MAX {
        let blank = || Block { number, bytes: vec![TRAIL_UNKNOWN; ENTRIES_PER_BLOCK] };
        let mut block = Block::find(&file, owner, origin, number).unwrap_or_else(blank);
        let (part, rest) = bytes.split_at(bytes.len().min(ENTRIES_PER_BLOCK - at));
        block.bytes[at..at + part.len()].copy_from_slice(part);
        file.write_all_at(&block.encode(owner), (number - origin) * BLOCK_BYTES as u64)?;
        (number, at, bytes) = (number + 1, 0, rest);
    }
    Ok(())
}

/// Empties the file once it is larger than what its volume has left.
fn make_way(file: &File, free_bytes: u64) -> io::Result<()> {
    if file.metadata()?.len() > free_bytes { file.set_len(0) } else { Ok(()) }
}

fn read(path: &Path, owner: TrailOwner, through: Index) -> TrailBytes {
    let mut bytes = TrailBytes::default();
    let Ok(file) = File::open(path) else { return bytes };
    let Some(origin) = Block::at(&file, owner, 0) else { return bytes };
    for (byte, index) in bytes.iter_mut().rev().zip((0..=through.0).rev()) {
        let (number, at) = place_of(index);
        *byte = Block::find(&file, owner, origin.number, number)
            .map_or(TRAIL_UNKNOWN, |it| it.bytes[at]);
    }
    bytes
}

#[cfg(test)]
mod tests {
    use tidemark_replica::DiskId;

    use super::*;

    const OWNER: TrailOwner = TrailOwner { cluster_id: 1, disk: DiskId(2) };
    /// The first entry of a block.
    const EDGE: u64 = 1_000_000 * ENTRIES_PER_BLOCK as u64;

    fn kept() -> (tempfile::TempDir, PathBuf) {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("TRAIL");
        keep(&path, OWNER, Index(EDGE - 3), &[1, 2]).unwrap();
        keep(&path, OWNER, Index(EDGE - 1), &[3, 4, 5]).unwrap();
        (dir, path)
    }

    #[test]
    fn bytes_are_read_back_across_blocks_and_later_ones_replace_them() {
        let (_dir, path) = kept();
        assert_eq!(read(&path, OWNER, Index(EDGE + 2)), [0, 0, 1, 2, 3, 4, 5, 0]);
        assert_eq!(fs::metadata(&path).unwrap().len(), 2 * BLOCK_BYTES as u64);
        keep(&path, OWNER, Index(EDGE), &[9]).unwrap();
        assert_eq!(read(&path, OWNER, Index(EDGE + 1)), [0, 0, 0, 1, 2, 3, 9, 5]);
        for through in [0, 3, u64::MAX] {
            assert_eq!(read(&path, OWNER, Index(through)), [0; 8]);
        }
    }

    #[test]
    fn a_damaged_block_and_another_owners_are_unknown() {
        let (_dir, path) = kept();
        let other = TrailOwner { disk: DiskId(3), ..OWNER };
        assert_eq!(read(&path, other, Index(EDGE + 1)), [0; 8]);
        OpenOptions::new().write(true).open(&path).unwrap().write_all_at(&[7], 4096).unwrap();
        assert_eq!(read(&path, OWNER, Index(EDGE + 1)), [0, 0, 0, 1, 2, 3, 0, 0]);
        keep(&path, other, Index(EDGE), &[8]).unwrap();
        assert_eq!(read(&path, other, Index(EDGE)), [0, 0, 0, 0, 0, 0, 0, 8]);
    }

    #[test]
    fn the_file_takes_no_more_than_it_leaves_free() {
        let (_dir, path) = kept();
        let file = OpenOptions::new().write(true).open(&path).unwrap();
        for (free_blocks, kept_blocks) in [(2, 2), (1, 0)] {
            make_way(&file, free_blocks * BLOCK_BYTES as u64).unwrap();
            assert_eq!(file.metadata().unwrap().len(), kept_blocks * BLOCK_BYTES as u64);
        }
    }

    #[test]
    fn a_full_file_keeps_its_oldest_bytes() {
        let (_dir, path) = kept();
        keep(&path, OWNER, Index(EDGE + BLOCKS_MAX * ENTRIES_PER_BLOCK as u64), &[9]).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().len(), 2 * BLOCK_BYTES as u64);
        assert_eq!(read(&path, OWNER, Index(EDGE))[7], 4);
    }
}
