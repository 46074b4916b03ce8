//! The one number by which the members of a cluster agree on what to write.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The version of a cluster, which its membership carries. It chooses the version of each format.
///
/// A node writes what its cluster's version allows, and not what its build could. Otherwise the first
/// member to be upgraded would write entries that the others cannot apply, and could not go back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// The earliest version at which this build can be a member.
    pub const OLDEST: Self = Self::first();
    /// The earliest at which it serves clients. Version 0.1 could leave the members with different rows, so a cluster
    /// of an earlier version only compares those, and then raises its version.
    pub const OLDEST_SERVED: Self = Self::SECOND;
    /// The latest.
    pub const NEWEST: Self = Self(Self::RELEASED.0 + cfg!(feature = "next-version") as u32);
    /// The latest that is not [made up](crate::made_up).
    pub(crate) const RELEASED: Self = Self::FOURTH;
    /// The first that version 0.1 of the program lacks.
    pub const SECOND: Self = Self(11);
    /// The one that version 0.2 of the program adds.
    pub const THIRD: Self = Self(12);
    /// The first that version 0.2 of the program lacks.
    pub const FOURTH: Self = Self(13);

    /// How many real versions this build has.
    pub(crate) const COUNT: usize = (Self::RELEASED.0 + 1 - Self::OLDEST.0) as usize;

    /// The first version that there was. It is not stored, so data that records none has this one.
    pub const fn first() -> Self {
        Self(10)
    }

    /// The version in an encoded membership, for the state, which reads nothing else of one.
    pub fn of_membership(json: &[u8]) -> Self {
        #[derive(Deserialize)]
        struct Recorded {
            version: ClusterVersion,
        }
        serde_json::from_slice(json).map_or(Self::first(), |it: Recorded| it.version)
    }

    /// Whether it is [the first](Self::first).
    pub fn is_first(&self) -> bool {
        *self == Self::first()
    }
}

impl Default for ClusterVersion {
    /// A disk that belongs to no cluster yet writes only what every cluster allows.
    fn default() -> Self {
        Self::OLDEST
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}
