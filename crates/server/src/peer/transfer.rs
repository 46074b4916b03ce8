//! State transfer: lets the store [fetch a state](Store::fetch) from other members, the *donors*, when
//! it needs entries that are no longer in any log.
//!
//! The store does the work, on a blocking thread. This module carries its requests, and keeps what the
//! node's status shows of the transfer.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_log::Index;
use tidemark_replica::{DiskId, Losses};
use tidemark_scheduler::{Class, Scheduler};
use tidemark_store::{
    Checked, Donors, FetchPlan, StagedCheckpoint, StateReply, StateRequest, Store, StoreError,
    Summary,
};
use tokio::runtime::Handle;

use super::comparison::Passes;
use super::handshake::{Handshake, Purpose};
use super::state_call::{Link, Patience, framed};
use crate::blocking;

/// A request whose connection breaks is repeated for this long, with this pause.
const RETRY_TIME_MAX: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A further donor that takes longer than this to give some values is left out, since the first has them too.
const HELPER_TIME_MAX: Duration = Duration::from_secs(10);
/// Each try costs the donor a snapshot, and perhaps all of its lists. So a node that has no room waits
/// for as long as its last try took, within these bounds.
const NO_ROOM_PAUSE_MIN: Duration = Duration::from_secs(3);
const NO_ROOM_PAUSE_MAX: Duration = Duration::from_mins(1);
/// How often to look for what an unfinished transfer has left, once the node has a complete state.
const CLEANING_INTERVAL: Duration = Duration::from_secs(5);
/// How often to try a file of the state that the disk would not read.
const REREAD_INTERVAL: Duration = Duration::from_secs(2);
/// A damaged node waits this long for a donor before it mends its state, and at least this long between tries.
const MENDING_PAUSE: Duration = Duration::from_secs(3);
const MENDING_PAUSE_MAX: Duration = Duration::from_mins(1);

/// What the node's status shows of its transfers.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TransferProgress {
    /// The fetch that is running, if its donor has answered.
    pub fetching: Option<Fetching>,
    /// How much the last fetch had no room for, until a later one finds that room.
    pub unfit_bytes: Option<u64>,
    /// About how much room it takes to catch up, once the leader has [said](Transfer::ask_what_is_missed).
    pub missed_bytes: Option<u64>,
    /// What the leader has said of its state with that answer.
    pub leaders_state: Option<Summary>,
    /// Whether a fetch was last found to gain little or nothing on the cluster's writes.
    pub is_outpaced: bool,
    /// Whether the last fetch did not begin, because a member knows of differing rows.
    pub is_objected_to: bool,
    /// What all fetches have received since the node started.
    pub received_bytes: u64,
}

/// What to tell the operator of a fetch that is [outpaced](TransferProgress::is_outpaced).
pub(crate) const OUTPACED: &str = "its state transfer hardly gains on the cluster's writes, so it may end only if \
    its donor has room for all the garbage made meanwhile. Raise --background-rate on it and on the followers, or write less";

/// How far a fetch has come.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fetching {
    /// The donor of the tables.
    pub donor: DiskId,
    /// What this try has received.
    pub done_bytes: u64,
    /// About how much is still to come. It grows with the writes that the cluster takes meanwhile.
    pub left_bytes: u64,
    /// How far the rows have been [checked](Donors::note_checking), once that has begun.
    pub checked: Option<Checked>,
    /// When the try began, and later when its check did.
    began: Instant,
}

impl Fetching {
    /// How long the rest of the copy, or else of the check, would take at its rate so far, once it has one.
    pub fn time_left(&self) -> Option<Duration> {
        let (left_bytes, done_bytes) = match self.checked {
            Some(it) => (it.total_bytes - it.done_bytes, it.done_bytes),
            None => (self.left_bytes, self.done_bytes),
        };
        let ratio = left_bytes as f64 / done_bytes as f64;
        Duration::try_from_secs_f64(self.began.elapsed().as_secs_f64() * ratio).ok()
    }
}

