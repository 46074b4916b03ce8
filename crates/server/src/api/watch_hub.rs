//! Does for the node's [`Hub`] what that cannot do itself: it waits, reads, and asks the driver.
//!
//! Each of the hub's duties is a task of its own, on the thread that runs the streams. So a hung read holds up
//! only the watchers that need it. The driver wakes one task however many streams there are, and none if there are none.

pub(in crate::api) mod log_reads;
pub(in crate::api) mod policy_reads;

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_core::Failure;
use tidemark_core::first_version::NOTHING_IS_SERVED;
use tidemark_core::watch::{Batch, Hub, PreviousValues, Read, StreamId, Turn, Wanted};
use tidemark_etcd::pb;
use tidemark_kv::auth::Principal;
use tidemark_kv::{Command, Compacted, GetCompacted};
use tidemark_replica::{WatchLimit, WatchRefusal};
use tidemark_scheduler::Class;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, SemaphorePermit, watch};
use tokio::task::yield_now;
use tokio::time::sleep;

use super::backend::Backend;
use super::budget::{Account, Charge};
use super::call::shutting_down;
use crate::api::backend::users::Users;
use crate::api::call::shared_read::SharedRead;
use crate::api::watch_hub::log_reads::LogReads;
use crate::api::watch_hub::policy_reads::PolicyReads;
use crate::peer::base_entry;

/// Under load, watchers get what came in this long in one response.
const PAUSE: Duration = Duration::from_millis(1);
/// So many streams keep the reading thread busy with pieces, and a small read waits for no more than twice as many.
const PIECES_AT_ONCE: usize = 2;

/// A task that works for the hub.
#[derive(Clone, Copy)]
enum Duty {
    RelayLimit,
    ReadLive,
    ReadOld,
    Step,
}

impl Duty {
    const ALL: [Self; 4] = [Self::RelayLimit, Self::ReadLive, Self::ReadOld, Self::Step];

    fn is_due(self, hub: &Hub) -> bool {
        match self {
            Self::RelayLimit => hub.has_streams(),
            Self::ReadLive => hub.wanted_live().is_some(),
            Self::ReadOld => hub.wants_old_read(),
            Self::Step => hub.can_step(),
        }
    }
}

/// What all watch streams of a node share.
pub(super) struct WatchHub {
    backend: Arc<Backend>,
    hub: Mutex<Hub>,
    /// One for each [`Duty`].
    bells: [Notify; Duty::ALL.len()],
    /// Whether the node has a leader. It is kept up to date only while a stream is open.
    pub has_leader: watch::Sender<bool>,
    pub policy: PolicyReads,
    compacted: SharedRead,
    previous_reads: LogReads,
    /// The places at that thread for turns in pieces. First pieces have their own, since many a turn has no other.
    first_pieces: Semaphore,
    later_pieces: Semaphore,
}

impl WatchHub {
    /// Starts the tasks on `streams`, the thread that is to run the streams.
    pub fn start(backend: Arc<Backend>, memory_bytes_max: usize, streams: &Handle) -> Arc<Self> {
        let reader = Arc::clone(&backend);
        let (compacted, task) = SharedRead::new(move || read_compacted(Arc::clone(&reader)));
        streams.spawn(task);
        let shared = Arc::new(Self {
            compacted,
            policy: PolicyReads::start(Arc::clone(&backend), streams),
            backend,
            hub: Mutex::new(Hub::new(memory_bytes_max)),
            bells: Default::default(),
            has_leader: watch::Sender::new(false),
            previous_reads: LogReads::default(),
            first_pieces: Semaphore::new(PIECES_AT_ONCE),
            later_pieces: Semaphore::new(PIECES_AT_ONCE),
        });
        for duty in Duty::ALL {
            streams.spawn(Arc::clone(&shared).perform(duty));
        }
        shared
    }

    /// Lets `change` use the hub, and wakes the tasks for which that leaves work.
    pub fn with<T>(&self, change: impl FnOnce(&mut Hub) -> T) -> T {
        let mut hub = self.hub.lock();
        let outcome = change(&mut hub);
        for duty in Duty::ALL.into_iter().filter(|duty| duty.is_due(&hub)) {
            self.bells[duty as usize].notify_one();
        }
        outcome
    }

    /// Opens a stream, which has already failed if this node serves no watchers.
    pub fn open(&self) -> StreamId {
        let stream = self.with(Hub::open);
        self.publish(access(&self.backend));
        stream
    }

