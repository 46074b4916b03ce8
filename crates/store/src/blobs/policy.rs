//! Chooses which blob files garbage collection rewrites next. It does no I/O.
//!
//! There are two bounds, and a rule that restores each.
//!
//! | Bound | Rule |
//! |---|---|
//! | Garbage takes at most [`StoreConfig::garbage_bytes_max`]. | The emptiest file is rewritten. |
//! | No four neighbouring files would fit into one. | Four or more that would are merged. |
//!
//! The second bound keeps the mean size of a file above a quarter of the largest. Without it, a
//! file would halve with each rewrite, and stay until its last blob was replaced.

use std::ops::Range;

use crate::config::StoreConfig;

const MERGED_MIN: usize = 4;
/// These bound the memory and the time that one rewrite takes. The second is a multiple of
/// [`StoreConfig::blob_file_bytes_max`].
const INPUTS_MAX: usize = 64;
const INPUT_SIZE_MAX: u64 = 4;

/// A file with no more than this share to keep is so cheap to rewrite that it always is.
const CHEAP_SHARE: f64 = 0.125;
/// A file with more than this share to keep is never rewritten for its garbage.
const COSTLY_SHARE: f64 = 0.9;
/// The emptiest file takes along the neighbours whose share to keep is within this of its own.
const SIMILAR_SHARE: f64 = 0.05;

/// What the policy knows of a blob file.
#[derive(Clone, Copy, Debug)]
pub(super) struct FileSize {
    /// The size of its `.values` file.
    pub bytes: u64,
    /// What a rewrite would have to copy. The rest is garbage: replaced blobs, and in a segment of
    /// the log also the keys, headers and padding between the blobs.
    pub kept_bytes: u64,
}

impl FileSize {
    /// Stands for a file that no rewrite may include: it has no garbage, and is too large to merge.
    pub fn never_chosen(config: &StoreConfig) -> Self {
        let bytes = config.blob_file_bytes_max() + 1;
        Self { bytes, kept_bytes: bytes }
    }

    fn kept_share(self) -> f64 {
        self.kept_bytes as f64 / self.bytes as f64
    }

    fn of_all(files: &[Self]) -> Self {
        let bytes = files.iter().map(|file| file.bytes).sum();
        Self { bytes, kept_bytes: files.iter().map(|file| file.kept_bytes).sum() }
    }
}

/// Neighbouring blob files that become one file, or none if all their blobs are garbage.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Rewrite {
    /// Their places among the blob files.
    pub places: Range<usize>,
    /// The estimates may be wrong. If more than this turns out to be live, the rewrite is dropped.
    pub kept_bytes_max: u64,
}

/// Chooses among the blob files that may be rewritten now.
pub(super) struct Policy<'a> {
    pub files: &'a [FileSize],
    pub config: &'a StoreConfig,
    /// How much a rewrite may write, if the disk is short of space. Any garbage is then too much.
    pub room_bytes: Option<u64>,
}

