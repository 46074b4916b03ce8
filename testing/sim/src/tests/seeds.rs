//! The first seeds of the soak, and the determinism that makes a seed worth reporting.

use std::collections::BTreeSet;

use crate::coverage::CoverageMark;
use crate::plan::{
    FIRST_MIXED_SEED, FIRST_MOVING_SEED, Plan, SEEDS_WITH_UPGRADES, SEEDS_WITHOUT_ROOM,
};
use crate::run::{simulate, simulate_traced};
use crate::soak::Soak;

/// .config/nextest.toml declares this number for the tests that use it.
pub fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}

#[test]
fn random_runs_keep_every_promise_and_reach_every_rare_branch() {
    let soak = Soak::run(0..6000, None, threads(), 1, |_| {});
    assert!(soak.failures.is_empty(), "replay with `tidemark-sim --seed`: {:#?}", soak.failures);
    for (mark, words) in CoverageMark::ALL {
        assert!(soak.coverage.count(*mark) > 0, "no run had any {words}");
    }
    let first = SEEDS_WITH_UPGRADES.start;
    let mut upgrades = Soak::run(first..first + 300, None, threads(), 1, |_| {});
    assert!(upgrades.failures.is_empty(), "{:#?}", upgrades.failures);
    let first = SEEDS_WITHOUT_ROOM.start;
    let without_room = Soak::run(first..first + 500, None, threads(), 1, |_| {});
    assert!(without_room.failures.is_empty(), "{:#?}", without_room.failures);
    // These have both moves and priorities.
    let first = FIRST_MOVING_SEED + (3 << 9);
    let moving = Soak::run(first..first + 512, None, threads(), 1, |_| {});
    assert!(moving.failures.is_empty(), "{:#?}", moving.failures);
    upgrades.coverage.variants.merge(&soak.coverage.variants);
    // Only the scenarios promote a successor.
    let left_out = ["Input::Promoted", "Change::HandOver"];
    let mut missing = soak.coverage.variants.missing();
    missing.retain(|it| !left_out.contains(&it.as_str()));
    assert_eq!(missing, ["Change::FinishUpgrade", "Change::Move", "PingMessage::Bid"]);
    upgrades.coverage.variants.merge(&moving.coverage.variants);
    assert_eq!(upgrades.coverage.variants.missing(), left_out, "no run exercised these");
}

#[test]
fn every_mix_of_features_keeps_every_promise() {
    let seeds = FIRST_MIXED_SEED..FIRST_MIXED_SEED + 1024;
    let mix = |it: Plan| {
        [
            it.compactor.is_some(),
            it.has_leases,
            it.has_users,
            it.has_range_tombstones(),
            it.reads_the_past(),
            it.latency.late_ack_max.is_some(),
            it.has_upgrades,
            it.log_outweighs_state,
        ]
    };
    let mixes: BTreeSet<_> = seeds.clone().map(|seed| mix(Plan::draw(seed, None))).collect();
    assert_eq!(mixes.len(), 1 << 8);
    let soak = Soak::run(seeds, None, threads(), 1, |_| {});
    assert!(soak.failures.is_empty(), "replay with `tidemark-sim --seed`: {:#?}", soak.failures);
}

/// This is easy to break: raft-rs, for one, draws election timeouts from the thread's own generator.
#[test]
fn a_seed_replays_exactly_on_any_thread_whether_traced_or_not() {
    for seed in 0..40 {
        let (traced, lines) = simulate_traced(seed, None);
        let elsewhere = std::thread::spawn(move || simulate_traced(seed, None)).join().unwrap();
        assert!((&traced, &lines) == (&elsewhere.0, &elsewhere.1), "seed {seed}");
        assert_eq!(traced, simulate(seed, None), "seed {seed}");
        assert_ne!(traced.fingerprint, simulate(seed + 1, None).fingerprint);
    }
}
