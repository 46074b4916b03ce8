//! The version of every format that a Tidemark server stores or sends, in one table.
//!
//! `docs/formats.md` describes each format, and says when to raise a version. The files of the log
//! are the exception: `tidemark-log` is a library that stands alone, and checks its own version.

mod announcement;
mod cluster_version;
pub mod made_up;

use std::fmt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

pub use self::announcement::Announcement;
pub use self::cluster_version::ClusterVersion;

// Each has the oldest version that is read, and the one that is written at each cluster version.

/// The messages between members, including those of a state transfer.
pub const PEER: Format = Format::new("peer protocol", 10, [10, 10, 10, 11]);
/// The kinds of log entry, and the encoding of each kind's payload.
pub const ENTRY: Format = Format::new("entry", 2, [5, 5, 6, 6]);
/// The record that a node keeps beside its term and vote.
pub const IDENTITY: Format = Format::new("identity", 1, [3, 3, 3, 3]);
/// The state directory, whose files are also what a state transfer and a backup carry. It rises with every
/// cluster version, because that is what keeps an old program from a state that has a later membership.
pub const STATE: Format = Format::new("state", 2, [5, 6, 7, 8]);
/// The list of files that heads a backup or a state transfer.
pub const BACKUP: Format = Format::new("backup", 1, [2, 2, 2, 2]);
/// An archive's manifests, pages and runs. None is written before the third cluster version.
pub const ARCHIVE: Format = Format::new("archive", 1, [1, 1, 1, 1]);

/// The cluster's version itself, which is checked and announced like that of a format.
const CLUSTER: Format = Format::new(
    "cluster",
    ClusterVersion::OLDEST.0,
    [
        ClusterVersion::OLDEST.0,
        ClusterVersion::SECOND.0,
        ClusterVersion::THIRD.0,
        ClusterVersion::FOURTH.0,
    ],
);

/// A format, with the versions of it that this build can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Format {
    name: &'static str,
    versions: Versions,
    written: [u32; ClusterVersion::COUNT],
}

impl Format {
    const fn new(name: &'static str, oldest: u32, written: [u32; ClusterVersion::COUNT]) -> Self {
        let made_up = ClusterVersion::NEWEST.0 - ClusterVersion::RELEASED.0;
        let newest = written[ClusterVersion::COUNT - 1] + made_up;
        Self { name, versions: Versions { oldest, newest }, written }
    }

    /// The version that a member of a cluster of that version writes. A cluster version that this build
    /// lacks counts as the nearest that it has. [`ClusterVersion::check`] refuses to serve at one.
    pub const fn written_at(self, cluster: ClusterVersion) -> u32 {
        let column = cluster.0.saturating_sub(ClusterVersion::OLDEST.0) as usize;
        if column < ClusterVersion::COUNT { self.written[column] } else { self.versions.newest }
    }

    /// Refuses a `version`, found in `place`, that this build cannot read.
    ///
    /// Call this only with a version that has passed a checksum. Otherwise a flipped bit would
    /// stop a node that could have repaired itself.
    pub fn check(self, version: u32, place: &Path) -> Result<(), UnknownFormat> {
        if (self.versions.oldest..=self.versions.newest).contains(&version) {
            return Ok(());
        }
        Err(UnknownFormat { format: self, version, place: place.to_owned() })
    }
}

impl ClusterVersion {
    /// The version of a cluster whose state has that version, which this build reads.
    pub fn of_state(version: u32) -> Self {
        let mut all = (Self::OLDEST.0..=Self::NEWEST.0).map(Self);
        all.find(|it| STATE.written_at(*it) >= version).unwrap_or(Self::NEWEST)
    }

    /// Refuses a version, found in `place`, at which this build cannot be a member.
    pub fn check(self, place: &Path) -> Result<(), UnknownFormat> {
        CLUSTER.check(self.0, place)
    }
}

/// An inclusive range of versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Versions {
    oldest: u32,
    newest: u32,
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

/// Intact data in a version that this build cannot read. It must never be treated as corruption:
/// another release can read it, and it may be the only copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnknownFormat {
    format: Format,
    version: u32,
    place: PathBuf,
}

impl fmt::Display for UnknownFormat {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { format: Format { name, versions, .. }, version, place } = self;
        let remedy = if *version > versions.newest {
            "A newer release of Tidemark wrote it: use that release, or a later one"
        } else {
            "An older release of Tidemark wrote it: use that release, and copy the keys with a \
             client to a new cluster that runs this one"
        };
        write!(
            out,
            "{} has version {version} of the {name} format, and this build reads {versions}. \
             It is not damaged, and has not been changed. {remedy}",
            place.display()
        )
    }
}

impl std::error::Error for UnknownFormat {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_outside_the_range_is_refused_with_the_release_to_use() {
        let check = |version| {
            Format::new("test", 2, [3; ClusterVersion::COUNT]).check(version, Path::new("here"))
        };
        assert_eq!((check(2), check(3)), (Ok(()), Ok(())));
        assert!(check(1).unwrap_err().to_string().contains("An older release"));
        assert!(check(4).unwrap_err().to_string().contains("A newer release"));
    }

    #[test]
    fn the_version_of_a_state_tells_that_of_its_cluster() {
        for cluster in (ClusterVersion::OLDEST.0..=ClusterVersion::NEWEST.0).map(ClusterVersion) {
            assert_eq!(ClusterVersion::of_state(STATE.written_at(cluster)), cluster);
        }
        assert_eq!(ClusterVersion::of_state(2), ClusterVersion::OLDEST);
        let of = |json: &str| ClusterVersion::of_membership(json.as_bytes()).0;
        assert_eq!([of(r#"{"members":[]}"#), of(r#"{"version":12,"members":[]}"#)], [10, 12]);
    }

    #[test]
    fn the_documented_table_has_the_same_versions() {
        let document = include_str!("../../../docs/formats.md");
        for Format { name, versions, .. } in
            [CLUSTER, PEER, ENTRY, IDENTITY, STATE, BACKUP, ARCHIVE]
        {
            let row = format!("| {name} | {} | {} |", versions.oldest, versions.newest);
            assert!(document.contains(&row), "docs/formats.md lacks the row `{row}`");
        }
    }
}
