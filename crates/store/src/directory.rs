//! The state's directory, and the one rename that changes which database is live.
//!
//! ```text
//! FORMAT                      the version of all this; see `version`
//! db-<generation>-<source>/   a database. The highest generation is the state
//! new/                        an empty database in the making
//! incoming/                   a checkpoint being received
//! outgoing/<id>/              checkpoints being sent
//! damaged/                    a database that would not open, until a replacement is under way
//! aside/, aside.2/, ...       states that the node gave up. Only an operator deletes them
//! held/                       a second link to each of the live database's large files
//! spent/                      a few dead files of values, for the log to write over
//! trash/                      being deleted, slowly
//! ```
//!
//! A database is complete and durable before it gets a `db-` name, and loses that name before
//! any of it is deleted. So after a crash the highest generation is the old state or the new one,
//! and if it does not open, it is damaged.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use crate::StoreError;
use crate::error::At;

/// A database that has been live.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Generation {
    number: u64,
    pub source: u64,
    pub path: PathBuf,
}

#[derive(Clone, Debug)]
pub(crate) struct StateDirectory(pub PathBuf);

impl StateDirectory {
    pub fn create(root: &Path) -> Result<Self, StoreError> {
        let directory = Self(root.to_owned());
        for path in [directory.outgoing(), directory.held(), directory.spent(), directory.trash()] {
            fs::create_dir_all(&path).at(&path)?;
        }
        sync(root)?;
        sync(&root.join(".."))?;
        Ok(directory)
    }

    /// Makes the directories again if they were deleted under a running node, which could
    /// otherwise never install the state that it fetches in place of the lost one.
    pub fn ensure(&self) -> Result<(), StoreError> {
        if !(self.outgoing().exists() && self.trash().exists()) {
            Self::create(&self.0)?;
        }
        Ok(())
    }

    pub fn new_database(&self) -> PathBuf {
        self.0.join("new")
    }

    pub fn incoming(&self) -> PathBuf {
        self.0.join("incoming")
    }

    pub fn outgoing(&self) -> PathBuf {
        self.0.join("outgoing")
    }

    pub fn damaged(&self) -> PathBuf {
        self.0.join("damaged")
    }

    pub fn held(&self) -> PathBuf {
        self.0.join("held")
    }

    pub fn spent(&self) -> PathBuf {
        self.0.join("spent")
    }

    pub fn trash(&self) -> PathBuf {
        self.0.join("trash")
    }

    /// Oldest first.
    pub fn generations(&self) -> Result<Vec<Generation>, StoreError> {
        let parse = |path: PathBuf| {
            let (number, source) =
                path.file_name()?.to_str()?.strip_prefix("db-")?.split_once('-')?;
            let (number, source) = (number.parse().ok()?, u64::from_str_radix(source, 16).ok()?);
            Some(Generation { number, source, path })
        };
        let mut generations: Vec<_> = list(&self.0)?.into_iter().filter_map(parse).collect();
        generations.sort();
        Ok(generations)
    }

    /// The commit point: makes the database at `from`, whose files are durable, the state.
    pub fn commit(&self, from: &Path) -> Result<Generation, StoreError> {
        let number = self.generations()?.last().map_or(1, |last| last.number + 1);
        let source = fastrand::u64(..);
        let path = self.0.join(format!("db-{number}-{source:016x}"));
        sync(from)?;
        rename(from, &path)?;
        Ok(Generation { number, source, path })
    }

    /// Moves the live database into a new `aside` directory, which is then a state directory of its
    /// own. Returns that directory, or `None` if there is no database.
    pub fn set_aside(&self) -> Result<Option<PathBuf>, StoreError> {
        let mut generations = self.generations()?;
        let Some(live) = generations.pop() else { return Ok(None) };
        // Otherwise the newest of these would become the state.
        generations.iter().try_for_each(|replaced| self.throw_away(&replaced.path))?;

        let mut aside = self.0.join("aside");
        let mut number = 1;
        // A crash before the rename below leaves one without a database, which is used again.
        while aside.exists() && !Self(aside.clone()).generations()?.is_empty() {
            number += 1;
            aside = self.0.join(format!("aside.{number}"));
        }
        fs::create_dir_all(&aside).at(&aside)?;
        // It may be opened years later, by another release.
        crate::format::write_marker(&aside)?;
        sync(&self.0)?;
        let name = live.path.file_name().expect("a generation is parsed from its name");
        rename(&live.path, &aside.join(name))?;
        Ok(Some(aside))
    }

    /// Moves `path`, if it is there, to the trash.
    pub fn throw_away(&self, path: &Path) -> Result<(), StoreError> {
        self.ensure()?;
        match rename(path, &self.trash().join(format!("{:016x}", fastrand::u64(..)))) {
            Err(error) if error.is_damage() && !path.exists() => Ok(()),
            moved => moved,
        }
    }
}

pub(crate) fn list(directory: &Path) -> Result<Vec<PathBuf>, StoreError> {
    let paths = fs::read_dir(directory).at(directory)?.map(|entry| Ok(entry?.path()));
    paths.collect::<std::io::Result<_>>().at(directory)
}

pub(crate) fn sync(directory: &Path) -> Result<(), StoreError> {
    File::open(directory).and_then(|file| file.sync_all()).at(directory)
}

/// Renames durably: the new name is there after a power cut, and the old one is not.
pub(crate) fn rename(from: &Path, to: &Path) -> Result<(), StoreError> {
    fs::rename(from, to).at(from)?;
    let mut parents: Vec<_> = [to, from].into_iter().filter_map(Path::parent).collect();
    parents.dedup();
    parents.into_iter().try_for_each(sync)
}

/// Writes a file and flushes it. Its name is durable once its directory is synced.
pub(crate) fn write(path: &Path, bytes: &[u8]) -> Result<(), StoreError> {
    let mut file = File::create(path).at(path)?;
    file.write_all(bytes).and_then(|()| file.sync_all()).at(path)
}
