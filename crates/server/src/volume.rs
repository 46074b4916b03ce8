//! Remembers outside the log's volume that there is such a volume, so that `init` notices when it is not mounted.
//!
//! The empty folder under a mount point looks like a new disk. If every member started on one, `init` would
//! make an empty ledger, in which every slot is free again. A data directory that was deleted on purpose,
//! or a new disk at the same place, is still on a volume, and so holds up nothing.

use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use crate::config::Config;
use crate::mounts;

/// The files that say at which mount point a node has last found its log.
pub(crate) struct VolumeRecords {
    files: Vec<PathBuf>,
    /// The present tops of its file system and of its mount. Only the second shows a bind mount within one file system.
    mount_points: [PathBuf; 2],
}

impl VolumeRecords {
    /// The record in the runtime directory serves a node that has no other place. It lasts until a reboot.
    pub fn of(config: &Config) -> Option<Self> {
        let log_dir = std::path::absolute(config.log_dir()).ok()?;
        let name = format!("volume-{:016x}", crate::host::hash(log_dir.as_os_str().as_bytes()));
        let dirs = lasting_dir().into_iter().chain([config.runtime_dir.clone()]);
        let files = dirs.map(|dir| dir.join(&name)).collect();
        Some(Self { files, mount_points: mount_points(&log_dir)? })
    }

    /// What to tell the operator, if the log was on a volume that is not mounted now.
    pub fn missing_volume(&self) -> Option<String> {
        let records: Vec<String> = self.files.iter().flat_map(fs::read_to_string).collect();
        let mut pairs = records.iter().flat_map(|it| it.split('\0').zip(&self.mount_points));
        let (volume, _) =
            pairs.find(|(then, now)| Path::new(then).ancestors().skip(1).any(|it| it == *now))?;
        let files: Vec<_> = self.files.iter().map(|it| it.to_string_lossy()).collect();
        Some(format!(
            "this node's log was on a volume at {volume}, which is not mounted. Stop the node and \
             mount it. If it is gone for good, delete {}, and restart the node",
            files.join(" and ")
        ))
    }

    /// Records the present volume. A place that cannot be written is left out, since the node works without it.
    pub fn save(&self) {
        let is_on_a_volume = self.mount_points.iter().any(|it| it.parent().is_some());
        let record = self.mount_points.each_ref().map(|it| it.as_os_str().as_bytes()).join(&0);
        for file in self.files.iter().filter(|_| is_on_a_volume) {
            if let Err(error) = replace(file, &record) {
                tracing::info!("the log's volume is not recorded in {}: {error}", file.display());
            }
        }
    }
}

/// A power cut or a full disk leaves either the old record or the new one.
fn replace(file: &Path, record: &[u8]) -> io::Result<()> {
    let file = std::path::absolute(file)?;
    let dir = file.parent().expect("a record is in a folder");
    if fs::read(&file).is_ok_and(|known| known == record) {
        return Ok(());
    }
    let new_dirs = dir.ancestors().take_while(|it| !it.exists()).count();
    fs::create_dir_all(dir)?;
    let mut draft = tempfile::NamedTempFile::new_in(dir)?;
    draft.write_all(record)?;
    draft.as_file().sync_all()?;
    draft.persist(&file)?;
    dir.ancestors().take(new_dirs + 1).try_for_each(|it| fs::File::open(it)?.sync_all())
}

/// A folder that outlasts a reboot: the one that systemd provides, or else the user's own.
fn lasting_dir() -> Option<PathBuf> {
    let given = |name| env::var_os(name).map(PathBuf::from).filter(|it| it.is_absolute());
    let users = given("XDG_STATE_HOME").or_else(|| Some(given("HOME")?.join(".local/state")));
    given("CACHE_DIRECTORY").or(users.map(|it| it.join("tidemark")))
}

/// The tops of the file system and of the mount on which `dir` is, or would be created.
fn mount_points(dir: &Path) -> Option<[PathBuf; 2]> {
    let existing = dir.ancestors().find_map(|it| it.canonicalize().ok())?;
    let device = |path: &Path| fs::metadata(path).ok().map(|it| it.dev());
    let top = existing.ancestors().take_while(|it| device(it) == device(&existing)).last()?;
    Some([top.to_owned(), mounts::top_of(&existing).unwrap_or_else(|| top.to_owned())])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_is_missing_only_if_the_log_is_now_on_a_file_system_above_it() {
        let dir = tempfile::tempdir().unwrap();
        let files = vec![dir.path().join("lasting/record"), dir.path().join("runtime/record")];
        let on = |path: &str| VolumeRecords {
            files: files.clone(),
            mount_points: [path.into(), path.into()],
        };
        assert_eq!(on("/").missing_volume(), None, "the first day");
        on("/srv/ledger").save();
        fs::remove_file(&files[1]).unwrap();
        assert!(on("/srv").missing_volume().unwrap().contains("a volume at /srv/ledger"));
        assert_eq!(on("/srv/ledger").missing_volume(), None);
        assert_eq!(on("/srv/ledger/log").missing_volume(), None);
        fs::remove_file(&files[0]).unwrap();
        assert_eq!(on("/srv").missing_volume(), None, "the remedy");
    }

    #[test]
    fn a_missing_bind_mount_is_noticed_and_a_present_one_hides_no_missing_volume() {
        let dir = tempfile::tempdir().unwrap();
        let on = |tops: [&str; 2]| VolumeRecords {
            files: vec![dir.path().join("record")],
            mount_points: tops.map(PathBuf::from),
        };
        on(["/", "/srv/ledger"]).save();
        assert!(on(["/", "/"]).missing_volume().is_some());
        on(["/srv/ledger", "/srv/ledger"]).save();
        assert!(on(["/", "/srv/ledger"]).missing_volume().is_some());
    }

    #[test]
    fn a_record_is_never_overwritten_in_place() {
        let dir = tempfile::tempdir().unwrap();
        let (file, old) = (dir.path().join("record"), dir.path().join("old"));
        let on = |path: &str| VolumeRecords {
            files: vec![file.clone()],
            mount_points: [path.into(), path.into()],
        };
        on("/srv/a").save();
        fs::hard_link(&file, &old).unwrap();
        on("/srv/b").save();
        assert_eq!(
            [&old, &file].map(|it| fs::read_to_string(it).unwrap()),
            ["/srv/a\0/srv/a", "/srv/b\0/srv/b"]
        );
    }

    #[test]
    fn a_folder_that_does_not_exist_is_on_the_file_system_of_its_parents() {
        let tops = mount_points(Path::new("/proc/self/no/log"));
        assert_eq!(tops, Some(["/proc"; 2].map(PathBuf::from)));
    }
}
