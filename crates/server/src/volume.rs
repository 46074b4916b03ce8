//! Identifies the volume that a folder is on, so that `init` notices when the ledger's is not mounted.
//!
//! The empty folder under a mount point looks like a new disk, and so does one that a container is given in its
//! volume's place. If every member started on one, `init` would make an empty ledger, in which every slot is free again.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::mounts;
use crate::record_file::{MountPoints, Source};

impl Source {
    /// What is unknown on either side is no difference.
    pub fn differs_from(&self, other: &Self) -> bool {
        fn differ<T: PartialEq>(ours: Option<T>, theirs: Option<T>) -> bool {
            ours.zip(theirs).is_some_and(|(ours, theirs)| ours != theirs)
        }
        differ(self.folder.as_ref(), other.folder.as_ref())
            || differ(self.kind, other.kind)
            || differ(self.file_system, other.file_system)
    }
}

/// Where a folder is, or would be created.
#[derive(Clone)]
pub(crate) struct Volume {
    pub mount_points: MountPoints,
    pub source: Source,
}

impl Volume {
    pub fn of(dir: &Path) -> Option<Self> {
        let existing = dir.ancestors().find_map(|it| it.canonicalize().ok())?;
        let device = |path: &Path| fs::metadata(path).ok().map(|it| it.dev());
        let top = existing.ancestors().take_while(|it| device(it) == device(&existing)).last()?;
        let (mount_point, folder) = mounts::top_and_source_of(&existing).unzip();
        let mount_point = mount_point.unwrap_or_else(|| top.to_owned());
        let is_whole = folder.as_deref() == Some(Path::new("/"));
        let kind = kind_of(&mount_point);
        let source = Source {
            kind,
            folder: folder.map(|it| it.to_string_lossy().into_owned()),
            file_system: kind.and_then(|kind| file_system_id(kind, &mount_point, is_whole)),
        };
        Some(Self { mount_points: [top.to_owned(), mount_point], source })
    }

    /// The one of these earlier mount points at which nothing is mounted now, if there is one.
    pub fn unmounted<'a>(&self, earlier: &'a MountPoints) -> Option<&'a Path> {
        let mut pairs = earlier.iter().zip(&self.mount_points);
        Some(pairs.find(|(then, now)| then.ancestors().skip(1).any(|it| it == *now))?.0)
    }
}

/// Three kinds of file system derive their id from their UUID. XFS gives its device number instead, so there
/// the birth of the root folder serves, if the mount at `top` shows that `is_whole`.
fn file_system_id(kind: u32, top: &Path, is_whole: bool) -> Option<u64> {
    const EXT4: u32 = 0xef53;
    const BTRFS: u32 = 0x9123_683e;
    const ZFS: u32 = 0x2fc1_2fc1;
    const XFS: u32 = 0x5846_5342;
    match kind {
        EXT4 | BTRFS | ZFS => Some(rustix::fs::statvfs(top).ok()?.f_fsid),
        XFS if is_whole => {
            let born = fs::metadata(top).ok()?.created().ok()?;
            Some(born.duration_since(std::time::UNIX_EPOCH).ok()?.as_nanos() as u64)
        }
        _ => None,
    }
}

fn kind_of(top: &Path) -> Option<u32> {
    let kind = rustix::fs::statfs(top).ok()?.f_type as u32;
    cfg!(target_os = "linux").then_some(kind)
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use super::*;

    #[test]
    fn a_folder_that_does_not_exist_is_on_the_file_system_of_its_parents() {
        let volume = Volume::of(Path::new("/proc/self/no/log")).unwrap();
        assert_eq!(volume.mount_points, ["/proc"; 2].map(PathBuf::from));
        assert_eq!(
            volume.source,
            Source { folder: Some("/".into()), kind: Some(0x9fa0), file_system: None }
        );
        assert!(volume.source.differs_from(&Volume::of(Path::new("/sys")).unwrap().source));
    }

    #[test]
    fn a_folder_that_is_deleted_and_made_again_has_the_same_source() {
        let dir = tempfile::tempdir().unwrap();
        let source = || Volume::of(&dir.path().join("data")).unwrap().source;
        let before = source();
        fs::create_dir(dir.path().join("data")).unwrap();
        assert_eq!(source(), before);
    }
}
