//! Turns what was found into an open log.
//!
//! 1. Save the host's meta, with a new nonce. From here on its doubt cannot be forgotten.
//! 2. If the exact ack mark is known, put it into the runtime copy. The old list may be its only
//!    proof.
//! 3. Save a list in which the prefix is sealed and nothing is open. Whatever lay behind a tear is
//!    now outside the log for good, and new entries go to a new segment under a new salt.
//!    If the log is damaged, that list also names the segments that are kept for a salvage.
//!    If the host has attached a staged tail, that list ends with it.
//! 4. Lower the runtime mark to the end of the prefix, and supersede other copies of the log.
//! 5. Put the kept segments into `cut-off/`, as far as the disk allows.
//!
//! Step 4 must follow step 3. Otherwise a crash between the two would leave the damage next to a
//! lowered runtime mark, and the next open would report that mark as exact.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use tidemark_disk::{Disk, Lock, OpenMode};

use super::found::RepairPlan;
use super::survey::Survey;
use super::verdict::Loss;
use super::{aside, cut_off, staged_tail};
use crate::catalog::Catalog;
use crate::cuts::Cuts;
use crate::engine::{self, Engine, Listener, SegmentAllocator, Writer};
use crate::error::{Context, unless_shortage};
use crate::format::head;
use crate::format::list::{List, Segment};
use crate::format::meta::MetaRecord;
use crate::layout::is_shared;
use crate::mark_copy::MarkCopy;
use crate::op::Ballot;
use crate::runtime::{RuntimeCopy, RuntimeFile, supersede_copies};
use crate::{Config, Meta, Result, layout};

impl RepairPlan {
    /// `stays_closed` says that nothing will be appended.
    pub fn repair(
        self,
        meta: Meta,
        listener: Listener,
        stays_closed: bool,
    ) -> Result<(Engine, Writer, Box<dyn Lock>)> {
        let Self {
            disk,
            config,
            lock,
            mut meta_files,
            record,
            trusted_nonce,
            mut survey,
            damaged,
            exact_mark,
            remembered_epoch,
            staged_tail,
            donated,
            is_short_of_space,
            mut lease,
        } = self;
        let dir = &config.dir;
        meta.validate()?;
        if let Some(saved) = &record {
            Ballot::of(&saved.meta).check_kept_by(&meta)?;
        }
        if record.is_none() {
            aside::finish(&*disk, dir)?;
            sync_ancestors(&*disk, dir)?;
        }

        let nonce = disk.nonce();
        let mut record = MetaRecord {
            log_id: record.map_or_else(|| disk.nonce(), |record| record.log_id),
            nonce,
            earlier_nonce: trusted_nonce.unwrap_or(nonce),
            epoch: survey.list.epoch,
            mark: survey.list.mark,
            meta,
        };
        meta_files.save(&record.encode())?;

        let mut torn = Vec::new();
        if survey.unreadable == Some(Loss::ListLost) {
            survey.list.kept = cut_off::unlisted(&*disk, dir, nonce)?;
        } else if damaged {
            for segment in survey.segments_beyond_the_prefix() {
                survey.list.keep(segment);
            }
        } else if survey.tear.is_some() {
            torn.extend(survey.segments_beyond_the_prefix().iter().map(|it| it.id));
        }
        let mut cuts = Cuts::open(&disk, dir, &survey.list)?;
        cuts.record(&torn, survey.list.terms.last().index)?;
        cuts.take_back(&survey.list.sealed)?;
        match staged_tail {
            Some(tail) => tail.attach(&*disk, dir, &mut survey, &mut cuts)?,
            None => staged_tail::discard(&*disk, dir),
        }

        let list = &mut survey.list;
        let old_epoch = list.epoch.max(remembered_epoch);
        list.epoch = old_epoch + 1;
        list.mark = list.terms.last();
        list.mode = config.mode;
        list.waits_for_ack_mark = config.wait_for_ack_mark;
        list.closed = stays_closed;
        let (log_id, boot_id, meta_saves) = (record.log_id, disk.boot_id(), meta_files.saves);
        lease.renew(disk.uptime())?;
        let copy = RuntimeCopy {
            log_id,
            nonce,
            boot_id,
            meta_saves,
            mark: list.mark,
            list_epoch: old_epoch,
            ran_at: lease.ran_at,
        };
        if let Some(mark) = exact_mark {
            RuntimeFile::create(&*disk, &config.runtime_dir, RuntimeCopy { mark, ..copy })?;
        }
        survey.list_files.save(&list.encode())?;
        let copy = RuntimeCopy { list_epoch: list.epoch, ..copy };
        let mut runtime = RuntimeFile::create(&*disk, &config.runtime_dir, copy)?;
        if config.supersedes_copies {
            supersede_copies(&*disk, &config.runtime_dir, log_id)?;
        }
        record.earlier_nonce = nonce;
        if record.epoch == 0 {
            // From here on, a missing list is a loss.
            record.epoch = list.epoch;
            meta_files.save(&record.encode())?;
            runtime.set_meta_saves(meta_files.saves)?;
        }

        if cut_off::hand_over(&*disk, dir, &mut survey.list) {
            survey.list_files.save(&survey.list.encode())?;
        }
        write_indexes(&*disk, dir, &survey)?;
        give_back_unused_space(&*disk, &config, &survey.list)?;

        let numbers = survey.list.numbers().collect();
        is_short_of_space.then(|| delete_free_files(&*disk, dir, &numbers)).transpose()?;
        let allocator = allocator(&*disk, &config, survey.list_files, cuts, numbers, donated)?;
        let mark_copy = MarkCopy::open(&*disk, &config)?;
        let contents = (Catalog::new(survey.list), Ballot::of(&record.meta));
        let engine =
            Engine::new(disk, config, contents, allocator, (runtime, lease), mark_copy, listener);
        engine.shortage.set_host_needs_space(is_short_of_space);
        Ok((engine, Writer::new(meta_files, record), lock))
    }
}

