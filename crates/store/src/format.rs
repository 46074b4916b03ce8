//! The version of the state directory, which is checked before anything in it is opened.
//!
//! The file `FORMAT` has one line, the same in every version, such as
//! `tidemark state 3 crc32c 0123abcd`. The checksum covers the text before ` crc32c`.
//!
//! | `FORMAT` | The database | What happens |
//! |---|---|---|
//! | Names a version that this build cannot read | Any | Refused, untouched |
//! | Any other | Was written with the options of version 1 | Refused, untouched |
//! | Names an older version, is missing or fails its checksum | Any other | The file is written again |
//!
//! The file is raised before the state takes a membership of a later cluster version, by an entry or in a checkpoint.
//!
//! Version 1, and the first builds of version 2, wrote no such file.

use std::fs;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::path::Path;

use tidemark_disk::RealDisk;
use tidemark_formats::{ClusterVersion, STATE};

use crate::StoreError;
use crate::error::{disk_answers, is_unreadable};
use crate::files::checksum::crc32c;
use crate::files::directory::StateDirectory;
use crate::files::durable;
use crate::migration::is_version_1;

/// The version to which opening raises an older state. It is that of the oldest cluster version, because the
/// release before could not serve any later one again.
const STATE_WRITTEN: u32 = STATE.written_at(ClusterVersion::OLDEST);

const FORMAT_FILE: &str = "FORMAT";
const PREFIX: &str = "tidemark state ";

/// The condition of the file that names the state's version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FormatFileStatus {
    /// It names a version that this build writes.
    Intact,
    /// It names an earlier version that this build reads. Opening the state converts that.
    Older,
    /// It is not there. Opening the state writes it.
    Missing,
    /// It fails its checksum, or has a bad sector. Opening the state writes it again.
    Damaged,
}

/// Refuses a state in `path` that this build cannot read, and changes nothing.
///
/// Without this, such a state would fail to open, be taken for a damaged one and be replaced.
/// An upgrade or a rollback of all members at once would then leave no copy of it.
pub fn check_state_format(path: &Path) -> Result<FormatFileStatus, StoreError> {
    let file = path.join(FORMAT_FILE);
    let live = StateDirectory::new(path).generations().unwrap_or_default().pop();
    let is_bad_sector =
        |error: &_| is_unreadable(error) && live.as_ref().is_some_and(|it| disk_answers(&it.path));
    let status = match fs::read(&file).map(|bytes| decode(&bytes)) {
        Ok(Some(version)) => {
            STATE.check(version, path)?;
            if version < STATE_WRITTEN { FormatFileStatus::Older } else { FormatFileStatus::Intact }
        }
        Ok(None) => FormatFileStatus::Damaged,
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => FormatFileStatus::Missing,
        Err(ref error) if is_bad_sector(error) => FormatFileStatus::Damaged,
        Err(error) => return Err(StoreError::io(&file, &error)),
    };
    if live.is_some_and(|live| is_version_1(&live.path)) {
        STATE.check(1, path)?;
    }
    Ok(status)
}

/// The cluster version that the file `FORMAT` in `path` stands for. It is the oldest if that cannot be read.
pub fn cluster_version_in(path: &Path) -> ClusterVersion {
    let version = fs::read(path.join(FORMAT_FILE)).ok().and_then(|bytes| decode(&bytes));
    version.map(ClusterVersion::of_state).unwrap_or_default()
}

/// Makes programs that lack this cluster version refuse the state in `path`.
///
/// An upgrade is finished, and C loses its log. If the old program opened C's state, it would take the new records
/// for damage, and discard what may be the last copy.
pub(crate) fn raise_format_file(path: &Path, cluster: ClusterVersion) -> Result<(), StoreError> {
    if cluster > ClusterVersion::OLDEST && cluster > cluster_version_in(path) {
        write_format_file(path, cluster)?;
    }
    Ok(())
}

/// Writes the `FORMAT` of a directory that is to take a database of the state in `path`.
pub(crate) fn format_like(path: &Path) -> impl FnOnce(&Path) -> Result<(), StoreError> {
    |target| write_format_file(target, cluster_version_in(path))
}

/// Writes the file `FORMAT` in `path`. A crash leaves either the old file or the new one.
pub(crate) fn write_format_file(path: &Path, cluster: ClusterVersion) -> Result<(), StoreError> {
    let next = path.join(format!("{FORMAT_FILE}.next"));
    durable::write(&RealDisk, &next, encode(STATE.written_at(cluster)).as_bytes())?;
    durable::rename(&RealDisk, &next, &path.join(FORMAT_FILE))
}

fn encode(version: u32) -> String {
    let text = format!("{PREFIX}{version}");
    format!("{text} crc32c {:08x}\n", crc32c(text.as_bytes()))
}

fn decode(bytes: &[u8]) -> Option<u32> {
    let (version, _) = str::from_utf8(bytes).ok()?.strip_prefix(PREFIX)?.split_once(' ')?;
    version.parse().ok().filter(|version| encode(*version).as_bytes() == bytes)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{Store, StoreConfig};

    fn open(path: &Path) -> Result<Option<StoreError>, StoreError> {
        Ok(Store::open_or_discard(path, StoreConfig::small(), Arc::new(|_| true))?.1)
    }

    #[test]
    fn no_flipped_bit_or_truncation_turns_the_file_into_another_version() {
        let good = encode(STATE_WRITTEN).into_bytes();
        assert_eq!(decode(&good), Some(STATE_WRITTEN));
        for bit in 0..8 * good.len() {
            let mut flipped = good.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!((decode(&flipped), decode(&good[..bit / 8])), (None, None));
        }
    }

    #[test]
    fn a_damaged_or_missing_file_is_written_again_and_the_state_kept() {
        let dir = tempfile::tempdir().unwrap();
        let (path, file) = (dir.path(), dir.path().join(FORMAT_FILE));
        for expected in [FormatFileStatus::Missing, FormatFileStatus::Damaged] {
            assert_eq!(check_state_format(path), Ok(expected));
            assert_eq!(open(path), Ok(None));
            assert_eq!(check_state_format(path), Ok(FormatFileStatus::Intact));
            fs::write(&file, "tidemark state 3 crc32c 00000000\n").unwrap();
        }
    }

    #[test]
    fn a_state_that_is_set_aside_takes_its_version_with_it() {
        let dir = tempfile::tempdir().unwrap();
        open(dir.path()).unwrap();
        raise_format_file(dir.path(), ClusterVersion::NEWEST).unwrap();
        let raised = cluster_version_in(dir.path());
        let aside = Store::set_aside_unopened(dir.path()).unwrap().unwrap();
        assert_eq!(cluster_version_in(&aside), raised);
        assert_eq!(cluster_version_in(dir.path()), ClusterVersion::OLDEST);
    }

    #[test]
    fn an_unknown_version_is_not_discarded_as_damage() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(
            dir.path().join(FORMAT_FILE),
            encode(STATE.written_at(ClusterVersion::NEWEST) + 1),
        )
        .unwrap();
        assert!(matches!(open(dir.path()), Err(StoreError::Format(_))));
        assert_eq!(durable::list(&RealDisk, dir.path()).unwrap().len(), 1);
    }
}
