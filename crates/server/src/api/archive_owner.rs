//! Finds out, while `init` runs, whether this node's archive is some cluster's already.

use std::path::PathBuf;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_archive::{Archive, ArchiveError, Location, Seal};
use tidemark_replica::InitToken;
use tidemark_task::BackgroundTask;

use crate::config::Config;

/// An archive that cannot be read holds up a new cluster for no longer. That cluster then raises the archive's alarm.
const PATIENCE: Duration = Duration::from_secs(5);
/// The pause between two looks. `init` may wait long for a member, and the archive's mount may come meanwhile.
const LOOK_PAUSE: Duration = Duration::from_millis(250);
/// Requests that are further apart belong to different runs.
const REQUEST_GAP_MAX: Duration = Duration::from_secs(3);

pub(super) struct ArchiveOwner {
    archive: Option<(Location, Option<PathBuf>)>,
    looks: Arc<Mutex<Looks>>,
}

/// Decides when to look, and what `init` goes by. Does no I/O.
#[derive(Default)]
struct Looks {
    /// When the present series of requests began, and when its latest came.
    asked: Option<(Instant, Instant)>,
    /// Only one runs at a time, so a store that hangs keeps one thread.
    is_running: bool,
    ended_at: Option<Instant>,
    /// What the last look of this series that has succeeded has found.
    found: Option<Found>,
}

#[derive(Clone, Copy)]
struct Found {
    owner: Option<u64>,
}

impl ArchiveOwner {
    pub fn new(config: &Config) -> Self {
        let archive = config.archive.clone().map(|it| (it, config.archive_key_file.clone()));
        Self { archive, looks: Arc::default() }
    }

    /// The cluster that has the archive, unless that cannot be read or this run has created it. This never waits.
    pub fn poll(&self, token: InitToken) -> Poll<Option<u64>> {
        let Some((location, key_file)) = self.archive.clone() else { return Poll::Ready(None) };
        let (must_look, owner) = self.looks.lock().ask(Instant::now());
        if must_look {
            let read = move || -> Result<_, ArchiveError> {
                let archive = Archive::open(&location, Seal::from_file(key_file.as_deref())?)?;
                Ok(Found { owner: archive.owner()? })
            };
            let looks = Arc::clone(&self.looks);
            let look = move |_| {
                let found = read().ok();
                looks.lock().end(found, Instant::now());
            };
            match BackgroundTask::<()>::spawn("background", look) {
                Ok(task) => task.detach(),
                Err(_) => self.looks.lock().end(None, Instant::now()),
            }
        }
        owner.map(|owner| owner.filter(|id| !token.created(*id)))
    }
}

impl Looks {
    /// Returns whether the caller must begin a look, and the owner as far as that is known.
    fn ask(&mut self, now: Instant) -> (bool, Poll<Option<u64>>) {
        let series = self.asked.filter(|(_, latest)| now <= *latest + REQUEST_GAP_MAX);
        if series.is_none() {
            self.found = None;
        }
        let began = series.map_or(now, |(began, _)| began);
        self.asked = Some((began, now));
        let must_look = !self.is_running && self.ended_at.is_none_or(|at| now >= at + LOOK_PAUSE);
        self.is_running |= must_look;
        let owner = match self.found {
            Some(Found { owner }) => Poll::Ready(owner),
            None if now > began + PATIENCE => Poll::Ready(None),
            None => Poll::Pending,
        };
        (must_look, owner)
    }

    fn end(&mut self, found: Option<Found>, now: Instant) {
        self.is_running = false;
        self.ended_at = Some(now);
        self.found = found.or(self.found);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_archive_that_appears_while_init_waits_is_seen_and_a_later_run_looks_afresh() {
        let (mut looks, start) = (Looks::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        assert_eq!(looks.ask(at(0)), (true, Poll::Pending));
        looks.end(None, at(0));
        assert_eq!(looks.ask(at(1)), (true, Poll::Pending), "a failed look is repeated");
        looks.end(Some(Found { owner: None }), at(1));
        assert_eq!(looks.ask(at(2)), (true, Poll::Ready(None)));
        looks.end(Some(Found { owner: Some(7) }), at(2));
        assert_eq!(looks.ask(at(2)), (false, Poll::Ready(Some(7))));
        assert_eq!(looks.ask(at(60)), (true, Poll::Pending));
    }

    #[test]
    fn a_store_that_hangs_holds_up_init_only_for_a_while_and_takes_one_thread() {
        let (mut looks, start) = (Looks::default(), Instant::now());
        let answers = [0, 3, 6].map(|seconds| looks.ask(start + Duration::from_secs(seconds)));
        assert_eq!(
            answers,
            [(true, Poll::Pending), (false, Poll::Pending), (false, Poll::Ready(None))]
        );
    }
}
