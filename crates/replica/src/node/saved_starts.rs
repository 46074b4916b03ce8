//! Tracks which of the starts that this node has [witnessed](crate::safety::rollback) are on its disk.

use std::collections::BTreeMap;

use tidemark_log::Ticket;

use crate::ids::DiskId;
use crate::protocol::status::Stamp;
use crate::saved::identity::Identity;

/// The latest process of each member that this node would still know of after a crash.
///
/// One save at a time is made for them. A member that restarts in a loop would otherwise queue up more
/// saves than a slow disk can make.
pub(crate) struct SavedStarts {
    durable: BTreeMap<DiskId, u64>,
    saving: Option<(Ticket, BTreeMap<DiskId, u64>)>,
}

impl SavedStarts {
    /// For the identity that has just been read from the disk.
    pub fn new(identity: &Identity) -> Self {
        Self { durable: processes(identity), saving: None }
    }

    pub fn has(&self, stamp: Stamp) -> bool {
        self.durable.get(&stamp.disk) == Some(&stamp.process)
    }

    pub fn is_saving(&self) -> bool {
        self.saving.is_some()
    }

    pub fn note_save(&mut self, ticket: Ticket, identity: &Identity) {
        if self.saving.is_none() {
            self.saving = Some((ticket, processes(identity))).filter(|it| it.1 != self.durable);
        }
    }

    /// Returns whether another save is due, for a start that was witnessed meanwhile.
    pub fn handle_durable(&mut self, ticket: Ticket, identity: &Identity) -> bool {
        let Some((_, saved)) = self.saving.take_if(|(save, _)| *save <= ticket) else {
            return false;
        };
        self.durable = saved;
        self.durable != processes(identity)
    }
}

fn processes(identity: &Identity) -> BTreeMap<DiskId, u64> {
    identity.witnessed.iter().map(|(disk, progress)| (*disk, progress.process)).collect()
}
