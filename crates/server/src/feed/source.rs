//! What the sessions of all standbys share: this node's offer, its latest entries, and its last read index.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_core::standby::{
    Door, Hello, Message, NOT_CAUGHT_UP, NOT_SERVING, Offer, Standing, weight,
};
use tidemark_core::status::Role;
use tidemark_log::{Entry, Index};
use tidemark_replica::WatchLimit;
use tidemark_scheduler::Class;
use tokio::sync::{oneshot, watch};

use super::relayed::RelayedCalls;
use crate::api::backend::Backend;
use crate::api::backend::users::Users;
use crate::clock;
use crate::config::Config;
use crate::peer::read_threads::ReadThreads;
use crate::peer::standby_link::frame_of;

const READ_BYTES_MAX: usize = 1 << 20;
/// The latest reads of the log's end are kept, up to so many and this size, so that standbys which keep up share them.
const KEPT_BATCHES_MAX: usize = 64;
const KEPT_BYTES_MAX: usize = 2 << 20;

/// A standby that has shown who it is.
pub(super) struct Guest {
    pub hello: Hello,
    /// The hash of its certificate's key, if peers have TLS.
    pub key: Option<Vec<u8>>,
}

/// Some entries, as they are sent.
#[derive(Clone)]
pub(super) struct Batch {
    first: Index,
    pub last: Index,
    pub weight: u64,
    pub frame: Bytes,
}

pub(super) struct Source {
    pub backend: Arc<Backend>,
    has_tls: bool,
    /// Each session holds a receiver.
    pub stopping: watch::Sender<bool>,
    pub sessions: AtomicU64,
    pub calls: RelayedCalls,
    /// The size of all the frames without a reservation that have yet to be sent, and the size beyond which a standby with many is dropped.
    pub unsent_bytes: AtomicUsize,
    pub unsent_bytes_max: usize,
    threads: Arc<ReadThreads>,
    /// It is locked while the log's end is read.
    kept: tokio::sync::Mutex<VecDeque<Batch>>,
    /// When the last read index was asked for, and that index.
    read_index: Mutex<Option<(Duration, Index)>>,
}

impl Source {
    pub fn new(config: &Config, backend: Arc<Backend>) -> Self {
        Self {
            backend,
            has_tls: config.client_tls.is_some() || config.peer_tls.is_some(),
            stopping: watch::Sender::new(false),
            sessions: 0.into(),
            calls: RelayedCalls::new(config.queue_bytes_max()),
            unsent_bytes: 0.into(),
            unsent_bytes_max: config.queue_bytes_max() + tidemark_kv::RESPONSE_BYTES_MAX,
            threads: Arc::default(),
            kept: tokio::sync::Mutex::default(),
            read_index: Mutex::new(None),
        }
    }

    /// What this standby may have now, or why it may have nothing.
    pub fn offer_to(&self, guest: &Guest) -> Result<Offer, String> {
        let Backend { status, store, log, .. } = &*self.backend;
        let limit = *self.backend.watch_limit.borrow();
        // A fellow may lack the last entry, and this node the majority that it would make.
        let handed_over = status.handed_over_through();
        let limit = limit.ok().map(|it| it.position().index).or(handed_over);
        // A standby that took such a state could never follow the old cluster again, and one with a later entry would halt.
        let limit = limit.filter(|_| !status.may_be_given_up());
        let (Some(limit), Some((tidemark, mode))) = (limit, status.tidemark()) else {
            return Err(NOT_SERVING.to_owned());
        };
        let offer = Offer::new(
            log.terms().base(),
            limit,
            tidemark.max(handed_over.unwrap_or_default()),
            mode,
        );
        if self.backend.users() == Users::Unknown {
            return Err(NOT_CAUGHT_UP.to_owned());
        }
        let door =
            Door { policy: &store.policy(), version: status.version(), has_tls: self.has_tls };
        door.check(&guest.hello, guest.key.as_deref()).map(|()| offer)
    }

    /// Whether this node can pass on calls. A node that replays its log may not know of a standby's removal yet.
    pub fn is_live(&self) -> bool {
        let has_leader = self.backend.watch_limit.borrow().is_ok_and(WatchLimit::has_leader);
        has_leader && self.backend.status.has_replayed() && !*self.stopping.borrow()
    }

    pub fn standing(&self, guest: &Guest, offer: Offer) -> Standing {
        let (status, membership) = (self.backend.status.latest(), self.backend.status.membership());
        let mut route = status.standby.map(|it| it.route).unwrap_or_default();
        route.push(status.name);
        Standing {
            route,
            leader: self.is_live().then(|| status.leader.unwrap_or_default()),
            is_ready: status.ready,
            is_leader: status.role == Role::Leader,
            base: offer.base(),
            through: offer.through(),
            ..Standing::of(&membership, &guest.hello)
        }
    }

    /// An index that covers every write acknowledged until some time ago, and that time, which is at most `age_max`.
    pub async fn read_index(
        &self,
        connection: u64,
        age_max: Duration,
    ) -> Option<(Index, Duration)> {
        let now = clock::since_boot();
        let known = *self.read_index.lock();
        if let Some((at, index)) = known.filter(|(at, _)| now.saturating_sub(*at) < age_max) {
            return Some((index, now.saturating_sub(at)));
        }
        let index = Index(self.backend.latest_revision_for(connection).await.ok()?);
        let mut known = self.read_index.lock();
        *known = known.max(Some((now, index)));
        Some((index, Duration::ZERO))
    }

    /// The first of these entries, and perhaps not all the others. They must be within an offer.
    pub async fn batch(&self, entries: RangeInclusive<Index>) -> Option<Batch> {
        let (first, last) = (*entries.start(), *entries.end());
        let encode = move |entries: Vec<Entry>| Batch {
            first,
            last: first + (entries.len() as u64 - 1),
            weight: weight(&entries),
            frame: frame_of(Message::Entries(entries)),
        };
        if self.backend.log.is_old(first) {
            let batch = self.read(entries, encode).await?;
            self.backend
                .scheduler
                .take_async(Class::Feed, batch.frame.len(), tokio::time::sleep)
                .await;
            return Some(batch);
        }
        let mut kept = self.kept.lock().await;
        if let Some(batch) = kept.iter().rfind(|it| it.first == first && it.last <= last) {
            return Some(batch.clone());
        }
        // A standby that is a little late falls into step with the others.
        let starts = kept.iter().map(|it| it.first).filter(|it| *it > first);
        let last = starts.min().map_or(last, |next| last.min(next - 1));
        let batch = self.read(first..=last, encode).await?;
        kept.push_back(batch.clone());
        while kept.len() > KEPT_BATCHES_MAX
            || kept.iter().map(|it| it.frame.len()).sum::<usize>() > KEPT_BYTES_MAX
        {
            kept.pop_front();
        }
        Some(batch)
    }

    /// Reads the log on another thread, and passes what it has found to `then` there.
    pub async fn read<T: Send + 'static>(
        &self,
        entries: RangeInclusive<Index>,
        then: impl FnOnce(Vec<Entry>) -> T + Send + 'static,
    ) -> Option<T> {
        let (log, (sender, read)) = (self.backend.log.bulk(), oneshot::channel());
        let job = move || {
            let entries = log.entries(*entries.start(), *entries.end(), READ_BYTES_MAX);
            drop(sender.send(entries.ok().filter(|it| !it.is_empty()).map(then)));
        };
        self.threads.run(job).ok()?;
        read.await.ok()?
    }
}
