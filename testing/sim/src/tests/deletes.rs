//! Deletes that hide their keys, which here they do from three keys on.

use std::ops::Range;

use super::seeds::threads;
use crate::plan::FIRST_CLEARING_SEED;
use crate::soak::Soak;

/// The first half of these seeds has leases and reads the past too.
pub const SEEDS: Range<u64> = FIRST_CLEARING_SEED + 49_000..FIRST_CLEARING_SEED + 51_000;

#[test]
fn random_runs_with_large_deletes_keep_every_promise() {
    let soak = Soak::run(SEEDS, None, threads(), 1, |_| {});
    assert!(soak.failures.is_empty(), "replay with `tidemark-sim --seed`: {:#?}", soak.failures);
}
