//! What an operator does to a stopped node when the cluster cannot heal by itself.
//!
//! Accepting a loss and [restoring a backup](restore) both make a directory a [`Seed`], from which
//! `init` creates a new cluster. [`rejoin`] makes a directory count as empty, and
//! [`Recovery::adopt`] gives a moved directory its id back.
//!
//! A seed's data becomes the only copy in use. So everything that will be kept is read first, into a
//! [`Preview`]. Accepting the loss then saves the seed's identity, and applies the log up to where
//! the preview said. After a crash the node is as it was, or is a seed that `init` refuses until its
//! state has got that far. Either way the command can be run again, and reports the same loss.

pub mod restore;

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_core::{LogDirectory, examine_log};
use tidemark_log::{Found, Index, Log, Meta, Position, RealDisk};
use tidemark_replica::{BootError, DiskId, Doubt, Identity, Name, Seed};
use tidemark_store::{Store, StoreConfig, StoreError, verify_state};

use crate::error::NodeError;
use crate::formats::{self, Entries};

/// How much of the log is read, or applied, at a time.
const APPLY_BYTES_MAX: usize = 8 << 20;

/// The directory of a stopped node, which is locked for as long as this exists.
pub struct Recovery {
    found: Found,
    data_dir: PathBuf,
    identity: Identity,
}

/// What a recovery from one directory would keep and lose. Its `Display` text is for the operator.
pub struct Preview {
    recovery: Recovery,
    /// What the directory would become. It ends at the last entry that can be read together with all
    /// entries before it.
    seed: Seed,
    /// The last entry that the disk claims to hold.
    claimed: Position,
    /// The damage that was found in the state. If there is any, the state is rebuilt from the log.
    state_damage: Option<StoreError>,
    log_damage: Option<tidemark_log::Error>,
}

impl Recovery {
    /// Looks at the directory of a stopped node. Nothing that it holds is changed.
    pub fn open(data_dir: &Path, runtime_dir: &Path) -> Result<Self, NodeError> {
        let mut log = LogFiles::of_stopped_node(data_dir, runtime_dir)?;
        let has_no_identity = || {
            refused(
                "this directory has no identity: check that its volume is mounted, recover \
                 another node, or restore a backup",
            )
        };
        // Examining a log creates its directory.
        if !log.0.dir.exists() {
            return Err(has_no_identity());
        }
        let found = match log.examine() {
            Err(tidemark_log::Error::MetaLost { .. }) => return Err(has_no_identity()),
            found => found?,
        };
        let identity = identity_in(&found)?.ok_or_else(has_no_identity)?;
        Ok(Self { found, data_dir: data_dir.to_owned(), identity })
    }

    /// Declares that the directory was moved on purpose, and is the latest copy there is. The node
    /// takes back the disk id that it had before it was mistaken for a copy.
    pub fn adopt(self) -> Result<DiskId, NodeError> {
        let Self { found, mut identity, .. } = self;
        let Meta { term, mut vote, .. } = found.meta;
        if let Some(former) = identity.former.take() {
            identity.disk = former.disk;
            identity.has_joined = true;
            identity.doubt.restore_ack_mark(former.ack_mark);
            vote = former.vote;
        } else if found.copied.is_none() || identity.mode().is_none() {
            return Err(refused(
                "this directory is not taken for a copy of a member: there is nothing to adopt",
            ));
        }
        // Opening the log repairs its tail, so the next start would not see the damage. The doubt
        // is therefore saved now.
        identity.doubt.note_found(&found, identity.mode().unwrap_or_default());
        found.open(Meta { term, vote, host: identity.encode() })?.close()?;
        Ok(identity.disk)
    }

