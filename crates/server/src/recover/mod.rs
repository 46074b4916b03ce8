//! What an operator does to a stopped node when the cluster cannot heal by itself.
//!
//! Accepting a loss and restoring a backup are one operation. The whole log is applied, the state
//! jumps to a revision that no earlier history can have reached, and this disk becomes the sole
//! voter of a new epoch, with every other seat vacant. The other nodes hear of the epoch. Unless their
//! own history can go on, they set their data aside and are swapped in like empty disks.
//!
//! No other copy is in use afterwards. So all that will be kept is read first, into a [`Preview`],
//! and accepting the loss keeps exactly what that says, or fails with the log still whole.
//!
//! After a crash in the middle, the node starts as it was, or as recovered, or refuses to. Running
//! the command again is right in each case, and accepts and reports the same loss.

pub mod restore;

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use tidemark_log::{Found, Index, Log, Meta, Position, Reader, RealDisk, Term};
use tidemark_replica::{
    ClusterConfig, DiskId, Doubt, Identity, Loss, Member, Membership, Name, RecoveryEpoch, Rejoin,
    Role, WINDOW_DEFAULT,
};
use tidemark_store::{Store, StoreConfig, StoreError, verify_state};

use crate::config::Config;
use crate::error::NodeError;
use crate::formats::{self, Entries};

/// The upper half of a term is its epoch, so every term of an epoch is above all of the one before.
const ERA_SHIFT: u32 = 32;
const APPLY_BYTES_MAX: usize = 8 << 20;

/// A stopped node's directory, locked.
pub struct Recovery {
    found: Found,
    data_dir: PathBuf,
    identity: Identity,
}

/// What going on from a directory would keep.
pub struct Preview {
    recovery: Recovery,
    /// The last entry that the log or the state claims to hold.
    claimed: Position,
    /// The last that can be read, with all before it.
    kept: Position,
    /// What that was before an interrupted recovery moved the state on, if one did.
    origin: Option<Position>,
    /// If there is any, the state is rebuilt from the log.
    state_damage: Option<StoreError>,
    log_damage: Option<tidemark_log::Error>,
}

impl Recovery {
    /// Looks at the directory of a stopped node. Nothing that it holds is changed.
    pub fn open(data_dir: &Path, runtime_dir: &Path) -> Result<Self, NodeError> {
        crate::recover::restore::refuse_if_unfinished(data_dir)?;
        formats::check_data_dir(data_dir, Entries::All)?;
        let look = Log::inspect(Arc::new(RealDisk), &data_dir.join("log"))?;
        let Some(meta) = look.meta.filter(|meta| !meta.host.is_empty()) else {
            return Err(refused(
                "this directory has no identity: recover another node, or restore a backup",
            ));
        };
        let identity = Identity::decode(&meta.host).map_err(tidemark_replica::BootError::from)?;
        if identity.tier().is_none() {
            return Err(refused("this node never joined a cluster: recover one that did"));
        }
        let mut config = tidemark_log::Config::new(data_dir.join("log"), runtime_dir);
        config.mode = look.mode;
        let found = Log::examine(Arc::new(RealDisk), config)?;
        Ok(Self { found, data_dir: data_dir.to_owned(), identity })
    }

    /// Says that the directory was moved on purpose, and is the latest copy there is. It takes
    /// back the id that it had.
    pub fn adopt(self) -> Result<DiskId, NodeError> {
        let Self { found, mut identity, .. } = self;
        let Meta { term, mut vote, .. } = found.meta;
        if let Some(former) = identity.former.take() {
            identity.disk = former.disk;
            identity.has_joined = true;
            identity.doubt.restore_ack_mark(former.ack_mark);
            vote = former.vote;
        } else if found.copied.is_none() {
            return Err(refused(
                "this directory is not taken for a copy: there is nothing to adopt",
            ));
        }
        // Accepting the log repairs it, so the next start would not see this.
        identity.doubt.note_found(&found, identity.tier().unwrap_or_default());
        found.accept(Meta { term, vote, host: identity.encode() }, drop)?.close()?;
        Ok(identity.disk)
    }

