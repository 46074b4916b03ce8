//! The state's directory, and the one rename that changes which database is live.
//!
//! ```text
//! FORMAT                      the version of this layout and of the files in it
//! DIFFERENCES                 the rows that are known to differ from another member's
//! COMPARED                    how far the server has come in looking for those
//! db-<generation>-<source>/   a database. The one with the highest generation is the state
//! new/                        an empty database that is being created
//! incoming/                   a state that is being received
//! outgoing/<id>/              checkpoints that are being sent
//! damaged/                    a database that failed to open, kept and tried again until it is replaced
//! aside/, aside.2/, ...       states that the node gave up. Only an operator deletes them
//! held/                       a second link to each of the live database's large tables
//! spent/                      a few unused blob files, which the log recycles as segments
//! trash/                      files that are being deleted, slowly
//! ```
//!
//! A database is complete and durable before it gets a `db-` name, and it loses that name before
//! any of it is deleted. So after a crash the highest generation is either the old state or the new
//! one. If it does not open, it is corrupt.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_disk::{Disk, RealDisk};

use crate::error::{At, StoreError};
use crate::files::durable;

/// A database that is live, or has been.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Generation {
    number: u64,
    /// A random number that tells this database's files from files of the same names elsewhere.
    pub source: u64,
    pub path: PathBuf,
}

impl Generation {
    /// The database in `path`, if that has the name of one.
    fn at(path: PathBuf) -> Option<Self> {
        let (number, source) = path.file_name()?.to_str()?.strip_prefix("db-")?.split_once('-')?;
        let (number, source) = (number.parse().ok()?, u64::from_str_radix(source, 16).ok()?);
        Some(Self { number, source, path })
    }
}

/// The directory `DIR/state` of a node.
#[derive(Clone, Debug)]
pub(crate) struct StateDirectory {
    disk: Arc<dyn Disk>,
    root: PathBuf,
}

impl StateDirectory {
    /// Names a directory on the real file system, without touching it.
    pub fn new(root: &Path) -> Self {
        Self::on(Arc::new(RealDisk), root)
    }

    pub fn on(disk: Arc<dyn Disk>, root: &Path) -> Self {
        Self { disk, root: root.to_owned() }
    }

