//! Tracks who could detect a disk that was rolled back in place.
//!
//! After a reboot, nothing on such a disk or its machine shows that it is old. Only a *witness*
//! can tell: a peer that has saved how far along the disk once was. If the node finds a majority
//! without a witness, it takes part as an unconfirmed voter, so the simulator must know when that is so.

use tidemark_log::{Index, Meta, Position, Term};
use tidemark_replica::{DiskId, Identity};

/// How far along a disk is. This is read from the JSON that a witness has saved, so that the check
/// does not rest on the replica's own comparison.
#[derive(Clone, Copy, Default, serde::Deserialize)]
struct DurableProgress {
    opens: u64,
    /// The term, and whether the disk has voted in it.
    ballot: (Term, bool),
    #[serde(rename = "settled")]
    durable_commit: Index,
}

impl DurableProgress {
    fn is_ahead_of(self, other: Self) -> bool {
        self.opens > other.opens
            || self.ballot > other.ballot
            || self.durable_commit > other.durable_commit
    }
}

/// A disk that went back in time, with no sign of it on its own machine.
pub struct Rollback {
    disk: DiskId,
    /// What each other disk had saved about it at the time.
    witnesses: Vec<(DiskId, DurableProgress)>,
    /// The most that the disk can have shown before its present process started.
    at_boot: DurableProgress,
}

impl Rollback {
    /// `identities` are the encoded identities on all the disks.
    pub fn new<'a>(disk: DiskId, identities: impl Iterator<Item = &'a [u8]>) -> Self {
        let witnesses = identities.filter_map(|identity| {
            let mut saved: serde_json::Value = serde_json::from_slice(identity).ok()?;
            let progress = saved["witnessed"].get_mut(disk.0.to_string())?.take();
            Some((Identity::decode(identity).ok()?.disk, serde_json::from_value(progress).ok()?))
        });
        Self { disk, witnesses: witnesses.collect(), at_boot: DurableProgress::default() }
    }

    pub fn disk(&self) -> DiskId {
        self.disk
    }

    pub fn note_boot(&mut self, identity: &Identity, meta: &Meta, last: Position) {
        self.at_boot = DurableProgress {
            opens: identity.opens - 1,
            ballot: (meta.term, meta.vote.is_some()),
            durable_commit: last.index.max(identity.doubt.ack_mark().unwrap_or_default().index),
        };
    }

    /// What that disk had witnessed is gone: it was rolled back too, or has seen this one removed.
    pub fn forget_witness(&mut self, witness: DiskId) {
        self.witnesses.retain(|(disk, _)| *disk != witness);
    }

    /// Whether that disk remembers this one further along than it is.
    pub fn is_known_to(&self, witness: DiskId) -> bool {
        self.witnesses.iter().any(|(disk, seen)| *disk == witness && seen.is_ahead_of(self.at_boot))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_witness_that_saw_the_disk_further_along_knows_of_the_rollback() {
        let at_boot =
            DurableProgress { opens: 2, ballot: (Term(3), false), durable_commit: Index(9) };
        let seen = [
            at_boot,
            DurableProgress { opens: 3, ..at_boot },
            DurableProgress { ballot: (Term(3), true), ..at_boot },
            DurableProgress { durable_commit: Index(10), ..at_boot },
        ];
        let witnesses = (0..).map(DiskId).zip(seen).collect();
        let mut rollback = Rollback { disk: DiskId(9), witnesses, at_boot };
        rollback.forget_witness(DiskId(1));
        let known = [0, 1, 2, 3, 4].map(|witness| rollback.is_known_to(DiskId(witness)));
        assert_eq!(known, [false, false, true, true, false]);
    }
}