    /// Removes a stream and its watchers, a few at a time.
    pub async fn close(&self, stream: StreamId) {
        while !self.with(|hub| hub.close(stream)) {
            yield_now().await;
        }
    }

    /// Waits until a turn of the stream would have something to do.
    pub async fn turn_due(&self, stream: StreamId) {
        poll_fn(|cx| self.hub.lock().poll_turn(stream, cx)).await;
    }

    /// Waits until the stream must end, and returns why.
    pub async fn failure(&self, stream: StreamId) -> Failure {
        poll_fn(|cx| self.hub.lock().poll_failure(stream, cx)).await
    }

    /// Waits for the first event of some watches that have no client, and returns its revision, or `None` if that has been
    /// compacted. The caller accounts for the watchers. Call this on the thread that runs the streams.
    pub async fn first_event(
        &self,
        watches: &[pb::WatchCreateRequest],
    ) -> Result<Option<i64>, Failure> {
        struct Closing<'a>(&'a WatchHub, StreamId);
        impl Drop for Closing<'_> {
            fn drop(&mut self) {
                while !self.0.with(|hub| hub.close(self.1)) {}
            }
        }
        let (stream, header) = (self.open(), self.backend.status.header(0));
        let _closing = Closing(self, stream);
        for watch in watches {
            self.with(|hub| hub.create(stream, watch, header, |_| Ok(())))?;
        }
        loop {
            tokio::select! {
                why = self.failure(stream) => return Err(why),
                () = self.turn_due(stream) => {}
            }
            // The turn is dropped at once, so it needs no reservation.
            let turn = self.with(|hub| hub.take_turn(stream, header, |_| true))?;
            if !turn.is_empty() {
                return Ok(turn.first_revision().map(u64::cast_signed));
            }
        }
    }

    /// Waits until a turn's next piece may be read, and has its `bytes`.
    pub async fn place_for_piece(
        &self,
        account: &Arc<Account>,
        bytes: usize,
        is_first: bool,
    ) -> Result<(Charge, SemaphorePermit<'_>), Failure> {
        let places = if is_first { &self.first_pieces } else { &self.later_pieces };
        tokio::select! {
            biased;
            why = self.previous_reads.until_one_fails() => Err(why),
            both = account.reserve_with_place(bytes, places) => Ok(both),
        }
    }

    /// Encodes a turn that needs previous values from the disk. `charge` stands for its memory meanwhile.
    pub async fn read_and_encode(
        &self,
        turn: Turn,
        charge: Charge,
    ) -> Result<(Batch, Charge), Failure> {
        self.throttle(turn.old_bytes(&self.backend.log)).await;
        let (log, store) = (self.backend.log.clone(), Arc::clone(&self.backend.store));
        let read = move || {
            (turn.read_and_encode(&PreviousValues { log: &log, state: &store.view() }), charge)
        };
        let (batch, charge) = self.previous_reads.run(read).await?;
        Ok((batch?, charge))
    }

    /// Returns a revision that covers every write acknowledged so far, by a linearizable read.
    pub async fn present_revision(&self) -> Result<u64, Failure> {
        // Whatever the reason, the client should try again, and stock clients do on `UNAVAILABLE`.
        self.policy.present_revision().await.map_err(|why| match why {
            Failure::Unavailable(_) => why,
            _ => Failure::Unavailable("this node cannot find the present revision".to_owned()),
        })
    }

    /// Returns the revision of the last `Compact`, by a linearizable read.
    ///
    /// A node that cannot make one goes by what its store has applied. The log's events are right either way. So watches
    /// resume during an overload or an election, and on a node that is cut off.
    pub async fn compacted_revision(&self) -> u64 {
        let mut limit = self.backend.watch_limit.clone();
        let read = tokio::select! {
            biased;
            _ = limit.wait_for(|it| !it.is_ok_and(WatchLimit::has_leader)) => None,
            read = self.compacted.get() => read.ok(),
        };
        read.unwrap_or_else(|| self.backend.store.compacted().0)
    }

    /// Whether users are on, or this node cannot tell.
    pub fn may_have_users(&self) -> bool {
        self.backend.users() != Users::Off
    }

    async fn perform(self: Arc<Self>, duty: Duty) {
        let reads = LogReads::default();
        loop {
            self.bells[duty as usize].notified().await;
            match duty {
                Duty::RelayLimit => self.relay_limit().await,
                Duty::ReadLive => self.read(|hub| hub.wanted_live(), &reads).await,
                Duty::ReadOld => self.read(Hub::choose_old_read, &reads).await,
                Duty::Step => self.with(Hub::step),
            }
            yield_now().await;
        }
    }

    async fn relay_limit(&self) {
        let mut limit = self.backend.watch_limit.clone();
        while self.hub.lock().has_streams() {
            limit.mark_unchanged();
            self.publish(access(&self.backend));
            sleep(PAUSE).await;
            if limit.changed().await.is_err() {
                // The driver has ended, so no limit will ever follow.
                return self.hub.lock().refuse(&shutting_down());
            }
        }
    }

    fn publish(&self, access: Result<WatchLimit, Failure>) {
        let has_leader = access.as_ref().is_ok_and(|limit| limit.has_leader());
        self.has_leader.send_if_modified(|it| std::mem::replace(it, has_leader) != has_leader);
        self.with(|hub| match access {
            Ok(limit) => hub.set_limit(limit),
            Err(why) => hub.refuse(&why),
        });
    }

    async fn read(&self, choose: impl FnOnce(&mut Hub) -> Option<Wanted>, reads: &LogReads) {
        let Some(wanted) = choose(&mut self.hub.lock()) else { return };
        let log = self.backend.log.clone();
        let read = reads.run(move || {
            let mut old_bytes = 0;
            (wanted.read(&log, &mut old_bytes), old_bytes)
        });
        match read.await {
            Ok((mut read, old_bytes)) => {
                if let Ok(Read::Compacted { .. }) = read {
                    read = Box::pin(self.read_base(wanted)).await.unwrap_or(read);
                }
                self.with(|hub| hub.handle_read(wanted, read));
                self.throttle(old_bytes).await;
            }
            Err(why) => self.with(|hub| hub.handle_hung_read(wanted, why)),
        }
    }

    /// Reads the entry just before the log from another member, if that is the one wanted and any has it.
    async fn read_base(&self, wanted: Wanted) -> Option<Result<Read, Failure>> {
        let Backend { log, handshake, .. } = &*self.backend;
        let base = log.terms().base();
        if base.index != wanted.first() {
            return None;
        }
        let status = self.backend.status.latest();
        let fetched = match status.standby {
            Some(_) => base_entry::fetch_as_standby(handshake, &status, base).await,
            None => base_entry::fetch(handshake, base).await,
        };
        Some(match fetched {
            Ok(entry) => wanted.read_from(&[entry?]),
            Err(why) => Err(Failure::Unavailable(format!("no other member answers: {why}"))),
        })
    }

    async fn throttle(&self, old_bytes: usize) {
        if old_bytes > 0 {
            self.backend.scheduler.take_async(Class::Watch, old_bytes, sleep).await;
        }
    }
}

