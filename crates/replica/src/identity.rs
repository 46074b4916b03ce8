//! What a disk knows about itself. The log saves it with the term and vote, as `Meta::host`.
//!
//! The names in the JSON are a stored format, and do not follow the names in the code.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_formats::{ENTRY, IDENTITY, UnknownFormat};
use tidemark_log::{Index, Mode, Position, Term};

use crate::doubt::Doubt;
use crate::ids::{DiskId, Name};
use crate::membership::Membership;
use crate::progress::DurableProgress;

/// What the next boot must do before the node can take part again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rejoin {
    /// Take a new id and keep the data: it is right, but the disk may have forgotten promises.
    NewId,
    /// Set the log and the state aside as well: they are not this cluster's history.
    Wipe,
    /// Refuse to start: an operator's recovery was interrupted, and has to be run again.
    Recovering,
}

/// Acknowledged writes that may be lost: to a relaxed majority's power loss, or because an operator
/// accepted it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Loss {
    /// The term in which the cluster went on.
    pub term: Term,
    /// The first revision that may be gone.
    pub from: Index,
    /// The last one. No write will ever have a revision in this range again.
    pub through: Index,
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "the cluster may have lost writes before term {}: any write acknowledged with a \
             revision from {} to {} is gone, and those revisions are void",
            self.term, self.from, self.through
        )
    }
}

/// What `recover --adopt` gives back to a directory that was moved on purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerIdentity {
    /// Its id.
    pub disk: DiskId,
    /// Its vote, in the term that is still on the disk.
    pub vote: Option<u64>,
    /// Its ack mark, if it was in doubt.
    #[serde(rename = "doubt")]
    pub ack_mark: Option<Position>,
}

/// A disk's record of who it is, which cluster it belongs to, and what it may have lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// The seat that this disk was started for.
    pub name: Name,
    /// This disk's id.
    pub disk: DiskId,
    /// Who it was until it was taken for a copy, for as long as the new id has not joined.
    pub former: Option<FormerIdentity>,
    /// How often it has been opened. Peers ignore what an earlier open sent.
    pub opens: u64,
    /// Whether it has ever held anything. A used disk never helps to create a cluster.
    #[serde(rename = "used")]
    pub ever_used: bool,
    /// Whether this id has ever been a member. An id joins only once.
    #[serde(rename = "seated")]
    pub has_joined: bool,
    /// The newest membership known to be committed; it is empty until there is a cluster.
    pub membership: Membership,
    /// Memberships in the log that are not yet known to be committed. With them here, a restart
    /// never has to search the log.
    pub pending: Vec<Membership>,
    /// The names of the members past and present, and those that were on the command line at any
    /// change of membership. So a removed member is known for one after a restart.
    #[serde(default)]
    pub(crate) known_names: BTreeSet<Name>,
    /// What it may have lost.
    #[serde(flatten)]
    pub doubt: Doubt,
    /// How far along each other member has been seen.
    pub(crate) witnessed: BTreeMap<DiskId, DurableProgress>,
    /// The latest loss that the cluster has reported.
    pub loss: Option<Loss>,
    /// Whom the state is being fetched from, so that a restart resumes with the same donor.
    pub donor: Option<Name>,
    /// The [id](crate::RecoveryEpoch::id) of a recovery that ran while this node's cluster was working. This
    /// node never joins that recovery by itself.
    #[serde(default)]
    pub outlived: Option<DiskId>,
    /// When this disk last took entries from a working leader, in microseconds since 1970. It is
    /// saved within a few seconds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wrote_at: Option<u64>,
    /// What the next boot must do.
    #[serde(rename = "renewal")]
    pub rejoin: Option<Rejoin>,
}

/// The two fields that every version of the identity record has, beside its own.
#[derive(Serialize, Deserialize)]
#[serde(default)]
struct RecordedVersions {
    version: u32,
    /// No entry in the log has a later version. So a node need not read its whole log to find out.
    entry_version: u32,
}

impl Default for RecordedVersions {
    /// What the last builds that recorded no versions wrote.
    fn default() -> Self {
        Self { version: 1, entry_version: 2 }
    }
}

