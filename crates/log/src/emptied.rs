//! Keeps the entries that a reset is about to remove, for a host whose state machine does not have them yet.
//!
//! A follower has entries up to 100 and a snapshot at 50. It falls behind, and resets its log to 900 to
//! follow the leader while it fetches a snapshot. If the other members are lost before that arrives, 51 to
//! 100 would be on no disk.
//!
//! An *emptied log* is a directory under `emptied/` with hard links to the segments, and a list of them. So
//! it takes only a few new blocks, and the log neither shortens nor reuses those files.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_disk::{Disk, OpenMode};

use crate::error::Context;
use crate::format::list::{self, List};
use crate::mirrored::MirroredFile;
use crate::{Error, Index, Inspection, Log, Position, Reader, Result, Term, layout};

/// The name of an emptied log until it is complete and durable.
const UNFINISHED: &str = "new";

/// The files of a copy of a running log. [`Log::inspect`] reads a directory that has them all.
#[derive(Debug)]
pub struct Files {
    /// The name to give to `list`.
    pub list_name: &'static str,
    /// A list of the segments.
    pub list: Vec<u8>,
    /// The path and the used length of each segment. One that the log drops before it is copied reads as damaged.
    pub segments: Vec<(PathBuf, u64)>,
}

impl Reader {
    /// Keeps the written entries after `after` as an emptied log. Call it before a reset, from one thread at
    /// a time. After an error it can be called again.
    pub fn keep_emptied(&self, after: Index) -> Result<()> {
        self.keep_emptied_between(after, Index(u64::MAX))
    }

    /// The same for the segments that end after `after`, and no later than `through`. They make an emptied log of
    /// their own, which can be deleted before that of the later ones.
    pub fn keep_emptied_between(&self, after: Index, through: Index) -> Result<()> {
        let (disk, dir) = (&self.source.disk, &self.source.dir);
        let list = self.list_between(after, through);
        let (base, last) = (list.terms.base(), list.terms.last());
        let parent = dir.join(layout::EMPTIED);
        let finished =
            parent.join(format!("{}-{}-{}-{}", last.index, last.term, base.index, base.term));
        if base == last {
            return Ok(());
        }
        if disk.stat(&finished).is_err() {
            let unfinished = parent.join(UNFINISHED);
            disk.remove_all(&unfinished).context("delete", &unfinished)?;
            disk.create_dir_all(&unfinished).context("create", &unfinished)?;
            for segment in &list.sealed {
                let [from, to] =
                    [dir, &unfinished].map(|it| layout::segment_path(it, segment.id.number));
                match tidemark_disk::link_or_copy(&**disk, &from, &to).map_err(|(_, error)| error) {
                    // The other segments are still worth keeping, and this one reads as damaged.
                    Err(error) if error.kind() == std::io::ErrorKind::NotFound => continue,
                    linked => linked.context("link", &from)?,
                }
                disk.open(&to, OpenMode::Read).and_then(|it| it.sync_all()).context("sync", &to)?;
            }
            // A file that the log dropped before it had its second name may have been reused.
            let terms = self.terms();
            if terms.term(base.index) != Some(base.term)
                || terms.term(last.index) != Some(last.term)
            {
                return Err(Error::NotThere { index: last.index, last: terms.last().index });
            }
            MirroredFile::new(disk, &unfinished, (layout::LIST, list::MAGIC))
                .save(&list.encode())?;
            disk.rename(&unfinished, &finished).context("move", &unfinished)?;
        }
        [&parent, dir].into_iter().try_for_each(|it| disk.sync_dir(it).context("sync", it))
    }

    /// The emptied logs beside this log, as [`Log::emptied`] gives them.
    pub fn emptied(&self) -> Result<Vec<Inspection>> {
        Log::emptied(&self.source.disk, &self.source.dir)
    }

    /// The places and extents of those logs. This reads none of their files.
    pub fn list_emptied(&self) -> Result<Vec<Emptied>> {
        find(&*self.source.disk, &self.source.dir)
    }

    /// Deletes the emptied logs that end no later than `snapshot`, the last entry in the host's snapshot.
    pub fn delete_emptied(&self, snapshot: Index) -> Result<()> {
        let disk = &*self.source.disk;
        for Emptied { last, path, .. } in find(disk, &self.source.dir)? {
            if last.index <= snapshot {
                disk.remove_all(&path).context("delete", &path)?;
            }
        }
        Ok(())
    }

    /// What a copy of the written entries consists of.
    pub fn files(&self) -> Files {
        let list = self.list_between(Index(0), Index(u64::MAX));
        let file =
            |it: &list::Segment| (layout::segment_path(&self.source.dir, it.id.number), it.end);
        Files {
            list_name: layout::LIST[0],
            list: MirroredFile::encode_for_a_copy(list::MAGIC, &list.encode()),
            segments: list.sealed.iter().map(file).collect(),
        }
    }

    /// The list of a closed log that consists of the segments that end after `after`, and no later than `through`.
    fn list_between(&self, after: Index, through: Index) -> List {
        let catalog = self.source.catalog.lock();
        let segments = catalog.sealed.iter().chain(catalog.open.iter().map(|open| &open.segment));
        let segments = segments.filter(|it| it.last > after && it.last >= it.first);
        let (sealed, later): (Vec<_>, Vec<_>) =
            segments.copied().partition(|it| it.last <= through);
        let mut terms = catalog.terms.clone();
        if let Some(last) = sealed.last().filter(|_| !later.is_empty()) {
            terms.truncate_suffix(last.last + 1);
        }
        terms.truncate_prefix(sealed.first().map_or(terms.last().index, |it| it.first - 1));
        List { closed: true, mark: terms.last(), terms, sealed, ..List::default() }
    }
}

impl Log {
    /// The [emptied logs](Reader::keep_emptied) in the directory of a log, with the most up to date first.
    /// Nothing says whether their entries were ever committed.
    pub fn emptied(disk: &Arc<dyn Disk>, dir: &Path) -> Result<Vec<Inspection>> {
        find(&**disk, dir)?.iter().map(|log| Self::inspect(disk.clone(), &log.path)).collect()
    }
}

/// A finished emptied log. Its name repeats its extent, in case it loses its list.
#[derive(Debug)]
pub struct Emptied {
    /// Its directory.
    pub path: PathBuf,
    /// The position before its first entry.
    pub base: Position,
    /// Its last entry.
    pub last: Position,
}

/// The emptied logs in the directory of a log, with the most up to date first.
pub(crate) fn find(disk: &dyn Disk, dir: &Path) -> Result<Vec<Emptied>> {
    let parent = dir.join(layout::EMPTIED);
    let names = match disk.list(&parent) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Vec::new(),
        names => names.context("list", &parent)?,
    };
    let parse = |name: &String| {
        let mut numbers = name.split('-').map(|number| number.parse().ok());
        let mut position =
            || Some(Position { index: Index(numbers.next()??), term: Term(numbers.next()??) });
        Some(Emptied { path: parent.join(name), last: position()?, base: position()? })
    };
    let mut logs: Vec<_> = names.iter().filter_map(parse).collect();
    logs.retain(|log| !disk.stat(&log.path).is_ok_and(|it| !it.is_dir));
    logs.sort_by_key(|log| std::cmp::Reverse(log.last));
    Ok(logs)
}
