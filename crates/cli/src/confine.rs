//! Has the kernel confine the writes of a command that stays root in a folder which another user controls.
//!
//! That user can replace any name there by a link, at any moment. No check of a path can prevent that, and RocksDB opens
//! its files by their paths. So Landlock is told the directories themselves, and refuses a write wherever else a link leads.
//! Without Landlock, the command refuses to run.

use std::fs;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, bail};
use landlock::{
    ABI, AccessFs, CompatLevel, Compatible, PathBeneath, Ruleset, RulesetAttr, RulesetCreatedAttr,
};
use rustix::fs::{CWD, FileType, Mode, OFlags, fstat, mkdirat, openat, readlinkat};
use tempfile::TempDir;
use tidemark_server::config::is_default_runtime_dir;

const NESTED_LINKS_MAX: usize = 40;

/// From now on, root writes only to this node's directories, and to a temporary one that lasts as long as the result.
///
/// It must be called before any thread is started, since it changes only the calling one.
pub fn root_to_node(data_dir: &Path, runtime_dir: &Path) -> anyhow::Result<Option<TempDir>> {
    let written = [data_dir.to_owned(), data_dir.join("log"), data_dir.join("state")];
    let mut paths = written.iter().flat_map(|it| it.ancestors());
    let of_user =
        paths.find_map(|path| Some((path, fs::metadata(path).ok()?.uid())).filter(|it| it.1 != 0));
    let Some((users_dir, owner)) = of_user.filter(|_| rustix::process::geteuid().is_root()) else {
        return Ok(None);
    };
    // The first version forbids every move between directories.
    let writes = AccessFs::from_write(ABI::V2);
    let required = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
    let Ok(required) = required.handle_access(writes) else {
        bail!(
            "nothing has been changed: user {owner} owns {}, and could redirect root's writes there, since this \
             kernel lacks the Landlock of Linux 5.19. Either give the node's files to that user with `chown -R \
             {owner} {}`, and run both this command and the node as that user. Or make root the owner of every \
             directory on that path",
            users_dir.display(),
            data_dir.display()
        );
    };
    let writes = writes | AccessFs::Truncate;
    let mut rules =
        required.set_compatibility(CompatLevel::BestEffort).handle_access(writes)?.create()?;

    // A log that opens in a default runtime directory removes its file from the others.
    let shared = runtime_dir.parent().filter(|_| is_default_runtime_dir(data_dir, runtime_dir));
    let runtime_dir = shared.unwrap_or(runtime_dir);
    // Whoever needs a directory that cannot be made says so.
    let scratch = TempDir::new().ok();
    _ = [data_dir, runtime_dir].map(create_by_roots_links);
    for dir in written.iter().map(|it| &**it).chain([runtime_dir]) {
        match open_by_roots_links(CWD, dir, 0) {
            Ok(opened) => rules = rules.add_rule(PathBeneath::new(opened, writes))?,
            Err(why) if why.kind() == io::ErrorKind::NotFound => {}
            Err(why) => return Err(why).context(format!("cannot open {}", dir.display())),
        }
    }
    if let Some(scratch) = &scratch {
        rules = rules.add_rule(PathBeneath::new(fs::File::open(scratch)?, writes))?;
        let around = fs::File::open(tempfile::env::temp_dir())?;
        rules = rules.add_rule(PathBeneath::new(around, AccessFs::RemoveDir))?;
        tempfile::env::override_temp_dir(scratch.path()).expect("nothing else overrides it");
    }
    rules.restrict_self()?;
    Ok(scratch)
}

/// Creates a directory and its parents, and follows only the links that root has made.
fn create_by_roots_links(path: &Path) -> io::Result<()> {
    let mut reached = open_by_roots_links(CWD, Path::new("."), 0)?;
    for name in path {
        // If that has failed for another reason than that the name exists, the opening fails too.
        _ = mkdirat(&reached, name, Mode::RWXU);
        reached = open_by_roots_links(reached.as_fd(), Path::new(name), 0)?;
    }
    Ok(())
}

/// Opens a path, and follows only the links that root has made.
fn open_by_roots_links(from: BorrowedFd<'_>, path: &Path, nested: usize) -> io::Result<OwnedFd> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let mut reached = openat(from, ".", flags, Mode::empty())?;
    for name in path {
        let next = openat(&reached, name, flags, Mode::empty())?;
        let stat = fstat(&next)?;
        reached = if !FileType::from_raw_mode(stat.st_mode).is_symlink() {
            next
        } else if stat.st_uid == 0 && nested < NESTED_LINKS_MAX {
            let target = readlinkat(&next, "", Vec::new())?;
            let target = Path::new(std::ffi::OsStr::from_bytes(target.as_bytes()));
            open_by_roots_links(reached.as_fd(), target, nested + 1)?
        } else {
            let why = format!("{} is another user's link: name its target instead", name.display());
            return Err(io::Error::other(why));
        };
    }
    Ok(reached)
}
