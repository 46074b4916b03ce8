//! Counts the leases for the metrics.
//!
//! A running count would be one more row that every grant and expiry reads and writes. So a scrape shows the last
//! count, and starts a scan for the next. Nothing is counted on a node that nobody scrapes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_kv::{Keys, Span, Table};
use tidemark_store::Store;
use tidemark_task::BackgroundTask;

/// After a scan there is none for this many times as long, so that millions of leases cost a hundredth of a core.
const REST_FACTOR: u32 = 100;
const REST_MIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct LeaseCount(Arc<Mutex<Last>>);

#[derive(Default)]
struct Last {
    count: Option<u64>,
    rested_at: Option<Instant>,
}

impl LeaseCount {
    /// Never waits for the disk, and so returns `None` at first.
    pub fn latest(&self, store: &Arc<Store>) -> Option<u64> {
        let last = self.0.lock();
        let is_scanning = Arc::strong_count(&self.0) > 1;
        if !is_scanning && last.rested_at <= Some(Instant::now()) {
            let (shared, view) = (Arc::clone(&self.0), store.view());
            let scan = BackgroundTask::<()>::spawn("background", move |_| {
                let (began, mut count) = (Instant::now(), 0);
                let scanned = view.scan(Table::Leases, Span::new(&[0], &[0]), &mut |_| {
                    count += 1;
                    Ok(())
                });
                let rested_at = Some(Instant::now() + REST_MIN.max(REST_FACTOR * began.elapsed()));
                *shared.lock() = Last { count: scanned.ok().map(|()| count), rested_at };
            });
            // If the system refuses the thread, the next scrape asks again.
            let _ = scan.map(BackgroundTask::detach);
        }
        last.count
    }
}
