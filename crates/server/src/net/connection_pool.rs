//! A bound on open connections that idle ones cannot use to keep others out.
//!
//! A listener that stops accepting when it is full makes every newcomer wait for the idle
//! connections ahead of it to time out. A full [`ConnectionPool`] admits the newcomer and closes
//! another connection: the oldest one of the source that holds the most. So a flood from one source
//! displaces only itself. One from the newcomer's own source has to open as many connections as the
//! pool holds in the moment that the newcomer needs to get through.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::Notify;

/// Open connections, by their source `S`: an IP address, or the name of a peer.
pub(crate) struct ConnectionPool<S>(Arc<Mutex<Table<S>>>);

struct Table<S> {
    capacity: usize,
    /// The number of slots in use, including the pinned ones.
    used: usize,
    next_id: u64,
    /// The slots that may be evicted. Ids rise, so each source's first is its oldest.
    evictable: BTreeMap<S, BTreeMap<u64, Arc<Notify>>>,
    pinned: BTreeMap<u64, Pin<S>>,
}

struct Pin<S> {
    source: S,
    eviction: Arc<Notify>,
    is_deserved: Box<dyn Fn() -> bool + Send>,
}

/// One connection's share of a pool. Serve the connection inside [`Slot::hold`].
pub(crate) struct Slot<S: Ord> {
    table: Arc<Mutex<Table<S>>>,
    source: S,
    id: u64,
    eviction: Arc<Notify>,
}

impl<S: Ord + Clone> ConnectionPool<S> {
    pub fn new(capacity: usize) -> Self {
        let table = Table {
            capacity,
            used: 0,
            next_id: 0,
            evictable: BTreeMap::new(),
            pinned: BTreeMap::new(),
        };
        Self(Arc::new(Mutex::new(table)))
    }

    /// A pool of at most `capacity` connections, and fewer if file descriptors are scarce. Clients
    /// may take three quarters of those, and a few such pools must leave the log its share.
    pub fn small(capacity: usize) -> Self {
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self::new(capacity.min((descriptors / 32).max(16) as usize))
    }

    pub fn is_full(&self) -> bool {
        let table = self.0.lock();
        table.used >= table.capacity
    }

    /// Lets the pinned slots be evicted again that no longer deserve their pins.
    pub fn review_pins(&self) {
        let Table { pinned, evictable, .. } = &mut *self.0.lock();
        for (id, pin) in pinned.extract_if(.., |_, pin| !(pin.is_deserved)()) {
            evictable.entry(pin.source).or_default().insert(id, pin.eviction);
        }
    }

    /// Runs `work` in a slot, and fails if a newer connection takes that slot. No slot of this pool may be pinned.
    pub async fn hold<T>(
        &self,
        source: S,
        work: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let slot = self.admit(source).expect("no slot in a peer's pool is pinned");
        let crowded_out =
            || Err(io::Error::other("too many connections are open to the peer port"));
        slot.hold(work).await.unwrap_or_else(crowded_out)
    }

    /// Takes a slot for a new connection, and evicts another connection if the pool is full.
    /// Returns `None` only if the pool is full and every slot is pinned.
    pub fn admit(&self, source: S) -> Option<Slot<S>> {
        let mut table = self.0.lock();
        if table.used >= table.capacity {
            table.evict_one()?;
        }
        let (id, eviction) = (table.next_id, Arc::new(Notify::new()));
        table.next_id += 1;
        table.used += 1;
        table.evictable.entry(source.clone()).or_default().insert(id, eviction.clone());
        Some(Slot { table: self.0.clone(), source, id, eviction })
    }
}

impl<S: Ord + Clone> Table<S> {
    fn evict_one(&mut self) -> Option<()> {
        let oldest = self.evictable.iter().filter_map(|(source, slots)| {
            Some((std::cmp::Reverse(slots.len()), *slots.keys().next()?, source))
        });
        let (_, id, source) = oldest.min()?;
        self.take(&source.clone(), id)?.notify_one();
        self.used -= 1;
        Some(())
    }
}

impl<S: Ord> Table<S> {
    /// Removes a slot from the evictable ones, and returns its eviction signal if it was there.
    fn take(&mut self, source: &S, id: u64) -> Option<Arc<Notify>> {
        let slots = self.evictable.get_mut(source)?;
        let eviction = slots.remove(&id);
        if slots.is_empty() {
            self.evictable.remove(source);
        }
        eviction
    }
}

impl<S: Ord> Slot<S> {
    /// Completes once the slot has been given to a newer connection.
    async fn evicted(&self) {
        self.eviction.notified().await;
    }

    /// Runs `work`, unless the slot is evicted first.
    pub async fn hold<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            outcome = work => Some(outcome),
            () = self.evicted() => None,
        }
    }

    /// Keeps the slot from being evicted if that `is_deserved`, until a [review](ConnectionPool::review_pins) finds otherwise.
    pub fn pin(&self, is_deserved: impl Fn() -> bool + Send + 'static)
    where
        S: Clone,
    {
        if !is_deserved() {
            return;
        }
        let mut table = self.table.lock();
        if table.pinned.contains_key(&self.id) || table.take(&self.source, self.id).is_some() {
            let (source, eviction) = (self.source.clone(), Arc::clone(&self.eviction));
            table
                .pinned
                .insert(self.id, Pin { source, eviction, is_deserved: Box::new(is_deserved) });
        }
    }
}

impl<S: Ord> Drop for Slot<S> {
    fn drop(&mut self) {
        let mut table = self.table.lock();
        if table.pinned.remove(&self.id).is_some() || table.take(&self.source, self.id).is_some() {
            table.used -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn is_evicted(slot: &Slot<&str>) -> bool {
        slot.evicted().now_or_never().is_some()
    }

    #[test]
    fn a_flood_displaces_its_own_oldest_connections_and_nobody_elses() {
        let pool = ConnectionPool::new(3);
        let member = pool.admit("member").unwrap();
        let flood: Vec<_> = (0..4).map(|_| pool.admit("flood").unwrap()).collect();
        assert!(!is_evicted(&member));
        assert_eq!(flood.iter().map(is_evicted).collect::<Vec<_>>(), [true, true, false, false]);
    }

    #[test]
    fn pinned_slots_stay_and_each_slot_is_given_back_once() {
        let pool = ConnectionPool::new(1);
        let evicted = pool.admit("a").unwrap();
        let pinned = pool.admit("a").unwrap();
        evicted.pin(|| true);
        pinned.pin(|| true);
        drop(evicted);
        assert!(pool.admit("b").is_none());
        assert!(!is_evicted(&pinned));
        drop(pinned);
        drop(pool.admit("b").unwrap());
        assert_eq!(pool.0.lock().used, 0);
    }
}
