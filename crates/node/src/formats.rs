//! The version of every format that this build stores or sends.
//!
//! `docs/formats.md` describes each format, and says when to raise a version. Members announce
//! these ranges to each other in the hello that begins a connection.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// The messages between members, including those of a state transfer.
pub const PEER: Format = Format::new("peer protocol", 2, 2);
/// The kinds of log entry, and the encoding of each kind's payload.
pub const ENTRY: Format = Format::new("entry", 1, 1);
/// The state directory, which is also what a state transfer and a backup carry.
pub const STATE: Format = Format::new("state", 2, 2);

/// The formats that pass between members. Two members must have a version of each in common.
const EXCHANGED: [Format; 3] = [PEER, ENTRY, STATE];

/// A format, with the versions of it that this build can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Format {
    name: &'static str,
    versions: Versions,
}

impl Format {
    const fn new(name: &'static str, oldest: u32, newest: u32) -> Self {
        Self { name, versions: Versions { oldest, newest } }
    }
}

/// An inclusive range of versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Versions {
    oldest: u32,
    newest: u32,
}

impl Versions {
    fn overlaps(self, other: Self) -> bool {
        self.oldest.max(other.oldest) <= self.newest.min(other.newest)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.oldest == self.newest {
            write!(out, "version {}", self.newest)
        } else {
            write!(out, "versions {} to {}", self.oldest, self.newest)
        }
    }
}

/// The versions that one member can read, by the name of each format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Announcement(BTreeMap<String, Versions>);

impl Announcement {
    /// What this build announces.
    pub fn ours() -> Self {
        Self(EXCHANGED.iter().map(|format| (format.name.to_owned(), format.versions)).collect())
    }

    /// Refuses a peer that has no version of some format in common with this build.
    ///
    /// Otherwise a member could acknowledge entries that it cannot apply, or install a state that
    /// it cannot read. A format that only the peer names is left for the peer to judge.
    pub fn check_compatible(&self) -> Result<(), String> {
        for Format { name, versions: ours } in EXCHANGED {
            let theirs = match self.0.get(name) {
                Some(theirs) if theirs.overlaps(ours) => continue,
                Some(theirs) => theirs.to_string(),
                None => "no version".to_owned(),
            };
            return Err(format!(
                "it has {theirs} of the {name} format, and this build has {ours}: \
                 run the same release of Tidemark on every member"
            ));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn announcing(name: &str, oldest: u32, newest: u32) -> Announcement {
        let mut announcement = Announcement::ours();
        announcement.0.insert(name.to_owned(), Versions { oldest, newest });
        announcement
    }

    #[test]
    fn a_peer_is_accepted_if_every_format_has_a_version_in_common() {
        assert_eq!(Announcement::ours().check_compatible(), Ok(()));
        assert_eq!(announcing("entry", 1, 99).check_compatible(), Ok(()));
        assert_eq!(announcing("a format of the future", 7, 7).check_compatible(), Ok(()));
    }

    #[test]
    fn a_peer_that_is_too_old_or_too_new_in_any_format_is_refused() {
        for Format { name, versions } in EXCHANGED {
            for version in [versions.oldest - 1, versions.newest + 1] {
                let refusal = announcing(name, version, version).check_compatible().unwrap_err();
                assert!(refusal.contains(&format!("version {version} of the {name}")), "{refusal}");
            }
        }
        assert!(Announcement(BTreeMap::new()).check_compatible().is_err());
    }
}
