//! Keeps the ledger's files from the other users of the machine.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustix::fs::Mode;

/// The permission bits of the group and of everybody else.
const NOT_THE_OWNER: u32 = 0o077;

/// From now on, this process creates directories with mode 0700 and files with mode 0600. A mask
/// covers every file, including those that RocksDB creates.
pub fn create_private_files() {
    rustix::process::umask(Mode::from_raw_mode(NOT_THE_OWNER));
}

/// Takes away the access of other users to a directory that an earlier release, or a copy, left
/// open. That also hides the files in it.
pub fn restrict_directory(dir: &Path) {
    let closed = fs::metadata(dir).and_then(|metadata| match metadata.permissions().mode() {
        mode if mode & NOT_THE_OWNER == 0 => Ok(()),
        mode => fs::set_permissions(dir, Permissions::from_mode(mode & !NOT_THE_OWNER)),
    });
    if let Err(why) = closed
        && why.kind() != io::ErrorKind::NotFound
    {
        tracing::warn!("other users may be able to read {}: {why}", dir.display());
    }
}
