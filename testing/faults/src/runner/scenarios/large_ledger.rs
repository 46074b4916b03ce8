//! A scenario in which nodes return to a ledger that is large enough for several levels of tables.

use std::time::Duration;

use anyhow::{Result, ensure};

use crate::runner::damage::{Backup, Damage};
use crate::runner::harness::Harness;

/// The ledger first grows to this many keys for each write a second: two million at 40,000.
const KEYS_PER_RATE: u32 = 50;
/// A machine that keeps up with the load needs about two minutes.
const GROWTH_LIMIT: Duration = Duration::from_mins(15);

/// A follower is shut down, and a leader is killed. Each returns once no log reaches back to its
/// state. Then a disk is replaced, and the first node leaves and returns again.
///
/// Like every run, this ends by reading each key from each node, and by comparing their rows. The
/// replaced disk is a third node's, so it erases nothing that a return got wrong.
pub(super) fn returns_and_a_new_disk(harness: &mut Harness) -> Result<()> {
    let keys = KEYS_PER_RATE * harness.run.settings.rate;
    let has_grown = |harness: &Harness| harness.run.load.progress().slots_sold >= u64::from(keys);
    ensure!(harness.until(GROWTH_LIMIT, has_grown)?, "the ledger did not grow to {keys} keys");
    harness.run.timeline.note(format!("  the ledger has over {keys} keys"));

    let [leader, follower, replaced, ..] = harness.leader_first();
    harness.terminate(follower)?;
    return_behind_the_log(harness, follower)?;
    harness.kill(&[leader])?;
    return_behind_the_log(harness, leader)?;
    harness.kill(&[replaced])?;
    harness.damage(replaced, Damage::EmptyDisk, &Backup::default())?;
    harness.heal()?;
    harness.cut_power(&[follower])?;
    return_behind_the_log(harness, follower)
}

fn return_behind_the_log(harness: &mut Harness, node: usize) -> Result<()> {
    ensure!(harness.is_outrun_within(node, GROWTH_LIMIT)?, "the others did not trim their logs");
    harness.record("return from behind every log", &[node], "");
    harness.heal().map(drop)
}
