//! Keeps the segments from which a repair takes entries, which may be the only copy of them.
//!
//! The list that cuts the entries off also names their segments as [`Kept`], and the log neither
//! shortens nor reuses a file that is kept in place. So keeping needs no space and cannot fail.
//!
//! Each open then tries to hand those files to the operator, by putting them into `cut-off/`. One
//! that cannot go there stays in place until the next open. The log deletes nothing in `cut-off/`.

use std::io::{self, ErrorKind};
use std::path::Path;

use tidemark_disk::{Disk, OpenMode};

use crate::error::Context;
use crate::format::list::{Kept, List, SegmentId};
use crate::format::{BLOCK, Salt, head, record};
use crate::{Index, Result, layout, record_search};

/// Every segment in `dir`, for a log whose list is lost. `nonce` must be new.
pub(super) fn unlisted(disk: &dyn Disk, dir: &Path, nonce: u64) -> Result<Vec<Kept>> {
    let names = disk.list(dir).context("list", dir)?;
    let kept = |number| Kept {
        was_listed: false,
        ..Kept::new(SegmentId { number, salt: Salt(nonce) }, Index(u64::MAX))
    };
    Ok(names.iter().filter_map(|name| layout::segment_number(name)).map(kept).collect())
}

/// Gives back the unused space of the segments that are kept in place, and puts them into
/// `cut-off/`. `list` must be on the disk. Returns whether it has changed.
pub(super) fn hand_over(disk: &dyn Disk, dir: &Path, list: &mut List) -> bool {
    let before = list.kept.clone();
    list.kept.clear();
    for mut kept in before.iter().copied() {
        if kept.is_in_place {
            let in_log = list.sealed.iter().find(|segment| segment.id.number == kept.id.number);
            let log_end = in_log.map_or(head::LEN, |segment| segment.end);
            // An I/O error is no proof that the file holds nothing.
            if trim(disk, dir, kept, log_end).is_ok_and(|left| left == Left::Nothing) {
                continue;
            }
            kept.is_in_place = put(disk, dir, kept, in_log.is_some()).is_err();
        }
        list.kept.extend(kept.is_needed().then_some(kept));
    }
    list.kept != before
}

/// What a kept file holds besides the entries of the log.
#[derive(PartialEq, Eq)]
enum Left {
    Nothing,
    Records,
}

/// Cuts the file behind its last record, whether that is intact or not. The log's own entries end
/// at `log_end`.
fn trim(disk: &dyn Disk, dir: &Path, kept: Kept, log_end: u64) -> io::Result<Left> {
    let path = layout::segment_path(dir, kept.id.number);
    let file = match disk.open(&path, OpenMode::Read) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return match disk.stat(&kept.cut_off_path(dir)) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(Left::Nothing),
                moved => moved.map(|_| Left::Records),
            };
        }
        opened => opened?,
    };
    let mut salt = kept.id.salt;
    if !kept.was_listed {
        // Only the unused segments are searched, since the others are the whole log.
        let mut start = vec![0; head::LEN as usize + record::HEADER];
        file.read_at(0, &mut start)?;
        let (head, first_record) = start.split_at(head::LEN as usize);
        match head::decode_salt(head) {
            Some(read) if !record::is_stamped(first_record, read) => salt = read,
            _ => return Ok(Left::Records),
        }
    }
    let file_len = file.stat()?.len;
    let mut bytes = vec![0; file_len.saturating_sub(log_end) as usize];
    file.read_at(log_end, &mut bytes)?;
    let records_len = record_search::extent(&mut bytes, log_end, salt);
    if records_len == 0 {
        return Ok(Left::Nothing);
    }
    let used_len = (log_end + records_len as u64).next_multiple_of(BLOCK);
    if used_len < file_len && !layout::is_shared(disk, &path) {
        disk.open(&path, OpenMode::Write)?.set_len(used_len)?;
    }
    Ok(Left::Records)
}

/// Puts the file into `cut-off/`. One that is still a part of the log gets a second name, and the
/// log never changes a file that has one.
fn put(disk: &dyn Disk, dir: &Path, kept: Kept, is_in_log: bool) -> io::Result<()> {
    let cut_off = dir.join(layout::CUT_OFF);
    disk.create_dir_all(&cut_off)?;
    // A file that was moved must not be lost with a directory that is not yet durable.
    disk.sync_dir(dir)?;
    let (from, to) = (layout::segment_path(dir, kept.id.number), kept.cut_off_path(dir));
    match disk.stat(&to) {
        Ok(_) => {}
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
        Err(_) if is_in_log => disk.hard_link(&from, &to)?,
        Err(_) => disk.rename(&from, &to)?,
    }
    disk.sync_dir(&cut_off)
}
