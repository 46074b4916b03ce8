//! Keeps the ledger's files from the other users of the machine, and in the hands of their owner.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use anyhow::Context;
use rustix::fs::{Gid, Mode, Uid};
use rustix::thread::{self, CapabilitySet, CapabilitySets};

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

/// If this process runs as root, it goes on as the user who owns a node's files. Otherwise a command
/// that is run with `sudo` would leave files there that the node cannot open. It can still read what
/// root can, such as a backup that root has made.
///
/// It must be called before any thread is started, since it changes only the calling one.
pub fn become_owner_of(data_dir: &Path) -> anyhow::Result<()> {
    let owner = fs::metadata(data_dir.join("log")).or_else(|_| fs::metadata(data_dir));
    let Some(owner) = owner.ok().filter(|it| it.uid() != 0) else { return Ok(()) };
    if !rustix::process::geteuid().is_root() {
        return Ok(());
    }
    eprintln!("Running as user {}, who owns {}.", owner.uid(), data_dir.display());
    let switch = || {
        let effective = thread::capabilities(None)?.permitted & CapabilitySet::DAC_READ_SEARCH;
        thread::set_keep_capabilities(true)?;
        thread::set_thread_groups(&[])?;
        thread::set_thread_gid(Gid::from_raw(owner.gid()))?;
        thread::set_thread_uid(Uid::from_raw(owner.uid()))?;
        let (permitted, inheritable) = (effective, CapabilitySet::empty());
        thread::set_capabilities(None, CapabilitySets { effective, permitted, inheritable })
    };
    switch().context("cannot become the owner of the data directory")
}
