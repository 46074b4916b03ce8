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

use bytes::Bytes;
use tidemark_kv::ValueId;
use tidemark_log::{KeptLog, Reader};

use super::context::BlobContext;
use super::logged::IsWanted;
use super::peers::Holding;
use super::search::{Copies, files_in, may_pass};
use crate::slot::Slot;

/// What a node has kept, as of one request.
pub(super) struct KeptValues<'a> {
    context: &'a BlobContext,
    /// The files in `damaged/` and the emptied logs, which the next installation deletes.
    damaged: Copies,
    emptied: Copies,
    /// Whether some of those could not be listed for now.
    may_have_more: bool,
    /// Nothing deletes these, so one that cannot be read need not keep a value from being called lost.
    aside: OnceCell<Copies>,
}

impl<'a> KeptValues<'a> {
    pub fn open(context: &'a BlobContext) -> Self {
        let logs = context.log.get().map_or(Ok(Vec::new()), Reader::logs_emptied);
        let files = files_in(context.disk(), &context.directory.damaged());
        let may_have_more = !logs.as_ref().is_ok_and(|it| it.iter().all(KeptLog::has_list))
            || files.as_ref().is_err_and(may_pass);
        let damaged = Copies::in_files(files.unwrap_or_default());
        let emptied = Copies::in_kept_logs(logs.unwrap_or_default());
        Self { context, damaged, emptied, may_have_more, aside: OnceCell::new() }
    }

    /// Gives a value that passes the checksum with which it was kept.
    pub fn get(&self, id: ValueId, len: u32) -> Holding<Bytes> {
        match self.before_installation(id, len, &|_| true) {
            Holding::Lacking => {
                self.aside().any(id, len).map_or(Holding::Lacking, Holding::Unconfirmed)
            }
            holding => holding,
        }
    }

    /// Gives the value that has the hash in `slot`. Another history may have left others with its id.
    pub fn matching(&self, slot: Slot) -> Holding<Bytes> {
        match self.before_installation(slot.id, slot.len, &|value| slot.matches(value)) {
            Holding::Intact(value) | Holding::Unconfirmed(value) => Holding::Intact(value),
            none => self.aside().matching(slot).map_or(none, Holding::Intact),
        }
    }

    fn before_installation(
        &self,
        id: ValueId,
        len: u32,
        is_wanted: IsWanted<'_>,
    ) -> Holding<Bytes> {
        let may_have_it = match self.damaged.find(id, len, is_wanted) {
            Holding::Unconfirmed(value) => return Holding::Intact(value),
            none => self.may_have_more || none == Holding::Unreadable,
        };
        match self.emptied.find(id, len, is_wanted) {
            Holding::Lacking if may_have_it => Holding::Unreadable,
            holding => holding,
        }
    }

    fn aside(&self) -> &Copies {
        self.aside
            .get_or_init(|| Copies::set_aside(&self.context.directory, self.context.log.get()))
    }
}