impl Identity {
    /// The identity of a disk that belongs to no cluster yet.
    pub fn blank(name: Name, disk: DiskId, used: bool) -> Self {
        Self {
            name,
            disk,
            former: None,
            opens: 0,
            ever_used: used,
            has_joined: false,
            membership: Membership::default(),
            pending: Vec::new(),
            known_names: BTreeSet::new(),
            doubt: Doubt::default(),
            witnessed: BTreeMap::new(),
            loss: None,
            donor: None,
            outlived: None,
            wrote_at: None,
            rejoin: None,
        }
    }

    /// Becomes a disk that has promised nothing, with the same data.
    pub(crate) fn take_new_id(&mut self, name: Name, disk: DiskId, vote: Option<u64>) {
        let ack_mark = self.doubt.give_up_ack_mark();
        if name != self.name {
            self.former = None;
        } else if self.has_joined {
            self.former = Some(FormerIdentity { disk: self.disk, vote, ack_mark });
        }
        self.name = name;
        self.disk = disk;
        self.ever_used = true;
        self.has_joined = false;
        self.rejoin = None;
    }

    /// The highest index that another member has been seen to hold as committed.
    pub fn seen_committed(&self, member: DiskId) -> Option<Index> {
        self.witnessed.get(&member).map(|progress| progress.durable_commit)
    }

    /// Whether this disk may hold writes of its own epoch. They follow the membership that establishes
    /// the epoch, which this disk may hold without knowing that it is committed.
    pub fn epoch_may_have_taken_writes(&self) -> bool {
        self.membership.is_established() || self.pending.iter().any(Membership::is_established)
    }

    /// The cluster's durability mode, once there is a cluster.
    pub fn mode(&self) -> Option<Mode> {
        self.membership.cluster.map(|cluster| cluster.mode)
    }

    /// Encodes it as JSON, so that a person can read it and a later version can add to it.
    pub fn encode(&self) -> Bytes {
        #[derive(Serialize)]
        struct Record<'a> {
            #[serde(flatten)]
            versions: RecordedVersions,
            #[serde(flatten)]
            identity: &'a Identity,
        }
        let versions =
            RecordedVersions { version: IDENTITY.newest(), entry_version: ENTRY.newest() };
        serde_json::to_vec(&Record { versions, identity: self })
            .expect("an identity has no value that JSON lacks")
            .into()
    }

    /// Refuses an encoded identity, found in `place`, if this build cannot read it or the entries
    /// that were written under it. JSON alone would not: it ignores the fields that it lacks.
    pub fn check_format(bytes: &[u8], place: &Path) -> Result<(), UnknownFormat> {
        // Without versions to read, it is for `decode` to say what is wrong.
        let Ok(recorded) = serde_json::from_slice::<RecordedVersions>(bytes) else { return Ok(()) };
        IDENTITY.check(recorded.version, place)?;
        ENTRY.check(recorded.entry_version, place)
    }

    /// The reverse of [`Identity::encode`]. Call [`Identity::check_format`] first.
    pub fn decode(bytes: &[u8]) -> Result<Self, serde_json::Error> {
        serde_json::from_slice(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stored_form_keeps_its_names() {
        let stored = concat!(
            r#"{"name":"n0","disk":7,"former":{"disk":6,"vote":null,"doubt":{"term":1,"index":2}},"#,
            r#""opens":3,"used":true,"seated":true,"membership":{"charter":{"cluster_id":1,"#,
            r#""tier":"strict","window":8},"era":{"number":0,"origin":null,"parent":null},"#,
            r#""position":{"term":0,"index":0},"voters_min":0,"members":[]},"pending":[],"#,
            r#""known_names":[],"doubt":{"term":4,"index":18446744073709551615},"#,
            r#""intent":{"term":4,"index":9},"#,
            r#""witnessed":{"8":{"boot":1,"opens":2,"ballot":[3,true],"settled":4}},"#,
            r#""loss":null,"donor":null,"outlived":null,"renewal":"NewId"}"#,
        );
        let identity = Identity::decode(stored.as_bytes()).unwrap();
        assert_eq!(serde_json::to_string(&identity).unwrap(), stored);
    }
}
