//! The directory of a backup that is being taken, and the files that it need not be sent.
//!
//! ```text
//! PENDING    the listing that is being received. It becomes `LISTING` once every file is here
//! part       the file that is being received
//! ```
//!
//! Every other file is finished and is in `PENDING`. A file is known by its
//! [fingerprint](Listing::fingerprints), so none is taken for a file of the same name from another
//! node. Nothing here is trusted: the whole backup is read against its checksums at the end,
//! and then opened.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use tidemark_server::api::own::HELD_FILES_MAX;
use tidemark_store::{Checkpoint, FileInfo, Listing};

const PENDING: &str = "PENDING";
const PART: &str = "part";

pub struct Partial {
    dir: PathBuf,
    /// Where the files of an earlier try or of the base are, by their fingerprints.
    held: HashMap<u64, PathBuf>,
    /// The state that most of those are from.
    source: Option<u64>,
    /// The open directory, which is locked against a second run.
    lock: File,
}

impl Partial {
    /// Takes up whatever an earlier try has left in `dir`, and the files of the backup `base`.
    pub fn open(dir: &Path, base: Option<&Path>) -> anyhow::Result<Self> {
        let lock = File::open(dir)?;
        lock.try_lock().with_context(|| format!("another backup is using {}", dir.display()))?;
        let mut partial = Self { dir: dir.to_owned(), held: HashMap::new(), source: None, lock };
        if let Some(base) = base {
            let backup = Checkpoint::load(base).context("--base is not a backup")?;
            partial.hold(base, backup.listing());
        }
        let pending = dir.join(PENDING);
        if dir.join(Checkpoint::LISTING).exists() {
            fs::rename(dir.join(Checkpoint::LISTING), &pending)?;
        }
        if let Some(listing) = fs::read(&pending).ok().and_then(|it| Listing::decode(&it, dir).ok())
        {
            partial.hold(dir, &listing);
        }
        Ok(partial)
    }

    fn hold(&mut self, dir: &Path, listing: &Listing) {
        self.source = Some(listing.source);
        for (file, fingerprint) in listing.fingerprints() {
            let path = dir.join(&file.name);
            let has_room = self.held.len() < HELD_FILES_MAX || self.held.contains_key(&fingerprint);
            if has_room && fs::metadata(&path).is_ok_and(|it| it.len() == file.size) {
                self.held.insert(fingerprint, path);
            }
        }
    }

    /// The state whose node could leave out the most.
    pub fn source(&self) -> Option<u64> {
        self.source
    }

    pub fn fingerprints(&self) -> Vec<u64> {
        self.held.keys().copied().collect()
    }

    /// Forgets the held files, because the node sends every file regardless.
    pub fn hold_nothing(&mut self) {
        self.held.clear();
    }

    /// Deletes the files that are not in `listing`, and returns those that are to come.
    pub fn begin<'a>(
        &self,
        listing: &'a Listing,
        encoded: &[u8],
    ) -> anyhow::Result<Vec<&'a FileInfo>> {
        let kept: HashSet<_> =
            listing.fingerprints().filter_map(|(_, it)| self.held.get(&it)).collect();
        for entry in fs::read_dir(&self.dir)? {
            let path = entry?.path();
            if !kept.contains(&path) && !path.ends_with(PENDING) {
                fs::remove_file(path)?;
            }
        }
        self.lock.sync_all()?;
        let mut part = self.create_part()?;
        io::Write::write_all(&mut part, encoded)?;
        self.keep_part(&part, PENDING)?;

        let missing = listing.fingerprints().filter(|(_, it)| !self.held.contains_key(it));
        Ok(missing.map(|(file, _)| file).collect())
    }

    fn link_or_copy(&self, original: &Path, name: &str) -> io::Result<()> {
        fs::hard_link(original, self.dir.join(name)).or_else(|_| {
            let mut part = self.create_part()?;
            io::copy(&mut File::open(original)?, &mut part)?;
            self.keep_part(&part, name)
        })
    }

    /// Starts a file, which [`Self::keep_part`] must finish before the next is started.
    pub fn create_part(&self) -> io::Result<File> {
        File::create_new(self.dir.join(PART))
    }

    pub fn keep_part(&self, part: &File, name: &str) -> io::Result<()> {
        part.sync_all()?;
        fs::rename(self.dir.join(PART), self.dir.join(name))
    }

    /// Adds the base's files, and makes the directory a backup. That comes last, because copying
    /// them can take hours, and the node does not wait that long for its client.
    pub fn finish(&self, listing: &Listing) -> io::Result<()> {
        for (file, fingerprint) in listing.fingerprints() {
            let held = self.held.get(&fingerprint);
            if let Some(original) = held.filter(|path| **path != self.dir.join(&file.name)) {
                self.link_or_copy(original, &file.name)?;
            }
        }
        fs::rename(self.dir.join(PENDING), self.dir.join(Checkpoint::LISTING))?;
        self.lock.sync_all()
    }
}
