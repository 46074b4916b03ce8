//! The slow work of bringing a member up to date: reading old entries for a follower, and sending
//! or fetching the state. It runs on the background runtime at the disk scheduler's pace, and never on
//! the driver's thread.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use tidemark_log::{Cut, Entry, Index, Position, Reader};
use tidemark_replica::{DiskId, Losses, Membership};
use tidemark_scheduler::{Class, Scheduler};
use tidemark_store::{StagedCheckpoint, Store};
use tokio::runtime::Handle;

use crate::blocking;
use crate::config::Config;
use crate::lost_tail::Outline;
use crate::mailbox::Mailbox;
use crate::peer::Handshake;
use crate::peer::comparison::{Comparison, PASSES_FILE};
use crate::peer::read_threads::ReadThreads;
use crate::peer::state_server::StateServer;
use crate::peer::tail;
use crate::peer::transfer::Transfer;
use crate::peer::values::ValueClient;

/// The pause after the log's entries could not be read or kept.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The results of [`CatchUp`]'s work.
pub(crate) enum CatchUpEvent {
    /// Old entries for a follower, starting at this index. There are none if the read failed.
    LogRead(Index, Vec<Entry>),
    /// The entries from this index on have been read, and wait for the scheduler.
    LogReadThrottled(Index),
    /// The log is unreadable up to this index.
    LogCorrupted(Index),
    /// A peer's checkpoint has arrived. Dropping it keeps its files for the next fetch.
    Fetched(StagedCheckpoint),
    /// The fetch has ended without a checkpoint.
    FetchFailed,
    /// The checkpoint that is being fetched will have applied at least this index.
    Expected(Index),
    /// [`CatchUp::keep_entries`] has succeeded, so the log may be emptied.
    EntriesKept,
    /// It has failed for this reason, and is tried again.
    EntriesNotKept(String),
    /// The state failed for an I/O error that has passed, so a restart brings it back.
    StateIsReadable,
    /// The damaged state has been replaced by a sound one, which a restart takes up.
    StateIsMended,
    /// The entries that damage has cut off the log there are whole again, and a restart can attach them.
    /// That has been so for this long.
    TailIsStaged(Cut, Outline, Duration),
}

/// Starts catch-up work, whose results arrive as [`CatchUpEvent`]s.
#[derive(Clone)]
pub(crate) struct CatchUp {
    pub runtime: Handle,
    pub events: Mailbox<CatchUpEvent>,
    pub handshake: Handshake,
    pub log: Reader,
    pub scheduler: Scheduler,
    pub transfer: Arc<Transfer>,
    pub state_server: StateServer,
    read_threads: Arc<ReadThreads>,
}

impl CatchUp {
    /// Also lets the store fetch from the other members the values that it cannot read.
    pub fn start(
        config: &Config,
        handshake: &Handshake,
        (log, store): (&Reader, &Arc<Store>),
        scheduler: &Scheduler,
        events: Mailbox<CatchUpEvent>,
        runtime: &Handle,
    ) -> Self {
        store.repair_from(Arc::new(ValueClient::new(config, handshake.clone(), runtime)));
        let disk = handshake.disk;
        store.recognise_own_memberships(move |encoded| {
            Membership::decode(encoded).is_ok_and(|it| it.member(disk).is_some())
        });
        let transfer = Transfer::start(handshake, store, scheduler, runtime);
        let (watched, readable) = (transfer.clone(), events.clone());
        runtime.spawn(async move {
            watched.until_state_is_readable_again().await;
            readable.post(CatchUpEvent::StateIsReadable);
        });
        let (mending, mended) = (transfer.clone().until_state_is_mended(), events.clone());
        runtime.spawn(async move {
            mending.await;
            mended.post(CatchUpEvent::StateIsMended);
        });
        let comparison = Arc::new(Comparison {
            handshake: handshake.clone(),
            store: store.clone(),
            scheduler: scheduler.clone(),
            scrub: config.for_scrub(),
            passes: transfer.passes.clone(),
            passes_file: config.state_dir().join(PASSES_FILE),
        });
        runtime.spawn(comparison.run());
        Self {
            runtime: runtime.clone(),
            events,
            handshake: handshake.clone(),
            log: log.clone(),
            scheduler: scheduler.clone(),
            transfer,
            read_threads: Arc::default(),
            state_server: StateServer {
                handshake: handshake.clone(),
                store: store.clone(),
                scheduler: scheduler.clone(),
            },
        }
    }

    /// Starts to get back the entries up to the ack `mark`, if damage has cut them off the log.
    pub fn restore_tail(&self, mark: Position) {
        let events = self.events.clone();
        let offer = move |cut, tail, age| events.post(CatchUpEvent::TailIsStaged(cut, tail, age));
        self.runtime.spawn(tail::restore(self.handshake.clone(), self.log.clone(), mark, offer));
    }

