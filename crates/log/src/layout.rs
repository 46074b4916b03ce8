//! The names of the files in a log's directory.

use std::io;
use std::path::{Path, PathBuf};

use tidemark_disk::Disk;

/// The two copies of the term, the vote and the host's record.
pub(crate) const META: [&str; 2] = ["meta.a", "meta.b"];
/// The two copies of the list of segments.
pub(crate) const LIST: [&str; 2] = ["list.a", "list.b"];
/// The two copies of the record of where the entries of truncated segments [end](crate::cuts).
pub(crate) const CUTS: [&str; 2] = ["cuts.a", "cuts.b"];
/// The [copy of the ack mark](crate::mark_copy).
pub(crate) const MARK_COPY: &str = "mark";
/// A directory with the segments from which repairs have removed entries.
pub(crate) const CUT_OFF: &str = "cut-off";
/// A directory with the [emptied logs](crate::emptied).
pub(crate) const EMPTIED: &str = "emptied";
/// A directory with the first log that was set aside. Later ones are `aside.2`, `aside.3` and so
/// on.
const ASIDE: &str = "aside";
/// The name of that directory until everything has been moved into it.
pub(crate) const ASIDE_UNFINISHED: &str = "aside.new";
/// A copy of the meta record or list before it gets its name.
pub(crate) const TEMPORARY: &str = "copy.new";

pub(crate) fn segment_path(dir: &Path, number: u64) -> PathBuf {
    dir.join(segment_name(number))
}

pub(crate) fn segment_name(number: u64) -> String {
    format!("{number:010}.seg")
}

pub(crate) fn segment_number(name: &str) -> Option<u64> {
    let number = name.strip_suffix(".seg")?.parse().ok()?;
    (number <= SEGMENT_NUMBER_MAX && segment_name(number) == name).then_some(number)
}

/// A segment's name in [`CUT_OFF`]. Numbers are used again, so the salt keeps it from replacing an
/// earlier one.
pub(crate) fn cut_off_name(number: u64, salt: u64) -> String {
    format!("{}.{salt:016x}", segment_name(number))
}

/// A [staged tail](crate::Reader::stage_tail), which is valid only while the list has this epoch.
pub(crate) fn staged_tail_path(dir: &Path, epoch: u64) -> PathBuf {
    dir.join(format!("tail.{epoch}"))
}

pub(crate) fn is_staged_tail(name: &str) -> bool {
    name.strip_prefix("tail.").is_some_and(|epoch| epoch.parse::<u64>().is_ok())
}

/// Low enough that counting on from any number found on disk cannot overflow.
pub(crate) const SEGMENT_NUMBER_MAX: u64 = 1 << 62;

pub(crate) fn aside_name(number: u64) -> String {
    if number == 1 { ASIDE.to_owned() } else { format!("{ASIDE}.{number}") }
}

/// The reverse of [`aside_name`].
pub(crate) fn aside_number(name: &str) -> Option<u64> {
    match name.strip_prefix(ASIDE)? {
        "" => Some(1),
        suffix => suffix.strip_prefix('.')?.parse::<u32>().ok().map(u64::from),
    }
}

/// Whether this name in a directory shows that it has held a log.
pub(crate) fn is_log_file(name: &str) -> bool {
    META.contains(&name)
        || LIST.contains(&name)
        || CUTS.contains(&name)
        || [MARK_COPY, CUT_OFF, EMPTIED].contains(&name)
        || segment_number(name).is_some()
}

/// Whether an otherwise empty directory may hold this name.
pub(crate) fn is_harmless(name: &str) -> bool {
    [ASIDE_UNFINISHED, TEMPORARY, "lost+found"].contains(&name)
        || aside_number(name).is_some()
        || name.starts_with('.')
}

/// Whether a segment's file is shared with the host through a hard link. If that cannot be
/// determined, it counts as shared, since reusing a shared file would destroy the host's data.
pub(crate) fn is_shared(disk: &dyn Disk, path: &Path) -> bool {
    match disk.stat(path) {
        Ok(stat) => stat.links > 1,
        Err(error) => error.kind() != io::ErrorKind::NotFound,
    }
}
