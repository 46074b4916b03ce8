//! A *waypoint* records the running hash at one entry, with a [`Bookmark`] from before any later entry was applied.
//!
//! Two states with the same hash at a waypoint had the same rows there. So they can now differ only in keys that
//! one of them has written since, and a [returning node](crate::snapshot) compares no others.
//!
//! All members make waypoints at the same entries. Each takes the record of an earlier one, in such a way that about
//! 200 are kept, and the distance between two is at most a seventh of their age.

use tidemark_kv::{HASH_INTERVAL, Progress};
use tidemark_log::Index;

use crate::rocks::layout::{Batch, WAYPOINT};
use crate::rocks::{Bookmark, Rocks};
use crate::varint::{numbers, put};

const INTERVAL: u64 = if cfg!(test) { 64 } else { HASH_INTERVAL };
/// A waypoint's *level* is how often its number can be halved. So many of each level are kept.
const KEPT_PER_LEVEL: u64 = 8;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Waypoint {
    pub index: Index,
    pub hash: u64,
    pub bookmark: Bookmark,
}

impl Waypoint {
    /// Adds one to `batch`, if one is due at `progress`. `source` names the database of `rocks`.
    pub fn add_if_due(batch: &mut Batch, progress: Progress, rocks: &Rocks, source: u64) {
        let index = progress.position.index;
        if index.0.is_multiple_of(INTERVAL) {
            let (Bookmark { sequence, table }, mut value) = (rocks.bookmark(), Vec::new());
            put(&mut value, &[source, index.0, progress.hash, sequence, table]);
            batch.record(&Self::key_at(index), &value);
        }
    }

    /// The key of the record that has the waypoint at `index`, until a later one takes it.
    pub fn key_at(index: Index) -> [u8; 3] {
        let number = index.0 / INTERVAL;
        let level = number.trailing_zeros();
        [WAYPOINT, level as u8, (number.unbounded_shr(level + 1) % KEPT_PER_LEVEL) as u8]
    }

    /// Decodes a record, unless another database than `source` wrote it.
    ///
    /// A transfer, a mend and a rescue copy these records into other tables, of which their bookmarks say nothing.
    pub fn decode(mut value: &[u8], source: u64) -> Option<Self> {
        let [written_by, index, hash, sequence, table] = numbers(&mut value)?;
        let bookmark = Bookmark { sequence, table };
        (written_by == source).then_some(Self { index: Index(index), hash, bookmark })
    }
}

#[test]
fn few_waypoints_are_kept_and_one_is_always_shortly_before_any_earlier_entry() {
    const LAST: u64 = 100_003;
    let records = (1..=LAST).map(|number| (Waypoint::key_at(Index(number * INTERVAL)), number));
    let kept: std::collections::HashMap<_, _> = records.collect();
    assert!(kept.len() < 120);
    for age in (0..LAST / 2).step_by(7) {
        let nearest = kept.values().filter(|number| **number <= LAST - age).max().unwrap();
        assert!(LAST - age - nearest <= age / 7, "{age}");
    }
}
