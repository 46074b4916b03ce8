//! From a data directory, in whatever condition, to an open log, an open state and a replica.

use std::sync::Arc;

use tidemark_log::{Log, RealDisk};
use tidemark_replica::{Boot, Replica, StateFound, boot};
use tidemark_store::{SnapshotGuard, Store};

use crate::config::Config;
use crate::error::NodeError;
use crate::event::{Event, Inbox};
use crate::recover::examine;

pub(crate) struct Opened {
    pub log: Log,
    pub store: Arc<Store>,
    pub replica: Replica,
}

/// Every step leaves the disk so that a crash, and then this again, gets to the same place.
pub(crate) fn open(
    config: &Config,
    barrier: &SnapshotGuard,
    inbox: Inbox,
) -> Result<Opened, NodeError> {
    crate::recover::restore::refuse_if_unfinished(&config.data_dir)?;
    let mut found = examine(&config.for_log())?;
    let mut store = open_state(config, barrier)?;
    let replica_config = config.for_replica(fastrand::u64(..));
    let start = loop {
        match boot(&replica_config, &found, state_found(&store)?)? {
            Boot::Start(start) => break *start,
            Boot::DiscardState => store = set_state_aside(store, config, barrier)?,
            Boot::Wipe => {
                store = set_state_aside(store, config, barrier)?;
                drop(found);
                Log::set_aside(Arc::new(RealDisk), config.for_log())?;
                found = examine(&config.for_log())?;
            }
        }
    };

    let terms = found.terms.clone();
    let log = found.accept(start.meta(), move |notice| inbox.post(Event::Log(notice)))?;
    store.share_segments_of(log.reader());
    let progress = store.progress();
    tracing::info!(
        id = %start.identity.disk,
        first = terms.base().index.0 + 1,
        last = terms.last().index.0,
        applied = progress.position.index.0,
        "opened {}",
        config.data_dir.display()
    );
    let mut replica = Replica::new(replica_config, start, terms);
    replica.handle_applied(progress.position.index, progress.hash);
    Ok(Opened { log, store: Arc::new(store), replica })
}

fn open_state(config: &Config, barrier: &SnapshotGuard) -> Result<Store, NodeError> {
    let (store, damage) =
        Store::open_or_discard(&config.state_dir(), config.for_store(), barrier.clone())?;
    if let Some(damage) = damage {
        tracing::error!("{damage}");
    }
    Ok(store)
}

/// Returns an empty state. The old one may be the only copy of some writes, so it is kept.
fn set_state_aside(
    store: Store,
    config: &Config,
    barrier: &SnapshotGuard,
) -> Result<Store, NodeError> {
    if store.progress().position.index.0 == 0 {
        return Ok(store);
    }
    store.set_aside()?;
    open_state(config, barrier)
}

pub(crate) fn state_found(store: &Store) -> Result<StateFound, NodeError> {
    let membership = store.membership()?.map(|membership| membership.payload);
    Ok(StateFound { applied: store.progress().position, membership })
}
