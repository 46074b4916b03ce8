//! Describes a stopped log. It takes no lock, changes nothing, and tolerates any damage.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_disk::Disk;

use super::survey::Survey;
use super::verdict::{self, Evidence, Tail, Verdict};
use crate::catalog::Catalog;
use crate::cuts::Cuts;
use crate::error::Context;
use crate::format::list::LostEnd;
use crate::format::meta::{self, MetaRecord};
use crate::mirrored::{Access, MirroredFile};
use crate::mutex::Mutex;
use crate::{Entry, Error, Index, Meta, Mode, Position, Reader, Result, Terms, layout};

/// What [`Log::inspect`](crate::Log::inspect) saw.
#[derive(Debug)]
#[non_exhaustive]
pub struct Inspection {
    /// The term, the vote and the host's record, unless both copies are unreadable.
    pub meta: Option<Meta>,
    /// The copies of the meta record and of the list of segments that are missing or damaged, and those of the
    /// record of truncations that are damaged.
    pub unreadable_copies: Vec<PathBuf>,
    /// The extent and terms of the correct prefix.
    pub terms: Terms,
    /// Where the last entry ends, if there is one.
    pub tail: Option<Tail>,
    /// What an open would say if it had no runtime copy.
    pub verdict: Verdict,
    /// The log had been synced at least this far.
    pub synced_mark: Position,
    /// The [intent](crate::Found::intent) that an open would find if it had no runtime copy.
    pub intent: Option<Position>,
    /// The mode in which it was last opened.
    pub mode: Mode,
    /// Whether it was closed cleanly.
    pub closed: bool,
    /// How many segments hold entries.
    pub segments: usize,
    /// Whether a repair has ended it at a bad record, and has yet to put the rest into `cut-off`.
    pub is_being_cut: bool,
    /// Reads the entries.
    pub reader: Reader,
    pub(crate) lost_end: Option<LostEnd>,
}

impl Inspection {
    pub(crate) fn take(disk: Arc<dyn Disk>, dir: &Path) -> Result<Self> {
        let names = disk.list(dir).context("list", dir)?;
        let files = (layout::META, meta::MAGIC);
        let (meta_files, record) =
            MirroredFile::read(&disk, dir, files, Access::Inspect, MetaRecord::decode)?;
        let mut survey = Survey::take(&disk, dir, record.as_ref(), Access::Inspect)?;
        let tail = survey.tail(dir);
        let term = record.as_ref().map(|record| record.meta.term).unwrap_or_default();
        let (exact_mark, intent) = (survey.exact_mark(), survey.unmet_intent(term));
        let (list, unreadable, tear) = (&survey.list, survey.unreadable.take(), survey.tear.take());
        let verdict = verdict::judge(Evidence {
            last: list.terms.last().index,
            exact_mark,
            synced_mark: list.mark,
            unreadable: unreadable.filter(|_| names.iter().any(|name| layout::is_log_file(name))),
            mode: list.mode,
            tear,
        });
        survey.note_verdict(&verdict, record.as_ref());
        let Survey { list, list_files, .. } = survey;
        let is_being_cut = list.kept_in_place().next().is_some();
        let damaged_cuts = Cuts::inspect(&disk, dir)?.damaged_copies();
        Ok(Self {
            meta: record.map(|record| record.meta),
            unreadable_copies: [meta_files.unreadable, list_files.unreadable, damaged_cuts]
                .concat(),
            terms: list.terms.clone(),
            tail,
            verdict,
            synced_mark: list.mark,
            lost_end: list.lost_end,
            intent,
            mode: list.mode,
            closed: list.closed,
            segments: list.sealed.len(),
            is_being_cut,
            reader: Reader::new(disk, dir.to_owned(), 0, Arc::new(Mutex::new(Catalog::new(list)))),
        })
    }

    /// How far the log had reached before a repair cut off its damaged end, unless it has gone on since.
    pub fn reached_before_repair(&self) -> Option<Position> {
        self.lost_end.map(|end| end.mark)
    }

    /// Every entry in order. A damaged range yields one error, and then the entries behind it.
    pub fn entries(&self) -> impl Iterator<Item = Result<Entry>> + use<> {
        let (reader, last) = (self.reader.bulk(), self.terms.last().index);
        let mut next: Index = self.terms.base().index + 1;
        let batches = std::iter::from_fn(move || {
            let batch = (next <= last).then(|| reader.entries(next, next + 65_535, 4 << 20))?;
            next = match &batch {
                Ok(entries) => next + entries.len() as u64,
                Err(Error::Damaged { through, .. }) => *through + 1,
                Err(_) => last + 1,
            };
            Some(batch)
        });
        batches.flat_map(|batch| match batch {
            Ok(entries) => entries.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        })
    }
}