    pub fn disk(&self) -> &Arc<dyn Disk> {
        &self.disk
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    /// Creates the directory and its fixed subdirectories, if they are missing.
    pub fn create(&self) -> Result<(), StoreError> {
        for path in [self.outgoing(), self.held(), self.spent(), self.trash()] {
            self.disk.create_dir_all(&path).at(&path)?;
        }
        durable::sync_dir(&*self.disk, &self.root)?;
        durable::sync_dir(&*self.disk, &self.root.join(".."))
    }

    /// Makes the directories again if they were deleted under a running node, which could
    /// otherwise never install the state that it fetches in place of the lost one.
    pub fn ensure(&self) -> Result<(), StoreError> {
        if !(self.exists(&self.outgoing())? && self.exists(&self.trash())?) {
            self.create()?;
        }
        Ok(())
    }

    pub fn new_database(&self) -> PathBuf {
        self.root.join("new")
    }

    pub fn incoming(&self) -> PathBuf {
        self.root.join("incoming")
    }

    pub fn outgoing(&self) -> PathBuf {
        self.root.join("outgoing")
    }

    pub fn damaged(&self) -> PathBuf {
        self.root.join("damaged")
    }

    pub fn held(&self) -> PathBuf {
        self.root.join("held")
    }

    pub fn spent(&self) -> PathBuf {
        self.root.join("spent")
    }

    pub fn trash(&self) -> PathBuf {
        self.root.join("trash")
    }

    /// Whether this is one of the names in the layout above, apart from what only an operator deletes.
    pub fn is_own_name(name: &str) -> bool {
        let fixed = ["FORMAT", "new", "incoming", "outgoing", "damaged", "held", "spent", "trash"];
        fixed.contains(&name) || Generation::at(name.into()).is_some()
    }

    /// Lists the databases, oldest first.
    pub fn generations(&self) -> Result<Vec<Generation>, StoreError> {
        let mut generations: Vec<_> = durable::list(&*self.disk, &self.root)?
            .into_iter()
            .filter_map(Generation::at)
            .collect();
        generations.sort();
        Ok(generations)
    }

    /// The commit point: makes the database at `from`, whose files are durable, the state.
    pub fn commit(&self, from: &Path) -> Result<Generation, StoreError> {
        let number = self.generations()?.last().map_or(1, |last| last.number + 1);
        let source = fastrand::u64(..);
        let path = self.root.join(format!("db-{number}-{source:016x}"));
        durable::sync_dir(&*self.disk, from)?;
        durable::rename(&*self.disk, from, &path)?;
        Ok(Generation { number, source, path })
    }

    /// Moves the live database, which does not open, to `damaged/`. That leaves no database.
    ///
    /// If `damaged/` is taken, the live one was to replace it. It is deleted if it has no table yet.
    /// Otherwise the log may have been trimmed for it. The one that `is_as_far` as the other then gets `damaged/`,
    /// since mends and recoveries look only there, and the other is set aside.
    pub fn keep_as_damaged(
        &self,
        is_as_far: impl FnOnce(&Path, &Path) -> bool,
        prepare: impl FnOnce(&Path) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        self.create()?;
        let Some(live) = self.only_generation()? else { return Ok(()) };
        if !self.has_damaged()? {
            return durable::rename(&*self.disk, &live.path, &self.damaged());
        }
        let is_table = |file: &PathBuf| file.extension().is_some_and(|it| it == "sst");
        if !durable::list(&*self.disk, &live.path)?.iter().any(is_table) {
            return self.throw_away(&live.path);
        }
        if !is_as_far(&live.path, &self.damaged()) {
            return self.move_aside(&live.path, prepare).map(drop);
        }
        self.move_aside(&self.damaged(), prepare)?;
        durable::rename(&*self.disk, &live.path, &self.damaged())
    }

    /// Stands for `damaged/`, so that it can be opened where it is.
    pub fn damaged_generation(&self) -> Generation {
        Generation { number: 0, source: 0, path: self.damaged() }
    }

    /// Makes `database` the state of a new `aside` directory, and returns that.
    pub fn move_aside(
        &self,
        database: &Path,
        prepare: impl FnOnce(&Path) -> Result<(), StoreError>,
    ) -> Result<PathBuf, StoreError> {
        let aside = self.new_aside(prepare)?;
        Self::on(self.disk.clone(), &aside).commit(database).map(|_| aside)
    }

    /// Returns the live database, and deletes those that it has replaced. Otherwise the newest of them
    /// would become the state once it is moved.
    fn only_generation(&self) -> Result<Option<Generation>, StoreError> {
        let mut generations = self.generations()?;
        let live = generations.pop();
        generations.iter().try_for_each(|replaced| self.throw_away(&replaced.path))?;
        Ok(live)
    }

    /// Moves the live database into a new `aside` directory, which is then a state directory of its
    /// own. `prepare` is called on that directory first. Returns the directory, or `None` if there is
    /// no database.
    ///
    /// `damaged/` goes with it. Otherwise the node's next cluster would replace it, and delete it.
    pub fn set_aside(
        &self,
        prepare: impl FnOnce(&Path) -> Result<(), StoreError>,
    ) -> Result<Option<PathBuf>, StoreError> {
        let Some(live) = self.only_generation()? else {
            let damaged = self.has_damaged()?.then(|| self.damaged());
            return damaged.map(|path| self.move_aside(&path, prepare)).transpose();
        };
        let aside = self.new_aside(prepare)?;
        if self.has_damaged()? {
            let kept = Self::on(self.disk.clone(), &aside).damaged();
            // If a crash just after this step has left one there, that is older and holds more.
            if self.exists(&kept)? {
                self.throw_away(&self.damaged())?;
            } else {
                durable::rename(&*self.disk, &self.damaged(), &kept)?;
            }
        }
        let name = live.path.file_name().expect("a generation is parsed from its name");
        durable::rename(&*self.disk, &live.path, &aside.join(name))?;
        Ok(Some(aside))
    }

    /// Makes a new `aside` directory whose database consists of links to the files of `database`.
    pub fn link_aside(
        &self,
        database: &Path,
        prepare: impl FnOnce(&Path) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let aside = Self::on(self.disk.clone(), &self.new_aside(prepare)?);
        let links = aside.new_database();
        self.throw_away(&links)?;
        self.disk.create_dir_all(&links).at(&links)?;
        for file in durable::list(&*self.disk, database)? {
            let link = links.join(file.file_name().expect("a listed file has a name"));
            durable::link_or_copy(&*self.disk, &file, &link)?;
        }
        aside.commit(&links).map(drop)
    }

    /// Keeps links to those of these `files` that exist in an `aside` directory, and returns that.
    pub fn link_files_aside(&self, files: &[&Path]) -> Result<PathBuf, StoreError> {
        self.new_aside(|aside| {
            let prefix = fastrand::u32(..);
            for file in files {
                if !self.exists(file)? {
                    continue;
                }
                let name = file.file_name().unwrap_or_default().display();
                durable::link_or_copy(
                    &*self.disk,
                    file,
                    &aside.join(format!("{prefix:08x}-{name}")),
                )?;
            }
            durable::sync_dir(&*self.disk, aside)
        })
    }

    /// Saves `bytes` under this `name` in an `aside` directory, and returns the file.
    pub fn write_aside(&self, name: &str, bytes: &[u8]) -> Result<PathBuf, StoreError> {
        let write = |aside: &Path| {
            durable::write(&*self.disk, &aside.join(name), bytes)?;
            durable::sync_dir(&*self.disk, aside)
        };
        Ok(self.new_aside(write)?.join(name))
    }

    /// The databases in the `aside` directories, as far as those can be listed.
    pub fn databases_aside(&self) -> Vec<PathBuf> {
        let is_aside = |path: &PathBuf| path.file_stem().is_some_and(|stem| stem == "aside");
        let names = durable::list(&*self.disk, &self.root).unwrap_or_default();
        let mut databases = Vec::new();
        for aside in names.into_iter().filter(is_aside).map(|it| Self::on(self.disk.clone(), &it)) {
            databases.extend(aside.generations().into_iter().flatten().map(|it| it.path));
            databases.push(aside.damaged());
        }
        databases
    }

    /// Makes the first `aside` directory that has no database, and calls `prepare` on it.
    fn new_aside(
        &self,
        prepare: impl FnOnce(&Path) -> Result<(), StoreError>,
    ) -> Result<PathBuf, StoreError> {
        let mut aside = self.root.join("aside");
        let mut number = 1;
        // A crash can leave one without a database, which is used again.
        while self.exists(&aside)? && !Self::on(self.disk.clone(), &aside).generations()?.is_empty()
        {
            number += 1;
            aside = self.root.join(format!("aside.{number}"));
        }
        self.disk.create_dir_all(&aside).at(&aside)?;
        prepare(&aside)?;
        durable::sync_dir(&*self.disk, &self.root)?;
        Ok(aside)
    }

    /// Moves `path`, if it is there, to the trash.
    pub fn throw_away(&self, path: &Path) -> Result<(), StoreError> {
        self.ensure()?;
        match durable::rename(
            &*self.disk,
            path,
            &self.trash().join(format!("{:016x}", fastrand::u64(..))),
        ) {
            Err(error) if error.is_damage() && !self.exists(path)? => Ok(()),
            moved => moved,
        }
    }

    /// Whether a database that failed to open is kept.
    pub fn has_damaged(&self) -> Result<bool, StoreError> {
        self.exists(&self.damaged())
    }

    fn exists(&self, path: &Path) -> Result<bool, StoreError> {
        durable::exists(&*self.disk, path)
    }
}
