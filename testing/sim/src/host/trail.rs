//! The file in which a node keeps its trail. It is never synced, so a power loss takes it.

use std::collections::BTreeMap;

use tidemark_log::Index;
use tidemark_replica::{TrailAction, TrailBytes, TrailOwner};

#[derive(Default)]
pub struct TrailFile {
    owner: Option<TrailOwner>,
    bytes: BTreeMap<u64, u8>,
}

impl TrailFile {
    /// Returns the answer to a read.
    pub fn perform(&mut self, action: TrailAction) -> Option<(Index, TrailBytes)> {
        match action {
            TrailAction::Keep { owner, first, bytes } => {
                if self.owner.replace(owner) != Some(owner) {
                    self.bytes.clear();
                }
                self.bytes.extend((first.0..).zip(bytes));
            }
            TrailAction::Read { owner, through } => {
                let mut bytes = TrailBytes::default();
                for (byte, index) in bytes.iter_mut().rev().zip((0..=through.0).rev()) {
                    let kept = self.bytes.get(&index).filter(|_| self.owner == Some(owner));
                    *byte = kept.copied().unwrap_or_default();
                }
                return Some((through, bytes));
            }
            TrailAction::Drop => *self = Self::default(),
        }
        None
    }
}
