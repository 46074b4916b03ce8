//! Scenarios that count the bytes of a state transfer.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tidemark_etcd::{Client, pb};
use tidemark_harness::runtime::runtime;

use super::harness::Harness;
use super::loss::{await_catch_up, kill, start};
use super::nodes::{LONG_WAIT, NODES, Nodes};
use super::scale::{EVENT_SPACING, GB, keys_in, log_bytes, size};
use tidemark_core::status::Status;

/// A page of this many of the largest values still fits in a reply.
const PAGE_KEYS: i64 = 200;

/// The flags of a load that first fills the state to `--size`, and then overwrites keys all over it.
fn filling_flags(harness: &Harness) -> String {
    let keys = keys_in(harness, size(harness, 4 * GB));
    format!("{} --cold-keys {keys} --preload {keys}", harness.bounded_keys())
}

/// Waits until `node` has fetched this many bytes since it started, and notes how large its log gets.
fn await_fetched(nodes: &mut Nodes, node: usize, bytes: u64, log_max: &mut u64) -> Result<Status> {
    nodes.wait_for("a transfer to progress", LONG_WAIT, |nodes| {
        *log_max = log_bytes(nodes, node).max(*log_max);
        nodes
            .status(node)
            .filter(|it| it.ready || (it.fetched_bytes >= bytes && it.transfer.is_some()))
    })
}

pub(super) fn rebuild(harness: &mut Harness) -> Result<()> {
    harness.floor()?;
    let mut nodes = harness.running_cluster(&harness.retaining(1.0))?;
    let (flags, third) = (filling_flags(harness), size(harness, 4 * GB) / 3);
    let (mut took_s, mut fetched, mut log_max, mut state_bytes) = (0.0, 0, 0, 0);
    let report = harness.measure(&mut nodes, "transfer", &flags, |nodes, load| {
        let [_, receiver, ..] = nodes.leader_first()?;
        kill(nodes, load, receiver);
        nodes.cluster.wipe(receiver)?;
        nodes.sleep(3 * EVENT_SPACING)?;
        let began = load.elapsed();
        start(nodes, load, receiver)?;

        fetched += await_fetched(nodes, receiver, third, &mut log_max)?.fetched_bytes;
        kill(nodes, load, receiver);
        start(nodes, load, receiver)?;

        let transfer = await_fetched(nodes, receiver, third, &mut log_max)?.transfer;
        let from = transfer.context("the transfer was over too soon: raise --size")?.from;
        let is_donor = |node: &usize| nodes.status(*node).is_some_and(|it| it.member_id == from);
        let donor = (0..NODES).find(is_donor).context("the donor is no member")?;
        kill(nodes, load, donor);

        let done = await_fetched(nodes, receiver, u64::MAX, &mut log_max)?;
        await_catch_up(nodes, load, receiver)?;
        took_s = load.elapsed().saturating_sub(began).as_secs_f64();
        (fetched, state_bytes) = (fetched + done.fetched_bytes, done.state_bytes);
        start(nodes, load, donor)?;
        await_catch_up(nodes, load, donor)?;
        nodes.sleep(EVENT_SPACING)
    })?;
    let results = &mut harness.results;
    results.note("replaced after, s", took_s);
    results.note("fetched, MB", fetched as f64 / 1e6);
    results.note("the receiver's largest log, MB", log_max as f64 / 1e6);
    results.at_most(
        "fetched over the size of its state",
        fetched as f64 / state_bytes as f64,
        1.25,
    );
    results.budget(&report);
    Ok(())
}