    /// Makes the node set its log and state aside when it next starts, and join its peers as an
    /// empty disk does.
    pub fn rejoin(self) -> Result<(), NodeError> {
        let Self { found, mut identity, .. } = self;
        identity.rejoin = Some(Rejoin::Wipe);
        // What is set aside may be recovered later, and accepting the log repairs it.
        identity.doubt.note_found(&found, identity.tier().unwrap_or_default());
        let meta = Meta { host: identity.encode(), ..found.meta.clone() };
        Ok(found.accept(meta, drop)?.close()?)
    }

    /// Reads the whole state, and the log from there on. `on_bytes` hears of each piece read.
    pub fn preview(self, mut on_bytes: impl FnMut(usize)) -> Result<Preview, NodeError> {
        let (terms, state_dir) = (&self.found.terms, self.data_dir.join("state"));
        let mut claimed = terms.last();
        let opened = Store::open(&state_dir, StoreConfig::small(), Arc::new(|_| false));
        let mut origin = None;
        let opened = opened.and_then(|store| {
            claimed = claimed.max(store.progress().position);
            origin_of(&self.identity, &store).map(|it| origin = it)
        });
        let (mut kept, state_damage) =
            match opened.and_then(|()| verify_state(&state_dir, &mut on_bytes)) {
                Err(error) if error.is_damage() => (Position::default(), Some(error)),
                progress => (progress?.position, None),
            };
        if kept.index < terms.base().index {
            let why = state_damage.map_or_else(String::new, |damage| format!(" ({damage})"));
            return Err(refused(&format!(
                "this node's state does not reach its log{why}: recover another node, or restore \
                 a backup"
            )));
        }

        let mut log_damage = None;
        if terms.term(kept.index) == Some(kept.term) {
            let reader =
                Log::inspect(Arc::new(RealDisk), &self.data_dir.join("log"))?.reader.bulk();
            while kept.index < terms.last().index && log_damage.is_none() {
                match reader.entries(kept.index + 1, terms.last().index, APPLY_BYTES_MAX) {
                    Ok(entries) => {
                        on_bytes(entries.iter().map(|entry| entry.payload.len()).sum());
                        kept = entries.last().expect("a read returns its first entry").position();
                    }
                    Err(error @ tidemark_log::Error::Damaged { .. }) => log_damage = Some(error),
                    Err(error) => return Err(error.into()),
                }
            }
        }
        Ok(Preview { recovery: self, claimed, kept, origin, state_damage, log_damage })
    }
}

impl Preview {
    /// The revision that has to be named to accept the loss, if the disk cannot give all that it
    /// claims to hold. The operator may have seen an earlier preview, from before the rot.
    pub fn shortfall(&self) -> Option<Index> {
        (self.kept < self.claimed).then(|| self.last_revision())
    }

    /// Starts a new epoch from what this disk holds, if that is all up to the revision `after`, or
    /// without one, all that it claims to. Returns the first revision of the epoch.
    pub fn accept_loss(self, after: Option<Index>) -> Result<Index, NodeError> {
        let last = self.last_revision();
        if after.map_or(self.shortfall().is_some(), |after| after != last) {
            return Err(refused(&format!(
                "nothing has been changed: this disk can go on only from revision {last}. Recover \
                 another node, or accept that with --accept-loss --after {last}"
            )));
        }
        let reached = self.reached();
        let Recovery { found, data_dir, mut identity } = self.recovery;
        // The log is about to be repaired, and the preview after a crash must still say this.
        identity.doubt.restore_ack_mark(reached);
        let Membership { cluster, members, .. } = identity.membership.clone();
        let voters = members.into_iter().filter(|it| it.role == Role::Voter || it.promote);
        let seats = voters.map(|member| (member.name, member.peer_address));
        let seats = seats.filter(|(name, _)| !name.is_empty()).collect();
        let seats = Seats::around(&identity.name, seats)?;

        let state_dir = data_dir.join("state");
        let store = match self.state_damage {
            Some(_) => open_store(&state_dir).and_then(|it| Ok(it.discard().map(|()| it)?))?,
            None => Store::open(&state_dir, StoreConfig::default(), Arc::new(|_| true))?,
        };
        let cluster = cluster.expect("checked at open");
        begin_era(found, &store, identity, cluster, seats, self.kept, Some(last + 1))
    }

