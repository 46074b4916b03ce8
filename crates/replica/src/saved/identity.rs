//! What a disk knows about itself. The log saves it with the term and vote, as `Meta::host`.
//!
//! The names in the JSON are a stored format, and do not follow the names in the code.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_formats::{ClusterVersion, ENTRY, IDENTITY, UnknownFormat};
use tidemark_log::{Index, Mode, Position, Terms};
use tidemark_mutant::mutant;

use crate::address::is_same_address;
use crate::ids::{DiskId, Name};
use crate::saved::doubt::Doubt;
use crate::saved::hashes::Sample;
use crate::saved::history::{History, Openings};
use crate::saved::host::{Host, HostBoot};
use crate::saved::loss::Losses;
use crate::saved::lost_time::Clocks;
use crate::saved::meetings::Meetings;
use crate::saved::membership::Membership;
use crate::saved::progress::DurableProgress;
use crate::saved::round_samples::RoundSamples;
use crate::saved::seed::{Seed, first_unaccounted};

/// What the next boot must do before the node can take part again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rejoin {
    /// Keep the id and the data. The disk has just joined a cluster with a state that it had before,
    /// or has ended a halt, and only a boot can fit such a state to the log.
    WithState,
    /// Keep the id and the data, and count as rebooted. The machine may have been restored from a
    /// snapshot with its memory.
    Unconfirmed,
    /// Take a new id and keep the data: it is right, but the disk may have forgotten promises.
    NewId,
    /// Set the log and the state aside as well: they hold writes that a relaxed cluster has lost.
    Wipe,
}

/// Why a node has stopped serving. It keeps its data until the operator decides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Halt {
    /// A successor of its cluster answered at the address of this member.
    #[serde(alias = "MaybeReplaced")]
    Replaced(Name),
    /// What it holds as committed is contradicted, in this way.
    Contradicted(String),
    /// A promotion has made a later cluster, which has claimed the archive or called this node.
    Succeeded {
        /// That cluster.
        cluster_id: u64,
        /// Whether it has every write of this node's cluster, whose last entry this node has missed.
        is_lossless: bool,
    },
}

impl fmt::Display for Halt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("this node has stopped serving, and keeps its data: ")?;
        match self {
            Self::Replaced(name) => write!(
                f,
                "its cluster has been replaced by a recovered one, which answers at {name}'s \
                 address. To join that cluster, stop this node and run `tidemark recover --rejoin` \
                 on its data directory. If that is only a rehearsal, see \"A node has halted\" in the \
                 runbook"
            ),
            Self::Succeeded { cluster_id, is_lossless: true } => write!(
                f,
                "its cluster has handed over to cluster {cluster_id:x}. To make this node a standby of \
                 that, restart it with --standby-of"
            ),
            Self::Succeeded { cluster_id, is_lossless: false } => write!(
                f,
                "standbys have been promoted to cluster {cluster_id:x}, which replaces this node's. This \
                 disk may hold writes that were lost then. To follow that cluster, see \"The region is \
                 lost\" in the runbook"
            ),
            Self::Contradicted(how) => write!(
                f,
                "{how}. Either this machine has corrupted its data, or the other members were \
                 rolled back and acknowledged writes are lost. Find out which before you run \
                 `tidemark recover --rejoin` here: see \"A node has halted\" in the runbook"
            ),
        }
    }
}

/// What `recover --adopt` gives back to a directory that was moved on purpose.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerIdentity {
    /// Its id.
    pub disk: DiskId,
    /// Its vote, in the term that is still on the disk.
    pub vote: Option<u64>,
    /// Its ack mark, if it was in doubt.
    #[serde(rename = "doubt")]
    pub ack_mark: Option<Position>,
    /// Whether the disk was shown to have been further along, or to have lost its seat.
    #[serde(default)]
    pub is_outdated: bool,
    /// The peer address to which that id is bound.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
}

