//! The data directory as the core sees it while it boots.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_core::{AutoCompaction, Core, LogDirectory, Storage, Sweeping, TimeMarks};
use tidemark_kv::Progress;
use tidemark_log::{Found, Log, Loss, Position, Verdict};
use tidemark_replica::{Identity, Start};
use tidemark_scheduler::Scheduler;
use tidemark_store::{SnapshotGuard, Store, StoreConfig};

use crate::api::call::caller::Caller;
use crate::config::Config;
use crate::error::NodeError;
use crate::event::{Event, Inbox};
use crate::machine_record::Recollection;
use crate::seed::{LogFiles, complete_seed, name_unnamed_seed};

pub(crate) struct Opened<T> {
    pub core: T,
    pub log: Log,
    pub store: Arc<Store>,
    /// How often the log or the state was found damaged on the way.
    pub corruptions: u64,
}

/// Boots the core on the data directory. The log's notices go to `inbox`.
pub(crate) fn open(
    config: &Config,
    snapshot_guard: &SnapshotGuard,
    inbox: &Inbox,
    scheduler: &Scheduler,
    recollection: Option<&Recollection>,
) -> Result<Opened<Core<Caller>>, NodeError> {
    crate::seed::StandbyRecord::refuse_member(&config.data_dir)?;
    crate::seed::refuse_if_unfinished(&config.data_dir)?;
    let log = LogFiles(config.for_log());
    let mut directory = DataDirectory {
        config,
        scheduler,
        snapshot_guard,
        inbox,
        log,
        store: None,
        corruptions: 0,
    };
    let mut replica_config = config.for_replica(fastrand::u64(..));
    let missing_volume = |has_cluster| recollection?.missing_volume(has_cluster);
    replica_config.record = recollection.and_then(Recollection::cluster);
    replica_config.joined = crate::promotion::record::Record::read(&config.data_dir)?.joined();
    replica_config.has_data_set_aside |= missing_volume(false).is_some();
    let (mut core, log) = Core::boot(&mut directory, replica_config, config.for_core())?;
    let identity = core.replica().identity();
    if let Some(warning) = missing_volume(identity.mode().is_some() || identity.seed.is_some()) {
        tracing::warn!("{warning}");
    }
    if let Some(commit) = recollection.and_then(|it| it.commit_file()?.read()) {
        core.handle(tidemark_core::Input::RecordedCommit(commit));
    }
    core.set_leader_priority(config.leader_priority);
    core.expire_leases(config.tick());
    core.add_background_task(Sweeping::new(config.tick()));
    if let Some(retention) = config.auto_compaction_retention {
        core.add_background_task(AutoCompaction::new(
            retention.div_duration_f64(config.tick()).ceil() as u64,
        ));
    }
    if config.archive.is_some() {
        core.add_background_task(TimeMarks::new(tidemark_archive::unix_millis));
    }
    let store = directory.store.expect("the core has examined the state");
    Ok(Opened { core, log, store: Arc::new(store), corruptions: directory.corruptions })
}

struct DataDirectory<'a> {
    config: &'a Config,
    scheduler: &'a Scheduler,
    snapshot_guard: &'a SnapshotGuard,
    inbox: &'a Inbox,
    log: LogFiles,
    /// The state, once it is open.
    store: Option<Store>,
    corruptions: u64,
}

impl DataDirectory<'_> {
    /// Opens the state unless it is open. A corrupt one is replaced by an empty one.
    fn store(&mut self) -> Result<&Store, NodeError> {
        if let Some(ref store) = self.store {
            return Ok(store);
        }
        let (dir, guard) = (self.config.state_dir(), self.snapshot_guard.clone());
        let config = StoreConfig { scheduler: self.scheduler.clone(), ..self.config.for_store() };
        let (store, damage) = Store::open_or_discard(&dir, config, guard)?;
        if let Some(damage) = damage {
            tracing::error!("{damage}");
            self.corruptions += 1;
        }
        Ok(self.store.insert(store))
    }
}