    /// An interrupted recovery may have moved the state on already, past what it gave up. So has
    /// one that was all but done, if the node has not been started since.
    fn last_revision(&self) -> Index {
        let Identity { loss, rejoin, opens, .. } = &self.recovery.identity;
        let begun = loss.filter(|loss| {
            *opens == 0
                || *rejoin == Some(Rejoin::Recovering) && loss.term > self.recovery.found.meta.term
        });
        begun.map_or(self.kept.index, |loss| self.kept.index.min(loss.from - 1))
    }

    /// How far this node may have been, if that is beyond what it can give.
    fn reached(&self) -> Option<Position> {
        let Recovery { found, identity, .. } = &self.recovery;
        let doubt =
            identity.doubt.ack_mark().or(identity.former.and_then(|former| former.ack_mark));
        let doubt = doubt.max(Doubt::ack_mark_for(found, identity.tier().unwrap_or_default()));
        let mark = doubt.max(self.origin.or(Some(self.claimed)));
        mark.filter(|mark| *mark > self.origin.unwrap_or(self.kept))
    }
}

/// Where the voters of a new epoch are.
struct Seats {
    own: String,
    others: BTreeMap<Name, String>,
}

impl Seats {
    fn around(name: &Name, mut others: BTreeMap<Name, String>) -> Result<Self, NodeError> {
        let none = || refused("this node has no seat in the cluster: recover one that has");
        Ok(Self { own: others.remove(name).ok_or_else(none)?, others })
    }
}

/// Makes a directory that holds only a state, such as a backup's, the seed of a new cluster with
/// the configured members. The others start empty. Returns the cluster's first revision.
pub(crate) fn reseed(config: &Config) -> Result<Index, NodeError> {
    let found = examine(&config.for_log())?;
    let seeding = Identity::decode(&found.meta.host).is_ok_and(|it| it.tier().is_none());
    if !found.fresh && !seeding {
        return Err(refused("this directory holds a log: restore into an empty one"));
    }
    let replica = config.for_replica(0);
    let identity = Identity::blank(replica.name, DiskId(1), true);
    let cluster = ClusterConfig {
        cluster_id: fastrand::u64(1..),
        tier: replica.tier,
        window: WINDOW_DEFAULT,
    };
    let seats = Seats::around(&identity.name, replica.initial_cluster)?;
    let store = open_store(&config.state_dir())?;
    let held = store.progress().position;
    if held.index < found.terms.base().index {
        return Err(refused("this directory's state does not reach its log: restore it again"));
    }
    begin_era(found, &store, identity, cluster, seats, held, None)
}

/// Applies the log up to `held`, and goes on from there. Every node will report the revisions from
/// `first_lost` up to the epoch's first as lost.
fn begin_era(
    found: Found,
    store: &Store,
    mut old: Identity,
    cluster: ClusterConfig,
    seats: Seats,
    held: Position,
    first_lost: Option<Index>,
) -> Result<Index, NodeError> {
    let mut rng = fastrand::Rng::new();
    let (name, disk) = (old.name.clone(), DiskId::random(&mut rng));
    let origin = origin_of(&old, store)?.unwrap_or(held);
    let old_term = found.meta.term.max(origin.term);
    let (parent, origin) = lineage(&old, origin);
    let epoch = RecoveryEpoch {
        number: (old_term.0 >> ERA_SHIFT) + 1,
        origin: Some((origin, disk)),
        parent,
    };
    let position =
        Position { term: Term(epoch.number << ERA_SHIFT), index: unused_index(held.index) };
    let loss =
        first_lost.map(|from| Loss { term: position.term, from, through: position.index - 1 });

    // Entries that may never have been committed are about to be applied. From here on the node
    // must not start as it was.
    (old.rejoin, old.loss) = (Some(Rejoin::Recovering), loss);
    let meta = Meta { host: old.encode(), ..found.meta.clone() };
    let log = found.accept(meta, drop)?;
    apply_through(&log.reader().bulk(), store, held.index)?;

    let mut members =
        vec![Member { role: Role::Voter, ..Member::vacant(disk, name.clone(), seats.own, false) }];
    for (name, address) in seats.others {
        members.push(Member::vacant(DiskId::random(&mut rng), name, address, true));
    }
    let voters_min = if members.len() > 1 { members.len() / 2 + 1 } else { 0 };
    let membership = Membership { cluster: Some(cluster), epoch, position, voters_min, members };
    store.skip_to(position, membership.encode())?;

    let mut identity = Identity::blank(name, disk, true);
    (identity.membership, identity.has_joined, identity.loss) = (membership, true, loss);
    log.reset(position)?;
    log.save(Meta { term: position.term, vote: None, host: identity.encode() })?;
    log.close()?;
    Ok(position.index)
}

