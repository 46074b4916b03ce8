//! The metrics of the state: its keys, leases and history, its cache, and its compaction.
//!
//! A running count would be one more row that every write reads and changes. So a scrape shows the last
//! counts, and starts the next. Nothing is counted on a node that nobody scrapes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_kv::{History, Keys, Span, Table, Visible};
use tidemark_store::Store;
use tidemark_task::BackgroundTask;

/// After a count there is none for this many times as long, so that millions of leases cost a hundredth of a core.
const REST_FACTOR: u32 = 100;
const REST_MIN: Duration = Duration::from_secs(1);

/// A name, a description and a value.
type Gauge = (&'static str, &'static str, u64);

#[derive(Default)]
pub(crate) struct StateGauges(Arc<Mutex<Counts>>);

#[derive(Default)]
struct Counts {
    gauges: Vec<Gauge>,
    rested_at: Option<Instant>,
}

impl StateGauges {
    /// Never waits for the disk, and so lacks the counts at first.
    pub fn latest(&self, store: &Arc<Store>) -> Vec<Gauge> {
        let (stats, cache) = (store.stats(), store.block_cache());
        let oldest = store.view().floor().max(store.compacted());
        let mut gauges = vec![
            ("oldest_readable_revision", "The oldest revision that a range may name", oldest.0),
            ("cache_bytes", "The tables' blocks that are in the cache", cache.used_bytes()),
            ("cache_capacity_bytes", "The most that the cache now keeps", cache.capacity_bytes()),
            (
                "table_index_bytes",
                "The filters and indexes, which should fit the cache",
                cache.index_bytes(),
            ),
            ("table_bytes", "The size of all tables", stats.table_bytes),
            (
                "compaction_debt_bytes",
                "What compaction has yet to rewrite",
                stats.compaction_debt_bytes,
            ),
            (
                "compacted_bytes",
                "Written by compaction since the state was opened",
                stats.compacted_bytes,
            ),
            (
                "write_pressure_percent",
                "How much flushes, compaction and collection slow the clients, if this node leads",
                (stats.pressure * 100.0) as u64,
            ),
        ];
        gauges.extend(self.last_counts(store));
        gauges
    }

    fn last_counts(&self, store: &Arc<Store>) -> Vec<Gauge> {
        let last = self.0.lock();
        let is_counting = Arc::strong_count(&self.0) > 1;
        if !is_counting && last.rested_at <= Some(Instant::now()) {
            let (shared, view) = (Arc::clone(&self.0), store.view());
            let counting = BackgroundTask::<()>::spawn("background", move |_| {
                let began = Instant::now();
                let gauges = count(&view);
                let rested_at = Some(Instant::now() + REST_MIN.max(REST_FACTOR * began.elapsed()));
                *shared.lock() = Counts { gauges, rested_at };
            });
            // If the system refuses the thread, the next scrape asks again.
            let _ = counting.map(BackgroundTask::detach);
        }
        last.gauges.clone()
    }
}

/// Leaves out the keys while only a scan of them all could count them.
fn count(view: &impl Keys) -> Vec<Gauge> {
    let (all, mut leases) = (Span::new(&[0], &[0]), 0);
    let scanned = view.scan(Table::Leases, all, &mut |_| {
        leases += 1;
        Ok(())
    });
    let leases =
        scanned.ok().map(|()| ("leases", "Leases in the state, at an earlier scrape", leases));
    let keys = Visible::of(view).count(all).ok().flatten();
    let keys = keys.map(|count| ("keys", "Keys that clients can see, at an earlier scrape", count));
    leases.into_iter().chain(keys).collect()
}
