//! What one connection holds of each pool, and the charges that make that up.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_core::Failure;
use tokio::sync::{Notify, Semaphore, SemaphorePermit, SetOnce};

use super::pool::{Pool, Pools};
use super::sharing::SharedBatches;

type PerPool<T> = [T; Pool::ALL.len()];

/// What one connection holds.
pub(in crate::api) struct Account {
    pools: Arc<Pools>,
    shared: Arc<SharedBatches>,
    holdings: PerPool<Mutex<Holding>>,
    /// A connection has one place in each pool's line, however many of its streams wait.
    lines: PerPool<Line>,
    calls: AtomicUsize,
    /// How many frames are queued for it, and the most that ever were.
    frames: AtomicUsize,
    frames_peak: AtomicUsize,
    /// What its client has taken in this period.
    sent_bytes: AtomicUsize,
    pub(super) evicted: SetOnce<()>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Holding {
    bytes: usize,
    /// The part of those that [awaits the client](Charge::await_client).
    pub awaiting_bytes: usize,
    /// The part of that which began to in an earlier period than the present one.
    pub overdue_bytes: usize,
    period: u32,
}

#[derive(Default)]
struct Line {
    first: tokio::sync::Mutex<()>,
    /// Has the first look again whether the connection is within its share.
    changed: Notify,
}

impl Account {
    pub(super) fn new(pools: Arc<Pools>, shared: Arc<SharedBatches>) -> Self {
        Self {
            pools,
            shared,
            holdings: Default::default(),
            lines: Default::default(),
            calls: 0.into(),
            frames: 0.into(),
            frames_peak: 0.into(),
            sent_bytes: 0.into(),
            evicted: SetOnce::new(),
        }
    }

    /// A charge of no bytes yet.
    pub fn empty(self: &Arc<Self>, pool: Pool) -> Charge {
        Charge {
            account: Arc::clone(self),
            pool,
            bytes: 0,
            shared_bytes: 0,
            awaits_since: None,
            is_call: false,
            is_frame: false,
        }
    }

    /// Takes `bytes` from a pool until the charge is dropped.
    pub fn charge(self: &Arc<Self>, pool: Pool, bytes: usize) -> Result<Charge, Failure> {
        let mut charge = self.empty(pool);
        charge.grow(bytes).map(|()| charge)
    }

    /// Likewise for a new call, which is open until the charge is dropped.
    pub fn open_call(self: &Arc<Self>, pool: Pool, bytes: usize) -> Result<Charge, Failure> {
        self.charge(pool, bytes).map(Charge::into_call)
    }

    /// Waits until `bytes` can be taken. The caller must hold nothing of that pool which it frees only afterwards.
    pub async fn reserve(self: &Arc<Self>, pool: Pool, bytes: usize) -> Charge {
        match self.charge(pool, bytes) {
            Ok(charge) => charge,
            // Boxed, or every stream's task would have room for it.
            Err(_) => Box::pin(self.wait_for(pool, bytes)).await,
        }
    }

    /// A connection that is over its share stays out of the pool's line, where it would hold up the others.
    async fn wait_for(self: &Arc<Self>, pool: Pool, bytes: usize) -> Charge {
        let (line, holding) = (&self.lines[pool as usize], &self.holdings[pool as usize]);
        let _first = line.first.lock().await;
        loop {
            if let Ok(charge) = self.charge(pool, bytes) {
                return charge;
            }
            let own_bytes = holding.lock().bytes;
            if own_bytes == 0 || self.pools[pool].is_within_share(own_bytes, bytes) {
                break;
            }
            line.changed.notified().await;
        }
        self.pools[pool].take_in_line(bytes).await;
        let mut charge = self.empty(pool);
        charge.add_if(bytes, |_, _| true);
        charge
    }

    /// Waits for `bytes` of [`Pool::Batches`] and for one of `places`, and holds neither while it waits for the other.
    pub async fn reserve_with_place<'a>(
        self: &Arc<Self>,
        bytes: usize,
        places: &'a Semaphore,
    ) -> (Charge, SemaphorePermit<'a>) {
        loop {
            let place = places.acquire().await.expect("it is never closed");
            if let Ok(charge) = self.charge(Pool::Batches, bytes) {
                return (charge, place);
            }
            drop(place);
            let charge = self.reserve(Pool::Batches, bytes).await;
            if let Ok(place) = places.try_acquire() {
                return (charge, place);
            }
        }
    }

    /// How many calls a connection may have open: more than a node serves at once, so that
    /// overload is refused and not queued in the client. 16,384 by default.
    pub fn streams_max(&self) -> usize {
        (self.pools[Pool::Calls].limit_bytes >> 14).min(1 << 14)
    }

