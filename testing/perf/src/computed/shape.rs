//! The keys and values of a computed state. It is shaped like one that has taken even overwrites for a long time.
//!
//! - Its garbage is at the collector's bound, so any more sets the collector to work.
//! - Each blob file has lost values at the same rate since it was last rewritten, and the files' ages are spread
//!   evenly. With a third of garbage, they are then from 55% to 100% live.
//! - In the emptiest files, which the collector takes first, the garbage is replaced values with their slots and
//!   tombstones. In the others it is padding, since hundreds of millions of tombstones would have to be stored.
//! - Its tables form levels, each just below RocksDB's target for it, so that compaction soon reaches the bottom.

use std::fmt;
use std::ops::Range;

use tidemark_bench::{ComputedKeys, SizeDistribution};
use tidemark_log::Index;
use tidemark_store::computed::{ComputedState, TableRecord, ZeroBlob};

/// One file in so many has tombstones. At 2 TB the collector needs about 20 minutes for those.
const FILES_PER_FILE_WITH_TOMBSTONES: u64 = 24;
const LEVEL_SHARES: [f64; 3] = [1.0, 0.096, 0.009];
/// A level with fewer rows would be far below RocksDB's smallest.
const LEVEL_ROWS_MIN: f64 = 5e6;
const PLACES_AT_ONCE: usize = 256;
/// A prime above any count, so that multiplying by it permutes the numbers below that count.
const SCATTER: u64 = 2_654_435_761;

/// The dimensions of a computed state. They follow from the number of its keys alone.
#[derive(Debug)]
pub struct Shape {
    keys: u32,
    pub(super) names: ComputedKeys,
    /// The numbers of the keys in each level, from the bottom up.
    pub(super) levels: Vec<Range<u32>>,
    /// The offset and the length of each value of a full blob file. All files have the same.
    layout: Vec<(u32, u32)>,
    /// For each blob file, and then for the end, how many live values come before it.
    live_before: Vec<u32>,
}

impl Shape {
    /// The fewest keys that a state can have.
    pub const KEYS_MIN: u64 = 100_000;

    pub fn new(keys: u32) -> Self {
        Self::with_levels_of(keys, LEVEL_ROWS_MIN)
    }

    pub(super) fn with_levels_of(keys: u32, rows_min: f64) -> Self {
        let layout = full_file();
        let live_bytes = u64::from(keys) * live_bytes_of(&layout) / layout.len() as u64;
        let bytes = live_bytes + ComputedState::garbage_bytes_max(live_bytes);
        let live_before = spread(keys, layout.len(), bytes / ComputedState::FILE_BYTES);
        let names = ComputedKeys::new(keys.into());
        Self { keys, names, levels: levels(keys, rows_min), layout, live_before }
    }

    pub fn keys(&self) -> u32 {
        self.keys
    }

    pub(super) fn files(&self) -> u64 {
        self.live_before.len() as u64 - 1
    }

    /// An index beyond those of all blobs and tombstones.
    pub(super) fn end(&self) -> Index {
        Index(self.files() * self.layout.len() as u64 + 2)
    }

    fn live_in(&self, file: u64) -> usize {
        (self.live_before[file as usize + 1] - self.live_before[file as usize]) as usize
    }

    pub(super) fn has_tombstones(&self, file: u64) -> bool {
        let files = self.files();
        files - age_of(file, files) <= files.div_ceil(FILES_PER_FILE_WITH_TOMBSTONES)
    }

    /// How many slots a file has.
    pub(super) fn slots_in(&self, file: u64) -> usize {
        if self.has_tombstones(file) { self.layout.len() } else { self.live_in(file) }
    }

    /// The blob of a file's slot.
    pub(super) fn slot(&self, file: u64, slot: usize) -> ZeroBlob {
        if !self.has_tombstones(file) {
            return self.live_blob(file, slot);
        }
        let next_live = (slot * self.live_in(file)).div_ceil(self.layout.len());
        let blob = self.blob(file, slot);
        let is_live =
            next_live < self.live_in(file) && self.live_blob(file, next_live).index == blob.index;
        ZeroBlob { is_dead: !is_live, ..blob }
    }

    /// A file's live values are spread evenly over its layout.
    fn live_blob(&self, file: u64, rank: usize) -> ZeroBlob {
        self.blob(
            file,
            (rank as u32 * self.layout.len() as u32 / self.live_in(file) as u32) as usize,
        )
    }

    fn blob(&self, file: u64, position: usize) -> ZeroBlob {
        let (offset, len) = self.layout[position];
        let index = Index(file * self.layout.len() as u64 + position as u64 + 1);
        ZeroBlob { index, offset, len, is_dead: false }
    }

    /// Keys with neighbouring numbers have their values in different files.
    fn blob_of_key(&self, number: u32) -> ZeroBlob {
        let rank = (u64::from(number) * SCATTER % u64::from(self.keys)) as u32;
        // Neighbouring files have unrelated ages, so this guess is off by a few at most.
        let mut file = (u64::from(rank) * self.files() / u64::from(self.keys)) as usize;
        while self.live_before[file] > rank {
            file -= 1;
        }
        while self.live_before[file + 1] <= rank {
            file += 1;
        }
        self.live_blob(file as u64, (rank - self.live_before[file]) as usize)
    }

