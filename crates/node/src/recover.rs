//! What an operator does to a stopped node when the cluster cannot heal by itself.
//!
//! Accepting a loss and restoring a backup are one operation. The whole log is applied, the state
//! jumps to a revision that no earlier history can have reached, and this disk becomes the sole
//! voter of a new era, with every other seat vacant. The other nodes hear of the era, discard
//! their data, and are swapped in like empty disks.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use tidemark_ledger::{Store, StoreConfig};
use tidemark_log::{Found, Index, Log, Meta, Position, RealDisk, Term};
use tidemark_replica::{
    Charter, DiskId, Era, Identity, Member, Membership, Name, Renewal, Role, WINDOW_DEFAULT,
    doubt_of,
};

use crate::NodeError;
use crate::config::Config;
use crate::open::{examine, state_found};

/// The upper half of a term is its era, so every term of an era is above all of the one before.
const ERA_SHIFT: u32 = 32;
const APPLY_BYTES_MAX: usize = 8 << 20;

/// A stopped node's directory, locked.
pub struct Recovery {
    found: Found,
    state_dir: PathBuf,
    /// What the state has applied. A damaged one has applied nothing.
    applied: Position,
    identity: Identity,
}

impl Recovery {
    /// Looks at the directory of a stopped node. Nothing that it holds is changed.
    pub fn open(data_dir: &Path, runtime_dir: &Path) -> Result<Self, NodeError> {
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
        let config = tidemark_log::Config {
            tier: look.tier,
            ..tidemark_log::Config::new(data_dir.join("log"), runtime_dir)
        };
        let found = Log::examine(Arc::new(RealDisk), config)?;
        let state_dir = data_dir.join("state");
        let applied = match Store::open(&state_dir, StoreConfig::small(), Arc::new(|_| false)) {
            Err(error) if error.is_damage() => Position::default(),
            store => store?.progress().position,
        };
        Ok(Self { found, state_dir, applied, identity })
    }

    /// Says that the directory was moved on purpose, and is the latest copy there is. It takes
    /// back the id that it had.
    pub fn adopt(self) -> Result<DiskId, NodeError> {
        let Self { found, mut identity, .. } = self;
        let Meta { term, mut vote, .. } = found.meta;
        if let Some(former) = identity.former.take() {
            (identity.disk, identity.doubt, identity.seated) = (former.disk, former.doubt, true);
            vote = former.vote;
        } else if found.copied.is_none() {
            return Err(refused(
                "this directory is not taken for a copy: there is nothing to adopt",
            ));
        }
        // Accepting the log repairs it, so the next start would not see this.
        identity.doubt = identity.doubt.max(doubt_of(&found, identity.tier().unwrap_or_default()));
        found.accept(Meta { term, vote, host: identity.encode() }, drop)?.close()?;
        Ok(identity.disk)
    }

    /// Starts a new era from what this disk holds. Returns the first revision of it.
    pub fn accept_loss(self) -> Result<Index, NodeError> {
        let Self { found, state_dir, identity, .. } = self;
        let store = open_store(&state_dir)?;
        let Membership { charter, members, .. } = identity.membership.clone();
        let voters = members.into_iter().filter(|it| it.role == Role::Voter || it.promote);
        let seats = voters.map(|member| (member.name, member.peer_address));
        let seats = seats.filter(|(name, _)| !name.is_empty()).collect();
        begin_era(found, &store, identity, charter.expect("checked at open"), seats)
    }
}

/// Makes a directory that holds only a state, such as a backup's, the seed of a new cluster with
/// the configured members. The others start empty. Returns the cluster's first revision.
pub fn reseed(config: &Config) -> Result<Index, NodeError> {
    let found = examine(&config.for_log())?;
    let seeding = Identity::decode(&found.meta.host).is_ok_and(|it| it.tier().is_none());
    if !found.fresh && !seeding {
        return Err(refused("this directory holds a log: restore into an empty one"));
    }
    let replica = config.for_replica(0);
    let identity = Identity::blank(replica.name, DiskId(1), true);
    let charter =
        Charter { cluster_id: fastrand::u64(1..), tier: replica.tier, window: WINDOW_DEFAULT };
    begin_era(found, &open_store(&config.state_dir())?, identity, charter, replica.initial_cluster)
}

