//! Keeps the ledger's files from the other users of the machine, and in the hands of their owner.

use std::fs::{self, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::fs::{Gid, Mode, Uid};
use rustix::thread::{self, CapabilitySet, CapabilitySets};
use tidemark_store::Store;
use tidemark_task::errln;
use walkdir::WalkDir;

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
    let Some(owner) = owner_of(data_dir) else { return Ok(()) };
    if !rustix::process::geteuid().is_root() || is_served_by_root(data_dir) {
        return Ok(());
    }
    switch_to(&owner, data_dir)
}

/// Likewise for the user who writes an archive. The members could not read a manifest of root's, and would stop archiving.
pub fn become_owner_of_archive(archive: &Path) -> anyhow::Result<()> {
    let metadata = fs::metadata(archive.join("manifests")).or_else(|_| fs::metadata(archive));
    match metadata.ok().filter(|it| it.uid() != 0 && rustix::process::geteuid().is_root()) {
        Some(owner) => switch_to(&owner, archive),
        None => Ok(()),
    }
}

fn switch_to(owner: &Metadata, dir: &Path) -> anyhow::Result<()> {
    errln!("Running as user {}, who owns {}.", owner.uid(), dir.display());
    let switch = || {
        let effective = thread::capabilities(None)?.permitted & CapabilitySet::DAC_READ_SEARCH;
        thread::set_keep_capabilities(true)?;
        thread::set_thread_groups(&[])?;
        thread::set_thread_gid(Gid::from_raw(owner.gid()))?;
        thread::set_thread_uid(Uid::from_raw(owner.uid()))?;
        let (permitted, inheritable) = (effective, CapabilitySet::empty());
        thread::set_capabilities(None, CapabilitySets { effective, permitted, inheritable })
    };
    switch().with_context(|| format!("cannot become the owner of {}", dir.display()))
}

/// The first user other than root who decides what a path into `data_dir` leads to.
///
/// The node's user replaces `DIR/log` by a link to `/etc`. If root took the owner of the link's target, it
/// would stay root, and a restore would empty `/etc`.
fn owner_of(data_dir: &Path) -> Option<Metadata> {
    let (data_dir, log): (PathBuf, _) = (data_dir.components().collect(), data_dir.join("log"));
    let candidates = [
        fs::symlink_metadata(&data_dir).ok().filter(Metadata::is_symlink),
        fs::symlink_metadata(&log).ok(),
        fs::symlink_metadata(data_dir.join("state")).ok(),
        fs::metadata(&data_dir).ok(),
        fs::metadata(&log).ok(),
    ];
    candidates.into_iter().flatten().find(|it| it.uid() != 0)
}

/// Whether the node runs as root although a user owns its folder, as with `docker run -v`.
///
/// The node's newest file shows who ran it last, and the folder only who made that. Root does not rely on
/// this if a user has put a link anywhere that a command writes.
fn is_served_by_root(data_dir: &Path) -> bool {
    let data_dir: PathBuf = data_dir.components().collect();
    let is_planted = |it: Metadata| it.is_symlink() && it.uid() != 0;
    let written = ["log", "state", "RESTORING"].map(|name| data_dir.join(name));
    if fs::symlink_metadata(&data_dir).is_ok_and(is_planted)
        || written.into_iter().flat_map(everything_at).any(is_planted)
    {
        return false;
    }
    // A backup that root has made may lie beside the state's own files.
    let in_state = fs::read_dir(data_dir.join("state")).into_iter().flatten().flatten();
    let of_state = in_state.filter(|it| Store::is_own_name(&it.file_name().to_string_lossy()));
    let of_node = of_state.map(|it| it.path()).chain([data_dir.join("log")]);
    let files = of_node.flat_map(everything_at).filter(Metadata::is_file);
    // A file that is only rewritten keeps its owner.
    let newest = files.max_by_key(|it| it.created().or_else(|_| it.modified()).ok());
    newest.is_some_and(|it| it.uid() == 0)
}

/// The metadata of `path` and of all that is under it. That of a link is its own, and not its target's.
fn everything_at(path: PathBuf) -> impl Iterator<Item = Metadata> {
    WalkDir::new(path).into_iter().filter_map(|entry| match entry {
        Ok(entry) => fs::symlink_metadata(entry.path()).ok(),
        // `path` may be a link to a file that does not exist yet.
        Err(error) => fs::symlink_metadata(error.path()?).ok(),
    })
}