    /// Shows `visit` the place and the row of each key with one of these `numbers` and `places`, in order.
    pub(super) fn rows(
        &self,
        numbers: &Range<u32>,
        places: Range<u32>,
        mut visit: impl FnMut(u32, &TableRecord),
    ) {
        let (mut name, mut record) = (Vec::with_capacity(64), TableRecord::default());
        // Each step is a loop of its own, without branches that depend on the key, so that their cache misses overlap.
        let (mut keys, mut blobs) = ([(0, 0); PLACES_AT_ONCE], Vec::with_capacity(PLACES_AT_ONCE));
        for first in places.clone().step_by(PLACES_AT_ONCE) {
            let mut count = 0;
            for place in first..places.end.min(first + PLACES_AT_ONCE as u32) {
                let number = self.names.number_at(place);
                keys[count] = (place, number);
                count += usize::from(number.wrapping_sub(numbers.start) < numbers.len() as u32);
            }
            blobs.extend(keys[..count].iter().map(|(_, number)| self.blob_of_key(*number)));
            for (&(place, number), blob) in keys.iter().zip(blobs.drain(..)) {
                name.clear();
                self.names.put_name(number, &mut name);
                record.set_row(&name, blob);
                visit(place, &record);
            }
        }
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mean_bytes = live_bytes_of(&self.layout) as f64 / self.layout.len() as f64;
        let percent = |file| 100 * self.live_in(file) / self.layout.len();
        write!(
            f,
            "{:.1} million keys on {} level(s), and {:.1} GB of values in {} blob files, of which the emptiest is {}% live",
            f64::from(self.keys) / 1e6,
            self.levels.len(),
            f64::from(self.keys) * mean_bytes / 1e9,
            self.files(),
            (0..self.files()).map(percent).min().unwrap_or_default(),
        )
    }
}

fn full_file() -> Vec<(u32, u32)> {
    let (mut rng, mut end) = (fastrand::Rng::with_seed(7), 0);
    let next = || {
        let (offset, len) = (end, SizeDistribution::HARBOR.draw(&mut rng) as u32);
        end += len;
        (u64::from(end) <= ComputedState::FILE_BYTES).then_some((offset, len))
    };
    std::iter::from_fn(next).collect()
}

fn live_bytes_of(layout: &[(u32, u32)]) -> u64 {
    layout.iter().map(|(_, len)| u64::from(*len)).sum()
}

/// A file's rank by the time since its last rewrite. Neighbours have unrelated ages.
fn age_of(file: u64, files: u64) -> u64 {
    file * SCATTER % files
}

/// Deals `keys` values out to `files` files of `room` values each. Returns how many come before each file, and the end.
fn spread(keys: u32, room: usize, files: u64) -> Vec<u32> {
    let live = |oldest_share: f64, file| {
        (room as f64 * oldest_share.powf(age_of(file, files) as f64 / files as f64)).max(1.0) as u32
    };
    let total =
        |oldest_share| (0..files).map(|file| u64::from(live(oldest_share, file))).sum::<u64>();
    let (mut low, mut high) = (0.0, 1.0);
    for _ in 0..60 {
        let middle = f64::midpoint(low, high);
        *if total(middle) <= keys.into() { &mut low } else { &mut high } = middle;
    }
    let mut counts: Vec<_> = (0..files).map(|file| live(low, file)).collect();
    let rest = (u64::from(keys) - total(low)) as usize;
    counts
        .iter_mut()
        .filter(|count| (**count as usize) < room)
        .take(rest)
        .for_each(|count| *count += 1);
    let mut before = vec![0];
    for count in counts {
        before.push(before[before.len() - 1] + count);
    }
    assert_eq!(before.last(), Some(&keys), "every key has a value");
    before
}

fn levels(keys: u32, rows_min: f64) -> Vec<Range<u32>> {
    let is_kept = |share: &f64| f64::from(keys) * share >= rows_min;
    let upper: Vec<_> = LEVEL_SHARES[1..].iter().copied().take_while(is_kept).collect();
    let unit = f64::from(keys) / (1.0 + upper.iter().sum::<f64>());
    let (mut levels, mut end) = (Vec::new(), keys);
    for share in upper.iter().rev() {
        let start = end - (unit * share) as u32;
        levels.push(start..end);
        end = start;
    }
    levels.push(0..end);
    levels.reverse();
    levels
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_files_of_two_terabytes_are_from_just_over_half_to_wholly_live() {
        let shape = Shape::new(1_200_000_000);
        let share = |file| shape.live_in(file) as f64 / shape.layout.len() as f64;
        let emptiest = (0..shape.files()).map(share).fold(1.0, f64::min);
        assert!((0.53..0.56).contains(&emptiest), "{emptiest}");
        assert!(
            (0..shape.files()).all(|it| !shape.has_tombstones(it) || share(it) < emptiest + 0.02)
        );
        assert_eq!(shape.levels.len(), 3);
    }

    #[test]
    fn the_live_slots_are_the_values_of_the_keys() {
        let shape = Shape::new(Shape::KEYS_MIN as u32);
        let slots =
            (0..shape.files()).flat_map(|file| (0..shape.slots_in(file)).map(move |it| (file, it)));
        let (dead, live): (Vec<_>, Vec<_>) =
            slots.map(|(file, slot)| shape.slot(file, slot)).partition(|blob| blob.is_dead);
        let mut of_keys: Vec<_> = (0..shape.keys).map(|it| shape.blob_of_key(it).index).collect();
        of_keys.sort_unstable();
        assert!(live.iter().map(|blob| blob.index).eq(of_keys));
        assert!(!dead.is_empty());
    }
}