    /// Reads entries from index `from` for a follower, as many up to `through` as fit in `bytes_max`.
    /// A single entry is not throttled: it is read for its hash, which an election may wait for.
    pub fn read_log(&self, from: Index, through: Index, bytes_max: usize) {
        let (log, scheduler, events) =
            (self.log.bulk(), self.scheduler.clone(), self.events.clone());
        let read = move || {
            let entries = log.entries(from, through, bytes_max).unwrap_or_else(|error| {
                if let tidemark_log::Error::Damaged { through, .. } = error {
                    tracing::error!("{error}");
                    events.post(CatchUpEvent::LogCorrupted(through));
                }
                Vec::new()
            });
            if from < through {
                events.post(CatchUpEvent::LogReadThrottled(from));
                scheduler
                    .take(Class::OldLog, entries.iter().map(|entry| entry.payload.len()).sum());
            }
            entries
        };
        let events = self.events.clone();
        let post = move |entries| events.post(CatchUpEvent::LogRead(from, entries));
        read_and_post(&self.read_threads, &self.runtime, read, post);
    }

    /// Starts to [keep](Reader::keep_emptied) the entries that only the log has, before it is reset to `base`, and
    /// to note on disk if that leaves the state behind. Returns whether there is anything to do.
    ///
    /// It never gives up. A value may have rotted on every other member without anyone having read it. A
    /// node that emptied its log for want of a few blocks would then delete the last copy.
    ///
    /// A reset often comes at the start, before anything has read the state. The older entries that the state may
    /// still need are kept apart, so that they can go as soon as it has been read. That spares a log which ends before
    /// this cluster's `first_index`: it is a seed's, whose state `recover` or `restore` has just read.
    pub fn keep_entries(&self, base: Index, first_index: Index) -> bool {
        let (log, store) = (self.log.clone(), self.state_server.store.clone());
        let (terms, events) = (log.terms(), self.events.clone());
        let (log_base, last) = (terms.base().index, terms.last().index);
        let unchecked = move |store: &Store| {
            let snapshot = store.snapshot_position().index;
            let from = if last < first_index { snapshot } else { log_base };
            (store.droppable_through(from, snapshot), snapshot)
        };
        let (droppable, snapshot) = unchecked(&store);
        let has_entries = last > droppable.max(log_base);
        if !has_entries && base <= snapshot {
            return false;
        }
        self.runtime.spawn(async move {
            if base > snapshot {
                // Only the words of `verify` depend on this.
                let store = store.clone();
                let _ = blocking::run(move || store.expect_fetch()).await;
            }
            if !has_entries {
                return events.post(CatchUpEvent::EntriesKept);
            }
            loop {
                let (log, store) = (log.clone(), store.clone());
                let keep = move || {
                    let (droppable, snapshot) = unchecked(&store);
                    log.keep_emptied_between(droppable, snapshot)?;
                    log.keep_emptied(snapshot).map(|()| store.release_emptied_logs())
                };
                let kept = blocking::run(move || keep().map_err(|error| error.to_string())).await;
                match kept.unwrap_or_else(|error| Err(error.to_string())) {
                    Ok(()) => return events.post(CatchUpEvent::EntriesKept),
                    Err(why) => events.post(CatchUpEvent::EntriesNotKept(why)),
                }
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        });
        true
    }

    /// Fetches a checkpoint that has applied `at_least` from the members with these disks, whose cluster has had those `losses`.
    pub fn fetch(&self, donors: Vec<DiskId>, at_least: Index, losses: Losses) {
        let (events, expected) = (self.events.clone(), self.events.clone());
        let expect = move |index| expected.post(CatchUpEvent::Expected(index));
        let fetched = self.transfer.clone().fetch(donors, at_least, losses, expect);
        self.runtime.spawn(async move {
            let fetched =
                fetched.await.inspect_err(|error| tracing::warn!("cannot fetch the state {error}"));
            events.post(fetched.map_or(CatchUpEvent::FetchFailed, CatchUpEvent::Fetched));
        });
    }
}

/// Posts the entries from the thread that reads them, or none after a pause if that thread is refused or panics.
///
/// Nobody drives the `runtime` until the node is ready, and a node is ready only after such a read.
fn read_and_post(
    threads: &Arc<ReadThreads>,
    runtime: &Handle,
    read: impl FnOnce() -> Vec<Entry> + Send + 'static,
    post: impl Fn(Vec<Entry>) + Clone + Send + 'static,
) {
    let post_later = post.clone();
    let read_or_pause = move || {
        catch_unwind(AssertUnwindSafe(read)).inspect_err(|_| std::thread::sleep(RETRY_PAUSE))
    };
    if let Err(error) = threads.run(move || post(read_or_pause().unwrap_or_default())) {
        tracing::warn!("cannot read the log for another member: {error}");
        runtime.spawn(async move {
            tokio::time::sleep(RETRY_PAUSE).await;
            post_later(Vec::new());
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_is_read_before_anyone_drives_the_background_runtime() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let (sender, posted) = std::sync::mpsc::channel();
        read_and_post(&Arc::default(), runtime.handle(), Vec::new, move |it| {
            sender.send(it).unwrap();
        });
        assert_eq!(posted.recv_timeout(Duration::from_mins(1)), Ok(Vec::new()));
    }

    /// The core never asks again for entries whose read has not ended.
    #[test]
    fn a_read_of_the_log_that_panics_is_posted_without_entries() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let (sender, posted) = std::sync::mpsc::channel();
        read_and_post(
            &Arc::default(),
            runtime.handle(),
            || panic!("a bug"),
            move |it| sender.send(it).unwrap(),
        );
        assert_eq!(posted.recv(), Ok(Vec::new()));
    }
}