/// The receiving end of a node's state transfers.
pub(crate) struct Transfer {
    handshake: Handshake,
    store: Arc<Store>,
    scheduler: Scheduler,
    runtime: Handle,
    progress: Mutex<TransferProgress>,
    reserve_bytes: AtomicU64,
    is_needless: AtomicBool,
    /// The node needs a state, and no voter has one to give.
    lacks_donor: AtomicBool,
    /// The way to the leader. It is locked while [`Self::ask_what_is_missed`] awaits a reply.
    leader: Arc<tokio::sync::Mutex<Option<Link>>>,
    patience: Patience,
    /// How far the state has been compared with the members'.
    pub passes: Arc<Mutex<Passes>>,
}

impl Transfer {
    /// Also starts to delete whatever a transfer has left that is no longer needed.
    pub fn start(
        handshake: &Handshake,
        store: &Arc<Store>,
        scheduler: &Scheduler,
        runtime: &Handle,
    ) -> Arc<Self> {
        let transfer = Arc::new(Self {
            handshake: handshake.clone(),
            store: store.clone(),
            scheduler: scheduler.clone(),
            runtime: runtime.clone(),
            progress: Mutex::default(),
            reserve_bytes: 0.into(),
            is_needless: false.into(),
            lacks_donor: false.into(),
            leader: Arc::default(),
            patience: Patience::new(),
            passes: Arc::default(),
        });
        runtime.spawn(transfer.clone().clean());
        transfer
    }

    pub fn progress(&self) -> TransferProgress {
        *self.progress.lock()
    }

    /// Says how much of the disk is reserved, and whether the node has caught up, so that it needs no
    /// transfer. A fetch that is running then ends.
    pub fn update(&self, reserve_bytes: u64, is_needless: bool) {
        self.reserve_bytes.store(reserve_bytes, Relaxed);
        self.is_needless.store(is_needless, Relaxed);
        self.progress.lock().is_outpaced &= !is_needless;
    }

    /// Says whether the node needs a state that no voter has to give.
    pub fn set_lacks_donor(&self, lacks_donor: bool) {
        self.lacks_donor.store(lacks_donor, Relaxed);
    }

    /// Returns once a damaged state for which there was no donor has been [mended](Store::mend). Short tries
    /// take at most a fifth of the time.
    pub async fn until_state_is_mended(self: Arc<Self>) {
        let is_due = async || {
            let store = self.store.clone();
            let is_damaged = move || store.is_damaged() || store.may_mend_unopened();
            self.lacks_donor.load(Relaxed) && blocking::run(is_damaged).await.unwrap_or(false)
        };
        let (mut pause, mut reported) = (MENDING_PAUSE, None);
        loop {
            let was_due = is_due().await;
            tokio::time::sleep(pause).await;
            pause = MENDING_PAUSE;
            if !(was_due && is_due().await) {
                continue;
            }
            let link = |partner| Arc::new(Link::new(partner, Purpose::Transfer));
            let mut links: Vec<_> = self.partners().into_iter().map(link).collect();
            fastrand::shuffle(&mut links);
            let began = Instant::now();
            let (transfer, has_choice) = (self.clone(), links.len() > 1);
            let members = Members {
                transfer,
                links,
                losses: Losses::default(),
                has_choice,
                expect: |_| {},
                began,
            };
            let mend = move || {
                let Transfer { store, lacks_donor, .. } = &*members.transfer;
                store.mend(&members, &|| lacks_donor.load(Relaxed))
            };
            match blocking::run(mend).await {
                Ok(Ok(())) => return,
                Ok(Err(error)) if reported.replace(error.clone()).as_ref() != Some(&error) => {
                    tracing::warn!(
                        "no voter has a whole state, and ours cannot be mended: {error}"
                    );
                }
                _ => {}
            }
            pause = (4 * began.elapsed()).clamp(MENDING_PAUSE, MENDING_PAUSE_MAX);
        }
    }

    /// Starts to ask the `leader` how much this node has missed, unless that is under way. A node whose
    /// disk is too full to take entries would otherwise fill the room that it asks for, and ask again.
    ///
    /// Without a leader to ask, it forgets the last answer.
    pub fn ask_what_is_missed(self: &Arc<Self>, leader: Option<DiskId>) {
        let Some(leader) = leader else { return self.progress.lock().missed_bytes = None };
        let Ok(mut link) = self.leader.clone().try_lock_owned() else { return };
        let transfer = self.clone();
        self.runtime.spawn(async move {
            if link.as_ref().is_none_or(|link| link.disk != leader) {
                let partner = transfer.partners().into_iter().find(|it| it.0 == leader);
                *link = partner.map(|it| Link::new(it, Purpose::Values));
            }
            let Some(link) = link.as_ref() else { return };
            let after = transfer.store.progress().position.index;
            let request = framed(&StateRequest::Summary { after, at_least: None }.encode());
            if let Ok((StateReply::Summary(it), _)) = link.call(&transfer.handshake, &request).await
            {
                let mut progress = transfer.progress.lock();
                progress.missed_bytes = Some(it.catch_up_bytes());
                progress.leaders_state = Some(it);
            }
        });
    }

