//! Keeps work in the directory that was examined, whatever its name comes to lead to.
//!
//! A node finds its mount point empty, and its volume is mounted a moment later. If it then created its log by name, it
//! would overwrite the real one. So it opens the directory once, and reaches every file through that descriptor. RocksDB
//! takes only paths, and Linux has one for each descriptor: `/proc/self/fd/N`. Without `/proc`, names are used as they are.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, PoisonError, RwLock};
use std::{fs, io};

const DESCRIPTORS: &str = "/proc/self/fd/";

/// The name of each anchor's directory, by its path. An entry outlives its anchor, since an error may be printed later.
static NAMES: RwLock<BTreeMap<PathBuf, PathBuf>> = RwLock::new(BTreeMap::new());
/// The directories that [`RealDisk`](crate::RealDisk) has locked, by the paths that it was given.
static LOCKED: RwLock<BTreeMap<PathBuf, Arc<Anchor>>> = RwLock::new(BTreeMap::new());

/// An open directory, with a path that leads to it for as long as this exists.
#[derive(Debug)]
pub struct Anchor {
    dir: fs::File,
    path: PathBuf,
}

impl Anchor {
    /// Opens the directory that `dir` leads to now. From then on, [`name_of`] and [`with_names`] know its name.
    pub fn new(dir: &Path) -> io::Result<Self> {
        let (anchor, name) = (Self::open(dir)?, name_of(dir));
        NAMES.write().unwrap_or_else(PoisonError::into_inner).insert(anchor.path.clone(), name);
        Ok(anchor)
    }

    fn open(dir: &Path) -> io::Result<Self> {
        let file = fs::File::options().read(true).custom_flags(libc::O_DIRECTORY).open(dir)?;
        let path = format!("{DESCRIPTORS}{}", file.as_raw_fd()).into();
        let mut anchor = Self { dir: file, path };
        if !anchor.is_at(&anchor.path).unwrap_or(false) {
            dir.clone_into(&mut anchor.path);
        }
        Ok(anchor)
    }

    /// The path to work with. It is not for messages.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether `name` leads to this directory.
    pub fn is_at(&self, name: &Path) -> io::Result<bool> {
        let id = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        match fs::metadata(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            named => Ok(id(named?) == id(self.dir.metadata()?)),
        }
    }
}

/// What the operator calls `path`, which may lie under an [`Anchor`].
pub fn name_of(path: &Path) -> PathBuf {
    let names = NAMES.read().unwrap_or_else(PoisonError::into_inner);
    within(&names, path)
        .map_or_else(|| path.to_owned(), |(name, rest)| name.iter().chain(rest).collect())
}

/// `text` with the name of each [`Anchor`] in place of its path. Every message passes through this on its way out.
pub fn with_names(text: &str) -> Cow<'_, str> {
    with_escaped_names(text, |name| name.display().to_string())
}

/// As [`with_names`], for text in a format such as JSON.
pub fn with_escaped_names(text: &str, escape: impl Fn(&Path) -> String) -> Cow<'_, str> {
    let mut pieces = text.split(DESCRIPTORS);
    let mut named = Cow::from(pieces.next().unwrap_or_default());
    for piece in pieces {
        let rest = piece.trim_start_matches(|it: char| it.is_ascii_digit());
        let path = format!("{DESCRIPTORS}{}", &piece[..piece.len() - rest.len()]);
        named.to_mut().extend([&*escape(&name_of(path.as_ref())), rest]);
    }
    named
}

/// The innermost of `dirs` that has `path`, and the rest of that path.
fn within<'a, 'p, T>(dirs: &'a BTreeMap<PathBuf, T>, path: &'p Path) -> Option<(&'a T, &'p Path)> {
    path.ancestors().find_map(|dir| Some((dirs.get(dir)?, path.strip_prefix(dir).ok()?)))
}

/// A lock on a directory. While it lasts, [`reach`] leads into that directory.
#[derive(Debug)]
pub(crate) struct LockedDir {
    name: PathBuf,
    anchor: Arc<Anchor>,
}

impl LockedDir {
    pub fn take(dir: &Path) -> io::Result<Self> {
        let anchor = Arc::new(Anchor::open(reach(dir).as_ref())?);
        anchor.dir.try_lock()?;
        let mut locked = LOCKED.write().unwrap_or_else(PoisonError::into_inner);
        if locked.contains_key(dir) {
            _ = anchor.dir.unlock();
            return Err(io::ErrorKind::WouldBlock.into());
        }
        locked.insert(dir.to_owned(), anchor.clone());
        Ok(Self { name: dir.to_owned(), anchor })
    }
}

impl Drop for LockedDir {
    fn drop(&mut self) {
        LOCKED.write().unwrap_or_else(PoisonError::into_inner).remove(&self.name);
        // Closing is not enough: a child between fork and exec shares the descriptor.
        _ = self.anchor.dir.unlock();
    }
}

/// A path, and the anchor that keeps it valid.
pub(crate) struct Reached<'a>(Cow<'a, Path>, #[expect(dead_code)] Option<Arc<Anchor>>);

impl AsRef<Path> for Reached<'_> {
    fn as_ref(&self) -> &Path {
        &self.0
    }
}

/// The way to `path` through the locked directory that it is, or lies in.
pub(crate) fn reach(path: &Path) -> Reached<'_> {
    match within(&LOCKED.read().unwrap_or_else(PoisonError::into_inner), path) {
        Some((anchor, rest)) => Reached(anchor.path.join(rest).into(), Some(anchor.clone())),
        None => Reached(path.into(), None),
    }
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use super::*;

    #[test]
    fn an_anchor_stays_with_its_directory_and_messages_have_its_name() {
        let root = tempfile::tempdir().unwrap();
        let (dir, moved) = (root.path().join("dir"), root.path().join("moved"));
        fs::create_dir_all(dir.join("log")).unwrap();
        let outer = Anchor::new(&dir).unwrap();
        let inner = Anchor::new(&outer.path().join("log")).unwrap();
        fs::rename(&dir, &moved).unwrap();
        fs::create_dir_all(dir.join("log")).unwrap();
        fs::write(inner.path().join("file"), "").unwrap();
        assert!(moved.join("log/file").exists() && !outer.is_at(&dir).unwrap());

        let text = format!(
            "{}/file: in {}, /proc/self/fd/",
            inner.path().display(),
            outer.path().display()
        );
        let expected = format!("{0}/log/file: in {0}, /proc/self/fd/", dir.display());
        assert_eq!(with_names(&text), expected);
    }
}