/// Whether the log has lost what its disk had synced. A power cut may tear a write, or empty a relaxed log's cache.
fn shows_damage(found: &Result<Found, tidemark_log::Error>) -> bool {
    let found = match found {
        Ok(found) => found,
        Err(error) => return matches!(error, tidemark_log::Error::MetaLost { .. }),
    };
    let has_lost_entries = matches!(
        found.verdict,
        Verdict::PossiblyLost { ended_below_synced_mark: true, .. }
            | Verdict::PossiblyLost { reason: Loss::ListLost, .. }
    );
    has_lost_entries || !found.bad_blocks.is_empty()
}

/// A copy that starts under another name is another member, and can never again speak for its original.
/// If it kept the log's id, each of the two would remove the other's runtime file at every start.
fn part_from_original(found: Found, start: &Start) -> Found {
    let was_other =
        Identity::decode(&found.meta.host).is_ok_and(|it| it.name != start.identity.name);
    if was_other { found.under_new_id() } else { found }
}

impl LogDirectory for DataDirectory<'_> {
    fn examine(&mut self) -> Result<Found, tidemark_log::Error> {
        let found = self.log.examine();
        self.corruptions += u64::from(shows_damage(&found));
        let mut found = found?;
        crate::lost_tail::attach(&mut found);
        name_unnamed_seed(&mut found, self.config.for_replica(0).name);
        complete_seed(&mut found, self.config.count_from_1970);
        Ok(found)
    }

    fn set_aside(&mut self) -> Result<(), tidemark_log::Error> {
        self.log.set_aside()
    }
}

impl Storage for DataDirectory<'_> {
    type Log = Log;
    type Error = NodeError;

    fn state(&mut self) -> Result<(Progress, Option<Bytes>), NodeError> {
        let store = self.store()?;
        Ok((store.progress(), store.membership()?.map(|membership| membership.payload)))
    }

    /// After an error the state counts as damaged, which the node deals with once it runs.
    fn opening(&mut self) -> Option<tidemark_kv::Opening> {
        self.store().ok()?.opening().ok()?
    }

    /// The old state may be the only copy of some writes, so its files are kept. A damaged one goes
    /// too, or a later start could bring it back.
    fn set_state_aside(&mut self) -> Result<(), NodeError> {
        let keeps_damaged = Store::keeps_damaged_state(&self.config.state_dir());
        let has_data = |store: &mut Store| keeps_damaged || store.progress().position.index.0 > 0;
        if let Some(store) = self.store.take_if(has_data) {
            store.set_aside()?;
        }
        self.store().map(drop)
    }

    /// The state is opened afresh, since a snapshot of the running one waits for the log.
    fn skip_state_to(&mut self, position: Position, membership: Bytes) -> Result<(), NodeError> {
        self.store = None;
        let (dir, config) = (self.config.state_dir(), self.config.for_store());
        Ok(Store::open(&dir, config, Arc::new(|_| true))?.skip_to(position, membership)?)
    }

    fn accept(&mut self, mut found: Found, start: &Start) -> Result<Log, NodeError> {
        crate::seed::clock::check_at_start(&start.identity, std::time::SystemTime::now())?;
        // As a copy of its old cluster, it could pass on entries that never committed, or lack rows.
        if start.identity.seed.is_none() && self.store()?.first_lost()?.is_some() {
            return Err(NodeError::Refused(
                "this state was made into a seed, and its log no longer says so: mount the log's \
                 volume, or run `tidemark recover` again"
                    .into(),
            ));
        }
        let (first, last) = (found.terms.base().index.0 + 1, found.terms.last().index.0);
        if let Some((path, offset)) = found.bad_blocks.first() {
            tracing::error!(
                "the disk cannot read {} at {offset}, which counts as corrupt",
                path.display()
            );
        }
        let inbox = self.inbox.clone();
        start.hold_lease(&mut found);
        let log = part_from_original(start.prepare(found), start).accept(
            start.meta(),
            move |notice| {
                // The log starts its own threads. This notice comes from the one that writes.
                if let tidemark_log::Notice::Written { .. } = notice {
                    tidemark_task::prefer_short_time_slices();
                }
                inbox.post(Event::Log(notice));
            },
        )?;
        let store = self.store()?;
        store.share_segments_of(log.reader());
        let (id, applied) = (start.identity.disk, store.progress().position.index.0);
        tracing::info!(%id, first, last, applied, "opened {}", self.config.data_dir.display());
        Ok(log)
    }
}