    /// Fetches a state that has applied `at_least` from the members with these disks. Meanwhile it tells
    /// `expect` from time to time how far that state will reach.
    pub async fn fetch(
        self: Arc<Self>,
        donors: Vec<DiskId>,
        at_least: Index,
        losses: Losses,
        expect: impl Fn(Index) + Send + Sync + 'static,
    ) -> io::Result<StagedCheckpoint> {
        let partners = self.partners();
        let link = |disk| partners.iter().find(|partner| partner.0 == disk).cloned();
        let links: Option<Vec<_>> = donors.into_iter().map(link).collect();
        let links =
            links.ok_or_else(|| io::Error::other("from a node that is no longer a member"))?;
        let mut links: Vec<_> =
            links.into_iter().map(|it| Arc::new(Link::new(it, Purpose::Transfer))).collect();
        let name = links[0].name.clone();
        // The replica puts another donor first after a few failures, so those must not each take long.
        if self.patience.leaves_alone(links[0].disk) {
            return Err(io::Error::other(format!("from {name}: its disk may hang")));
        }
        links.retain(|link| !self.patience.leaves_alone(link.disk));
        let consent = super::comparison::check_no_member_objects(&self.handshake).await;
        self.progress.lock().is_objected_to = consent.is_err();
        consent?;
        tracing::info!("fetching the state from {name}, as of index {at_least} or later");

        // A disk that leaves its cluster's history gets a new id.
        let (history, reserve_bytes) = (self.handshake.disk.0, self.reserve_bytes.load(Relaxed));
        let plan = FetchPlan { at_least, history, reserve_bytes, takes_what_there_is: false };
        let (began, has_choice) = (Instant::now(), partners.len() > 1);
        let members = Members { transfer: self.clone(), links, losses, has_choice, expect, began };
        let fetched = blocking::run(move || members.transfer.store.fetch(&members, plan))
            .await
            .map_err(|error| io::Error::other(format!("from {name}: {error}")))?;

        if fetched.is_ok() {
            self.patience.reset();
        }
        let unfit_bytes = match fetched {
            Err(StoreError::NoRoom { bytes }) => Some(bytes),
            Err(StoreError::Full { .. }) => Some(0),
            _ => None,
        };
        self.progress.lock().unfit_bytes = unfit_bytes;
        self.progress.lock().fetching = None;
        if unfit_bytes.is_some() {
            tokio::time::sleep(began.elapsed().clamp(NO_ROOM_PAUSE_MIN, NO_ROOM_PAUSE_MAX)).await;
        }
        fetched.map_err(|error| io::Error::other(format!("from {name}: {error}")))
    }

    fn partners(&self) -> Vec<(DiskId, tidemark_replica::Name, String)> {
        self.handshake.roster.borrow().value_partners(self.handshake.disk).unwrap_or_default()
    }

    /// Returns once a state that could not be read can be read again, and no donor has stepped in.
    pub async fn until_state_is_readable_again(&self) {
        let mut idle_rounds = 0;
        loop {
            tokio::time::sleep(REREAD_INTERVAL).await;
            idle_rounds = if self.progress().fetching.is_some() { 0 } else { idle_rounds + 1 };
            let store = self.store.clone();
            let is_readable = move || store.is_readable_again();
            if idle_rounds >= 2 && blocking::run(is_readable).await.unwrap_or(false) {
                return;
            }
        }
    }