/// A disk's record of who it is, which cluster it belongs to, and what it may have lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// The seat that this disk was started for.
    pub name: Name,
    /// This disk's id.
    pub disk: DiskId,
    /// The peer address to which that id is bound: the one that its node last gave as its own. A new seed
    /// and an identity of an earlier format have none until their first start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
    /// Who it was until it was taken for a copy or changed its address, for as long as the new id has not joined.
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
    /// The boot of the machine in which the operator vouched for this disk, until the next start. A
    /// snapshot that is taken meanwhile is therefore not believed after a reboot.
    #[serde(default)]
    pub(crate) adopted_in_boot: Option<u64>,
    /// Where it has last run as a confirmed disk. The runtime directory there may still confirm a copy of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) confirmed_on: Option<HostBoot>,
    /// How far along each other member has been seen.
    pub(crate) witnessed: BTreeMap<DiskId, DurableProgress>,
    /// The starts that other members have witnessed, and that this disk has not.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) reported: BTreeMap<DiskId, DurableProgress>,
    /// How far along this disk was at each of its latest starts, oldest first.
    #[serde(default)]
    pub(crate) starts: Vec<DurableProgress>,
    /// The last of its opens whose start a majority is known to have saved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) witnessed_open: Option<u64>,
    /// Since when on the machine's monotonic clock no majority has answered, while it is confirmed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) out_of_touch_since: Option<u64>,
    /// The archive's last commit that the operator has given up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) waived_commit: Option<Index>,
    /// For how long it has been stopped since a process last got as far as to note that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) stopped_millis: Option<u64>,
    /// What former members remember of this disk, where the operator has vouched for it all the same.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) overruled: BTreeMap<Name, DurableProgress>,
    /// How the other members' clocks have stood to this machine's.
    #[serde(default)]
    pub(crate) clocks: Clocks,
    /// The last of the entries that opened the last term which this disk has led.
    #[serde(default)]
    pub(crate) last_opening: Option<Position>,
    /// The terms of the committed entries. Only a strict node keeps them.
    #[serde(default)]
    pub(crate) history: History,
    /// The terms that followed those in the log, when the last of them was opened.
    #[serde(default, skip_serializing_if = "History::is_empty")]
    pub(crate) pending_terms: History,
    /// The first entries of all those terms. Only a strict node keeps them.
    #[serde(default)]
    pub(crate) openings: Openings,
    /// The base of the log, when that was last empty. Only a strict node keeps it.
    #[serde(default)]
    pub(crate) base: Option<Sample>,
    /// Hashes of committed entries that may have left its log. Only a strict node keeps them.
    #[serde(default, skip_serializing_if = "RoundSamples::is_empty")]
    pub(crate) round_samples: RoundSamples,
    /// Where it has last met each other member. It keeps them from cluster version 12 on.
    #[serde(default, skip_serializing_if = "Meetings::is_empty")]
    pub(crate) meetings: Meetings,
    /// An entry that it has held as committed. It is saved within a few seconds, and tells the next
    /// start or a recovery which entries are certain.
    #[serde(default)]
    pub committed: Position,
    /// What `committed` was when it gave up its log for a checkpoint that it has yet to install.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) committed_before_gap: Option<Position>,
    /// The end of its log when it last saw that a member had gone on with other entries.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) contested_at: Option<Index>,
    /// Every loss that the cluster has reported.
    #[serde(default)]
    pub losses: Losses,
    /// Present while the disk is a seed, and until the log of the cluster made from it has begun.
    #[serde(default)]
    pub seed: Option<Seed>,
    /// The last entry of another disk's seed, if one has been heard that came from this cluster. It
    /// serves only to tell the operator what that seed lacks.
    #[serde(default)]
    pub seed_heard: Option<Position>,
    /// Why the node has stopped serving, if it has.
    #[serde(default)]
    pub halt: Option<Halt>,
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
    /// Whether this machine has compared that member's clock with its own since it booted.
    pub fn has_met(&self, member: DiskId) -> bool {
        self.clocks.has_met(member)
    }

    /// The identity of a disk that belongs to no cluster yet.
    pub fn blank(name: Name, disk: DiskId, used: bool) -> Self {
        Self {
            name,
            disk,
            address: None,
            former: None,
            overruled: BTreeMap::new(),
            pending_terms: History::default(),
            opens: 0,
            ever_used: used,
            has_joined: false,
            membership: Membership::default(),
            pending: Vec::new(),
            known_names: BTreeSet::new(),
            doubt: Doubt::default(),
            adopted_in_boot: None,
            confirmed_on: None,
            witnessed: BTreeMap::new(),
            reported: BTreeMap::new(),
            starts: Vec::new(),
            witnessed_open: None,
            waived_commit: None,
            stopped_millis: None,
            out_of_touch_since: None,
            clocks: Clocks::default(),
            last_opening: None,
            history: History::default(),
            openings: Openings::default(),
            base: None,
            round_samples: RoundSamples::default(),
            meetings: Meetings::default(),
            committed: Position::default(),
            committed_before_gap: None,
            contested_at: None,
            losses: Losses::default(),
            seed: None,
            seed_heard: None,
            halt: None,
            rejoin: None,
        }
    }

    /// The identity of a disk that has become a seed. It has a new id, and has promised nothing.
    pub fn of_seed(name: Name, disk: DiskId, seed: Seed) -> Self {
        Self { seed: Some(seed), ..Self::blank(name, disk, true) }
    }

    /// The seed that this disk makes, if its state is at `applied` and its `log` can take that
    /// as far as `last`. Returns `None` if the disk holds no data.
    ///
    /// Entries that are not known to have committed are kept, because they may have been
    /// acknowledged. But the reported loss covers them. A is cut off while it leads, with a claim at
    /// index 10 that never commits, and the others sell the slot at index 10. If A were recovered and
    /// reported a loss from 11 on, nothing would tell that buyer that the sale is gone.
    pub fn to_seed(&self, log: &Terms, applied: Position, last: Position) -> Option<Seed> {
        let first_lost = self.first_uncertain(log, applied, last);
        if let Some(seed) = self.unused_seed(last) {
            return Some(Seed { last, first_lost, ..seed.clone() });
        }
        let mut seed = Seed::of_state(&self.membership, last).filter(|_| last.index.0 > 0)?;
        seed.earlier_losses.merge(&self.losses);
        seed.version = self.cluster_version();
        seed.secret = seed.secret.or(self.pending.iter().find_map(|it| it.secret));
        mutant!(ReportLossFromLogEnd => return Some(seed));
        seed.first_lost = first_lost;
        mutant!(TrustLossesOfLog => return Some(seed));
        // Only a log that has stored a term's void entries has noted their loss. An old copy has not.
        let has_stored_later_terms = self.has_joined
            && log.base().term <= self.membership.position.term
            && log.term(applied.index) == Some(applied.term);
        if !has_stored_later_terms {
            seed.first_lost = first_lost.min(first_unaccounted(&self.membership, applied));
        }
        Some(seed)
    }

    /// The first of that seed's revisions which the old cluster may have given to another write.
    pub fn first_uncertain(&self, log: &Terms, applied: Position, last: Position) -> Index {
        if let Some(seed) = self.unused_seed(last) {
            // This seed's state has applied entries that may never have committed, so `applied`
            // says nothing new.
            return seed.first_lost.min(last.index + 1);
        }
        let saved = Some(self.committed).filter(|it| log.term(it.index) == Some(it.term));
        let committed = applied.index.max(saved.unwrap_or_default().index);
        // A contradicted node cannot tell where the other history left its own.
        let is_contradicted = matches!(self.halt, Some(Halt::Contradicted(_)));
        // Nor can one that has met another history, unless its own side has gone on since.
        let is_contested = self.contested_at.is_some_and(|end| committed <= end);
        mutant!(ForgetOtherHistory => if !is_contradicted { return committed.min(last.index) + 1 });
        if is_contradicted || is_contested { Index(1) } else { committed.min(last.index) + 1 }
    }

    /// What this disk already is, unless the cluster that was made from it has begun by `last`.
    fn unused_seed(&self, last: Position) -> Option<&Seed> {
        let has_begun =
            self.membership.cluster.is_some() && last.index >= self.membership.position.index;
        self.seed.as_ref().filter(|_| !has_begun)
    }

    /// Becomes a disk that has promised nothing, with the same data.
    pub(crate) fn take_new_id(
        &mut self,
        name: Name,
        disk: DiskId,
        vote: Option<u64>,
        is_outdated: bool,
    ) {
        let ack_mark = self.doubt.give_up_ack_mark();
        if name != self.name {
            self.former = None;
        } else if self.has_joined {
            let (disk, address) = (self.disk, self.address.clone());
            self.former = Some(FormerIdentity { disk, vote, ack_mark, is_outdated, address });
        }
        self.name = name;
        self.disk = disk;
        self.meetings.note_new_id();
        self.ever_used = true;
        self.has_joined = false;
    }

    /// The disk counts in full from now on, and the runtime directory of this host may say so.
    pub(crate) fn confirm(&mut self, host: Host) {
        self.doubt.confirm();
        let ran_at = self.confirmed_on.and_then(|it| it.ran_at).max(host.booted_at);
        self.confirmed_on = Some(HostBoot { host, boot: self.clocks.boot(), ran_at });
    }

    /// Notes the time of day, in seconds, if the disk is running as a confirmed one on a host that knows its boot time.
    pub(crate) fn note_running(&mut self, now: u64) {
        let here = self.confirmed_on.as_mut().filter(|_| self.doubt.is_confirmed());
        if let Some(here) = here.filter(|it| it.host.booted_at.is_some_and(|at| at <= now)) {
            here.ran_at = Some(now);
        }
    }

    /// Binds this disk's id to that address, and its former id too, if that has none yet.
    pub(crate) fn bind_to(&mut self, address: &str) {
        self.address = Some(address.to_owned());
        if let Some(former) = &mut self.former {
            former.address.get_or_insert_with(|| address.to_owned());
        }
    }

    /// The address of this disk's former id, if the disk was last started at another.
    pub(crate) fn left_address(&self) -> Option<&str> {
        let (former, present) = (self.former.as_ref()?.address.as_ref()?, self.address.as_ref()?);
        (!is_same_address(former, present)).then_some(former)
    }

    /// The id that `recover --adopt` would give back to this disk, which was taken for a copy.
    pub(crate) fn adoptable_as(&self) -> Option<DiskId> {
        self.former.as_ref().filter(|former| !former.is_outdated).map(|former| former.disk)
    }

    /// The highest index that another member has been seen to hold as committed.
    pub fn seen_committed(&self, member: DiskId) -> Option<Index> {
        self.witnessed.get(&member).map(|progress| progress.durable_commit)
    }

    /// The last entry of its cluster, if that has handed over to a successor which has lost nothing.
    pub fn last_entry(&self) -> Option<Position> {
        let has_missed_it = matches!(self.halt, Some(Halt::Succeeded { is_lossless: true, .. }));
        let known = self.membership.successor().map(|_| self.membership.position);
        known.or(self.seed_heard.filter(|_| has_missed_it))
    }

    /// The cluster's durability mode, once there is a cluster.
    pub fn mode(&self) -> Option<Mode> {
        self.membership.cluster.map(|cluster| cluster.mode)
    }

    /// The latest cluster version that this disk may hold data of. A membership that is only pending
    /// counts, since the entries after it are in its formats.
    pub fn cluster_version(&self) -> ClusterVersion {
        let pending = self.pending.iter().map(|it| it.version);
        pending
            .chain(self.seed.as_ref().map(|it| it.version))
            .fold(self.membership.version, Ord::max)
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
        let cluster = self.cluster_version();
        let versions = RecordedVersions {
            version: IDENTITY.written_at(cluster),
            entry_version: ENTRY.written_at(cluster),
        };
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
        if was_recovered_in_place(bytes) {
            IDENTITY.check(0, place)?;
        }
        ENTRY.check(recorded.entry_version, place)?;
        Self::decode(bytes).map_or(Ok(()), |identity| identity.cluster_version().check(place))
    }

    /// The reverse of [`Identity::encode`]. Call [`Identity::check_format`] first.
    pub fn decode(bytes: &[u8]) -> Result<Self, serde_json::Error> {
        serde_json::from_slice(bytes)
    }
}

