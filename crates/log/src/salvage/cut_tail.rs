//! Gives a running log's host the entries that a repair has cut off, and takes them back once they are whole.
//!
//! Each of three members finds another bad entry in its tail. All are in doubt, so there is no leader to send
//! those entries again. Their hosts can still fill the gaps from each other.
//!
//! The whole tail is *staged* in a file that no list names, so the log stays as it is. The next open may then
//! [attach](crate::Found::attach_tail) that file.

use std::collections::BTreeMap;
use std::io;

use tidemark_disk::OpenMode;

use super::Source;
use crate::error::Context;
use crate::format::head::{self, MarkBlock};
use crate::format::{BLOCK, OFFSET_MAX, Salt, record};
use crate::{Entry, Error, Index, Position, Reader, Result, layout};

/// The present end of a log that a repair has cut. The entries that were cut off may continue it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cut {
    after: Position,
    epoch: u64,
}

impl Cut {
    /// The log's last position. It may have been reset or have grown, so the host must check that the entries lead through it.
    pub fn after(self) -> Position {
        self.after
    }
}

impl Reader {
    /// The log's end, if it was opened with entries cut off, and has not been truncated since. It reads no file.
    pub fn cut(&self) -> Option<Cut> {
        let catalog = self.source.catalog.lock();
        let cut = Cut { after: catalog.terms.last(), epoch: catalog.epoch };
        (!catalog.cut_at_open.is_empty()).then_some(cut)
    }

    /// The intact entries in the segments that were cut, on both sides of the [cut](Self::cut). The log has held each
    /// of them, and no truncation has removed it. This reads those segments whole.
    pub fn entries_around_cut(&self) -> Result<BTreeMap<Index, Entry>> {
        let (disk, dir) = (&*self.source.disk, &self.source.dir);
        let kept = self.source.catalog.lock().cut_at_open.clone();
        let mut entries = BTreeMap::new();
        for kept in &kept {
            let (path, indexes) = (super::path_of(kept, disk, dir), Index(1)..=kept.last);
            if disk.stat(&path).is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
                continue;
            }
            let source = Source { path, salt: kept.id.salt, start: 0, indexes };
            let (bytes, mut found) = source.read(disk)?;
            found.retain(|record| !record.corrected);
            entries.extend(super::entries_of(bytes, found).into_iter().map(|it| (it.index, it)));
        }
        Ok(entries)
    }

    /// Like [`entries`](Self::entries), but it begins at the first entry that can be read, and also looks
    /// [around the cut](Self::entries_around_cut). The entries may have gaps.
    pub fn held_entries(
        &self,
        from: Index,
        through: Index,
        bytes_max: usize,
    ) -> Result<Vec<Entry>> {
        let mut next = from.max(self.terms().base().index + 1);
        let logged = loop {
            match self.entries(next, through, bytes_max) {
                Err(Error::Damaged { through, .. }) => next = through + 1,
                outcome => break outcome.unwrap_or_default(),
            }
        };
        let first_logged = logged.first().map(|entry| entry.index);
        if first_logged == Some(from) {
            return Ok(logged);
        }
        let (last, mut bytes) = (first_logged.map_or(through, |first| first - 1), 0);
        let is_wanted = |entry: &Entry| {
            let has_room = bytes <= bytes_max;
            bytes += record::len(entry);
            has_room && entry.index <= last
        };
        let (mut kept, end) = (self.entries_around_cut()?, self.terms().last());
        // The log may have gone on with another leader's entries.
        if kept.range(end.index..).next().is_none_or(|(_, it)| it.term != end.term)
            && !self.source.catalog.lock().has_salvageable_suffix()
        {
            return Ok(logged);
        }
        let kept: Vec<_> = kept.split_off(&from).into_values().take_while(is_wanted).collect();
        Ok(if kept.is_empty() { logged } else { kept })
    }

    /// Writes `entries` beside the log, for the next open to [attach](crate::Found::attach_tail). The host must
    /// have proved that they are the very entries which the log had behind `cut`.
    ///
    /// # Panics
    /// If they do not follow the cut without a gap.
    pub fn stage_tail(&self, cut: Cut, entries: &[Entry]) -> Result<()> {
        let disk = &*self.source.disk;
        let bytes = encode_segment(cut.after, entries, Salt(disk.nonce()))?;
        let path = layout::staged_tail_path(&self.source.dir, cut.epoch);
        let write = || -> io::Result<()> {
            let file = disk.open(&path, OpenMode::Create)?;
            file.write_at(0, &bytes)?;
            file.sync()
        };
        // A piece of it would only take the room that the log needs.
        write().inspect_err(|_| drop(disk.remove_file(&path))).context("write", &path)
    }
}

/// A segment whose head has `after` as its mark, and its last entry as its intent.
fn encode_segment(after: Position, entries: &[Entry], salt: Salt) -> Result<Vec<u8>> {
    let end = head::LEN + entries.iter().map(record::len).sum::<usize>() as u64;
    if end > OFFSET_MAX {
        return Err(Error::Config("the entries that were cut off do not fit into one segment"));
    }
    let mut bytes = vec![0; end.next_multiple_of(BLOCK) as usize];
    let (mut offset, mut last) = (head::LEN as usize, after);
    for entry in entries {
        assert!(entry.index == last.index + 1 && entry.term >= last.term, "a tail has no gap");
        record::encode(entry, salt, &mut bytes[offset..offset + record::len(entry)]);
        offset += record::len(entry);
        last = entry.position();
    }
    let block = MarkBlock { mark: after, intent: last, ..MarkBlock::default() }.encode(salt);
    for offset in head::MARK_OFFSETS {
        bytes[offset as usize..][..block.len()].copy_from_slice(&block);
    }
    Ok(bytes)
}
