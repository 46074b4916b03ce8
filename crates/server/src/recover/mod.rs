//! What an operator does to a stopped node when the cluster cannot heal by itself.
//!
//! Accepting a loss and restoring a backup are the same operation. The whole log is applied, the
//! state jumps to a revision that no earlier history can have reached, and this disk becomes the
//! sole voter of a new *recovery epoch*. The other voters' seats are left vacant. When the other
//! nodes hear of the epoch, they set their data aside and join like empty disks, unless their own
//! history can continue.
//!
//! Afterwards this disk's data is the only copy in use. So everything that will be kept is read
//! first, into a [`Preview`]. Accepting the loss then keeps exactly what the preview says, or fails
//! with the log unchanged.
//!
//! After a crash in the middle, the node starts as it was, starts as recovered, or refuses to
//! start. In each case the command can be run again, and it accepts and reports the same loss.

mod epoch;
pub mod restore;

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_core::LogDirectory;
use tidemark_core::recovery::Seats;
use tidemark_log::{Found, Index, Log, Meta, Position, RealDisk};
use tidemark_replica::{DiskId, Doubt, Identity, Rejoin};
use tidemark_store::{Store, StoreConfig, StoreError, verify_state};

use self::epoch::{begin_epoch, no_seat, origin_of};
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
    /// The last entry that the log or the state claims to hold.
    claimed: Position,
    /// The last entry that can be read together with all entries before it.
    kept: Position,
    /// If an interrupted recovery has already advanced the state, this is what `kept` was before
    /// that.
    origin: Option<Position>,
    /// The damage that was found in the state. If there is any, the state is rebuilt from the log.
    state_damage: Option<StoreError>,
    log_damage: Option<tidemark_log::Error>,
}

impl Recovery {
    /// Looks at the directory of a stopped node. Nothing that it holds is changed.
    pub fn open(data_dir: &Path, runtime_dir: &Path) -> Result<Self, NodeError> {
        restore::refuse_if_unfinished(data_dir)?;
        formats::check_data_dir(data_dir, Entries::All)?;
        let inspection = Log::inspect(Arc::new(RealDisk), &data_dir.join("log"))?;
        let Some(meta) = inspection.meta.filter(|meta| !meta.host.is_empty()) else {
            return Err(refused(
                "this directory has no identity: recover another node, or restore a backup",
            ));
        };
        let identity = Identity::decode(&meta.host).map_err(tidemark_replica::BootError::from)?;
        if identity.mode().is_none() {
            return Err(refused("this node never joined a cluster: recover one that did"));
        }
        let mut config = tidemark_log::Config::new(data_dir.join("log"), runtime_dir);
        config.mode = inspection.mode;
        let found = Log::examine(Arc::new(RealDisk), config)?;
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
        } else if found.copied.is_none() {
            return Err(refused(
                "this directory is not taken for a copy: there is nothing to adopt",
            ));
        }
        // Opening the log repairs its tail, so the next start would not see the damage. The doubt
        // is therefore saved now.
        identity.doubt.note_found(&found, identity.mode().unwrap_or_default());
        found.accept(Meta { term, vote, host: identity.encode() }, drop)?.close()?;
        Ok(identity.disk)
    }

    /// Makes the node set its log and state aside when it next starts, and join its peers as an
    /// empty disk does.
    pub fn rejoin(self) -> Result<(), NodeError> {
        let Self { found, mut identity, .. } = self;
        identity.rejoin = Some(Rejoin::Wipe);
        // What is set aside may be recovered later, and accepting the log repairs it.
        identity.doubt.note_found(&found, identity.mode().unwrap_or_default());
        let meta = Meta { host: identity.encode(), ..found.meta.clone() };
        Ok(found.accept(meta, drop)?.close()?)
    }

    /// Reads the whole state and the log that follows it. `on_bytes` is called with the size of
    /// each piece.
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
    /// If the disk cannot read all that it claims to hold, returns the revision that the operator
    /// must name to accept the loss. An earlier preview, from before the corruption, may have
    /// promised more.
    pub fn shortfall(&self) -> Option<Index> {
        (self.kept < self.claimed).then(|| self.last_revision())
    }

    /// Begins a new epoch from what this disk holds, and returns its first revision.
    ///
    /// It refuses unless the disk holds exactly the writes up to revision `after`. If `after` is
    /// not given, the disk must hold all that it claims to.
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
        let cluster = identity.membership.cluster.expect("checked at open");
        let seats = Seats::of_voters(&identity).ok_or_else(no_seat)?;

        let state_dir = data_dir.join("state");
        let store = match self.state_damage {
            Some(_) => {
                let store = open_store(&state_dir)?;
                store.discard()?;
                store
            }
            None => Store::open(&state_dir, StoreConfig::default(), Arc::new(|_| true))?,
        };

        begin_epoch(found, &store, identity, cluster, seats, self.kept, Some(last + 1))
    }

    /// Returns the last revision that survives the recovery. The state may already be beyond it, if
    /// an earlier recovery was interrupted, or was completed and the node has not been started
    /// since.
    fn last_revision(&self) -> Index {
        let Identity { loss, rejoin, opens, .. } = &self.recovery.identity;
        let begun = loss.filter(|loss| {
            *opens == 0
                || *rejoin == Some(Rejoin::Recovering) && loss.term > self.recovery.found.meta.term
        });
        begun.map_or(self.kept.index, |loss| self.kept.index.min(loss.from - 1))
    }

    /// Returns how far this node may once have been, if that is beyond what it can now read.
    fn reached(&self) -> Option<Position> {
        let Recovery { found, identity, .. } = &self.recovery;
        let doubt =
            identity.doubt.ack_mark().or(identity.former.and_then(|former| former.ack_mark));
        let doubt = doubt.max(Doubt::ack_mark_for(found, identity.mode().unwrap_or_default()));
        let furthest = doubt.max(self.origin.or(Some(self.claimed)));
        furthest.filter(|furthest| *furthest > self.origin.unwrap_or(self.kept))
    }
}

/// The log that this configuration names, on the real disk.
pub(crate) struct LogFiles(pub tidemark_log::Config);

impl LogDirectory for LogFiles {
    fn examine(&mut self) -> Result<Found, tidemark_log::Error> {
        Log::examine(Arc::new(RealDisk), self.0.clone())
    }

    fn set_aside(&mut self) -> Result<(), tidemark_log::Error> {
        Log::set_aside(Arc::new(RealDisk), self.0.clone())
    }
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
        writeln!(
            f,
            "- if the others elected a leader while this node was cut off, its last entries may never \
             have been committed. They are kept, and replace any acknowledged writes at the same \
             revisions, which the reported loss does not cover"
        )?;
        f.write_str(
            "- every other node sets its data aside and copies this one's, unless the cluster can \
             go on without a recovery",
        )
    }
}
