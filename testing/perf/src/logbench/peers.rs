//! Other logs to compare with. They are set up as favourably as we know how, with no compression
//! and with recycled files.

use std::path::Path;

use anyhow::Result;
use raft_engine::{Engine, LogBatch, MessageExt, ReadableSize};
use tidemark_log::Entry;

use super::contender::{Commit, RETAIN_BYTES};
use super::traffic::payload_bytes;

const GROUP: u64 = 1;

struct RaftEntry;

impl MessageExt for RaftEntry {
    type Entry = raft::eraftpb::Entry;

    fn index(entry: &Self::Entry) -> u64 {
        entry.index
    }
}

pub fn open_raft_engine(dir: &Path, prefill: bool) -> Result<Engine> {
    Ok(Engine::open(raft_engine::Config {
        dir: dir.to_string_lossy().into_owned(),
        batch_compression_threshold: ReadableSize(0),
        purge_threshold: ReadableSize::gb(if prefill { 1 } else { 1024 }),
        prefill_for_recycle: prefill,
        prefill_limit: prefill.then_some(ReadableSize::mb(512)),
        ..raft_engine::Config::default()
    })?)
}

pub fn raft_engine_last_index(engine: &Engine) -> u64 {
    engine.last_index(GROUP).unwrap_or(0)
}

fn write(engine: &Engine, entries: &[Entry], sync: bool) -> Result<()> {
    let convert = |entry: &Entry| raft::eraftpb::Entry {
        index: entry.index.0,
        term: entry.term.0,
        data: entry.payload.clone(),
        ..Default::default()
    };
    let mut batch = LogBatch::default();
    batch.add_entries::<RaftEntry>(GROUP, &entries.iter().map(convert).collect::<Vec<_>>())?;
    engine.write(&mut batch, sync)?;
    Ok(())
}

/// Fills the log quickly, but in the batches that a millisecond has at 40,000 entries a second.
/// Opening raft-engine reads the end of every batch, so their size decides how long that takes.
pub fn raft_engine_filler(engine: Engine) -> Commit {
    Box::new(move |entries: &[Entry]| {
        entries.chunks(40).try_for_each(|batch| write(&engine, batch, false))?;
        Ok(engine.sync()?)
    })
}

/// Commits to raft-engine, while a second thread compacts and purges old entries.
pub fn raft_engine(engine: Engine) -> Commit {
    let engine = std::sync::Arc::new(engine);
    let (purge, purges) = std::sync::mpsc::channel();
    let shared = engine.clone();
    std::thread::spawn(move || {
        for index in purges {
            shared.compact_to(GROUP, index);
            // The directory is removed at the end of a run, possibly under this.
            let _ = shared.purge_expired_files();
        }
    });
    let (mut bytes, mut earlier) = (0, 0);
    Box::new(move |entries: &[Entry]| {
        write(&engine, entries, true)?;
        bytes += payload_bytes(entries);
        if bytes > RETAIN_BYTES {
            purge.send(std::mem::replace(&mut earlier, entries[0].index.0))?;
            bytes = 0;
        }
        Ok(())
    })
}

/// Commits to okaywal, which recycles its segments by itself. A batch becomes one of its entries,
/// and each of our entries becomes a chunk of that.
pub fn okaywal(dir: &Path) -> Result<Commit> {
    let log = okaywal::Configuration::default_for(dir)
        .preallocate_bytes(64 << 20)
        .checkpoint_after_bytes(56 << 20)
        .buffer_bytes(1 << 20)
        .open(okaywal::LogVoid)?;
    Ok(Box::new(move |entries: &[Entry]| {
        let mut batch = log.begin_entry()?;
        for entry in entries {
            batch.write_chunk(&entry.payload)?;
        }
        batch.commit()?;
        Ok(())
    }))
}