    /// Reads the whole state and the log that follows it, and changes nothing. `on_bytes` is called
    /// with the size of each piece.
    pub fn preview(self, mut on_bytes: impl FnMut(usize)) -> Result<Preview, NodeError> {
        let (terms, state_dir) = (&self.found.terms, self.data_dir.join("state"));
        let (applied, state_damage) = match verify_state(&state_dir, &mut on_bytes) {
            Err(error) if error.is_damage() => (Position::default(), Some(error)),
            progress => (progress?.position, None),
        };
        if applied.index < terms.base().index {
            let why = state_damage.map_or_else(String::new, |damage| format!(" ({damage})"));
            return Err(refused(&format!(
                "this node's state does not reach its log{why}: recover another node, or restore \
                 a backup"
            )));
        }

        let holds = |position: Position| terms.term(position.index) == Some(position.term);
        let (mut kept, mut log_damage) = (applied, None);
        if holds(applied) {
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

        let Some(seed) = self.identity.to_seed(terms, applied, kept) else {
            return Err(refused(
                "this directory holds no data: check that its volume is mounted, recover another \
                 node, or restore a backup",
            ));
        };
        let claimed = match &self.identity.seed {
            Some(earlier) if self.identity.mode().is_none() => earlier.last,
            _ => terms.last(),
        };
        Ok(Preview { recovery: self, seed, claimed, state_damage, log_damage })
    }
}

impl Preview {
    /// If the disk cannot read all that it claims to hold, returns the revision that the operator
    /// must name to accept the loss. An earlier preview, from before the corruption, may have
    /// promised more.
    pub fn shortfall(&self) -> Option<Index> {
        let is_short = self.seed.last < self.claimed;
        is_short.then_some(self.seed.last.index)
    }

    /// Makes the directory a seed.
    ///
    /// It refuses unless the disk holds exactly the writes up to revision `after`. If `after` is
    /// not given, the disk must hold all that it claims to.
    pub fn accept_loss(self, after: Option<Index>) -> Result<(), NodeError> {
        let last = self.seed.last.index;
        if after.map_or(self.shortfall().is_some(), |after| after != last) {
            return Err(refused(&format!(
                "nothing has been changed: this disk can go on only from revision {last}. Recover \
                 another node, or accept that with --accept-loss --after {last}"
            )));
        }
        let Recovery { found, data_dir, identity } = self.recovery;
        // Entries that may never have committed are about to be applied, so the disk first leaves
        // its cluster.
        let log = open_as_seed(found, identity.name, self.seed)?;

        let (state_dir, guard) = (data_dir.join("state"), Arc::new(|_| true));
        let store = if self.state_damage.is_some() {
            let (store, _) = Store::open_or_discard(&state_dir, StoreConfig::default(), guard)?;
            store.discard()?;
            store
        } else {
            Store::open(&state_dir, StoreConfig::default(), guard)?
        };
        let reader = log.reader().bulk();
        while store.progress().position.index < last {
            let next = store.progress().position.index + 1;
            store.apply(&reader.entries(next, last, APPLY_BYTES_MAX)?)?;
        }
        store.snapshot_and_wait()?;
        Ok(log.close()?)
    }

