//! Makes a [staged](crate::Reader::stage_tail) tail the log's last segment.
//!
//! The file gets a segment's name first, and the one save of the list that every open makes then adds it to the
//! log. After a crash before that save it is a free file, and the entries that were cut off are still kept.

use std::path::{Path, PathBuf};

use tidemark_disk::Disk;

use super::survey::Survey;
use crate::cuts::Cuts;
use crate::error::Context;
use crate::format::Salt;
use crate::format::head::{self, Point, Points};
use crate::format::list::{self, List, Segment, SegmentId};
use crate::mirrored::Access;
use crate::scanner::Scanner;
use crate::{Entry, Result, Terms, layout};

/// A staged file that is whole, and continues the log.
#[derive(Debug)]
pub(super) struct StagedTail {
    path: PathBuf,
    salt: Salt,
    points: Points,
    end: u64,
    /// The log's terms once it is attached.
    pub terms: Terms,
}

impl StagedTail {
    /// Reads the tail that was staged for a log with this list. To have none is always safe, so errors count as that.
    pub fn read(disk: &dyn Disk, dir: &Path, list: &List) -> Option<(Self, Vec<Entry>)> {
        let path = layout::staged_tail_path(dir, list.epoch);
        let file = Access::Recover.open(disk, &path).ok()??;
        let mut bytes = vec![0; head::LEN as usize];
        file.read_at(0, &mut bytes).ok()?;
        let (salt, mut terms) = (head::decode_salt(&bytes)?, list.terms.clone());
        let last = head::decode_marks(&bytes, salt).filter(|it| it.mark == terms.last())?.intent?;

        let (first, len) = (terms.last().index + 1, file.stat().ok()?.len);
        let mut scanner = Scanner::new(file, salt, Point { index: first, offset: head::LEN }, len);
        let (mut points, mut entries) = (Points::new(first), Vec::new());
        while entries.is_empty() || terms.last() != last {
            let record = scanner.next().ok()?;
            let record = record.filter(|it| it.header.position.term >= terms.last().term)?;
            terms.push(record.header.position);
            points.offer(record.point(), len);
            entries.push(scanner.entry(record));
        }
        Some((Self { path, salt, points, end: scanner.position().offset, terms }, entries))
    }

    /// Adds the file to the survey's list, which the caller then saves.
    pub fn attach(
        self,
        disk: &dyn Disk,
        dir: &Path,
        survey: &mut Survey,
        cuts: &mut Cuts,
    ) -> Result<()> {
        let (list, names) = (&mut survey.list, disk.list(dir).context("list", dir)?);
        let numbers = names.iter().filter_map(|name| layout::segment_number(name));
        let numbers = numbers.chain(list.numbers()).chain(list.kept.iter().map(|it| it.id.number));
        let id = SegmentId { number: numbers.max().unwrap_or(0) + 1, salt: self.salt };
        disk.rename(&self.path, &layout::segment_path(dir, id.number))
            .context("move", &self.path)?;
        disk.sync_dir(dir).context("sync", dir)?;

        let (after, last) = (list.terms.last().index, self.terms.last().index);
        cuts.record(&list::abandon(&mut list.kept), after)?;
        list.lost_end.take_if(|end| end.is_exact && end.mark.index <= last);
        list.sealed.push(Segment { id, first: after + 1, last, end: self.end });
        list.terms = self.terms;
        survey.indexes.push((id, self.points));
        Ok(())
    }
}

/// Deletes the tails that were not attached. None is valid under a later list, so a failure costs only space.
pub(super) fn discard(disk: &dyn Disk, dir: &Path) {
    let names = disk.list(dir).unwrap_or_default();
    for name in names.iter().filter(|name| layout::is_staged_tail(name)) {
        drop(disk.remove_file(&dir.join(name)));
    }
}
