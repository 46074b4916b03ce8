//! An archive's directory, held open so that several requests all reach the same one.
//!
//! A writer checks that the directory has a manifest, and then deletes what that does not name. If it went by the path each time, a
//! mount in between would have it delete another archive's objects.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use object_store::local::LocalFileSystem;
use object_store::path::Path as Name;
use object_store::prefix::PrefixStore;

pub(crate) struct Directory {
    pub store: PrefixStore<LocalFileSystem>,
    _handle: File,
}

impl Directory {
    /// Opens what the path leads to now, if that exists. It may hang.
    pub fn open(path: &Path) -> io::Result<Option<Self>> {
        let handle = match File::open(path.join(".")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let prefix = Name::from_absolute_path(lasting_path(&handle, path)?);
        let files = LocalFileSystem::new().with_fsync(true).with_automatic_cleanup(true);
        let store = PrefixStore::new(files, prefix.map_err(io::Error::other)?);
        Ok(Some(Self { store, _handle: handle }))
    }

    /// Creates it durably, with any parents that it lacks.
    pub fn create(path: &Path) -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let new = path.ancestors().take_while(|it| !it.exists()).count();
        fs::create_dir_all(&path)?;
        path.ancestors().skip(1).take(new).try_for_each(|it| File::open(it)?.sync_all())
    }
}

#[cfg(target_os = "linux")]
fn lasting_path(handle: &File, _: &Path) -> io::Result<PathBuf> {
    use std::os::fd::AsRawFd;
    let path = PathBuf::from(format!("/proc/self/fd/{}", handle.as_raw_fd()));
    // Without this check, every object would seem to be missing.
    path.read_link().map(|_| path).map_err(|why| io::Error::other(format!("it needs /proc: {why}")))
}

#[cfg(not(target_os = "linux"))]
fn lasting_path(_: &File, path: &Path) -> io::Result<PathBuf> {
    path.canonicalize()
}
