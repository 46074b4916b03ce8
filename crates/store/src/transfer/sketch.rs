//! Finds the records that a donor has deleted, in about 12 bytes for each.
//!
//! The receiver knows the hashes of its own records in some range, and that the donor has a subset of them. A
//! *sketch* of the donor's hashes is a number of cells, with each hash xor-ed into three of them. The receiver
//! xors its own in, which leaves only the deleted ones. A cell that then equals one of its hashes has that
//! one alone, and taking it out of its other two cells frees further ones. This is an invertible Bloom lookup
//! table, which needs neither counts nor checksums because all candidates are known.
//!
//! A sketch only advises. The caller checks the outcome against a sum of the donor's hashes.

use foldhash::{HashSet, HashSetExt};

/// How many cells a sketch should have, for this many deletions to be found at the first try nine times in ten.
pub(super) fn cells_for(deleted: u64) -> u64 {
    deleted.saturating_add(deleted / 2 + 24)
}

/// The sketch of `hashes`. If it would have as many cells as there are hashes, it is just those.
pub(super) fn sketch(hashes: &[u64], cell_count: u64) -> Vec<u64> {
    if cell_count >= hashes.len() as u64 {
        return hashes.to_vec();
    }
    let mut cells = vec![0; cell_count as usize];
    toggle(&mut cells, hashes);
    cells
}

/// Those of our `own` hashes that the sketch of the donor's `count` hashes lacks. It may miss some.
pub(super) fn deleted(own: &[u64], mut cells: Vec<u64>, count: u64) -> HashSet<u64> {
    let mut left: HashSet<_> = own.iter().copied().collect();
    if cells.len() as u64 == count {
        return &left - &cells.into_iter().collect();
    }
    toggle(&mut cells, own);
    let (mut deleted, mut unseen) = (HashSet::new(), (0..cells.len()).collect::<Vec<_>>());
    while let Some(place) = unseen.pop() {
        if let Some(hash) = left.take(&cells[place]) {
            deleted.insert(hash);
            toggle(&mut cells, &[hash]);
            unseen.extend(places(hash, cells.len()));
        }
    }
    deleted
}

fn toggle(cells: &mut [u64], hashes: &[u64]) {
    for hash in hashes {
        places(*hash, cells.len()).for_each(|place| cells[place] ^= hash);
    }
}

/// One place in each third of the cells, each from bits of its own. There are none among fewer than three cells.
fn places(hash: u64, cell_count: usize) -> impl Iterator<Item = usize> {
    let third = (cell_count / 3) as u32;
    let place =
        move |part: u32| (part * third + (hash >> (21 * part)) as u32 % (1 << 21) % third) as usize;
    (0..if third > 0 { 3 } else { 0 }).map(place)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn most_first_sketches_show_all_deletions_and_none_shows_a_wrong_one() {
        let mut rng = fastrand::Rng::with_seed(1);
        for deleted_count in [1, 2, 10, 30, 100, 500, 1500, 2000] {
            let mut complete = 0;
            for _ in 0..100 {
                let own: Vec<_> = (0..2000).map(|_| rng.u64(..)).collect();
                let (gone, kept) = own.split_at(deleted_count);
                let cells = sketch(kept, cells_for(gone.len() as u64));
                assert!(cells.len() <= kept.len());
                let found = deleted(&own, cells, kept.len() as u64);
                assert!(found.is_subset(&gone.iter().copied().collect()));
                complete += usize::from(found.len() == gone.len());
            }
            assert!(complete >= 90, "{complete} of 100 with {deleted_count} deletions");
        }
    }
}
