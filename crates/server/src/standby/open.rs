//! Opens a standby's data directory, and fills a new one from the archive.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidemark_archive::{Archive, ArchiveError, Seal, Until};
use tidemark_core::archive::Claim;
use tidemark_core::examine_log;
use tidemark_core::standby::{self, Standby};
use tidemark_kv::link;
use tidemark_log::{Found, Mode};
use tidemark_replica::Membership;
use tidemark_scheduler::Scheduler;
use tidemark_store::{SnapshotGuard, Store, StoreConfig};

use crate::api::call::caller::Caller;
use crate::config::Config;
use crate::directory_lock::DirectoryLock;
use crate::error::NodeError;
use crate::event::{Event, Inbox};
use crate::formats::{self, Entries};
use crate::open::Opened;
use crate::seed::{self, LogFiles, StandbyRecord, Step, identity_in, refused};

const ARCHIVE_WAIT_MAX: Duration = Duration::from_secs(20);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// Examines the log, unless the directory holds something else than a standby's data.
///
/// A member is started with a standby's flags. Its log may end with entries that never committed, which a standby would serve.
fn examine(config: &Config) -> Result<(Found, Option<StandbyRecord>), NodeError> {
    seed::refuse_if_unfinished(&config.data_dir)?;
    let record = StandbyRecord::read(&config.data_dir)?;
    // No client waits for this log, whatever the cluster's durability is.
    let mut log_config = config.for_log();
    log_config.mode = Mode::Relaxed;
    let mut log = LogFiles(log_config);
    let found = match record {
        Some(_) => examine_log(&mut log)?,
        None => tidemark_core::LogDirectory::examine(&mut log)?,
    };
    let is_members =
        identity_in(&found)?.is_some_and(|it| it.mode().is_some() || it.seed.is_some());
    if is_members || (record.is_none() && found.terms.last().index.0 > 0) {
        return Err(refused(
            "this data directory is a member's or a seed: start it without --standby-of, or change --data-dir",
        ));
    }
    Ok((found, record))
}

/// Fills a new standby's state from the archive, if there is one. This blocks, for hours if need be.
///
/// An archive that cannot be read costs only time, since a source then gives whatever the state still lacks.
pub(crate) fn restore_if_new(config: &Config) -> Result<(), NodeError> {
    let Some(location) = &config.archive else { return Ok(()) };
    let unusable = |why: ArchiveError| refused(&why.to_string());
    let seal = Seal::from_file(config.archive_key_file.as_deref()).map_err(unusable)?;
    let archive = Archive::open(location, seal).map_err(unusable)?;
    let _lock = DirectoryLock::take(&config.data_dir)?;
    formats::check_data_dir(&config.data_dir, Entries::Newest)?;
    let (_found, record) = examine(config)?;
    if record.is_some_and(|it| !it.is_restoring) {
        return Ok(());
    }
    let state_dir = config.state_dir();
    let (store, _) = Store::open_or_discard(&state_dir, config.for_store(), Arc::new(|_| true))?;
    let own_cluster = membership_of(&store)?.cluster_id();
    if record.is_none() && own_cluster.is_some() {
        return Ok(());
    }
    StandbyRecord { is_restoring: true, ..StandbyRecord::default() }.save(&config.data_dir)?;
    let restore = || {
        let manifest = archive.manifest_within(ARCHIVE_WAIT_MAX).map_err(unusable)?;
        let mut target = archive.target(&manifest, None).map_err(unusable)?;
        // Until a forced successor has a base, the archive ends with the old cluster's writes, of which some may be lost.
        if let Some(Claim { lineage, .. }) = &manifest.claim
            && (lineage.seed_last.index + 1..lineage.first_index).contains(&target.index)
        {
            let kept = Until::Revision(lineage.seed_last.index.0);
            target = archive.target(&manifest, Some(kept)).map_err(unusable)?;
        }
        let is_ahead = store.progress().position.index > target.index;
        // The base may be from before a promotion.
        let earlier = manifest.claim.iter().flat_map(|it| &it.predecessors);
        let mut clusters = earlier.chain([&manifest.cluster_id]);
        if is_ahead || own_cluster.is_some_and(|own| clusters.all(|it| *it != own)) {
            return Err(refused("it is not the one from which this restore began"));
        }
        tracing::info!("restoring revision {} from the archive at {location}", target.index);
        let (mut copied_bytes, mut logged_at) = (0, Instant::now());
        let mut on_step = |step| {
            copied_bytes += if let Step::Copied(bytes) = step { bytes } else { 0 };
            if logged_at.elapsed() >= PROGRESS_INTERVAL {
                logged_at = Instant::now();
                let applied = store.progress().position.index;
                tracing::info!("restored {} MiB, and up to revision {applied}", copied_bytes >> 20);
            }
        };
        seed::fill_state(&archive, &target, (&store, &state_dir), &|_| Ok(()), &mut on_step)?;
        let anchor = manifest.anchor.filter(|it| it.index == target.index);
        Ok(anchor.map(|it| (store.progress().position, it.hash)))
    };
    let anchor = restore().unwrap_or_else(|why: NodeError| {
        tracing::warn!(
            "cannot start from the archive at {location}, so a source must give the state: {why}"
        );
        let _ = std::fs::remove_dir_all(config.archive_work_dir());
        None
    });
    Ok(StandbyRecord { anchor, ..StandbyRecord::default() }.save(&config.data_dir)?)
}

