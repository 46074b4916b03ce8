//! Finds out, once for each run of `init`, whether this node's archive is some cluster's already.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_archive::{Archive, ArchiveError, Location, Seal};
use tidemark_replica::InitToken;
use tidemark_task::BackgroundTask;

use crate::config::Config;

/// An archive that does not answer holds up a new cluster for no longer. That cluster then raises the archive's alarm.
const LOOK_TIME_MAX: Duration = Duration::from_secs(5);

/// Two runs at once would otherwise keep replacing each other's look.
const SHARED_TIME: Duration = Duration::from_secs(1);

pub(super) struct ArchiveOwner {
    archive: Option<(Location, Option<PathBuf>)>,
    look: Mutex<Option<Look>>,
}

struct Look {
    token: InitToken,
    began: Instant,
    owner: Arc<OnceLock<Option<u64>>>,
}

impl ArchiveOwner {
    pub fn new(config: &Config) -> Self {
        let archive = config.archive.clone().map(|it| (it, config.archive_key_file.clone()));
        Self { archive, look: Mutex::default() }
    }

    /// The cluster that has the archive, unless that cannot be read or this run has created it. This never waits.
    pub fn poll(&self, token: InitToken) -> Poll<Option<u64>> {
        let Some(archive) = &self.archive else { return Poll::Ready(None) };
        let mut last = self.look.lock();
        // A store that hangs keeps only one thread.
        last.take_if(|it| {
            it.token != token && it.owner.get().is_some() && it.began.elapsed() > SHARED_TIME
        });
        let look = last.get_or_insert_with(|| Look::begin(token, archive.clone()));
        match look.owner.get() {
            Some(owner) => Poll::Ready(owner.filter(|id| !token.created(*id))),
            None if look.began.elapsed() > LOOK_TIME_MAX => Poll::Ready(None),
            None => Poll::Pending,
        }
    }
}

impl Look {
    fn begin(token: InitToken, (location, key_file): (Location, Option<PathBuf>)) -> Self {
        let look = Self { token, began: Instant::now(), owner: Arc::default() };
        let owner = Arc::clone(&look.owner);
        let read = move || -> Result<_, ArchiveError> {
            Archive::open(&location, Seal::from_file(key_file.as_deref())?)?.owner()
        };
        let task = BackgroundTask::<()>::spawn("background", move |_| {
            _ = owner.set(read().ok().flatten());
        });
        _ = task.map(BackgroundTask::detach);
        look
    }
}