    /// Returns how far this node may once have been, if that is beyond what it can now read.
    fn reached(&self) -> Option<Position> {
        let Recovery { found, identity, .. } = &self.recovery;
        let doubt =
            identity.doubt.ack_mark().or(identity.former.and_then(|former| former.ack_mark));
        let found_now = identity.mode().and_then(|mode| Doubt::ack_mark_for(found, mode));
        doubt.max(found_now).max(Some(self.claimed)).filter(|furthest| *furthest > self.seed.last)
    }
}

/// Sets a directory's state and log aside, after which it counts as empty, also for `init`. It first
/// passes to `announce` what the directory holds. After a crash in here, run it again.
pub fn rejoin(
    data_dir: &Path,
    runtime_dir: &Path,
    announce: impl FnOnce(&str),
) -> Result<(), NodeError> {
    if !data_dir.is_dir() {
        return Err(refused(&format!("{} is not a directory", data_dir.display())));
    }
    let mut log = LogFiles::of_stopped_node(data_dir, runtime_dir)?;
    let found = examine_log(&mut log)?;
    let identity = identity_in(&found)?;
    let is_in_use = |identity: &&Identity| identity.mode().is_some() || identity.seed.is_some();
    let identity = identity.as_ref().filter(is_in_use);
    announce(&match identity {
        Some(identity) => describe(identity, found.terms.last()),
        None => "This directory belongs to no cluster.".to_owned(),
    });

    Store::set_aside_unopened(&data_dir.join("state"))?;
    let found = if identity.is_some() {
        drop(found);
        log.set_aside()?;
        log.examine()?
    } else {
        found
    };
    // A node takes a log without an identity for a new disk. It would take no log at all, beside one
    // that was set aside, for a disk that has lost its identity.
    Ok(found.open(Meta::default())?.close()?)
}

/// Says what a disk holds whose log ends at `last`, and how much of that the seed lacks.
fn describe(identity: &Identity, last: Position) -> String {
    let last = identity.seed.as_ref().map_or(last, |seed| seed.last.max(last));
    let comparison = match identity.seed_heard {
        Some(seed) if seed >= last => {
            format!("The seed ends at {seed}, so it has every committed write that this disk has.")
        }
        Some(seed) => format!(
            "The seed ends at {seed}, so THIS DISK HOLDS WRITES THAT THE SEED LACKS, up to \
             revision {}.",
            last.index
        ),
        None => {
            "It has heard of no other seed. One that ends earlier lacks some of this.".to_owned()
        }
    };
    format!("{} holds everything up to {last}. {comparison}", identity.name)
}

fn identity_in(found: &Found) -> Result<Option<Identity>, BootError> {
    let host = &found.meta.host;
    Ok((!host.is_empty()).then(|| Identity::decode(host)).transpose()?)
}

fn open_as_seed(found: Found, name: Name, seed: Seed) -> Result<Log, NodeError> {
    let identity = Identity::of_seed(name, DiskId::random(&mut fastrand::Rng::new()), seed);
    let meta = Meta { term: found.meta.term, vote: None, host: identity.encode() };
    Ok(found.open(meta)?)
}

/// The log that this configuration names, on the real disk.
pub(crate) struct LogFiles(pub tidemark_log::Config);

impl LogFiles {
    /// The log of a directory that a command may work on, in the mode in which it was last opened.
    fn of_stopped_node(data_dir: &Path, runtime_dir: &Path) -> Result<Self, NodeError> {
        restore::refuse_if_unfinished(data_dir)?;
        formats::check_data_dir(data_dir, Entries::All)?;
        let mut config = tidemark_log::Config::new(data_dir.join("log"), runtime_dir);
        if let Ok(inspection) = Log::inspect(Arc::new(RealDisk), &config.dir) {
            config.mode = inspection.mode;
        }
        Ok(Self(config))
    }
}

impl LogDirectory for LogFiles {
    fn examine(&mut self) -> Result<Found, tidemark_log::Error> {
        Log::examine(Arc::new(RealDisk), self.0.clone())
    }

    fn set_aside(&mut self) -> Result<(), tidemark_log::Error> {
        Log::set_aside(Arc::new(RealDisk), self.0.clone())
    }
}

fn refused(why: &str) -> NodeError {
    NodeError::Refused(why.to_owned())
}

/// What the disk holds, and what going on from it would lose.
impl fmt::Display for Preview {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { recovery: Recovery { found, identity, .. }, seed, .. } = self;
        let last = seed.last.index;
        writeln!(f, "{}", describe(identity, seed.last))?;
        if let Some(damage) = &self.state_damage {
            writeln!(f, "Its state would be discarded, and rebuilt from its log: {damage}")?;
        }
        if let Some(damage) = &self.log_damage {
            writeln!(f, "Its log cannot be read beyond that: {damage}")?;
        }
        if identity.former.is_some() || found.copied.is_some() {
            writeln!(
                f,
                "It is taken for a copy, and may be an old one. If it was moved on purpose, \
                 --adopt loses nothing."
            )?;
        }

        writeln!(f, "Accepting the loss gives up every write after revision {last}:")?;
        match self.reached() {
            Some(Position { term, index: Index(u64::MAX) }) => {
                writeln!(f, "- this node may have acknowledged any number more in term {term}")?;
            }
            Some(mark) => writeln!(f, "- this node had reached {mark}")?,
            None if identity.seed.is_some() => {
                writeln!(
                    f,
                    "- this disk is a seed already, and no longer knows how far it had got"
                )?;
            }
            None => writeln!(f, "- this node knows of none that it held itself")?,
        }
        for member in &identity.membership.members {
            if let Some(seen) = identity.seen_committed(member.disk).filter(|it| *it > last) {
                writeln!(f, "- {} was seen to have committed revision {seen}", member.name)?;
            }
        }
        if seed.first_lost <= last {
            writeln!(
                f,
                "- revisions {} to {last} are kept, but are not known to have committed. Another \
                 leader may have acknowledged other writes there",
                seed.first_lost
            )?;
        }
        write!(f, "The new cluster will report a possible loss from revision {}.", seed.first_lost)
    }
}
