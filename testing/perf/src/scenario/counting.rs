//! Times a page of ten keys out of all, whose `count` is of the whole state.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidemark_etcd::{Client, pb};
use tidemark_harness::runtime::runtime;

use super::nodes::Nodes;

/// A page that has to scan takes this long at the most.
const SCAN_TIMEOUT: Duration = Duration::from_mins(10);
const PAUSE: Duration = Duration::from_millis(50);

/// One page, as a client has seen it.
#[derive(Clone, Copy)]
pub(super) struct Page {
    pub ms: f64,
    pub count: i64,
    revision: i64,
}

pub(super) struct Pager(Client);

impl Pager {
    pub(super) fn of(nodes: &Nodes, node: usize) -> Result<Self> {
        let client = Client::new(&nodes.cluster.nodes()[node].client).with_timeout(SCAN_TIMEOUT);
        runtime().block_on(client.connect())?;
        Ok(Self(client))
    }

    /// The first page at `revision`, or at the present one if that is 0.
    pub(super) fn page(&self, revision: i64) -> Result<Page> {
        let (key, range_end) = ("\0".into(), "\0".into());
        let request =
            pb::RangeRequest { key, range_end, limit: 10, revision, ..Default::default() };
        let began = Instant::now();
        let pb::RangeResponse { header, count, .. } = runtime().block_on(self.0.range(&request))?;
        let revision = header.map_or(0, |header| header.revision);
        Ok(Page { ms: began.elapsed().as_secs_f64() * 1000.0, count, revision })
    }

    /// Reads the first page again and again for `length`, and each time also an earlier one once more at its
    /// revision. Returns the times of the former, and of the latter.
    pub(super) fn present_and_past(&self, length: Duration) -> Result<[Vec<f64>; 2]> {
        let (began, mut present, mut past) = (Instant::now(), Vec::new(), Vec::new());
        while began.elapsed() < length {
            present.push(self.page(0)?);
            let earlier = present[fastrand::usize(..present.len())];
            let again = self.page(earlier.revision)?;
            ensure!(again.count == earlier.count, "the count at {} has changed", earlier.revision);
            past.push(again.ms);
            std::thread::sleep(PAUSE);
        }
        Ok([present.iter().map(|page| page.ms).collect(), past])
    }
}
