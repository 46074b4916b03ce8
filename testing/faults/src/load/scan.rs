//! Reads every key into the record, a page at a time.

use std::sync::Arc;
use std::time::Duration;

use tidemark_etcd::CallError;
use tidemark_harness::runtime::runtime;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::route::Route;
use super::{Load, Shared};
use crate::history::{Key, Request};

/// The keys in one read.
const PAGE_KEYS: Key = 256;
/// How many pages each reader has under way.
const LANES: Key = 4;

/// Where a scan reads from.
#[derive(Clone, Copy, Debug)]
pub enum Reader {
    /// Linearizable reads through this node.
    Cluster(usize),
    /// This node's own state.
    Local(usize),
}

impl Reader {
    fn node(self) -> usize {
        let (Self::Cluster(node) | Self::Local(node)) = self;
        node
    }

    fn page(self, start: Key) -> Request {
        match self {
            Self::Cluster(_) => Request::Read(start..start + PAGE_KEYS),
            Self::Local(_) => Request::LocalRead(start..start + PAGE_KEYS),
        }
    }
}

impl Load {
    /// Has each reader read every key that was asked for before this call. Returns the nodes that
    /// left a page unanswered for `time_limit`, each with its last error.
    ///
    /// The readers work at once, and end at the same key. In turn, each would also have to read
    /// what the load had added during the scans before its own, and those would grow without bound.
    pub fn scan(&self, readers: &[Reader], time_limit: Duration) -> Vec<(usize, CallError)> {
        let end = self.shared.requests.lock().keys_end();
        let begin = |&reader: &Reader| {
            (
                reader.node(),
                runtime().spawn(scan(Arc::clone(&self.shared), reader, end, time_limit)),
            )
        };
        let scans: Vec<_> = readers.iter().map(begin).collect();
        let failures = scans.into_iter().filter_map(|(node, scan)| {
            Some((node, runtime().block_on(scan).expect("a scan panicked").err()?))
        });
        failures.collect()
    }
}

/// The first key of each page that a lane reads.
fn page_starts(lane: Key, end: Key) -> impl Iterator<Item = Key> {
    (lane * PAGE_KEYS..end).step_by((LANES * PAGE_KEYS) as usize)
}

async fn scan(
    shared: Arc<Shared>,
    reader: Reader,
    end: Key,
    time_limit: Duration,
) -> Result<(), CallError> {
    let node = reader.node();
    let mut lanes = JoinSet::new();
    for lane in 0..LANES {
        let shared = Arc::clone(&shared);
        // A page is a costly call, and on the load's connection it would queue behind the load's.
        let route = Route::unary(&shared.endpoints[node]);
        lanes.spawn(async move {
            for start in page_starts(lane, end) {
                let deadline = Instant::now() + time_limit;
                while let Err(error) = shared.call_on(&route, node, reader.page(start)).await {
                    if Instant::now() > deadline {
                        return Err(error);
                    }
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
            Ok(())
        });
    }
    while let Some(lane) = lanes.join_next().await {
        lane.expect("a scan panicked")?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lanes_read_every_page_once() {
        for end in [1, PAGE_KEYS, PAGE_KEYS + 1, LANES * PAGE_KEYS + 1, 100_000] {
            let mut starts: Vec<_> = (0..LANES).flat_map(|lane| page_starts(lane, end)).collect();
            starts.sort_unstable();
            assert!(starts.into_iter().eq((0..end).step_by(PAGE_KEYS as usize)), "{end} keys");
        }
    }
}