async fn read_compacted(backend: Arc<Backend>) -> Result<u64, Failure> {
    let node = Backend::itself().as_principal(Principal::operator().confirmed());
    let read = backend.command::<Compacted>(&node, Command::GetCompacted(GetCompacted {}));
    Ok(read.await?.0.revision.cast_unsigned())
}

/// How far streams may read the log now, or the error with which they must end.
///
/// Stock clients take `UNAVAILABLE` as a cue to resume the watch, silently and for ever. That is
/// right for a node that will be back, and would hide the error of one that will not.
pub(super) fn access(backend: &Backend) -> Result<WatchLimit, Failure> {
    if backend.status.serves_nothing() {
        return Err(Failure::Unavailable(NOTHING_IS_SERVED.to_owned()));
    }
    let limit = *backend.watch_limit.borrow();
    if limit.is_ok_and(WatchLimit::has_handed_over) {
        let why = "this cluster has handed over to its successor: `tidemark status` names that";
        return Err(Failure::Unavailable(why.to_owned()));
    }
    limit.map_err(|refusal| match refusal {
        WatchRefusal::NotAMember => Failure::Rejected(
            "this node is not a member of the cluster, so it has no events: watch a member".into(),
        ),
        WatchRefusal::Joining => Failure::Unavailable("this node has not caught up yet".into()),
        WatchRefusal::CatchingUp => {
            Failure::Unavailable("this node is fetching the state from another member".into())
        }
        WatchRefusal::Stalled => Failure::Unavailable("this node's disk is hung or full".into()),
    })
}