/// Version 1 let a recovery keep the cluster's id. This build takes one id for one history, so it
/// would mix that disk's history with the one before the recovery.
fn was_recovered_in_place(identity: &[u8]) -> bool {
    let identity: serde_json::Value = serde_json::from_slice(identity).unwrap_or_default();
    identity["membership"]["era"]["number"].as_u64() > Some(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stored_form_keeps_its_names() {
        let stored = concat!(
            r#"{"name":"n0","disk":7,"former":{"disk":6,"vote":null,"doubt":{"term":1,"index":2},"#,
            r#""is_outdated":true},"#,
            r#""opens":3,"used":true,"seated":true,"membership":{"charter":{"cluster_id":1,"#,
            r#""tier":"strict","window":8},"position":{"term":0,"index":0},"seeded":null,"#,
            r#""losses":[],"voters_min":0,"members":[],"former_names":[]},"pending":[],"#,
            r#""known_names":[],"doubt":{"term":4,"index":18446744073709551615},"#,
            r#""unconfirmed":true,"adopted_in_boot":5,"#,
            r#""witnessed":{"8":{"boot":1,"tick":5,"opens":2,"ballot":[3,true],"settled":4}},"#,
            r#""starts":[],"clocks":{"boot":1,"members":{"8":{"ours":2,"theirs":{"boot":3,"millis":4,"age_millis":1},"opens":2,"made_at":3}}},"#,
            r#""last_opening":{"term":1,"index":1},"history":[{"term":0,"index":0}],"#,
            r#""openings":[[1,7]],"base":{"position":{"term":1,"index":1},"hash":7},"#,
            r#""committed":{"term":1,"index":1},"losses":[{"from":2,"through":3}],"#,
            r#""seed":{"cluster_id":2,"last":{"term":1,"index":2},"first_lost":2,"root":3,"#,
            r#""earlier_losses":[]},"seed_heard":null,"halt":{"Replaced":"n1"},"renewal":"NewId"}"#,
        );
        let identity = Identity::decode(stored.as_bytes()).unwrap();
        assert_eq!(serde_json::to_string(&identity).unwrap(), stored);

        // Earlier builds wrote one more field.
        let earlier = stored.replacen(r#""opens":3"#, r#""replaces":5,"opens":3"#, 1);
        let identity = Identity::decode(earlier.as_bytes()).unwrap();
        assert_eq!(serde_json::to_string(&identity).unwrap(), stored);
    }

    #[test]
    fn a_disk_with_a_pending_membership_of_a_later_cluster_version_is_refused() {
        let mut identity = Identity::blank("n1".into(), DiskId(1), true);
        identity.pending.push(Membership { version: ClusterVersion(99), ..Membership::default() });
        let refusal = Identity::check_format(&identity.encode(), Path::new("here")).unwrap_err();
        assert!(refusal.to_string().contains("version 99 of the cluster"), "{refusal}");
    }

    #[test]
    fn a_disk_that_was_recovered_under_its_old_cluster_id_is_refused() {
        let check = |number: u64| {
            let stored = format!(r#"{{"membership":{{"era":{{"number":{number}}}}}}}"#);
            Identity::check_format(stored.as_bytes(), Path::new("here"))
        };
        assert!(check(0).is_ok() && check(1).is_err());
    }
}
