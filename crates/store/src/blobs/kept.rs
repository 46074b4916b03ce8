//! Values that a node has outside its state. They may be the last copies, so its own repairs and its peers get them.
//!
//! | Where they are | How the last copy gets there |
//! |---|---|
//! | An [emptied log](Reader::keep_emptied) | C has a value in its log alone, and falls behind. It empties that log to follow the leader's |
//! | `damaged/` | C's state does not open, but its blob files are sound |
//! | A state or a log that was set aside | C runs without its volume, and the empty disk gets its seat. When the volume returns, C joins again |
//!
//! They may be damaged in any way, and are salvaged if need be. A value in `damaged/` counts like one in the
//! state, since this node has applied it, and sets both aside when it leaves its cluster. Nobody knows whether
//! the others were committed in this cluster, so a peer checks each of those against its own hash.

use std::cell::OnceCell;
use std::path::Path;

use bytes::Bytes;
use tidemark_kv::ValueId;
use tidemark_log::{KeptLog, Reader};

use super::context::BlobContext;
use super::logged::{IsWanted, value_among};
use super::peers::Holding;
use super::search::{SearchedFile, files_in, may_pass};
use crate::error::StoreError;
use crate::slot::Slot;

/// What a node has kept, as of one request.
pub(super) struct KeptValues<'a> {
    context: &'a BlobContext,
    /// The files in `damaged/` and the emptied logs, which the next installation deletes.
    damaged: Vec<Place>,
    emptied: Vec<Place>,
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
        let emptied = logs.into_iter().flatten().map(|log| Place::Log(log.into())).collect();
        let damaged = files_of(context, &context.directory.damaged());
        may_have_more |= damaged.as_ref().is_err_and(may_pass);
        let damaged = damaged.unwrap_or_default();
        Self { context, damaged, emptied, may_have_more, aside: OnceCell::new() }
    }

    /// Gives a value that passes the checksum with which it was kept.
    pub fn get(&self, id: ValueId, len: u32) -> Holding<Bytes> {
        match self.before_installation(id, len, &|_| true) {
            Holding::Lacking => self.set_aside(id, len, &|_| true).unwrap_or(Holding::Lacking),
            holding => holding,
        }
    }

    /// Gives the value that has the hash in `slot`. Another history may have left others with its id.
    pub fn matching(&self, slot: Slot) -> Holding<Bytes> {
        let is_it = |value: &[u8]| slot.matches(value);
        let holding = match self.before_installation(slot.id, slot.len, &is_it) {
            none @ (Holding::Lacking | Holding::Unreadable) => {
                self.set_aside(slot.id, slot.len, &is_it).unwrap_or(none)
            }
            found => found,
        };
        if let Holding::Unconfirmed(value) = holding { Holding::Intact(value) } else { holding }
    }

    fn before_installation(
        &self,
        id: ValueId,
        len: u32,
        is_wanted: IsWanted<'_>,
    ) -> Holding<Bytes> {
        let mut may_have_it = self.may_have_more;
        for (number, place) in self.damaged.iter().chain(&self.emptied).enumerate() {
            match place.get(id, len, is_wanted) {
                Holding::Unconfirmed(value) if number < self.damaged.len() => {
                    return Holding::Intact(value);
                }
                holding @ Holding::Unconfirmed(_) => return holding,
                holding => may_have_it |= holding == Holding::Unreadable,
            }
        }
        if may_have_it { Holding::Unreadable } else { Holding::Lacking }
    }

    fn set_aside(&self, id: ValueId, len: u32, is_wanted: IsWanted<'_>) -> Option<Holding<Bytes>> {
        let mut holdings = self.aside().iter().map(|place| place.get(id, len, is_wanted));
        holdings.find(|it| matches!(it, Holding::Unconfirmed(_)))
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
    fn get(&self, id: ValueId, len: u32, is_wanted: IsWanted<'_>) -> Holding<Bytes> {
        match self {
            Self::Log(log) => value_among(log.entries_at(id.index), (id, len), is_wanted),
            Self::File(file) => match file.get(id, len) {
                Holding::Unconfirmed(value) if !is_wanted(&value) => Holding::Lacking,
                holding => holding,
            },
        }
    }
}

fn files_of(context: &BlobContext, database: &Path) -> Result<Vec<Place>, StoreError> {
    let files = files_in(context.disk(), database)?.into_iter();
    Ok(files.map(|file| Place::File(SearchedFile::new(file))).collect())
}
