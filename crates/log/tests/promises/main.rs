//! One test for each promise that the random histories in `crash` do not check.

mod bad_sectors;
mod compatibility;
mod copies;
mod cut_off;
mod damage;
mod hostile;
mod kill;
mod last_write;
mod mark_ahead;
mod refusals;
mod reservations;
mod rig;
mod runtime_dir;
mod salvage;
mod segments;
mod shared_segments;
mod shortages;
mod staged_tails;
mod threads;
mod waiting;
mod whole_flushes;

#[test]
fn no_bytes_on_disk_cause_a_panic_or_a_wrong_entry() {
    for seed in 0..20_000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut script = vec![0; rng.usize(..64)];
        rng.fill(&mut script);
        hostile::open_after(&script);
    }
}
