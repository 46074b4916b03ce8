//! Copies a stopped node's log into an `aside` directory, and lists the logs that lie beside it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_log::{Inspection, Log, RealDisk};

/// A bad sector costs this much of a file that is copied.
const COPIED_BYTES_MAX: usize = 4096;

/// The directories of the logs that were set aside, oldest first.
pub(super) fn asides_in(log_dir: &Path) -> Vec<PathBuf> {
    let asides = (1..=highest_aside(log_dir).unwrap_or(0)).map(|number| aside(log_dir, number));
    asides.filter(|it| it.is_dir()).collect()
}

fn aside(log_dir: &Path, number: u32) -> PathBuf {
    log_dir.join(if number == 1 { "aside".into() } else { format!("aside.{number}") })
}

fn highest_aside(log_dir: &Path) -> io::Result<u32> {
    let mut highest = 0;
    for entry in fs::read_dir(log_dir)? {
        let number = match entry?.file_name().to_str().and_then(|it| it.strip_prefix("aside")) {
            Some("") => Some(1),
            suffix => suffix.and_then(|it| it.strip_prefix('.')?.parse().ok()),
        };
        highest = highest.max(number.unwrap_or(0));
    }
    Ok(highest)
}

/// Sets a copy of the log aside, and leaves the log in place. Returns the copy's directory.
///
/// If the log were moved, a crash could leave a state with uncommitted entries on a disk that does not say
/// that it is a seed. Segments before the tail never change, and nor do emptied logs, so they are linked.
pub(super) fn copy_log_aside(log_dir: &Path, log: &Inspection) -> io::Result<PathBuf> {
    let aside = aside(log_dir, highest_aside(log_dir)? + 1);
    fs::create_dir(&aside)?;
    for entry in fs::read_dir(log_dir)? {
        let from = entry?.path();
        let to = aside.join(from.file_name().expect("an entry has a name"));
        let is_sealed = from.extension().is_some_and(|it| it == "seg")
            && log.tail.as_ref().is_none_or(|tail| from < tail.path);
        if is_sealed {
            link_or_copy(&from, &to)?;
        } else if fs::metadata(&from)?.is_file() {
            copy_what_can_be_read(&from, &to)?;
        } else if from.ends_with("emptied") {
            link_tree(&from, &to)?;
        }
    }
    File::open(&aside)?.sync_all()?;
    File::open(log_dir)?.sync_all().map(|()| aside)
}

fn link_or_copy(from: &Path, to: &Path) -> io::Result<()> {
    match fs::hard_link(from, to) {
        Err(error) if tidemark_disk::is_link_refused(&error) => copy_what_can_be_read(from, to),
        linked => linked,
    }
}

fn link_tree(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        return link_or_copy(from, to);
    }
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        link_tree(&from.join(&name), &to.join(name))?;
    }
    File::open(to)?.sync_all()
}

/// The logs that the node has emptied, of the log in `log_dir`.
pub(super) fn emptied_in(log_dir: &Path) -> Result<Vec<Inspection>, tidemark_log::Error> {
    Log::emptied(&(Arc::new(RealDisk) as _), log_dir)
}

fn copy_what_can_be_read(from: &Path, to: &Path) -> io::Result<()> {
    let (from, to) = (File::open(from)?, File::create_new(to)?);
    let (len, mut output) = (from.metadata()?.len(), io::BufWriter::with_capacity(1 << 20, &to));
    for offset in (0..len).step_by(COPIED_BYTES_MAX) {
        let mut block = vec![0; COPIED_BYTES_MAX.min((len - offset) as usize)];
        if from.read_exact_at(&mut block, offset).is_err() {
            block.fill(0);
        }
        output.write_all(&block)?;
    }
    output.flush()?;
    to.sync_all()
}
