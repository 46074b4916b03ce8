//! What members tell each other about their formats, in the hello that begins a connection.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{BACKUP, CLUSTER, ClusterVersion, ENTRY, Format, PEER, STATE, Versions};

/// The formats that pass between members. Two members must have a version of each in common.
const EXCHANGED: [Format; 5] = [PEER, ENTRY, STATE, BACKUP, OFFERED];

/// The cluster versions that a member offers. It opens a disk of the first too, but meets no program that has only that.
///
/// A node of version 0.1 has missed a sale. It would sell that slot again, whatever the others had found out.
const OFFERED: Format = Format {
    versions: Versions { oldest: ClusterVersion::OLDEST_SERVED.0, ..CLUSTER.versions },
    ..CLUSTER
};

impl Versions {
    fn overlaps(self, other: Self) -> bool {
        self.oldest.max(other.oldest) <= self.newest.min(other.newest)
    }
}

/// The versions that one member can read, by the name of each format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Announcement(BTreeMap<String, Versions>);

impl Announcement {
    /// What this build announces.
    pub fn ours() -> Self {
        Self(EXCHANGED.iter().map(|format| (format.name.to_owned(), format.versions)).collect())
    }

    /// The version of the protocol on a connection with a compatible peer: the latest that both have.
    pub fn common_protocol(&self) -> u32 {
        let theirs = self.0.get(PEER.name).map_or(PEER.versions.oldest, |it| it.newest);
        theirs.min(PEER.versions.newest)
    }

    /// Refuses a peer that has no version of some format in common with this build.
    ///
    /// Otherwise a member could acknowledge entries that it cannot apply, or install a state that
    /// it cannot read. A format that only the peer names is left for the peer to judge.
    pub fn check_compatible(&self) -> Result<(), String> {
        for Format { name, versions: ours, .. } in EXCHANGED {
            let theirs = match self.0.get(name) {
                Some(theirs) if theirs.overlaps(ours) => continue,
                Some(theirs) => theirs.to_string(),
                None => "no version".to_owned(),
            };
            let is_first_release =
                name == OFFERED.name && self.0.get(name).is_some_and(|it| it.newest < ours.oldest);
            let remedy = if is_first_release {
                "Tidemark 0.1 cannot run beside this release, so stop every member, and start \
                 them all with the same one"
            } else {
                "run the same release of Tidemark on every member"
            };
            return Err(format!(
                "it has {theirs} of the {name} format, and this build has {ours}: {remedy}"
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
    fn a_connection_to_a_later_release_uses_our_protocol() {
        assert_eq!(announcing("peer protocol", 10, 99).common_protocol(), PEER.versions.newest);
    }

    #[test]
    fn a_peer_from_before_there_were_cluster_versions_is_refused_for_its_protocol() {
        let mut earlier = announcing("peer protocol", 9, 9);
        earlier.0.remove("cluster");
        assert_eq!(
            earlier.check_compatible().unwrap_err(),
            "it has version 9 of the peer protocol format, and this build has versions 10 to 11: \
             run the same release of Tidemark on every member"
        );
    }

    #[test]
    fn version_0_1_is_refused_by_both_sides_and_the_release_after_it_by_neither() {
        let (first, second) = (announcing("cluster", 10, 10), announcing("cluster", 10, 11));
        assert!(first.check_compatible().unwrap_err().contains("0.1 cannot run beside"));
        assert!(!Announcement::ours().0["cluster"].overlaps(first.0["cluster"]));
        assert_eq!(second.check_compatible(), Ok(()));
    }

    #[test]
    fn a_peer_that_is_too_old_or_too_new_in_any_format_is_refused() {
        for Format { name, versions, .. } in EXCHANGED {
            for version in [versions.oldest - 1, versions.newest + 1] {
                let refusal = announcing(name, version, version).check_compatible().unwrap_err();
                assert!(refusal.contains(&format!("version {version} of the {name}")), "{refusal}");
            }
        }
        assert!(Announcement(BTreeMap::new()).check_compatible().is_err());
    }
}
