//! Measures the usual load while whole voyages are booked and deleted, as in a ledger that keeps only so many.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::{Client, pb};
use tidemark_harness::runtime::runtime;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};

use super::background::largest_state;
use super::harness::Harness;

/// So many keys of a voyage are put by one transaction.
const KEYS_AT_ONCE: u64 = 10;
const VOYAGES_KEPT: u64 = 2;
const PAGE_PAUSE: Duration = Duration::from_millis(100);

/// A voyage has three quarters as many keys as the load has writes in a second, and one is deleted each second.
pub(super) fn retention(harness: &mut Harness) -> Result<()> {
    harness.floor()?;
    for (label, deletes) in [("keeping", false), ("deleting", true)] {
        if !harness.selects(label) {
            continue;
        }
        let flags = format!("{} --history-retention 2s", harness.retaining(2.0));
        let mut nodes = harness.running_cluster(&flags)?;
        let [_, follower, ..] = nodes.leader_first()?;
        let endpoint = nodes.cluster.endpoints().swap_remove(follower);
        let (keys, half) = (harness.rate * 3 / 4, harness.length() / 2);
        let (mut state_bytes, mut times) = ([0; 2], None);
        let flags = format!("--keys {}", harness.rate);
        let report = harness.measure(&mut nodes, label, &flags, |nodes, _| {
            let end = Instant::now() + 2 * half;
            let voyages = runtime().spawn(turn_over(Client::new(&endpoint), keys, deletes, end));
            let pages = runtime().spawn(time_pages(Client::new(&endpoint), end));
            state_bytes.iter_mut().try_for_each(|most| largest_state(nodes, half, most))?;
            times = Some((runtime().block_on(voyages)??, runtime().block_on(pages)??));
            Ok(())
        })?;
        let ((mut deletes, mut pages), results) = (times.unwrap_or_default(), &mut harness.results);
        results.budget(&report);
        results.note("median delete of a voyage, ms", median(&mut deletes));
        let middle = pages.len() / 2;
        results.note("median first page in the first half, ms", median(&mut pages[..middle]));
        results.at_most("and in the second half, ms", median(&mut pages[middle..]), 10.0);
        let growth = state_bytes[1] as f64 / state_bytes[0] as f64;
        results.note("largest state, second half over first", growth);
    }
    Ok(())
}

fn median(times: &mut [Duration]) -> f64 {
    times.sort_unstable();
    times.get(times.len() / 2).map_or(0.0, |time| time.as_secs_f64() * 1000.0)
}

/// Books one voyage in each second, and deletes the oldest meanwhile. Returns the times of the deletes.
async fn turn_over(
    client: Client,
    keys: u64,
    deletes: bool,
    end: Instant,
) -> Result<Vec<Duration>> {
    let transactions = keys.div_ceil(KEYS_AT_ONCE).max(1);
    let mut turns = interval(Duration::from_secs(1) / transactions as u32);
    let (mut bookings, mut deleting) = (JoinSet::new(), JoinSet::new());
    for voyage in (0_u64..).take_while(|_| Instant::now() < end) {
        if let Some(oldest) = voyage.checked_sub(VOYAGES_KEPT).filter(|_| deletes) {
            deleting.spawn(delete(client.clone(), oldest, transactions * KEYS_AT_ONCE));
        }
        for number in 0..transactions {
            turns.tick().await;
            let put = |slot| {
                let key = format!("voyage/{voyage:08}/{slot}/{number:06}").into();
                let value = Bytes::from_static(&[7; 64]);
                let put = pb::PutRequest { key, value, ..Default::default() };
                pb::RequestOp { request: Some(Op::RequestPut(put)) }
            };
            let (success, client) = ((0..KEYS_AT_ONCE).map(put).collect(), client.clone());
            let request = pb::TxnRequest { success, ..Default::default() };
            bookings.spawn(async move { crate::probing::insist(|| client.txn(&request)).await });
        }
        while let Some(booked) = bookings.try_join_next() {
            booked??;
        }
    }
    deleting.join_all().await.into_iter().collect()
}

async fn delete(client: Client, voyage: u64, keys: u64) -> Result<Duration> {
    let [key, range_end] = ['/', '0'].map(|last| format!("voyage/{voyage:08}{last}").into());
    let began = Instant::now();
    let reply =
        client.delete_range(&pb::DeleteRangeRequest { key, range_end, prev_kv: false }).await?;
    ensure!(reply.deleted == keys.cast_signed(), "{} of {keys} keys were deleted", reply.deleted);
    Ok(began.elapsed())
}

/// Times the first page of all voyages, which lies beyond all that was deleted, and counts all that is left.
async fn time_pages(client: Client, end: Instant) -> Result<Vec<Duration>> {
    let (key, range_end, mut times) = ("voyage/".into(), "voyage0".into(), Vec::new());
    let request = pb::RangeRequest { key, range_end, limit: 10, ..Default::default() };
    while Instant::now() < end {
        let began = Instant::now();
        client.range(&request).await?;
        times.push(began.elapsed());
        sleep(PAGE_PAUSE).await;
    }
    Ok(times)
}