    async fn clean(self: Arc<Self>) {
        loop {
            tokio::time::sleep(CLEANING_INTERVAL).await;
            let (store, is_needless) = (self.store.clone(), self.is_needless.load(Relaxed));
            let clean = move || {
                store.release_emptied_logs();
                if is_needless { store.delete_leftovers() } else { Ok(()) }
            };
            match blocking::run(clean).await {
                Ok(Ok(()) | Err(StoreError::Busy { .. })) | Err(_) => {}
                Ok(Err(error)) => tracing::warn!(%error, "cannot clear away an abandoned transfer"),
            }
        }
    }
}

/// The donors of one fetch.
struct Members<E> {
    transfer: Arc<Transfer>,
    links: Vec<Arc<Link>>,
    losses: Losses,
    /// Whether another member could take the place of one that is slow.
    has_choice: bool,
    expect: E,
    began: Instant,
}

/// How long a member that says it is working on its reply is awaited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Wait {
    /// The fetch can do without it.
    Briefly,
    /// Another member may be able to take its place. See [`Patience`].
    Patiently,
    /// Nobody else can help.
    ForMinutes,
}

impl Wait {
    fn for_reply(donor: usize, request: &StateRequest, has_choice: bool) -> Self {
        match request {
            StateRequest::Values(..) if donor > 0 => Self::Briefly,
            _ if has_choice => Self::Patiently,
            _ => Self::ForMinutes,
        }
    }
}

impl<E> Members<E> {
    /// It fails at once if the node stops, since the runtime then drops the call.
    fn call(&self, donor: usize, request: &StateRequest) -> io::Result<(StateReply, usize)> {
        let wait = Wait::for_reply(donor, request, self.has_choice);
        let (link, request) = (self.links[donor].clone(), framed(&request.encode()));
        let (transfer, (sender, outcome)) = (self.transfer.clone(), mpsc::channel());
        self.transfer.runtime.spawn(async move {
            let call = link.call(&transfer.handshake, &request);
            sender.send(match wait {
                Wait::Briefly => {
                    let reply = tokio::time::timeout(HELPER_TIME_MAX, call).await;
                    reply.unwrap_or_else(|elapsed| Err(elapsed.into()))
                }
                Wait::Patiently => transfer.patience.wait_for(link.disk, call).await,
                Wait::ForMinutes => call.await,
            })
        });
        outcome.recv().unwrap_or(Err(io::ErrorKind::Interrupted.into()))
    }
}

impl<E: Fn(Index) + Sync> Donors for Members<E> {
    fn count(&self) -> usize {
        self.links.len()
    }

    fn may_have_lost(&self, index: Index) -> bool {
        self.losses.covering(index).is_some()
    }

    fn have_had_rows_of(&self, source: u64) -> bool {
        let members: Vec<_> = self.transfer.partners().iter().map(|it| it.0).collect();
        // A pass lists what differs before it ends, so the list is looked at last.
        self.transfer.passes.lock().have_ended(source, self.links[0].disk, &members)
            && self.transfer.store.differing_rows() == 0
    }

    fn ask(&self, donor: usize, request: &StateRequest) -> Result<StateReply, String> {
        let (transfer, link, began) = (&self.transfer, &self.links[donor], Instant::now());
        let (reply, bytes) = loop {
            match self.call(donor, request) {
                Err(error)
                    if error.kind() != io::ErrorKind::Interrupted
                        && began.elapsed() < RETRY_TIME_MAX =>
                {
                    std::thread::sleep(RETRY_PAUSE);
                }
                reply => break reply.map_err(|error| format!("the connection failed: {error}"))?,
            }
        };
        // Whatever a donor sends after its removal must not become our state.
        if !transfer.partners().iter().any(|(disk, ..)| *disk == link.disk) {
            return Err(format!("{} is not a member", link.name));
        }
        if transfer.is_needless.load(Relaxed) {
            return Err("the log has brought this node up to date".to_owned());
        }
        transfer.scheduler.take(Class::Member, bytes);
        let mut progress = transfer.progress.lock();
        progress.received_bytes += bytes as u64;
        if let Some(fetching) = &mut progress.fetching {
            fetching.done_bytes += bytes as u64;
            fetching.left_bytes = fetching.left_bytes.saturating_sub(bytes as u64);
        }
        Ok(reply)
    }

    fn note_gaining(&self, is_gaining: bool) {
        let was_outpaced =
            std::mem::replace(&mut self.transfer.progress.lock().is_outpaced, !is_gaining);
        if !(is_gaining || was_outpaced) {
            tracing::warn!("{OUTPACED}");
        }
    }