    pub fn calls(&self) -> usize {
        self.calls.load(Relaxed)
    }

    /// The most [frames](Charge::into_frame) that it has had queued at once.
    pub fn frames_peak(&self) -> usize {
        self.frames_peak.load(Relaxed)
    }

    /// Has the connection closed.
    pub fn evict(&self) {
        _ = self.evicted.set(());
    }

    /// Whether the connection is so far within its share of a pool that it could take `bytes` more.
    pub fn affords(&self, pool: Pool, bytes: usize) -> bool {
        self.pools[pool].is_within_share(self.holding(pool).bytes, bytes)
    }

    /// Whether the replies that its client has yet to read are within its share.
    pub fn keeps_up(&self) -> bool {
        self.pools[Pool::Calls].is_within_share(self.holding(Pool::Calls).awaiting_bytes, 0)
    }

    /// Completes once the connection must be closed.
    pub async fn until_evicted(&self) {
        self.evicted.wait().await;
    }

    pub(super) fn holding(&self, pool: Pool) -> Holding {
        *self.holdings[pool as usize].lock()
    }

    pub(super) fn sent_bytes(&self) -> usize {
        self.sent_bytes.load(Relaxed)
    }

    /// All that awaits the client now is overdue from now on.
    pub(super) fn begin_period(&self) {
        self.sent_bytes.store(0, Relaxed);
        for mut holding in self.holdings.iter().map(Mutex::lock) {
            holding.overdue_bytes = holding.awaiting_bytes;
            holding.period += 1;
        }
    }

    /// A connection's share also grows when others free memory, of which nothing tells it.
    pub(super) fn recheck_shares(&self) {
        self.lines.iter().for_each(|line| line.changed.notify_one());
    }
}

/// Bytes taken from a pool. It travels with the memory that it stands for.
pub(in crate::api) struct Charge {
    account: Arc<Account>,
    pool: Pool,
    bytes: usize,
    /// So many of those count for its connection alone. A shared copy holds them of the pool.
    shared_bytes: u32,
    /// The period in which it began to await the client, if it does.
    awaits_since: Option<u32>,
    is_call: bool,
    is_frame: bool,
}

impl Charge {
    pub fn account(&self) -> &Arc<Account> {
        &self.account
    }