/// The epoch that a disk's last writes belong to, and the position in it that the disk has reached.
///
/// An epoch that took no writes adds nothing to the one before it. If its high position counted, a
/// stale disk that is recovered twice would claim to hold writes that it lacks.
fn lineage(old: &Identity, held: Position) -> (Option<DiskId>, Position) {
    let epoch = old.membership.epoch;
    if old.epoch_may_have_taken_writes() {
        (epoch.id(), held)
    } else {
        (epoch.parent, epoch.held())
    }
}

/// What the disk held before an interrupted recovery moved its state on, if one did. Going on from
/// that epoch instead would outrank, and so discard, a cluster recovered from another disk meanwhile.
fn origin_of(old: &Identity, store: &Store) -> Result<Option<Position>, StoreError> {
    let moved_on = old.rejoin == Some(Rejoin::Recovering)
        && old.loss.is_some_and(|loss| loss.term == store.progress().position.term);
    let membership = store.membership()?.filter(|_| moved_on);
    let origin = membership.and_then(|it| Membership::decode(&it.payload).ok()?.epoch.origin);
    Ok(origin.map(|(held, _)| held))
}

/// A log with no readable vote is set aside: the node comes back as an empty disk does (rule 7).
pub(crate) fn examine(config: &tidemark_log::Config) -> Result<Found, tidemark_log::Error> {
    let examine = || Log::examine(Arc::new(RealDisk), config.clone());
    match examine() {
        Err(error @ tidemark_log::Error::MetaLost { .. }) => {
            tracing::error!("{error}; doing that now");
            Log::set_aside(Arc::new(RealDisk), config.clone())?;
            examine()
        }
        found => found,
    }
}

fn apply_through(log: &Reader, store: &Store, last: Index) -> Result<(), NodeError> {
    while store.progress().position.index < last {
        store.apply(&log.entries(store.progress().position.index + 1, last, APPLY_BYTES_MAX)?)?;
    }
    Ok(())
}

/// No cluster takes a write a microsecond, so none has reached the time in microseconds: not the
/// one that this disk was part of, nor one restored earlier from the same backup. The margin is
/// for a clock that is wrong.
fn unused_index(held: Index) -> Index {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Index(now.as_micros() as u64).max(held + (1 << 32))
}

fn open_store(path: &Path) -> Result<Store, NodeError> {
    Ok(Store::open_or_discard(path, StoreConfig::default(), Arc::new(|_| true))?.0)
}

fn refused(why: &str) -> NodeError {
    NodeError::Refused(why.to_owned())
}

/// What the disk holds, and what going on from it would lose.
impl fmt::Display for Preview {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { recovery: Recovery { found, identity, .. }, kept, origin, .. } = self;
        let (kept, last) = (origin.unwrap_or(*kept), self.last_revision());
        writeln!(f, "{} holds everything up to {kept}.", identity.name)?;
        if let Some(damage) = &self.state_damage {
            writeln!(f, "Its state would be discarded, and rebuilt from its log: {damage}")?;
        }
        if let Some(damage) = &self.log_damage {
            writeln!(f, "Its log cannot be read beyond that: {damage}")?;
        }
        if identity.former.is_some() || found.copied.is_some() {
            writeln!(
                f,
                "It is taken for a copy. If it was moved on purpose, --adopt loses nothing."
            )?;
        }

        writeln!(f, "Accepting the loss gives up every write after revision {last}:")?;
        match self.reached() {
            Some(mark) if mark.index.0 == u64::MAX => {
                writeln!(
                    f,
                    "- this node may have acknowledged any number more in term {}",
                    mark.term
                )?;
            }
            Some(mark) => writeln!(f, "- this node had reached {mark}")?,
            None => writeln!(f, "- this node knows of none that it held itself")?,
        }
        for member in &identity.membership.members {
            if let Some(seen) = identity.seen_committed(member.disk).filter(|it| *it > last) {
                writeln!(f, "- {} was seen to have committed revision {seen}", member.name)?;
            }
        }
        f.write_str(
            "- every other node sets its data aside and copies this one's, unless the cluster can \
             go on without a recovery",
        )
    }
}
