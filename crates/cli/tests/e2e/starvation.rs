//! A time limit for work that needs many seconds of CPU, which a busy machine may withhold.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use crate::cluster::Cluster;
use crate::program::TIME_LIMIT;

/// However busy the machine is, a hang must end.
const WALL_TIME_MAX: Duration = Duration::from_mins(8);

impl Cluster {
    /// Gives `work` the usual limit, not counting the time for which the kernel says that the most
    /// starved of the nodes' threads was waiting for a core. On an idle machine that is nothing.
    pub async fn within_limit_of_cpu<T>(&self, what: &str, work: impl Future<Output = T>) -> T {
        let (began, before) = (Instant::now(), self.waits_for_a_core());
        let (mut work, mut withheld) = (std::pin::pin!(work), Duration::ZERO);
        loop {
            if let Ok(value) = tokio::time::timeout(Duration::from_secs(1), &mut work).await {
                return value;
            }
            let waits = self.waits_for_a_core().into_iter().map(|(thread, wait)| {
                wait.saturating_sub(before.get(&thread).copied().unwrap_or_default())
            });
            withheld = waits.fold(withheld, Duration::max);
            let limit = WALL_TIME_MAX.min(TIME_LIMIT + withheld);
            assert!(
                began.elapsed() < limit,
                "gave up on {what}, with {withheld:.0?} of starvation"
            );
        }
    }

    /// Waits within that limit until every started node is ready, as after a transfer.
    pub async fn await_transfers(&self) {
        self.within_limit_of_cpu("the transfers", async {
            for node in self.nodes.iter().filter(|node| node.is_started()) {
                while !node.try_status().await.is_ok_and(|it| it.ready) {
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            }
        })
        .await;
    }

    /// For each thread of the nodes, how long it has been runnable without running.
    fn waits_for_a_core(&self) -> HashMap<PathBuf, Duration> {
        let started = self.nodes.iter().filter(|node| node.is_started());
        let lists =
            started.filter_map(|node| fs::read_dir(format!("/proc/{}/task", node.pid())).ok());
        let waits = lists.flatten().flatten().filter_map(|thread| {
            let numbers = fs::read_to_string(thread.path().join("schedstat")).ok()?;
            Some((thread.path(), Duration::from_nanos(numbers.split(' ').nth(1)?.parse().ok()?)))
        });
        waits.collect()
    }
}
