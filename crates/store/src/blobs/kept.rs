//! Values that a node has outside its state, and offers to its peers since they may be the last copies.
//!
//! | Where they are | How the last copy gets there |
//! |---|---|
//! | An [emptied log](Reader::keep_emptied) | C has a value in its log alone, and falls behind. It empties that log to follow the leader's |
//! | `damaged/` | C's state does not open, but its blob files are sound |
//! | A state or a log that was set aside | C runs without its volume, and the empty disk gets its seat. When the volume returns, C joins again |
//!
//! Nobody knows whether their entries were committed, so a peer checks each value against its own hash. They
//! may be damaged in any way, and are salvaged if need be.

use std::cell::OnceCell;
use std::path::Path;

use bytes::Bytes;
use tidemark_kv::{Effects, ValueId};
use tidemark_log::{Entry, KeptLog, Reader};

use super::context::BlobContext;
use super::peers::Holding;
use super::search::{SearchedFile, files_in, may_pass};
use super::slot::Slot;
use crate::error::StoreError;

/// What a node has kept, as of one request.
pub(super) struct KeptValues<'a> {
    context: &'a BlobContext,
    /// The emptied logs and `damaged/`, which the next installation deletes.
    until_installed: Vec<Place>,
    /// Whether some of those could not be listed for now.
    may_have_more: bool,
    /// Nothing deletes these, so one that cannot be read need not keep a value from being called lost.
    aside: OnceCell<Vec<Place>>,
}

enum Place {
    Log(Box<KeptLog>),
    File(SearchedFile),
}

impl<'a> KeptValues<'a> {
    pub fn open(context: &'a BlobContext) -> Self {
        let logs = context.log.get().map_or(Ok(Vec::new()), Reader::logs_emptied);
        let mut may_have_more = !logs.as_ref().is_ok_and(|it| it.iter().all(KeptLog::has_list));
        let logs = logs.into_iter().flatten();
        let mut until_installed: Vec<_> = logs.map(|log| Place::Log(log.into())).collect();
        match files_of(context, &context.directory.damaged()) {
            Ok(files) => until_installed.extend(files),
            Err(error) => may_have_more |= may_pass(&error),
        }
        Self { context, until_installed, may_have_more, aside: OnceCell::new() }
    }

    /// Gives a value that passes the checksum with which it was kept.
    pub fn get(&self, id: ValueId, len: u32) -> Holding<Bytes> {
        let mut may_have_it = self.may_have_more;
        for place in &self.until_installed {
            match place.get(id, len, &|_| true) {
                holding @ Holding::Unconfirmed(_) => return holding,
                holding => may_have_it |= holding == Holding::Unreadable,
            }
        }
        if may_have_it {
            return Holding::Unreadable;
        }
        let mut aside = self.aside().iter().map(|place| place.get(id, len, &|_| true));
        aside.find(|it| matches!(it, Holding::Unconfirmed(_))).unwrap_or(Holding::Lacking)
    }

    /// Gives the value that has the hash in `slot`. Another history may have left others with its id.
    pub fn matching(&self, slot: Slot) -> Option<Bytes> {
        let is_it = |place: &Place| match place.get(slot.id, slot.len, &|it| slot.identifies(it)) {
            Holding::Unconfirmed(value) => Some(value),
            _ => None,
        };
        self.until_installed.iter().chain(self.aside()).find_map(is_it)
    }

    fn aside(&self) -> &[Place] {
        self.aside.get_or_init(|| {
            let databases = self.context.directory.databases_aside();
            let files = databases.iter().flat_map(|path| files_of(self.context, path)).flatten();
            let logs = self.context.log.get().map(Reader::logs_aside).unwrap_or_default();
            files.chain(logs.into_iter().map(|log| Place::Log(log.into()))).collect()
        })
    }
}

impl Place {
    fn get(&self, id: ValueId, len: u32, is_wanted: &dyn Fn(&[u8]) -> bool) -> Holding<Bytes> {
        match self {
            Self::Log(log) => value_among(log.entries_at(id.index), (id, len), is_wanted),
            Self::File(file) => match file.get(id, len) {
                Holding::Unconfirmed(value) if !is_wanted(&value) => Holding::Lacking,
                holding => holding,
            },
        }
    }
}

/// What `log` has of the value with this id and length. Its entry may not be committed.
pub(super) fn value_in(log: &Reader, id: ValueId, len: u32) -> Holding<Bytes> {
    value_among(log.entries(id.index, id.index, 0), (id, len), &|_| true)
}

/// Of several entries at one index, that of the latest term is the likeliest to have committed.
fn value_among(
    entries: tidemark_log::Result<Vec<Entry>>,
    (id, len): (ValueId, u32),
    is_wanted: &dyn Fn(&[u8]) -> bool,
) -> Holding<Bytes> {
    let value_of =
        |entry: &Entry| Some(Effects::of(entry).nth(id.ordinal as usize)?.ok()?.content?.1);
    match entries {
        Ok(mut entries) => {
            entries.sort_by_key(|entry| entry.term);
            let mut values = entries.iter().rev().filter_map(value_of);
            let value = values.find(|it| it.len() == len as usize && is_wanted(it));
            value.map_or(Holding::Lacking, Holding::Unconfirmed)
        }
        Err(error) if error.is_read_error() => Holding::Unreadable,
        Err(_) => Holding::Lacking,
    }
}

fn files_of(context: &BlobContext, database: &Path) -> Result<Vec<Place>, StoreError> {
    let files = files_in(context.disk(), database)?.into_iter();
    Ok(files.map(|file| Place::File(SearchedFile::new(file))).collect())
}
