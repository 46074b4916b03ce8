//! The entries that make a member the only voter of a new cluster, once it has accepted a loss.
//!
//! They are ordinary changes of membership, so its host and every later member apply them as usual.

use std::collections::BTreeSet;

use protobuf::Message;
use raft::eraftpb::{ConfChange, ConfChangeType, ConfState, Entry, EntryType};

use crate::Result;

/// What the membership may be once a log has been applied. A host may have refused any change in it.
pub(crate) struct Seed {
    id: u64,
    is_surely_voter: bool,
    is_joint: bool,
    /// Every id that may be a member.
    members: BTreeSet<u64>,
}

impl Seed {
    /// For the member `id`, from the membership at which its log begins to be applied.
    pub fn new(id: u64, origin: &ConfState) -> Self {
        let groups = [&origin.voters, &origin.voters_outgoing, &origin.learners];
        Self {
            id,
            is_surely_voter: origin.voters.contains(&id),
            is_joint: !origin.voters_outgoing.is_empty(),
            members: groups.into_iter().flatten().copied().collect(),
        }
    }

    /// Takes the log's next entry into account.
    pub fn note(&mut self, entry: &Entry) -> Result<()> {
        let Some(change) = crate::entry::change_in(entry)? else { return Ok(()) };
        if entry.get_entry_type() == EntryType::EntryConfChangeV2 {
            self.is_joint = change.enter_joint().is_some();
        }
        let changed: Vec<u64> = change.changes.iter().map(|it| it.node_id).collect();
        self.is_surely_voter &= !changed.contains(&self.id);
        self.members.extend(changed);
        Ok(())
    }

    /// Every other id that may be a member.
    pub fn others(&self) -> impl Iterator<Item = u64> {
        self.members.iter().copied().filter(|id| ![self.id, raft::INVALID_ID].contains(id))
    }

    /// The first entries of the new cluster, which follow `last_index`.
    pub fn entries(&self, term: u64, last_index: u64) -> Vec<Entry> {
        let mut entries = vec![(EntryType::EntryNormal, Vec::new())];
        if self.is_joint {
            // An empty change leaves a joint configuration.
            entries.push((EntryType::EntryConfChangeV2, Vec::new()));
        }
        if !self.is_surely_voter {
            entries.push(change(ConfChangeType::AddNode, self.id));
        }
        entries.extend(self.others().map(|id| change(ConfChangeType::RemoveNode, id)));
        let place = |((kind, data), index): ((EntryType, Vec<u8>), u64)| {
            let mut entry = Entry { term, index, data: data.into(), ..Entry::default() };
            entry.set_entry_type(kind);
            entry
        };
        entries.into_iter().zip(last_index + 1..).map(place).collect()
    }
}

fn change(kind: ConfChangeType, node_id: u64) -> (EntryType, Vec<u8>) {
    let mut change = ConfChange { node_id, ..ConfChange::default() };
    change.set_change_type(kind);
    (EntryType::EntryConfChange, change.write_to_bytes().expect("a vector takes any message"))
}