    pub fn pool(&self) -> Pool {
        self.pool
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Counts it as an open call, which a reply is until it has been sent.
    pub fn into_call(mut self) -> Self {
        if !std::mem::replace(&mut self.is_call, true) {
            self.account.calls.fetch_add(1, Relaxed);
        }
        self
    }

    /// Counts it as a frame that is queued for the client.
    pub fn into_frame(mut self) -> Self {
        assert!(!self.is_frame, "each frame has a charge of its own");
        self.is_frame = true;
        let frames = self.account.frames.fetch_add(1, Relaxed) + 1;
        if frames > self.account.frames_peak() {
            self.account.frames_peak.fetch_max(frames, Relaxed);
        }
        self
    }

    /// An empty charge to the same pool.
    pub fn another(&self) -> Self {
        self.account.empty(self.pool)
    }

    /// Adds `bytes` to this charge, or fails if its connection may not have them.
    pub fn grow(&mut self, bytes: usize) -> Result<(), Failure> {
        let pool = self.pool;
        if bytes == 0 || self.add_if(bytes, |pools, own| pools[pool].try_take(own, bytes)) {
            Ok(())
        } else if pool == Pool::Urgent {
            self.move_to(Pool::Calls, self.bytes + bytes)
        } else {
            Err(Failure::Overloaded)
        }
    }

    /// Makes this a charge of at least `bytes` to `pool`. If that fails, it stays as it is.
    pub fn cover(&mut self, pool: Pool, bytes: usize) -> Result<(), Failure> {
        if pool == self.pool {
            self.grow(bytes.saturating_sub(self.bytes))
        } else {
            self.move_to(pool, bytes)
        }
    }

    fn move_to(&mut self, pool: Pool, bytes: usize) -> Result<(), Failure> {
        let mut moved = self.account.charge(pool, bytes)?;
        moved.is_call = std::mem::take(&mut self.is_call);
        moved.await_client(self.awaits_since.is_some());
        *self = moved;
        Ok(())
    }

    /// Makes this the charge of a call that stays open for as long as its client likes, with `bytes` more.
    /// An urgent call may stay where it is.
    pub fn settle(&mut self, bytes: usize) -> Result<(), Failure> {
        self.await_client(false);
        match self.cover(Pool::Standing, self.bytes + bytes) {
            Err(_) if self.pool == Pool::Urgent => self.grow(bytes),
            outcome => outcome,
        }
    }

    /// Makes this a charge of `bytes`, even if its pool has no room. This is for memory that exists already and cannot
    /// be given up, and the caller must say what bounds it. Nothing else is granted until it has been paid back.
    pub fn correct_to(&mut self, bytes: usize) {
        if let Some(excess) = self.bytes.checked_sub(bytes) {
            return self.release(excess);
        }
        self.account.pools[self.pool].overdraw(bytes - self.bytes);
        self.add_if(bytes - self.bytes, |_, _| true);
    }

    /// Whether this is for a batch, and memory is so short that it is worth [sharing](Self::share).
    pub fn should_share(&self) -> bool {
        let usage = &self.account.pools[self.pool];
        self.pool == Pool::Batches && usage.held_bytes() > usage.limit_bytes / 4
    }

    /// Exchanges bytes that this covers for a copy which the pool counts once, however many streams have it. The connection
    /// still answers for all of them, both in its share and at an eviction.
    pub fn share(&mut self, bytes: Bytes) -> Bytes {
        assert!(self.pool == Pool::Batches && self.shared_bytes == 0 && bytes.len() <= self.bytes);
        self.shared_bytes = bytes.len().try_into().expect("a batch is smaller than 4 GiB");
        self.account.shared.share(bytes)
    }

    /// Whether its pool holds half as much again as it should.
    pub fn is_far_overdrawn(&self) -> bool {
        let usage = &self.account.pools[self.pool];
        usage.held_bytes() > usage.limit_bytes / 2 * 3
    }

    /// Counts `bytes` more, if `take` gets them from the pool. That is given what the connection holds.
    fn add_if(&mut self, bytes: usize, take: impl FnOnce(&Pools, usize) -> bool) -> bool {
        let mut holding = self.account.holdings[self.pool as usize].lock();
        if !take(&self.account.pools, holding.bytes) {
            return false;
        }
        self.bytes += bytes;
        holding.bytes += bytes;
        if let Some(period) = self.awaits_since {
            holding.awaiting_bytes += bytes;
            holding.overdue_bytes += if period < holding.period { bytes } else { 0 };
        }
        true
    }

    /// Gives back some of this charge.
    pub fn release(&mut self, bytes: usize) {
        if bytes == 0 {
            return;
        }
        let mut holding = self.account.holdings[self.pool as usize].lock();
        self.bytes = self.bytes.checked_sub(bytes).expect("no more is released than was charged");
        holding.bytes -= bytes;
        if let Some(period) = self.awaits_since {
            holding.stop_awaiting(bytes, period);
        }
        drop(holding);
        let shared_bytes = bytes.min(self.shared_bytes as usize);
        self.shared_bytes -= shared_bytes as u32;
        self.account.pools[self.pool].release(bytes - shared_bytes);
        if self.pool.is_for_streams() {
            self.account.lines[self.pool as usize].changed.notify_one();
        }
    }

    /// Says whether it is now up to the client to free this memory, as by reading a reply or finishing a request.
    pub fn await_client(&mut self, awaits: bool) {
        if awaits == self.awaits_since.is_some() {
            return;
        }
        let mut holding = self.account.holdings[self.pool as usize].lock();
        if let Some(period) = self.awaits_since.take() {
            holding.stop_awaiting(self.bytes, period);
        } else {
            holding.awaiting_bytes += self.bytes;
            self.awaits_since = Some(holding.period);
        }
    }

    /// Waits for more of a request. If it has to, the charge awaits the client from then on.
    pub async fn receive<T>(&mut self, arrival: impl Future<Output = T>) -> T {
        let mut arrival = pin!(arrival);
        poll_fn(|cx| {
            let polled = arrival.as_mut().poll(cx);
            if polled.is_pending() {
                self.await_client(true);
            }
            polled
        })
        .await
    }

    /// The client has taken some of a reply.
    pub fn note_sent(&self, bytes: usize) {
        self.account.sent_bytes.fetch_add(bytes, Relaxed);
    }
}

impl Holding {
    fn stop_awaiting(&mut self, bytes: usize, since_period: u32) {
        self.awaiting_bytes -= bytes;
        self.overdue_bytes -= if since_period < self.period { bytes } else { 0 };
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.release(self.bytes);
        if self.is_call {
            self.account.calls.fetch_sub(1, Relaxed);
        }
        if self.is_frame {
            self.account.frames.fetch_sub(1, Relaxed);
        }
    }
}
