//! A bare file that is written and synced. It is the floor for a log, and the cheapest way to try
//! one design choice on its own.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::fs::{FallocateFlags, OFlags};
use tidemark_disk::{AlignedBuf, BLOCK};
use tidemark_log::Entry;

use super::contender::{BATCH_BYTES_MAX, Commit, Contender};

/// A pre-written file of this size is reused as a ring.
const RING_BYTES: u64 = 256 << 20;
/// This is more than any run writes at the rates for which these variants are meant.
const FALLOCATED_BYTES: u64 = 4 << 30;
/// The file is evicted only once, so it must outlast a run: 5.5 s of 64 KB entries at 10,000/s.
const UNCACHED_RING_BYTES: u64 = 3500 << 20;
const START: u64 = 2 * BLOCK as u64;

fn create(path: &Path, prewritten: u64, direct: bool) -> Result<File> {
    let file = File::create(path)?;
    let zeroes = vec![0; 128 << 10];
    (0..prewritten).step_by(zeroes.len()).try_for_each(|at| file.write_all_at(&zeroes, at))?;
    file.sync_all()?;
    if direct {
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    let flags = if direct { OFlags::DIRECT.bits().cast_signed() } else { 0 };
    Ok(File::options().write(true).custom_flags(flags).open(path)?)
}

pub fn open(dir: &Path, variant: Contender) -> Result<Commit> {
    use Contender::{BareDirect, BareFallocated, BareGrowing, BareMarkApart, BareMarkWithin};
    let ring = !matches!(variant, BareGrowing | BareFallocated);
    let is_uncached = variant == Contender::BareUncached;
    let ring_bytes = if is_uncached { UNCACHED_RING_BYTES } else { RING_BYTES };
    let file = create(&dir.join("log"), if ring { ring_bytes } else { 0 }, variant == BareDirect)?;
    if is_uncached {
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    if variant == BareFallocated {
        rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, FALLOCATED_BYTES)?;
        file.sync_all()?;
    }
    let mark_file = create(&dir.join("mark"), START, false)?;
    let mut buffer = AlignedBuf::zeroed(2 * BATCH_BYTES_MAX as usize);
    let (mut offset, mut mark_offset) = (START, 0);
    Ok(Box::new(move |entries: &[Entry]| {
        let mut len = 0;
        for entry in entries {
            buffer[len..][..entry.payload.len()].copy_from_slice(&entry.payload);
            len += entry.payload.len();
        }
        let batch = &buffer[..len.next_multiple_of(BLOCK)];
        if ring && offset + batch.len() as u64 > ring_bytes {
            offset = START;
        }
        file.write_all_at(batch, offset)?;
        offset += batch.len() as u64;
        mark_offset ^= BLOCK as u64;
        if variant == BareMarkWithin {
            file.write_all_at(&batch[..BLOCK], mark_offset)?;
        } else if variant == BareMarkApart {
            mark_file.write_all_at(&batch[..BLOCK], mark_offset)?;
            mark_file.sync_data()?;
        }
        Ok(file.sync_data()?)
    }))
}

/// The bytes a second that `writers` threads make durable, each with direct 4 MiB writes.
pub fn bandwidth(dir: &Path, writers: u64, length: Duration) -> Result<f64> {
    let files = (0..writers).map(|n| create(&dir.join(n.to_string()), RING_BYTES, true));
    let files = files.collect::<Result<Vec<_>>>()?;
    let mut piece = AlignedBuf::zeroed(4 << 20);
    fastrand::fill(&mut piece);
    let start = Instant::now();
    let write = |file: &File| {
        let mut bytes = 0;
        while start.elapsed() < length {
            file.write_all_at(&piece, bytes % RING_BYTES)?;
            file.sync_data()?;
            bytes += piece.len() as u64;
        }
        Ok(bytes)
    };
    let bytes = std::thread::scope(|scope| {
        let threads: Vec<_> = files.iter().map(|file| scope.spawn(|| write(file))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a writer")).sum::<Result<u64>>()
    })?;
    Ok(bytes as f64 / start.elapsed().as_secs_f64())
}