impl Policy<'_> {
    /// How far the files are beyond the two bounds: the garbage that is too much, plus the size of
    /// the files that are due to be merged.
    pub fn backlog_bytes(&self) -> u64 {
        let merged = self.small_runs().map(|run| FileSize::of_all(&self.files[run]).bytes);
        self.excess_garbage_bytes() + merged.sum::<u64>()
    }

    /// The rewrite that frees the most for each byte that it copies, if that is worth its cost.
    ///
    /// Neighbours are of one age, and so are often about as empty. Rewriting them together merges
    /// them without copying anything twice.
    pub fn collection(&self) -> Option<Rewrite> {
        let room_bytes = self.room_bytes.unwrap_or(u64::MAX);
        let fitting = self.files.iter().enumerate().filter(|(_, it)| it.kept_bytes <= room_bytes);
        let shares = fitting.map(|(at, file)| (at, file.kept_share()));
        let (at, share) = shares.min_by(|(_, a), (_, b)| a.total_cmp(b))?;
        let is_needed = self.room_bytes.is_some() || self.excess_garbage_bytes() > 0;
        if share > if is_needed { COSTLY_SHARE } else { CHEAP_SHARE } {
            return None;
        }

        let is_one_rewrite = |places: Range<usize>| {
            self.files.get(places).is_some_and(|inputs| {
                let total = FileSize::of_all(inputs);
                inputs.len() <= INPUTS_MAX
                    && inputs.iter().all(|file| file.kept_share() <= share + SIMILAR_SHARE)
                    && total.kept_bytes <= self.output_bytes_max()
                    && total.bytes <= INPUT_SIZE_MAX * self.config.blob_file_bytes_max()
            })
        };
        let mut places = at..at + 1;
        while places.start > 0 && is_one_rewrite(places.start - 1..places.end) {
            places.start -= 1;
        }
        while is_one_rewrite(places.start..places.end + 1) {
            places.end += 1;
        }
        let total = FileSize::of_all(&self.files[places.clone()]);
        let kept_bytes_max = (total.kept_bytes + total.bytes / 16).min(room_bytes);
        Some(Rewrite { places, kept_bytes_max })
    }

    /// The oldest merge that is due.
    ///
    /// It leaves out a file at either end that is larger than all the others together. Otherwise a
    /// trickle of tiny files would have their large neighbour copied over and over.
    pub fn merge(&self) -> Option<Rewrite> {
        let mut places = self.small_runs().next()?;
        loop {
            let inputs = &self.files[places.clone()];
            let bytes = FileSize::of_all(inputs).bytes;
            match inputs {
                [first, _, _, ..] if first.bytes > bytes / 2 => places.start += 1,
                [.., _, _, last] if last.bytes > bytes / 2 => places.end -= 1,
                _ => return Some(Rewrite { places, kept_bytes_max: bytes }),
            }
        }
    }

    fn excess_garbage_bytes(&self) -> u64 {
        let FileSize { bytes, kept_bytes } = FileSize::of_all(self.files);
        (bytes - kept_bytes).saturating_sub(self.config.garbage_bytes_max(kept_bytes))
    }

    /// The runs of at least [`MERGED_MIN`] neighbours that would fit into one file, oldest first.
    fn small_runs(&self) -> impl Iterator<Item = Range<usize>> {
        let mut start = 0;
        std::iter::from_fn(move || {
            while start < self.files.len() {
                let mut bytes = 0;
                let fitting = self.files[start..].iter().take(INPUTS_MAX).take_while(|file| {
                    bytes += file.bytes;
                    bytes <= self.output_bytes_max()
                });
                let run = start..start + fitting.count();
                if run.len() >= MERGED_MIN {
                    start = run.end;
                    return Some(run);
                }
                start += 1;
            }
            None
        })
    }

    fn output_bytes_max(&self) -> u64 {
        self.config.blob_file_bytes_max().min(self.room_bytes.unwrap_or(u64::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KIB: u64 = 1 << 10;

    /// Its files end at 1,024 KiB, and its garbage may take a third of the live blobs.
    fn config() -> StoreConfig {
        StoreConfig { garbage_bytes_min: 0, lenient_garbage_bytes: 0, ..StoreConfig::small() }
    }

    /// Asks about files with these sizes and sizes to keep, in KiB.
    fn ask<T>(sizes: &[(u64, u64)], room_kib: Option<u64>, question: fn(&Policy<'_>) -> T) -> T {
        let file =
            |&(bytes, kept): &(u64, u64)| FileSize { bytes: bytes * KIB, kept_bytes: kept * KIB };
        let files: Vec<_> = sizes.iter().map(file).collect();
        question(&Policy {
            files: &files,
            config: &config(),
            room_bytes: room_kib.map(|it| it * KIB),
        })
    }

    fn collected(sizes: &[(u64, u64)], room_kib: Option<u64>) -> Option<Range<usize>> {
        ask(sizes, room_kib, |policy| Some(policy.collection()?.places))
    }

    fn merged(sizes: &[u64], room_kib: Option<u64>) -> Option<Range<usize>> {
        let sizes: Vec<_> = sizes.iter().map(|size| (*size, *size)).collect();
        ask(&sizes, room_kib, |policy| Some(policy.merge()?.places))
    }

    #[test]
    fn a_half_empty_file_is_rewritten_only_beyond_the_bound_or_when_space_is_short() {
        assert_eq!(collected(&[(1000, 1000), (500, 250)], None), None);
        assert_eq!(collected(&[(500, 500), (1000, 500)], None), Some(1..2));
        assert_eq!(collected(&[(1000, 1000), (500, 250)], Some(300)), Some(1..2));
        assert_eq!(collected(&[(1000, 1000), (100, 10), (100, 50)], None), Some(1..2));
    }

    #[test]
    fn a_rewrite_fits_the_room_that_is_left() {
        assert_eq!(collected(&[(1000, 500), (100, 80)], Some(300)), Some(1..2));
        assert_eq!(collected(&[(400, 200); 3], Some(500)), Some(0..2));
        assert_eq!(merged(&[100; 8], Some(500)), Some(0..5));
        assert_eq!(merged(&[100; 8], Some(300)), None);
    }

    #[test]
    fn the_emptiest_file_takes_along_similar_neighbours_while_the_result_fits_one_file() {
        let sizes = [(1000, 900), (1000, 320), (1000, 300), (1000, 310), (1000, 310)];
        assert_eq!(collected(&sizes, None), Some(1..4));
    }

    #[test]
    fn small_files_are_merged_without_a_much_larger_neighbour() {
        assert_eq!(merged(&[1000, 250, 250, 250, 250, 250], None), Some(1..5));
        assert_eq!(merged(&[1000, 260, 260, 260, 260, 260], None), None);
        assert_eq!(merged(&[800, 1, 1, 1, 100], None), Some(1..4));
        assert_eq!(merged(&[800, 1, 1], None), None);
    }

    #[test]
    fn the_backlog_is_the_excess_of_garbage_and_the_files_to_merge() {
        let backlog_kib = |sizes| ask(sizes, None, |policy| policy.backlog_bytes() / KIB);
        assert_eq!(backlog_kib(&[(1000, 750); 4]), 0);
        assert_eq!(backlog_kib(&[(1000, 600); 4]), 1600 - 800);
        assert_eq!(backlog_kib(&[(100, 100); 4]), 400);
    }

    /// A state in which a new file replaces a share of the blobs in the older ones.
    struct Model {
        /// The size of each file, and that of its live hot and cold blobs.
        files: Vec<(u64, [f64; 2])>,
        written_bytes: u64,
        copied_bytes: u64,
    }

    impl Model {
        /// Writes `count` files of `bytes`, and collects after each. Hot keys take `hot_share` of
        /// the writes. Once they have all been written, the hot and the cold keys hold `live` bytes.
        fn run(count: usize, bytes: u64, hot_share: f64, live: [f64; 2]) -> Self {
            let mut model = Self { files: Vec::new(), written_bytes: 0, copied_bytes: 0 };
            let new = [hot_share, 1.0 - hot_share].map(|share| share * bytes as f64);
            for _ in 0..count {
                for (_, [hot, cold]) in &mut model.files {
                    *hot *= 1.0 - new[0] / live[0];
                    *cold *= 1.0 - new[1] / live[1];
                }
                model.files.push((bytes, new));
                model.written_bytes += bytes;
                while model.rewrite() {}
                model.assert_bounds();
            }
            model
        }

        fn sizes(&self) -> Vec<FileSize> {
            let size = |&(bytes, [hot, cold]): &(u64, [f64; 2])| FileSize {
                bytes,
                kept_bytes: bytes.min((hot + cold) as u64),
            };
            self.files.iter().map(size).collect()
        }

        fn rewrite(&mut self) -> bool {
            let (files, config) = (&self.sizes(), &config());
            let policy = Policy { files, config, room_bytes: None };
            let Some(Rewrite { places, .. }) = policy.collection().or_else(|| policy.merge())
            else {
                assert_eq!(policy.backlog_bytes(), 0);
                return false;
            };
            let kept_bytes = FileSize::of_all(&files[places.clone()]).kept_bytes;
            let live =
                [0, 1].map(|it| self.files[places.clone()].iter().map(|file| file.1[it]).sum());
            self.files.splice(places, (kept_bytes > 0).then_some((kept_bytes, live)));
            self.copied_bytes += kept_bytes;
            true
        }

        fn assert_bounds(&self) {
            let FileSize { bytes, kept_bytes } = FileSize::of_all(&self.sizes());
            assert!(bytes <= kept_bytes + kept_bytes / 3, "{bytes} bytes hold {kept_bytes}");
            let files_max = 4 * bytes / config().blob_file_bytes_max() + 3;
            assert!(self.files.len() as u64 <= files_max, "{} files", self.files.len());
        }

        fn copied_share(&self) -> f64 {
            self.copied_bytes as f64 / self.written_bytes as f64
        }
    }

    const FILE: u64 = 1024 * KIB;
    const STATE: f64 = 200.0 * FILE as f64;

    /// With no merging at all, this copies 1.10 bytes for each byte written, and leaves 2,766 files.
    #[test]
    fn uniform_overwrites_keep_both_bounds_with_little_more_than_the_least_copying() {
        assert!(Model::run(4000, FILE, 0.0, [1.0, STATE]).copied_share() < 1.15);
    }

    #[test]
    fn skewed_overwrites_keep_both_bounds() {
        assert!(Model::run(4000, FILE, 0.9, [STATE / 20.0, STATE]).copied_share() < 1.15);
    }

    /// If each merge took the large neighbour along, each byte would be copied 167 times.
    #[test]
    fn a_trickle_of_tiny_files_seldom_copies_their_large_neighbour() {
        assert!(Model::run(4000, FILE / 1000, 0.0, [1.0, f64::INFINITY]).copied_share() < 60.0);
    }
}