fn begin_era(
    found: Found,
    store: &Store,
    mut old: Identity,
    charter: Charter,
    mut seats: BTreeMap<Name, String>,
) -> Result<Index, NodeError> {
    let (name, terms) = (old.name.clone(), found.terms.clone());
    let Some(peer_address) = seats.remove(&name) else {
        return Err(refused("this node has no seat in the cluster: recover one that has"));
    };
    let applied = state_found(store)?.applied;
    if applied.index < terms.base().index {
        return Err(refused("this node's state does not reach its log: recover another node"));
    }

    // Entries that may never have been committed are about to be applied. From here on the node
    // must not start as it was.
    old.renewal = Some(Renewal::Recovering);
    let old_term = found.meta.term.max(applied.term);
    let meta = Meta { host: old.encode(), ..found.meta.clone() };
    let log = found.accept(meta, drop)?;
    if terms.term(applied.index) == Some(applied.term) {
        apply_all(&log, store, terms.last().index)?;
    }

    let held = store.progress().position;
    let mut rng = fastrand::Rng::new();
    let disk = DiskId::random(&mut rng);
    let era = Era { number: (old_term.0 >> ERA_SHIFT) + 1, origin: Some((held, disk)) };
    let position =
        Position { term: Term(era.number << ERA_SHIFT), index: unused_index(held.index) };
    let mut members = vec![Member {
        role: Role::Voter,
        ..Member::vacant(disk, name.clone(), peer_address, false)
    }];
    for (name, address) in seats {
        members.push(Member::vacant(DiskId::random(&mut rng), name, address, true));
    }
    let voters_min = if members.len() > 1 { members.len() / 2 + 1 } else { 0 };
    let membership = Membership { charter: Some(charter), era, position, voters_min, members };
    store.skip_to(position, membership.encode())?;

    let mut identity = Identity::blank(name, disk, true);
    (identity.membership, identity.seated) = (membership, true);
    log.reset(position)?;
    log.save(Meta { term: position.term, vote: None, host: identity.encode() })?;
    log.close()?;
    Ok(position.index)
}

fn apply_all(log: &Log, store: &Store, last: Index) -> Result<(), NodeError> {
    let reader = log.reader().bulk();
    while store.progress().position.index < last {
        match reader.entries(store.progress().position.index + 1, last, APPLY_BYTES_MAX) {
            Ok(entries) => drop(store.apply(&entries)?),
            Err(error @ tidemark_log::Error::Damaged { .. }) => {
                eprintln!("Stopping early, since {error}");
                break;
            }
            Err(error) => return Err(error.into()),
        }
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
impl fmt::Display for Recovery {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { found, identity, applied, .. } = self;
        let held = found.terms.last().max(*applied);
        writeln!(f, "{} holds everything up to {held}.", identity.name)?;
        if applied.index < found.terms.base().index {
            writeln!(f, "But its state ends at index {}, before its log begins.", applied.index)?;
        }
        if identity.former.is_some() || found.copied.is_some() {
            writeln!(
                f,
                "It is taken for a copy. If it was moved on purpose, --adopt loses nothing."
            )?;
        }

        writeln!(f, "Accepting the loss gives up every write after revision {}:", held.index)?;
        let doubt = identity.doubt.or(identity.former.and_then(|former| former.doubt));
        match doubt.max(doubt_of(found, identity.tier().unwrap_or_default())) {
            Some(mark) if mark.index.0 == u64::MAX => {
                writeln!(
                    f,
                    "- this node may have acknowledged any number more in term {}",
                    mark.term
                )?;
            }
            Some(mark) if mark > held => writeln!(f, "- this node had reached {mark}")?,
            _ => writeln!(f, "- this node knows of none that it held itself")?,
        }
        for member in &identity.membership.members {
            if let Some(seen) = identity.seen_committed(member.disk).filter(|it| *it > held.index) {
                writeln!(f, "- {} was seen to have committed revision {seen}", member.name)?;
            }
        }
        write!(f, "- every other node discards its data, whatever it holds, and copies this one's")
    }
}
