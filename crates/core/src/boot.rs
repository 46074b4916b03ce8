//! Takes a disk, in whatever condition, to an open log and a replica.
//!
//! The log is first *examined*, which changes nothing. The replica then judges what was found, and
//! may have the state or the whole disk set aside and examined again. Only then is the log
//! *accepted*, which records the replica's identity and doubt before it repairs anything. After a
//! crash at any step, the next boot reaches the same result.

use bytes::Bytes;
use tidemark_kv::{Opening, Progress};
use tidemark_log::{Error, Found, Mode, Position};
use tidemark_replica::{Boot, BootError, Config, Replica, Start, StateFound};

/// The directory of a log that is not open yet.
pub trait LogDirectory {
    /// Reads the log without changing it.
    fn examine(&mut self) -> Result<Found, Error>;

    /// Moves the log's files out of the way, which leaves an empty log.
    fn set_aside(&mut self) -> Result<(), Error>;
}

/// The host's log and state, while the node boots. Unlike outputs, these calls may block.
pub trait Storage: LogDirectory {
    /// The open log.
    type Log;
    /// Why the node cannot start.
    type Error: From<Error> + From<BootError>;

    /// Returns what the state has applied, and the payload of the last membership entry among that.
    /// The first call comes after the log has been examined, and may open the state.
    fn state(&mut self) -> Result<(Progress, Option<Bytes>), Self::Error>;

    /// The first entry of the latest term that the state has applied, if that can be read.
    fn opening(&mut self) -> Option<Opening>;

    /// Replaces the state by an empty one.
    fn set_state_aside(&mut self) -> Result<(), Self::Error>;

    /// Applies a membership entry at `position` to the state, as if no entries lay between, and
    /// makes that durable.
    fn skip_state_to(&mut self, position: Position, membership: Bytes) -> Result<(), Self::Error>;

    /// Makes [`Start::meta`] durable, and then repairs and opens the log.
    fn accept(&mut self, found: Found, start: &Start) -> Result<Self::Log, Self::Error>;
}

/// Examines a log, and sets it aside if its term and vote are unreadable.
///
/// A node that had forgotten its vote could vote twice in one term, and elect two leaders. With an
/// empty log it comes back under a new id instead, as a replaced disk does.
pub fn examine_log(directory: &mut impl LogDirectory) -> Result<Found, Error> {
    match directory.examine() {
        Err(error @ Error::MetaLost { .. }) => {
            tracing::error!("{error}; doing that now");
            directory.set_aside()?;
            directory.examine()
        }
        found => found,
    }
}

/// Returns the replica and its open log.
pub(crate) fn recover<S: Storage>(
    storage: &mut S,
    config: Config,
) -> Result<(Replica, S::Log), S::Error> {
    let mut found = examine_log(storage)?;
    let (start, progress) = loop {
        let (progress, membership) = storage.state()?;
        let is_ahead = progress.position.index > found.terms.last().index;
        let is_needed = is_ahead || config.mode == Mode::Relaxed;
        let opening = if is_needed { storage.opening() } else { None };
        let state = StateFound { applied: progress.position, membership, opening };
        match tidemark_replica::boot(&config, &found, state)? {
            Boot::Start(start) => break (*start, progress),
            Boot::DiscardState => storage.set_state_aside()?,
            Boot::BeginCluster(first) => storage.skip_state_to(first.position, first.encode())?,
            Boot::Wipe => {
                // The order to wipe is in the log. If the log went first, a crash would leave
                // the old state behind with nothing to say that it is wrong.
                storage.set_state_aside()?;
                drop(found);
                storage.set_aside()?;
                found = examine_log(storage)?;
            }
        }
    };
    let terms = found.terms.clone();
    let log = storage.accept(found, &start)?;
    let mut replica = Replica::new(config, start, terms);
    replica.handle_applied(progress.position.index, progress.hash);
    Ok((replica, log))
}

#[cfg(test)]
mod tests {
    use tidemark_replica::Rejoin;

    use super::*;
    use crate::testing::{MemoryStorage, replica_config};

    #[test]
    fn a_disk_keeps_its_id_from_one_boot_to_the_next() {
        let mut storage = MemoryStorage::new();
        let (first, log) = recover(&mut storage, replica_config(1)).unwrap();
        log.close().unwrap();
        assert_eq!(std::mem::take(&mut storage.steps), ["examine", "accept"]);
        let (second, _) = recover(&mut storage, replica_config(2)).unwrap();
        assert_eq!(first.identity().disk, second.identity().disk);
    }

    #[test]
    fn a_wipe_sets_the_state_aside_before_the_log_that_orders_it() {
        let mut storage = MemoryStorage::new();
        let (first, log) = recover(&mut storage, replica_config(1)).unwrap();
        log.close().unwrap();
        let mut identity = first.identity().clone();
        identity.rejoin = Some(Rejoin::Wipe);
        let found = storage.examine().unwrap();
        let mut meta = found.meta.clone();
        meta.host = identity.encode();
        found.accept_stepped(meta).unwrap().close().unwrap();

        storage.steps.clear();
        let (second, _) = recover(&mut storage, replica_config(2)).unwrap();
        let expected = ["examine", "set state aside", "set log aside", "examine", "accept"];
        assert_eq!(storage.steps, expected);
        assert_ne!(first.identity().disk, second.identity().disk);
    }
}
