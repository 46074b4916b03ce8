//! The two ways to refer to a member: by its seat, and by the disk in that seat.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The name of a *seat*: a place in the cluster that stays with an address while disks come and go.
pub type Name = Arc<str>;

/// A member's Raft id. It is random, is never zero, and belongs to the disk rather than the seat,
/// because a replacement disk has made none of the promises of the one before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskId(pub u64);

impl DiskId {
    /// An id that no other disk has.
    pub fn random(rng: &mut fastrand::Rng) -> Self {
        Self(rng.u64(1..))
    }
}

impl fmt::Display for DiskId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}", self.0)
    }
}

impl fmt::Debug for DiskId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
