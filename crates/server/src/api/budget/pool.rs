//! The kinds of clients' memory, their sizes, and the rule by which connections share each.

use std::ops::Index;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use tokio::sync::{Mutex, Notify};

/// The pools are never smaller than for this limit, so that a few of the largest requests fit.
const MEMORY_BYTES_MIN: usize = 64 << 20;
/// [`Pool::Batches`] has half as much again for the connections that then hold no more than this. So an event with an
/// ordinary value does not wait for the watchers of large ones.
const MODEST_BYTES_MAX: usize = 136 << 10;
/// See [`Usage::take_in_line`]. It is a prime, since sizes are often round.
const COHORTS: usize = 61;

/// A kind of memory. Whoever waits for [`Self::Batches`] may hold [`Self::Turns`], and never the other way round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::api) enum Pool {
    /// Open calls, with their requests and their replies.
    Calls,
    /// The same for the calls that an overload must not stop. What does not fit goes to [`Self::Calls`].
    Urgent,
    /// What lasts for as long as its client likes: watchers, waiters for locks, and their streams.
    Standing,
    /// What streams have made and not yet sent.
    Batches,
    /// What a watch stream keeps while it sends one revision in many batches.
    Turns,
    /// HTTP/2's tables of streams, which never shrink. What does not fit goes to [`Self::Calls`].
    Tables,
}

impl Pool {
    pub const ALL: [Self; 6] =
        [Self::Calls, Self::Urgent, Self::Standing, Self::Batches, Self::Turns, Self::Tables];

    /// Whether streams wait for it, where calls would be refused.
    pub(super) fn is_for_streams(self) -> bool {
        matches!(self, Self::Batches | Self::Turns)
    }

    /// The pool has one in so many bytes of `--memory-limit`.
    fn divisor(self) -> usize {
        match self {
            Self::Calls => 8,
            Self::Standing => 16,
            Self::Batches | Self::Tables => 32,
            Self::Urgent => 64,
            Self::Turns => 128,
        }
    }

    /// What a connection may hold whatever the others do: a few small calls, a watch and a lock, or a few events.
    ///
    /// A node loses its leader, and the calls that wait on 500 connections fill the pool. One more client must still
    /// get a serializable read. The limit on connections bounds the sum.
    fn guaranteed_bytes(self) -> usize {
        match self {
            Self::Calls => 32 << 10,
            Self::Standing => 20 << 10,
            Self::Batches => 8 << 10,
            Self::Turns | Self::Tables => 2 << 10,
            Self::Urgent => 0,
        }
    }

    /// What a connection that holds `own_bytes` must leave free when it takes more.
    fn left_free_bytes(self, own_bytes: usize) -> usize {
        match self {
            // A proxy has the watchers of all its clients on one connection.
            Self::Standing => own_bytes / 8,
            _ => own_bytes,
        }
    }
}

/// How much is in use of each pool.
pub(super) struct Pools([Usage; Pool::ALL.len()]);

impl Pools {
    pub fn new(memory_limit_bytes: usize) -> Self {
        Self(Pool::ALL.map(|pool| Usage {
            pool,
            limit_bytes: memory_limit_bytes.max(MEMORY_BYTES_MIN) / pool.divisor(),
            held_bytes: 0.into(),
            cohorts: std::array::from_fn(|_| Mutex::default()),
            line: Mutex::default(),
            awaited_bytes: 0.into(),
            released: Notify::new(),
        }))
    }
}

impl Index<Pool> for Pools {
    type Output = Usage;

    fn index(&self, pool: Pool) -> &Usage {
        &self.0[pool as usize]
    }
}

/// How much is in use of one pool.
pub(super) struct Usage {
    pool: Pool,
    pub limit_bytes: usize,
    held_bytes: AtomicUsize,
    cohorts: [Mutex<()>; COHORTS],
    /// The firsts of the cohorts are served in order. The first of them holds this.
    line: Mutex<()>,
    /// What the first waits for, which nobody else may take.
    awaited_bytes: AtomicUsize,
    released: Notify,
}

impl Usage {
    pub fn held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }

    /// Whether a connection that holds `own_bytes` could take `bytes` more, were nobody waiting.
    pub fn is_within_share(&self, own_bytes: usize, bytes: usize) -> bool {
        self.fits(self.held_bytes(), own_bytes, bytes)
    }

    fn fits(&self, taken_bytes: usize, own_bytes: usize, bytes: usize) -> bool {
        let needed_bytes = self.room_for(bytes) + self.pool.left_free_bytes(own_bytes);
        let is_modest = self.pool == Pool::Batches && own_bytes + bytes <= MODEST_BYTES_MAX;
        let limit_bytes = self.limit_bytes + if is_modest { self.limit_bytes / 2 } else { 0 };
        own_bytes + bytes <= self.pool.guaranteed_bytes()
            || taken_bytes + needed_bytes <= limit_bytes
    }

    /// The largest reply does not shrink with the pool. So half of a pool is room for one allocation of any size.
    fn room_for(&self, bytes: usize) -> usize {
        bytes.min(self.limit_bytes / 2)
    }

    /// Takes `bytes` for a connection that holds `own_bytes`, if it may.
    pub fn try_take(&self, own_bytes: usize, bytes: usize) -> bool {
        let awaited_bytes = self.awaited_bytes.load(Relaxed);
        self.take_if(bytes, |held| self.fits(held + awaited_bytes, own_bytes, bytes))
    }

    fn take_if(&self, bytes: usize, fits: impl Fn(usize) -> bool) -> bool {
        self.held_bytes.try_update(SeqCst, SeqCst, |held| fits(held).then(|| held + bytes)).is_ok()
    }

    /// Waits in line, and takes `bytes` once they are free. If this is cancelled, it has taken nothing.
    ///
    /// 1,500 paused watchers wait for one event, and each eviction hands its memory to the next few. They all ask for the
    /// same size. So those of one size are a *cohort* with one place in line, and another watcher waits for one eviction.
    pub async fn take_in_line(&self, bytes: usize) {
        struct Awaiting<'a>(&'a AtomicUsize);
        impl Drop for Awaiting<'_> {
            fn drop(&mut self) {
                self.0.store(0, SeqCst);
            }
        }
        let _first_of_cohort = self.cohorts[bytes % COHORTS].lock().await;
        let _first = self.line.lock().await;
        let _awaiting = Awaiting(&self.awaited_bytes);
        self.awaited_bytes.store(self.room_for(bytes), SeqCst);
        while !self.take_if(bytes, |held| self.fits(held, 0, bytes)) {
            self.released.notified().await;
        }
    }

    pub fn overdraw(&self, bytes: usize) {
        self.held_bytes.fetch_add(bytes, SeqCst);
    }

    pub fn release(&self, bytes: usize) {
        self.held_bytes.fetch_sub(bytes, SeqCst);
        if self.awaited_bytes.load(SeqCst) > 0 {
            self.released.notify_one();
        }
    }
}