/// The default, if the state is empty.
pub(super) fn membership_of(store: &Store) -> Result<Membership, NodeError> {
    let decoded = store.membership()?.and_then(|it| Membership::decode(&it.payload).ok());
    Ok(decoded.unwrap_or_default().in_force(store.progress().position.index, None))
}

/// The log's notices go to `inbox`.
pub(super) fn open(
    config: &Config,
    guard: &SnapshotGuard,
    inbox: &Inbox,
    scheduler: &Scheduler,
) -> Result<Opened<Standby<Caller>>, NodeError> {
    let (found, record) = examine(config)?;
    let store_config = StoreConfig { scheduler: scheduler.clone(), ..config.for_store() };
    let (store, damage) = Store::open_or_discard(&config.state_dir(), store_config, guard.clone())?;
    if let Some(damage) = &damage {
        tracing::error!("{damage}");
    }
    let (applied, membership) = (store.progress().position, membership_of(&store)?);
    // A member's state that has lost its log may be beyond the tidemark, or be a seed.
    if record.is_none() && applied.index.0 > 0 {
        return Err(refused(
            "this data directory has a state that is no standby's: start the standby on an empty one",
        ));
    }
    let follows = membership.cluster_id().or(record.and_then(|it| it.follows));
    let kept = StandbyRecord { is_restoring: false, follows, ..record.unwrap_or_default() };
    if record != Some(kept) {
        kept.save(&config.data_dir)?;
    }

    let (terms, meta, inbox) = (found.terms.clone(), found.meta.clone(), inbox.clone());
    let log = found.accept(meta, move |notice| inbox.post(Event::Log(notice)))?;
    store.share_segments_of(log.reader());
    let last = terms.last();
    let logged = log.reader().entries(last.index, last.index, 0).ok().and_then(|mut it| it.pop());
    let known = logged.map(|it| (last, link::hash_of(&it)));
    let hashes = known.into_iter().chain(kept.anchor).collect();
    tracing::info!(
        last = last.index.0,
        applied = applied.index.0,
        "opened {}",
        config.data_dir.display()
    );

    let standby_config = standby::Config {
        name: config.name.clone(),
        sources: config.standby_of.iter().map(ToString::to_string).collect(),
        staleness_max: config.staleness_max,
        window_bytes: config.queue_bytes_max() as u64,
        limits: config.for_core(),
        seed: fastrand::u64(..),
    };
    let policy = store.policy();
    let found = standby::Found { applied, policy, membership, terms, hashes, follows };
    let (core, corruptions) = (Standby::new(standby_config, found), damage.is_some().into());
    Ok(Opened { core, log, store: Arc::new(store), corruptions })
}