/// The load has stopped, so that the size of what is copied stands still.
pub(super) fn copy_rates(harness: &mut Harness) -> Result<()> {
    harness.floor()?;
    let mut nodes = harness.running_cluster(&harness.retaining(1.0))?;
    let flags = filling_flags(harness);
    harness.measure(&mut nodes, "fill", &flags, |nodes, _| nodes.sleep(EVENT_SPACING))?;
    let [_, receiver, ..] = nodes.leader_first()?;
    nodes.cluster.kill(receiver);
    nodes.cluster.wipe(receiver)?;
    nodes.cluster.start(receiver)?;
    let is_fetching = |nodes: &Nodes| nodes.status(receiver).filter(|it| it.fetched_bytes > 0);
    let first = nodes.wait_for("a transfer to begin", LONG_WAIT, is_fetching)?;
    let began = Instant::now();
    let is_installed = |nodes: &Nodes| nodes.status(receiver).filter(|it| it.applied_index > 0);
    let last = nodes.wait_for("a transfer to end", LONG_WAIT, is_installed)?;
    let fetched_bytes = (last.fetched_bytes - first.fetched_bytes) as f64;
    harness.results.note("fetched, MB", fetched_bytes / 1e6);
    harness.results.note("a rebuild, MB/s", fetched_bytes / 1e6 / began.elapsed().as_secs_f64());
    nodes.wait_caught_up(receiver)?;

    // The backup takes the place of that node on its disk.
    nodes.cluster.kill(receiver);
    nodes.cluster.wipe(receiver)?;
    let backup = nodes.cluster.nodes()[receiver].data_dir.join("backup");
    let mut command = Command::new(&nodes.cluster.spec().binary);
    command.arg("backup").arg(&backup).args(["--endpoints", &nodes.cluster.endpoints().join(",")]);
    let (began, output) = (Instant::now(), command.output()?);
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let rate = last.state_bytes as f64 / 1e6 / began.elapsed().as_secs_f64();
    harness.results.note("a backup and its verification, MB/s", rate);
    Ok(())
}

/// The load stops before the node comes back, so that what it has missed can be counted exactly.
pub(super) fn comeback(harness: &mut Harness) -> Result<()> {
    harness.floor()?;
    let mut nodes = harness.running_cluster(&harness.retaining(1.0))?;
    let (flags, length) = (filling_flags(harness), harness.length());
    let (mut away, mut kept_index) = (0, 0);
    harness.measure(&mut nodes, "away", &flags, |nodes, load| {
        [_, away, ..] = nodes.leader_first()?;
        nodes.wait_caught_up(away)?;
        // A node that is stopped takes a snapshot, so it keeps at least what it had applied.
        kept_index = nodes.status(away).context("the follower is silent")?.applied_index;
        nodes.cluster.terminate(away, Duration::from_mins(1));
        load.annotate("a follower stops");
        nodes.sleep(length)
    })?;
    let missed = runtime().block_on(value_bytes_after(&nodes, (away + 1) % NODES, kept_index))?;
    nodes.cluster.start(away)?;
    let took_s = nodes.wait_caught_up(away)?;
    let status = nodes.status(away).context("the follower is silent")?;

    let results = &mut harness.results;
    results.note("caught up after, s", took_s);
    for (name, bytes) in [
        ("its state", status.state_bytes),
        ("live values that it missed", missed),
        ("fetched", status.fetched_bytes),
    ] {
        results.note(&format!("{name}, MB"), bytes as f64 / 1e6);
    }
    let ratio = status.fetched_bytes as f64 / missed as f64;
    results.at_most_anyway("fetched over what it missed", ratio, 1.25);
    Ok(())
}

/// The size of the present values that were put after `revision`.
async fn value_bytes_after(nodes: &Nodes, node: usize, revision: u64) -> Result<u64> {
    let client = Client::new(&nodes.cluster.nodes()[node].client)
        .with_metadata(&[("tidemark-range-count", "skip")]);
    let mut page = pb::RangeRequest {
        key: "\0".into(),
        range_end: "\0".into(),
        limit: PAGE_KEYS,
        ..Default::default()
    };
    let mut bytes = 0;
    loop {
        let found = client.range(&page).await?;
        let missed = found.kvs.iter().filter(|kv| kv.mod_revision > revision.cast_signed());
        bytes += missed.map(|kv| kv.value.len() as u64).sum::<u64>();
        let Some(last) = found.kvs.last().filter(|_| found.more) else { return Ok(bytes) };
        page.key = [&last.key[..], b"\0"].concat().into();
    }
}
