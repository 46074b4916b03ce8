//! Random histories against a model, with a crash at every file operation.
//!
//! `CRASH_POINTS` sets how many crashes to check, and `CRASH_SEED` the first seed.

mod history;
mod model;
mod recovery;

use std::collections::BTreeSet;
use std::panic::Location;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;

use tidemark_log::{Config, FaultDisk};

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().expect("a number"))
}

fn on_every_core(work: impl Fn() + Sync) {
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(2, usize::from) {
            scope.spawn(&work);
        }
    });
}

#[test]
fn every_promise_survives_a_crash_at_every_file_operation() {
    check_crashes(300_000, |_| {});
}

#[test]
fn every_promise_survives_those_crashes_with_the_servers_settings() {
    check_crashes(300_000, |config| {
        config.truncations_may_overtake = true;
        config.copies_ack_mark = false;
    });
}

#[test]
fn every_promise_survives_those_crashes_with_entries_that_stretch_their_segments() {
    check_crashes(30_000, |config| {
        config.stretches_segments = true;
        config.segment_size = 4096;
    });
}

fn check_crashes(count: u64, configure: fn(&mut Config)) {
    let (wanted, first) = (setting("CRASH_POINTS", count), setting("CRASH_SEED", 0));
    let (seeds, points) = (AtomicU64::new(first), AtomicU64::new(0));
    on_every_core(|| {
        while points.load(Relaxed) < wanted {
            let seed = seeds.fetch_add(1, Relaxed);
            let outcome = history::run_with(seed, FaultDisk::new(seed), configure);
            points.fetch_add(*outcome.as_ref().unwrap_or(&wanted), Relaxed);
            outcome.unwrap();
        }
    });
    println!("{points:?} crashes checked in {} histories", seeds.into_inner() - first);
}

/// A line of the log's source, and the kind of file that it syncs.
fn site(caller: &Location<'_>, path: &Path) -> String {
    let name = path.file_name().map_or("/".into(), |name| name.to_string_lossy());
    let kind =
        name.trim_start_matches(char::is_numeric).trim_end_matches(".a").trim_end_matches(".b");
    let (_, file) = caller.file().rsplit_once("src/").unwrap();
    format!("{file}:{} on {kind}", caller.line())
}

#[test]
fn taking_out_any_one_sync_is_caught() {
    let sites = Arc::new(Mutex::new(BTreeSet::new()));
    for seed in 0..4 {
        let (disk, sites) = (FaultDisk::new(seed), sites.clone());
        disk.filter_syncs(move |caller, path| {
            sites.lock().unwrap().insert(site(caller, path));
            true
        });
        history::run(seed, disk).unwrap();
    }
    let mut sites: Vec<String> = std::mem::take(&mut *sites.lock().unwrap()).into_iter().collect();
    // The sync that ends a segment's preparation is there for speed alone, and says so.
    let source = include_str!("../../src/spare.rs");
    let line = source.lines().position(|line| line.contains("For speed alone")).unwrap() + 2;
    sites.retain(|site| *site != format!("spare.rs:{line} on .seg"));
    assert!(sites.len() >= 15, "too few syncs were seen: {sites:#?}");

    let sites = Mutex::new(sites);
    on_every_core(|| {
        while let Some(removed) = { sites.lock().unwrap().pop() } {
            let caught = (0..400).find_map(|seed| {
                let (disk, removed) = (FaultDisk::new(seed), removed.clone());
                disk.filter_syncs(move |caller, path| site(caller, path) != removed);
                history::run(seed, disk).err()
            });
            println!("without {removed}: {}", caught.unwrap_or_else(|| panic!("missed {removed}")));
        }
    });
}