/// Shortens the last segment, and those that the last process sealed early and had no time to shorten.
fn give_back_unused_space(disk: &dyn Disk, config: &Config, list: &List) -> Result<()> {
    let Some((last, earlier)) = list.sealed.split_last() else { return Ok(()) };
    let may_change = |it: &&Segment| list.kept_in_place().all(|number| number != it.id.number);
    let ended_early = |it: &&Segment| engine::is_oversized(config, it, config.file_len());
    for segment in earlier.iter().filter(ended_early).filter(may_change) {
        // An open does not depend on an old segment.
        _ = engine::shorten(disk, config, segment, u64::MAX);
    }
    if may_change(&last) {
        engine::shorten(disk, config, last, u64::MAX)?;
    }
    Ok(())
}

/// Writes the indexes of the segments that were scanned.
fn write_indexes(disk: &dyn Disk, dir: &Path, survey: &Survey) -> Result<()> {
    for (id, points) in &survey.indexes {
        let path = layout::segment_path(dir, id.number);
        if is_shared(disk, &path) {
            continue;
        }
        let file = disk.open(&path, OpenMode::Write).context("open", &path)?;
        // A reader can rebuild an index for which there is no room.
        let written = file.write_at(head::INDEX_OFFSET, &points.encode(id.salt));
        unless_shortage(written.context("write", &path))?;
    }
    Ok(())
}

/// Deletes the segments' files that are not `listed`. As spares they would keep their space.
fn delete_free_files(disk: &dyn Disk, dir: &Path, listed: &BTreeSet<u64>) -> Result<()> {
    for name in disk.list(dir).context("list", dir)? {
        if layout::segment_number(&name).is_some_and(|number| !listed.contains(&number)) {
            // One that stays is only free for later.
            _ = disk.remove_file(&dir.join(name));
        }
    }
    // Their numbers are used again.
    disk.sync_dir(dir).context("sync", dir)
}

/// An allocator that knows every file outside the list as free.
fn allocator(
    disk: &dyn Disk,
    config: &Config,
    list_files: crate::mirrored::MirroredFile,
    cuts: Cuts,
    mut numbers: BTreeSet<u64>,
    donated: Option<PathBuf>,
) -> Result<SegmentAllocator> {
    let (dir, mut free) = (&config.dir, Vec::new());
    for name in disk.list(dir).context("list", dir)? {
        if let Some(number) = layout::segment_number(&name).filter(|&n| numbers.insert(n)) {
            let path = dir.join(name);
            // It holds nothing, so the log can do without a file whose inode is unreadable.
            let Ok(len) = disk.stat(&path).map(|stat| stat.len) else { continue };
            // The file with the most written blocks is used first, because its fsyncs are cheapest.
            let written_len = disk.open(&path, OpenMode::Read).and_then(|file| file.written_len());
            free.push((written_len.unwrap_or(len), number));
        }
    }
    let mut next_number = numbers.pop_last().map_or(1, |number| number + 1);
    if let Some(from) = donated {
        disk.rename(&from, &layout::segment_path(dir, next_number)).context("rename", &from)?;
        for dir in from.parent().into_iter().chain([dir.as_path()]) {
            disk.sync_dir(dir).context("sync", dir)?;
        }
        free.push((config.file_len(), next_number));
        next_number += 1;
    }
    Ok(SegmentAllocator::new(list_files, cuts, free, next_number))
}

/// Makes the path to a new log durable. We cannot know how much of it a killed process created.
fn sync_ancestors(disk: &dyn Disk, dir: &Path) -> Result<()> {
    for ancestor in tidemark_disk::name_of(dir).ancestors().skip(1) {
        let ancestor = if ancestor.as_os_str().is_empty() { Path::new(".") } else { ancestor };
        match disk.sync_dir(ancestor) {
            // We cannot have created anything in there.
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::PermissionDenied
                        | io::ErrorKind::InvalidInput
                        | io::ErrorKind::ReadOnlyFilesystem
                ) => {}
            synced => synced.context("sync", ancestor)?,
        }
    }
    Ok(())
}
