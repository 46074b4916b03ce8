//! Reports the logs and states that this node has *set aside*: moved into a directory called
//! `aside`, so that it could start again from an empty one. The segments from which a repair of the
//! log has taken entries are in `cut-off`, and count too.
//!
//! They may hold the only copy of acknowledged writes, so the node never deletes them. They can be
//! as large as the ledger, so it names them in its log, its status and a metric until an operator
//! does.

use std::collections::HashSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::blocking;
use crate::config::Config;

/// How soon the count follows what is set aside, or what an operator deletes.
const RECOUNT_PERIOD: Duration = Duration::from_secs(30);

/// The latest count of what is set aside. Reading it never waits for the disk.
pub(crate) struct SetAside(watch::Receiver<Arc<Inventory>>);

/// What was set aside at one moment.
#[derive(Default)]
pub(crate) struct Inventory {
    directories: Vec<PathBuf>,
    bytes: u64,
    /// The log's `cut-off` directory and its size, unless it is empty.
    cut_off: Option<(PathBuf, u64)>,
}

impl SetAside {
    /// Counts now, and again in the background. A transfer may set a state aside at any time.
    pub fn watch(parents: [PathBuf; 2], background: &Handle) -> Self {
        let inventory = Inventory::count(&parents);
        for warning in inventory.warning().into_iter().chain(inventory.cut_off_warning(false)) {
            tracing::warn!("{warning}");
        }
        let (sender, receiver) = watch::channel(Arc::new(inventory));
        background.spawn(async move {
            while !sender.is_closed() {
                tokio::time::sleep(RECOUNT_PERIOD).await;
                let parents = parents.clone();
                let count = blocking::run(move || Inventory::count(&parents));
                let Ok(inventory) = count.await else { continue };
                sender.send_replace(Arc::new(inventory));
            }
        });
        Self(receiver)
    }

    pub fn latest(&self) -> Arc<Inventory> {
        self.0.borrow().clone()
    }
}

/// Whether this node's disk holds anything that was set aside.
pub(crate) fn is_any(config: &Config) -> bool {
    !directories(&[config.log_dir(), config.state_dir()]).is_empty()
}

fn directories(parents: &[PathBuf]) -> Vec<PathBuf> {
    let is_aside =
        |path: &PathBuf| path.file_stem().is_some_and(|stem| stem == "aside") && path.is_dir();
    let mut directories: Vec<PathBuf> =
        parents.iter().flat_map(|parent| children(parent)).filter(is_aside).collect();
    directories.sort();
    directories
}

impl Inventory {
    fn count(parents: &[PathBuf]) -> Self {
        let directories = directories(parents);
        let mut counted = HashSet::new();
        let bytes = directories.iter().map(|path| size(path, &mut counted)).sum();
        let cut_off = parents.iter().map(|parent| parent.join("cut-off")).find_map(|path| {
            let bytes = size(&path, &mut counted);
            (bytes > 0).then_some((path, bytes))
        });
        Self { directories, bytes, cut_off }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes + self.cut_off.as_ref().map_or(0, |(_, bytes)| *bytes)
    }

    /// `lacks_nothing` says that the node has caught up, and that its cluster reports no loss.
    pub fn cut_off_warning(&self, lacks_nothing: bool) -> Option<String> {
        let (path, bytes) = self.cut_off.as_ref()?;
        let advice = if lacks_nothing {
            "This node has caught up and its cluster reports no loss, so you may delete it"
        } else {
            "It may hold the only copy of some writes, so keep it until this node has caught up \
             and its cluster reports no loss"
        };
        let (bytes, path) = (ByteSize(*bytes), path.display());
        Some(format!("{path} holds {bytes} that a repair cut off the damaged log. {advice}"))
    }

    pub fn warning(&self) -> Option<String> {
        let names: Vec<_> = self.directories.iter().map(|it| it.display().to_string()).collect();
        (!names.is_empty()).then(|| {
            format!(
                "{} of data that this node gave up is set aside in {}. Delete those directories \
                 once you are sure that you need nothing from them",
                ByteSize(self.bytes),
                names.join(", ")
            )
        })
    }
}

fn children(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// The log and the state share segments through hard links, so each file is counted once.
fn size(path: &Path, counted: &mut HashSet<(u64, u64)>) -> u64 {
    match fs::symlink_metadata(path) {
        Ok(it) if it.is_dir() => children(path).map(|child| size(&child, counted)).sum(),
        Ok(it) if counted.insert((it.dev(), it.ino())) => it.len(),
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_directory_that_was_set_aside_is_named_and_a_shared_file_counts_once() {
        let dir = tempfile::tempdir().unwrap();
        let at = |path: &str| dir.path().join(path);
        let parents = [at("log"), at("state")];
        assert_eq!(Inventory::count(&parents).warning(), None);

        for directory in ["log/aside", "log/aside.2", "state/aside/db", "state/db"] {
            fs::create_dir_all(at(directory)).unwrap();
        }
        for (file, bytes) in [("log/aside/1", 100), ("log/aside.2/1", 20), ("state/db/1", 7)] {
            fs::write(at(file), vec![0; bytes]).unwrap();
        }
        fs::hard_link(at("log/aside/1"), at("state/aside/db/1")).unwrap();
        let inventory = Inventory::count(&parents);
        assert_eq!(inventory.bytes(), 120);
        assert_eq!(inventory.directories, ["log/aside", "log/aside.2", "state/aside"].map(at));
    }

    #[tokio::test(start_paused = true)]
    async fn a_state_that_is_set_aside_after_the_start_is_reported() {
        let dir = tempfile::tempdir().unwrap();
        let parents = ["log", "state"].map(|name| dir.path().join(name));
        let mut set_aside = SetAside::watch(parents, &Handle::current());
        tokio::time::sleep(2 * RECOUNT_PERIOD).await;
        fs::create_dir_all(dir.path().join("state/aside")).unwrap();
        set_aside.0.wait_for(|it| it.warning().is_some()).await.unwrap();
    }

    #[test]
    fn what_a_repair_cut_off_is_counted_and_may_be_deleted_only_once_nothing_is_missing() {
        let dir = tempfile::tempdir().unwrap();
        let (parents, cut_off) = ([dir.path().to_owned()], dir.path().join("cut-off"));
        fs::create_dir(&cut_off).unwrap();
        assert_eq!(Inventory::count(&parents).cut_off_warning(true), None);

        fs::write(cut_off.join("1"), [0; 100]).unwrap();
        let inventory = Inventory::count(&parents);
        assert_eq!((inventory.bytes(), inventory.warning()), (100, None));
        assert!(inventory.cut_off_warning(false).unwrap().contains("keep it"));
        assert!(inventory.cut_off_warning(true).unwrap().contains("you may delete it"));
    }
}
