//! Tracks how far garbage collection may go.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tidemark_log::Index;
use tidemark_mutant::mutant;

/// The *horizon* is the index of the oldest rows that anybody can still read: those of the last
/// snapshot, which a crash would bring back, or those at the [floor](crate::database::history) of an open view.
pub(crate) struct Horizon {
    snapshot: AtomicU64,
    /// How many views are open at each index.
    views: Mutex<BTreeMap<Index, usize>>,
    /// The highest horizon that [`Self::has_moved`] has reported.
    reported: AtomicU64,
}

impl Horizon {
    pub fn new(snapshot: Index) -> Self {
        Self { snapshot: snapshot.0.into(), views: Mutex::default(), reported: 0.into() }
    }

    /// A blob may be dropped only if this entry or an earlier one replaced it.
    ///
    /// Entry 10 replaces a blob while the last snapshot is at entry 8. If the blob were dropped now,
    /// a crash would bring back a row whose value is gone.
    pub fn index(&self) -> Index {
        let snapshot = self.snapshot();
        mutant!(CollectUnderView => return snapshot);
        mutant!(CollectBeyondSnapshot => return self.views.lock().keys().next().map_or(snapshot, |it| *it));
        self.views.lock().first_key_value().map_or(snapshot, |(oldest, _)| snapshot.min(*oldest))
    }

    /// The index of the last snapshot.
    pub fn snapshot(&self) -> Index {
        Index(self.snapshot.load(Relaxed))
    }

    /// [Pins](Self::pin) the last snapshot, and returns its index. The horizon may be older.
    pub fn pin_snapshot(&self) -> Index {
        // The lock keeps the horizon from passing that index before it is pinned.
        let mut views = self.views.lock();
        let snapshot = self.snapshot();
        *views.entry(snapshot).or_default() += 1;
        snapshot
    }

    /// Keeps the blobs that the rows at `index` refer to, until a matching call of `unpin`.
    pub fn pin(&self, index: Index) {
        *self.views.lock().entry(index).or_default() += 1;
    }

    pub fn unpin(&self, index: Index) {
        let mut views = self.views.lock();
        let count = views.get_mut(&index).expect("it was pinned");
        *count -= 1;
        if *count == 0 {
            views.remove(&index);
        }
    }

    /// Notes that the rows are durable up to `index`.
    pub fn note_snapshot(&self, index: Index) {
        self.snapshot.fetch_max(index.0, Relaxed);
    }

    /// Whether more may be collected than when this last returned true. That happens after a
    /// snapshot, after opening, and when an old view is dropped.
    pub fn has_moved(&self) -> bool {
        let horizon = self.index().0;
        self.reported.fetch_max(horizon, Relaxed) < horizon
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_horizon_passes_neither_the_snapshot_nor_an_open_view() {
        let horizon = Horizon::new(Index(5));
        horizon.pin(Index(7));
        horizon.pin(Index(7));
        assert_eq!(horizon.index(), Index(5));
        horizon.note_snapshot(Index(9));
        horizon.unpin(Index(7));
        assert_eq!(horizon.index(), Index(7));
        assert!(horizon.has_moved());
        assert!(!horizon.has_moved());
        horizon.unpin(Index(7));
        assert_eq!(horizon.index(), Index(9));
        assert!(horizon.has_moved());
    }
}