    fn note_progress(&self, index: Index, left_bytes: u64) {
        (self.expect)(index);
        let Transfer { store, progress, reserve_bytes, .. } = &*self.transfer;
        let mut progress = progress.lock();
        let (donor, began) = (self.links[0].disk, self.began);
        let done_bytes = progress.fetching.map_or(0, |it| it.done_bytes);
        progress.fetching = Some(Fetching { donor, done_bytes, left_bytes, checked: None, began });
        // A try can last for hours, so its end is too late to stop asking for room.
        let plan = FetchPlan { reserve_bytes: reserve_bytes.load(Relaxed), ..FetchPlan::default() };
        progress.unfit_bytes.take_if(|bytes| store.has_space_for(plan.room_for(*bytes)));
    }

    fn note_checking(&self, checked: Checked) {
        let mut progress = self.transfer.progress.lock();
        progress.unfit_bytes = None;
        if let Some(fetching) = &mut progress.fetching
            && fetching.checked.replace(checked).is_none()
        {
            fetching.began = Instant::now();
            let size = bytesize::ByteSize(checked.total_bytes);
            tracing::info!("checking every row of the state, which reads {size}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{Home, PATIENCE};
    use crate::net::tls::PeerTls;
    use crate::peer::occupants::Occupants;

    const MIB: u64 = 1 << 20;

    /// A try that has yet to ask its donor anything.
    fn begin_try(home: &Home) -> Members<fn(Index)> {
        let handshake = Handshake {
            name: "n1".into(),
            disk: DiskId(1),
            tls: PeerTls::default(),
            roster: tokio::sync::watch::channel(Arc::default()).1,
            dialler: tidemark_dial::Dialler::default(),
            occupants: Occupants::new(),
            timeout: PATIENCE,
        };
        let scheduler = Scheduler::default();
        let transfer = Transfer::start(&handshake, &home.store(), &scheduler, &Handle::current());
        let link = Link::new((DiskId(2), "n2".into(), String::new()), Purpose::Transfer);
        let links = vec![Arc::new(link)];
        Members {
            transfer,
            links,
            losses: Losses::default(),
            has_choice: false,
            expect: |_| {},
            began: Instant::now(),
        }
    }

    #[tokio::test]
    async fn a_try_asks_for_room_only_until_there_is_what_the_last_one_lacked() {
        let home = Home::new();
        let members = begin_try(&home);
        let transfer = &members.transfer;
        transfer.update(400 * MIB, false);
        transfer.progress.lock().unfit_bytes = Some(1000 * MIB);
        let unfit_bytes_with = |free_bytes| {
            transfer.store.set_free_space(free_bytes, false);
            members.note_progress(Index(1), MIB);
            transfer.progress().unfit_bytes
        };
        assert_eq!(unfit_bytes_with(1090 * MIB), Some(1000 * MIB));
        assert_eq!(unfit_bytes_with(1200 * MIB), None);
        assert_eq!(unfit_bytes_with(500 * MIB), None, "the try itself uses that room");
    }

    #[tokio::test]
    async fn the_time_left_of_a_check_follows_from_the_check_alone() {
        let home = Home::new();
        let members = begin_try(&home);
        let time_left = || members.transfer.progress().fetching.unwrap().time_left();
        members.note_progress(Index(1), 0);
        members.transfer.progress.lock().fetching.as_mut().unwrap().done_bytes = MIB;
        assert_eq!(time_left(), Some(Duration::ZERO));
        members.note_checking(Checked { done_bytes: 0, total_bytes: 4 * MIB });
        assert_eq!(time_left(), None);
        members.transfer.progress.lock().fetching.as_mut().unwrap().began -= Duration::from_secs(1);
        members.note_checking(Checked { done_bytes: MIB, total_bytes: 4 * MIB });
        assert!(time_left() >= Some(Duration::from_secs(3)));
    }

    #[test]
    fn a_mend_waits_minutes_for_no_member_while_it_has_another_to_ask() {
        let page = StateRequest::Page(bytes::Bytes::new());
        for member in 0..4 {
            assert_eq!(Wait::for_reply(member, &page, true), Wait::Patiently);
        }
        assert_eq!(Wait::for_reply(0, &page, false), Wait::ForMinutes);
    }
}
