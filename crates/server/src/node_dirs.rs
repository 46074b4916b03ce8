//! A node's three directories, any of which may be a mount point.
//!
//! A node or a command [anchors](tidemark_disk::Anchor) them before its first look, and from then on works only in those. So it
//! never overwrites or deletes what it has not examined, whatever is mounted meanwhile.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use tidemark_disk::{Anchor, name_of};

use crate::directory_lock::DirectoryLock;

/// The paths by which a data directory, its log and its state are reached. They are valid while a clone of this exists.
#[derive(Clone, Debug)]
pub struct NodeDirs {
    /// The data directory.
    pub root: PathBuf,
    /// The log's directory.
    pub log: PathBuf,
    /// The state's directory.
    pub state: PathBuf,
    /// The name of each that was to be anchored. One that could not be opened has no anchor, and its first use says why.
    anchors: Arc<Vec<(PathBuf, Option<Anchor>)>>,
}

/// The directories that these names lead to at each use.
impl<P: AsRef<Path> + ?Sized> From<&P> for NodeDirs {
    fn from(data_dir: &P) -> Self {
        let root = data_dir.as_ref().to_owned();
        Self { log: root.join("log"), state: root.join("state"), root, anchors: Arc::default() }
    }
}

impl NodeDirs {
    /// The directories that these names lead to now. It creates those that are missing, unless another process has the directory.
    pub fn anchored(data_dir: &Path) -> Self {
        let mut anchors = Vec::new();
        let mut anchor = |dir: PathBuf| {
            let anchor = Anchor::new(&dir).ok();
            let path = anchor.as_ref().map_or(&*dir, Anchor::path).to_owned();
            anchors.push((name_of(&dir), anchor));
            path
        };
        _ = fs::create_dir_all(data_dir);
        let root = anchor(data_dir.to_owned());
        if let Ok(_lock) = DirectoryLock::take(&root) {
            _ = ["log", "state"].map(|name| fs::create_dir(root.join(name)));
        }
        let (log, state) = (anchor(root.join("log")), anchor(root.join("state")));
        Self { root, log, state, anchors: Arc::new(anchors) }
    }

    /// A name that no longer leads to the directory in which the work is done. It waits for the disk.
    pub fn replaced(&self) -> Option<&Path> {
        let is_replaced = |(name, anchor): &&(PathBuf, Option<Anchor>)| match anchor {
            Some(anchor) => anchor.is_at(name).is_ok_and(|is_at| !is_at),
            None => fs::read_dir(name).is_ok(),
        };
        self.anchors.iter().find(is_replaced).map(|(name, _)| &**name)
    }

    /// Fails if a command has worked in other directories than those that the operator now sees.
    pub fn check_in_place(&self) -> io::Result<()> {
        self.replaced().map_or(Ok(()), |name| {
            Err(io::Error::other(format!(
                "{} was mounted, unmounted or replaced while this command ran. The command has worked only in the \
                 directory that was there before, so run it again",
                name.display()
            )))
        })
    }
}
